"""libsigedge as an application developer uses it."""

import ctypes
import re
import subprocess
import time

import pytest

from harness.forking import check_no_replay_drops, run_in_child_process
from harness.library_phone import (
    LIBRARY_PATH, ConfigStruct, EventType, LibraryPhone, make_phone_config, open_tcp_core,
)
from harness.processes import BINARY_DIRECTORY, REPOSITORY_ROOT, SIGEDGE, ChildProcess, run_command
from harness.sip_message import SipMessage
from harness.sip_socket import complete_transaction, register_phone
from harness.waiting import wait_until

ERROR_INVALID_SIZE = -1
ERROR_QUEUE_FULL = -2
ERROR_CLIENT_FAILED = -3


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(core_transport="tcp")


@pytest.fixture(scope="module")
def install_prefix(tmp_path_factory):
    prefix = tmp_path_factory.mktemp("prefix")
    run_command(
        "cmake", "--install", BINARY_DIRECTORY.parent / "src/client/library", "--prefix", prefix
    )
    return prefix


def build_with_pkg_config(prefix, output_directory):
    (package_file,) = prefix.rglob("sigedge.pc")
    flags = run_command("pkg-config", "--cflags", "--libs", package_file).stdout.split()
    run_command(
        "cc", "-std=gnu99", "-Wall", "-Wextra", "-Wpedantic", "-Werror",
        REPOSITORY_ROOT / "examples/sip_ping.c", *flags, f"-Wl,-rpath,{package_file.parents[1]}",
        "-o", output_directory / "sip_ping",
    )


def build_with_cmake(prefix, output_directory):
    run_command(
        "cmake", "-G", "Ninja", "-S", REPOSITORY_ROOT / "examples", "-B", output_directory,
        f"-DCMAKE_PREFIX_PATH={prefix}",
    )
    run_command("cmake", "--build", output_directory)


@pytest.mark.parametrize("build_example", [build_with_pkg_config, build_with_cmake])
def test_example_runs_on_the_installed_library(
    cluster, core, install_prefix, tmp_path, build_example
):
    build_example(install_prefix, tmp_path)
    command = [tmp_path / "sip_ping", *make_phone_config(cluster).values(), "3"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as example:
        for _ in range(3):
            core.send_message(core.receive_message().make_response(), core.last_source)
        assert example.stdout.read().count("SIP/2.0 200 via 127.0.0.1:") == 3
    assert example.returncode == 0


def test_library_exports_only_its_api_and_links_no_server_dependency():
    header = (REPOSITORY_ROOT / "include/sigedge/sigedge.h").read_text()
    symbols = run_command("nm", "--dynamic", "--defined-only", LIBRARY_PATH).stdout
    assert set(re.findall(r" [^A] (\w+)", symbols)) == set(
        re.findall(r"^SIGEDGE_API .*?(\w+)\(", header, re.M)
    )
    dependencies = run_command("ldd", LIBRARY_PATH).stdout
    assert "libssl" in dependencies
    assert not re.search("rocksdb|prometheus|spdlog|http|toml", dependencies)


@pytest.mark.parametrize(
    "overrides, expected",
    [
        ({"struct_size": 0}, "struct_size is 0"),
        ({"service_name": ""}, "service_name is not set"),
        ({"proxies": "127.0.0.1"}, "127.0.0.1.*HOST:PORT"),
        ({"key": "/nonexistent/phone.key"}, "/nonexistent/phone.key"),
        ({"credentials_are_pem": True}, "expected PEM"),
    ],
)
def test_invalid_configuration_is_described(cluster, overrides, expected):
    with pytest.raises(ValueError, match=expected):
        LibraryPhone(cluster, **overrides)


def test_null_callback_is_refused():
    error = ctypes.create_string_buffer(100)
    assert not ctypes.CDLL(str(LIBRARY_PATH)).sigedge_open(
        ctypes.byref(ConfigStruct()), None, None, error, ctypes.c_size_t(len(error))
    )
    assert error.value.startswith(b"callback is NULL")


def test_message_queued_before_connecting_by_name_with_pem_text_is_acknowledged(cluster, core):
    config = make_phone_config(cluster)
    pem = {name: config[name].read_text() for name in ("certificate", "key", "authority")}
    proxies = f"localhost:{cluster.proxies[0].address.port}"
    with LibraryPhone(cluster, proxies=proxies, credentials_are_pem=True, **pem) as phone:
        request = phone.make_request().pad_to_size(65536)
        message_id = phone.send_message(request)
        assert core.receive_message(like=request).body == request.body
        assert wait_until(lambda: phone.send_results, "the send has completed") == {
            message_id: EventType.SEND_ACKNOWLEDGED
        }


def test_unreachable_cluster_reports_errors_and_bounds_the_send_queue(cluster, ports):
    with LibraryPhone(cluster, proxies=ports.allocate_address()) as phone:
        assert phone.send_message(SipMessage(b"")) == ERROR_INVALID_SIZE
        assert phone.send_message(SipMessage(bytes(65537))) == ERROR_INVALID_SIZE
        results = [phone.send_message(SipMessage(bytes(65536))) for _ in range(300)]
        assert results[0] > 0 and results[-1] == ERROR_QUEUE_FULL

        event_type, error = phone.receive_error()
        assert event_type == EventType.HANDSHAKE_FAILED and "Connection refused" in error
        expected = {message_id: EventType.SEND_FAILED for message_id in results if message_id > 0}
        wait_until(lambda: phone.send_results == expected, "every send has failed")
        assert phone.get_status().state == "connecting"


def test_callback_may_close_its_client(cluster, core):
    received_sizes = []

    class ClosingPhone(LibraryPhone):
        def handle_event(self, event):
            if event.message_size < 2000:
                return super().handle_event(event)
            received_sizes.append(event.message_size)
            self.close()

    def count_downlink_frames():
        return cluster.sum_metric("proxy", "sigedge_relayed_frames_total", direction="downlink")

    with ClosingPhone(cluster) as phone:
        binding = register_phone(phone, core)
        with phone.suspend_processing():
            for proxy in cluster.proxies:
                proxy.wait_for_worker_metrics()
            expected_count = count_downlink_frames() + 6
            for _ in range(2):
                core.send_message(binding.make_request(core, body=bytes(2000)))
            wait_until(lambda: count_downlink_frames() >= expected_count, "both were relayed")
        wait_until(lambda: received_sizes, "the callback has closed the client")
    assert len(received_sizes) == 1


@pytest.mark.parametrize("function_name", ["close", "notify_wake", "notify_network_change", "send"])
def test_child_process_reuses_no_sequence_number(cluster, core, function_name):
    def use_inherited_client():
        if function_name == "send":
            assert phone.send_message(phone.make_request()) == ERROR_CLIENT_FAILED
        else:
            phone.call_function(function_name)
        if function_name != "close":
            phone.call_function("process")
            event_type, error = phone.receive_error()
            assert event_type == EventType.CLIENT_FAILED and "fork()" in error
            phone.close()

    with LibraryPhone(cluster) as phone, check_no_replay_drops(cluster):
        binding = register_phone(phone, core)
        with phone.suspend_processing():
            run_in_child_process(use_inherited_client)
        complete_transaction(phone, core, phone.make_request())
        complete_transaction(core, phone, binding.make_request(core))
        assert phone.get_status().handshake_count == 1


def test_client_that_was_opened_before_daemonizing_belongs_to_the_child(cluster):
    def connect_inherited_client():
        with phone:
            phone.find_serving_proxy()

    phone = LibraryPhone(cluster)
    run_in_child_process(connect_inherited_client)
    assert phone.send_message(phone.make_request()) == ERROR_CLIENT_FAILED
    phone.close()


def run_exhaust_memory(cluster, tmp_path, host="127.0.0.1"):
    program = tmp_path / "exhaust_memory"
    run_command(
        "c++", REPOSITORY_ROOT / "tests/integration/programs/exhaust_memory.cc", "-o", program,
        f"-I{REPOSITORY_ROOT / 'include'}", LIBRARY_PATH, f"-Wl,-rpath,{LIBRARY_PATH.parent}",
        "-lcrypto",
    )
    config = make_phone_config(cluster)
    config["proxies"] = config["proxies"].replace("127.0.0.1", host)
    return map(int, run_command(program, *config.values()).stdout.split())


def test_client_that_ran_out_of_memory_frees_every_block(cluster, core, tmp_path):
    _, leaked_block_count, openssl_block_count = run_exhaust_memory(cluster, tmp_path)
    assert leaked_block_count < 10  # Static objects of the process may remain.
    assert openssl_block_count == 0


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_host_survives_exhausted_memory_at_every_allocation(cluster, core, tmp_path, host):
    failure_count, _, _ = run_exhaust_memory(cluster, tmp_path, host)
    print(f"{failure_count} clients ran out of memory")
    assert failure_count > 50


def test_host_that_cannot_start_a_thread_keeps_connecting(cluster, ports, tmp_path):
    config = make_phone_config(cluster) | {"proxies": f"localhost:{ports.allocate_address().port}"}
    # A thread's stack has the size of RLIMIT_STACK, which exceeds the address space.
    command = ["prlimit", f"--stack={2 << 30}", f"--as={1 << 30}", BINARY_DIRECTORY / "sip_ping"]
    with ChildProcess([*command, *config.values(), 1], tmp_path / "sip_ping.log") as example:
        wait_until(
            lambda: example.check_running() and example.read_log().count("handshake with") >= 3,
            "three handshakes have failed",
        )


def test_nested_process_call_is_ignored(cluster, core):
    class NestingPhone(LibraryPhone):
        def handle_event(self, event):
            self.call_function("process")
            super().handle_event(event)

    with NestingPhone(cluster) as phone:
        complete_transaction(phone, core, phone.make_request())


@pytest.mark.parametrize("status_code, exit_status", [(407, 0), (501, 0), (408, 1), (503, 1)])
def test_probe_fails_when_the_core_cannot_serve(start_cluster, tmp_path, status_code, exit_status):
    # The module's core may still hold an earlier test's message.
    cluster = start_cluster(core_transport="tcp")
    command = [SIGEDGE, "probe", "--config", cluster.agent_config_path]
    with open_tcp_core(cluster) as core, ChildProcess(command, tmp_path / "probe.log") as probe:
        core.send_message(core.receive_message().make_response(status_code), core.last_source)
        assert probe.wait(timeout=30) == exit_status
    assert "SIP/2.0 " in probe.read_log()


def test_phone_that_slept_past_its_flow_lifetime_keeps_its_registration(start_cluster):
    cluster = start_cluster(core_transport="tcp", flow_lifetime_s=4)
    with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:
        binding = register_phone(phone, core)
        with phone.suspend_processing():
            handshake_count = phone.get_status().handshake_count
            time.sleep(4.5)
            phone.call_function("notify_wake")
        complete_transaction(phone, core, phone.make_request())
        complete_transaction(core, phone, binding.make_request(core))
        assert phone.get_status().handshake_count > handshake_count
