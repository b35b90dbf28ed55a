"""The session API on each platform, keys in a keystore, and certificate replacement."""

import contextlib
import ctypes
import re
import subprocess
import time

import pytest
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, utils

from harness.forking import run_in_child_process
from harness.library_phone import LibraryPhone, SignFunction, make_phone_config, open_tcp_core
from harness.network_namespace import configure_network, drop_packets, run_in_network_namespace
from harness.platforms import PLATFORMS, get_bridge_command
from harness.processes import BINARY_DIRECTORY, REPOSITORY_ROOT, ChildProcess, run_command
from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone
from harness.waiting import wait_until


@pytest.fixture(params=PLATFORMS)
def bridge_command(request):
    return get_bridge_command(request.param)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(core_transport="tcp")


@contextlib.contextmanager
def open_bridge(cluster, ports, bridge_command):
    bridge_address, phone_address = ports.allocate_address(), ports.allocate_address()
    arguments = [*make_phone_config(cluster).values(), bridge_address.port, phone_address.port]
    with (
        open_tcp_core(cluster) as core,
        SipSocket(phone_address, Peer(bridge_address)) as phone,
        ChildProcess([*bridge_command, *arguments], cluster.directory / "bridge.log") as bridge,
    ):
        yield core, phone, bridge


def find_serving_proxy(cluster, bridge, transport):
    """Return the running proxy that the bridge uses, if it has a standby and its first flow."""
    bridge.check_running()
    statuses = re.findall(r"proxy=.*handshakes=\d+", bridge.read_log())
    for proxy in cluster.proxies:
        expected = f"proxy={proxy.address} transport={transport} routes=[23] handshakes=1"
        if statuses and proxy.is_running() and re.fullmatch(expected, statuses[-1]):
            return proxy


def list_client_addresses(proxies):
    """Return the local address of each established TCP connection to one of `proxies`."""
    lines = run_command("ss", "-Htn", "state", "established").stdout.splitlines()
    suffixes = tuple(f":{proxy.address.port}" for proxy in proxies)
    return {line.split()[2] for line in lines if line.split()[3].endswith(suffixes)}


def make_dialog_request(invite, method, sequence_number):
    request = invite.replace_text("INVITE sip:", f"{method} sip:")
    request = request.replace_text("CSeq: 1 INVITE", f"CSeq: {sequence_number} {method}")
    to_header = f"To: {invite.get_value('To')}"
    request = request.replace_text(to_header, f"{to_header};tag=callee")
    return request.replace_text("branch=z9hG4bK", f"branch=z9hG4bK{method}")


@pytest.mark.parametrize("transport", ["UDP", "TCP"])
@run_in_network_namespace
def test_call_survives_the_loss_of_both_its_proxies(
    start_cluster, ports, bridge_command, transport
):
    cluster = start_cluster(core_transport="tcp")
    if transport == "TCP":
        drop_packets(*(f"udp dport {proxy.address.port}" for proxy in cluster.proxies))
    with open_bridge(cluster, ports, bridge_command) as (core, phone, bridge):
        def wait_for_routes():
            return wait_until(
                lambda: find_serving_proxy(cluster, bridge, transport), "two routes answer", 180
            )

        wait_for_routes()
        invite = register_phone(phone, core).make_request(core, "INVITE")
        core.send_message(invite)
        phone.send_message(phone.receive_message(like=invite).make_response())
        wait_until(lambda: core.receive_message(like=invite).status_code == 200, "it is answered")
        core.send_message(make_dialog_request(invite, "ACK", 1))
        assert phone.receive_message().start_line.startswith("ACK ")

        for sequence_number, method in [(2, "UPDATE"), (3, "BYE")]:
            wait_for_routes().kill()
            start_time = time.monotonic()
            complete_transaction(core, phone, make_dialog_request(invite, method, sequence_number))
            elapsed_s = time.monotonic() - start_time
            print(f"{method} after the serving proxy was killed: {elapsed_s * 1000:.0f} ms")
            assert elapsed_s < 5
        assert set(re.findall(r"handshakes=(\d+)", bridge.read_log())) == {"1"}
        assert "WARNING" not in bridge.read_log()  # From -Xcheck:jni.


def expect_failure_on_windows(exception_type, reason):
    mark = pytest.mark.xfail(strict=True, raises=exception_type, reason=reason)
    platforms = [*PLATFORMS[:-1], pytest.param("windows", marks=[pytest.mark.slow, mark])]
    return pytest.mark.parametrize("bridge_command", platforms, indirect=True)


@expect_failure_on_windows(TimeoutError, "Windows cannot set TCP_MAXSEG")
@run_in_network_namespace
def test_large_request_crosses_a_path_that_drops_large_packets(
    start_cluster, ports, bridge_command
):
    cluster = start_cluster(core_transport="tcp")
    configure_network("ip link set lo gso_max_segs 1")
    drop_packets(*(
        rule.format(proxy.address.port)
        for proxy in cluster.proxies
        for rule in ("udp dport {}", "tcp dport {} meta length > 1100")
    ))
    with open_bridge(cluster, ports, bridge_command) as (core, phone, bridge):
        wait_until(lambda: find_serving_proxy(cluster, bridge, "TCP"), "two routes answer")
        complete_transaction(phone, core, phone.make_request().pad_to_size(3000))


@pytest.mark.slow
@expect_failure_on_windows(TimeoutError, "Wine does not implement TCP_MAXRT")
@run_in_network_namespace
def test_dead_standby_connection_is_replaced(start_cluster, ports, bridge_command):
    cluster = start_cluster(core_transport="tcp")
    udp_rules = [f"udp dport {proxy.address.port}" for proxy in cluster.proxies]
    drop_packets(*udp_rules)
    with open_bridge(cluster, ports, bridge_command) as (core, phone, bridge):
        primary = wait_until(
            lambda: find_serving_proxy(cluster, bridge, "TCP"), "two routes answer", 180
        )
        others = [proxy for proxy in cluster.proxies if proxy is not primary]
        addresses = wait_until(
            lambda: list_client_addresses(others), "the standby has a connection"
        )
        drop_packets(*udp_rules, *(f"tcp sport {address.split(':')[-1]}" for address in addresses))
        # The next keepalive stalls. Without TCP_USER_TIMEOUT, the connection lasts over 60 s.
        wait_until(
            lambda: not addresses & list_client_addresses(others), "the connection is closed", 40
        )
        complete_transaction(phone, core, phone.make_request())


class LateRecoveryError(Exception):
    """Unlike a failure of the set-up, this is the expected failure."""


def count_sent_bytes(proxy):
    output = run_command("ss", "-Htni", "dport", f":{proxy.address.port}").stdout
    return sum(map(int, re.findall(r"bytes_sent:(\d+)", output)))


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=LateRecoveryError, reason="its budget can be empty")
@pytest.mark.parametrize("bridge_command", PLATFORMS[:-1], indirect=True)  # Wine has no TCP_MAXRT.
@run_in_network_namespace
def test_idle_phone_reconnects_after_gaps_at_two_keepalives(start_cluster, ports, bridge_command):
    cluster = start_cluster(core_transport="tcp")
    udp_rules = [f"udp dport {proxy.address.port}" for proxy in cluster.proxies]
    tcp_rules = [
        f"tcp {field} {proxy.address.port}"
        for proxy in cluster.proxies for field in ("sport", "dport")
    ]
    drop_packets(*udp_rules)
    with open_bridge(cluster, ports, bridge_command) as (_, _, bridge):
        proxy = wait_until(
            lambda: find_serving_proxy(cluster, bridge, "TCP"), "two routes answer", 180
        )
        time.sleep(20)  # Until the last probe of the path's size.
        byte_count = count_sent_bytes(proxy)
        wait_until(lambda: count_sent_bytes(proxy) > byte_count, "a keepalive is sent", 35)
        keepalive_time = time.monotonic()
        delays_s = []
        for round_number in (1, 2):
            time.sleep(max(keepalive_time + 29.4 * round_number - 3 - time.monotonic(), 0))
            drop_packets(*udp_rules, *tcp_rules)
            time.sleep(12)
            assert not list_client_addresses(cluster.proxies), "the gap missed the keepalives"
            drop_packets(*udp_rules)
            end_time = time.monotonic()
            wait_until(lambda: list_client_addresses(cluster.proxies), "the phone reconnects", 40)
            delays_s.append(time.monotonic() - end_time)
        assert delays_s[0] < 5
        if delays_s[1] >= 5:
            raise LateRecoveryError(delays_s)


def test_session_refuses_a_host_name(cluster):
    config = make_phone_config(cluster) | {"proxies": "localhost:7400"}
    command = [BINARY_DIRECTORY / "session_bridge", *config.values(), 0, 0]
    assert "expected IPV4:PORT" in run_command(*command, expected_status=1).stderr


def compute_signature(key, digest):
    return key.sign(digest, ec.ECDSA(utils.Prehashed(hashes.SHA256())))


def write_signature(key, digest, digest_size, output):
    signature = compute_signature(key, ctypes.string_at(digest, digest_size))
    ctypes.memmove(output, signature, len(signature))
    return len(signature)


def test_wrong_key_of_a_keystore_is_named_as_a_cause(cluster):
    key = ec.generate_private_key(ec.SECP256R1())
    sign_digest = SignFunction(lambda *arguments: write_signature(key, *arguments[:3]))
    with LibraryPhone(cluster, key=None, sign=sign_digest) as phone:
        assert "private key is not the certificate's" in phone.receive_error()[1]


def test_handshake_is_signed_by_the_application_once_its_keystore_is_unlocked(cluster, core):
    key = serialization.load_pem_private_key(make_phone_config(cluster)["key"].read_bytes(), None)
    is_locked = True

    @SignFunction
    def sign_digest(digest, digest_size, output, _sign_data):
        return 0 if is_locked else write_signature(key, digest, digest_size, output)

    with pytest.raises(ValueError, match="key and sign are set"):
        LibraryPhone(cluster, sign=sign_digest)
    with LibraryPhone(cluster, key=None, sign=sign_digest) as phone:
        assert "missing private key" in phone.receive_error()[1]
        is_locked = False
        complete_transaction(phone, core, phone.make_request())


def test_messages_continue_while_a_signature_is_pending(cluster, core):
    def take_request():
        return phone.signature_requests.get(timeout=30)

    key = serialization.load_pem_private_key(make_phone_config(cluster)["key"].read_bytes(), None)
    with pytest.raises(ValueError, match="signs_asynchronously is true and key or sign is set"):
        LibraryPhone(cluster, signs_asynchronously=True)
    with LibraryPhone(cluster) as phone:
        binding = register_phone(phone, core)
        phone.set_credentials(key=None, signs_asynchronously=True)
        for signature in (b"", bytes(1000)):
            phone.complete_signature(take_request()[0], signature)
            assert "missing private key" in phone.receive_error()[1]
        stale_id, _ = take_request()
        phone.call_function("notify_network_change")  # Restarts the handshake.
        request_id, digest = take_request()
        phone.complete_signature(stale_id, b"")

        complete_transaction(core, phone, binding.make_request(core))
        assert phone.get_status().handshake_count == 1
        for _ in range(2):
            phone.complete_signature(request_id, compute_signature(key, digest))
        wait_until(lambda: phone.get_status().handshake_count == 2, "the flow is renewed")
        complete_transaction(core, phone, binding.make_request(core))


def test_client_with_a_pending_signature_closes_in_both_processes(cluster):
    with LibraryPhone(cluster, key=None, signs_asynchronously=True) as phone:
        phone.signature_requests.get(timeout=30)
        with phone.suspend_processing():
            run_in_child_process(phone.close)


def test_certificate_is_replaced_before_it_expires_without_losing_a_message(cluster, core):
    identity, lifetime_s = "sip:replaced@sigedge.test", 8
    new_certificate, new_key = cluster.issue_phone_credential(identity)
    certificate, key = cluster.issue_phone_credential(identity, "--lifetime", f"{lifetime_s}s")
    latest_expiry_time = time.time() + lifetime_s
    with LibraryPhone(cluster, certificate=certificate, key=key) as phone:
        binding = register_phone(phone, core)
        (expiry_time,) = wait_until(lambda: phone.expiry_times, "the expiry is announced")
        assert time.time() < expiry_time <= latest_expiry_time

        with pytest.raises(ValueError, match=f"expected .{identity}"):
            phone.set_credentials()
        phone.set_credentials(certificate=new_certificate, key=new_key)
        while time.time() < expiry_time + 1:
            assert phone.get_status().state == "connected"
            complete_transaction(core, phone, binding.make_request(core))
            time.sleep(0.1)
        assert phone.expiry_times == [expiry_time]


@pytest.mark.slow
def test_java_listener_does_not_block_other_threads(cluster):
    config = make_phone_config(cluster)
    del config["key"]
    program = REPOSITORY_ROOT / "tests/integration/programs/SendDuringEvent.java"
    result = run_command(*get_bridge_command("java")[:-1], program, *config.values())
    assert result.stdout.count("sent message") == 1


def make_java_case_command(cluster, case_name):
    config = make_phone_config(cluster)
    key = serialization.load_pem_private_key(config["key"].read_bytes(), None)
    config["key"] = cluster.directory / "phone.der"
    config["key"].write_bytes(key.private_bytes(
        serialization.Encoding.DER, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ))
    program = REPOSITORY_ROOT / "tests/integration/programs/EventLoopCases.java"
    return [*get_bridge_command("java")[:-1], program, case_name, *config.values()]


@pytest.mark.slow
def test_java_event_loop_ends_on_an_interrupt(cluster):
    result = run_command(*make_java_case_command(cluster, "interrupt"), expected_status=1)
    assert "InterruptedIOException" in result.stderr


@pytest.mark.slow
def test_java_client_sleeps_and_wakes(cluster):
    result = run_command(*make_java_case_command(cluster, "sleep"))
    assert "handshakes after the sleep: 1" in result.stdout


@pytest.mark.slow
def test_java_client_that_never_ran_is_freed_by_close(cluster):
    result = run_command(*make_java_case_command(cluster, "close"))
    assert int(re.search(r"leaked descriptors: (-?\d+)", result.stdout)[1]) < 10


@pytest.mark.slow
@run_in_network_namespace
def test_java_client_repeats_lookups_while_ipv4_has_no_route(start_cluster):
    cluster = start_cluster(core_transport="tcp")
    command = make_java_case_command(cluster, "events")
    with ChildProcess(command, cluster.directory / "java.log") as client:
        wait_until(lambda: "CONNECTED" in client.read_log(), "the client is connected")
        assert "RESOLVE_NAMES" not in client.read_log()
        start_time = time.monotonic()
        configure_network("ip rule add priority 10 lookup local")
        for proxy in cluster.proxies:
            configure_network(f"ip rule add priority 5 dport {proxy.address.port} unreachable")
        configure_network("ip rule delete priority 0")
        # The session's own next event follows its silence timeout of 60 s.
        wait_until(lambda: client.read_log().count("RESOLVE_NAMES") >= 3, "lookups recur", 30)
        assert client.read_log().count("RESOLVE_NAMES") <= time.monotonic() - start_time + 1


def test_portable_library_links_into_a_program(tmp_path):
    """src/client/portable has its own list of source files, which the main build does not check."""
    source_directory = REPOSITORY_ROOT / "src/client/portable"
    subprocess.run(["cmake", "-G", "Ninja", "-S", source_directory, "-B", tmp_path], check=True)
    # The compilers must leave the CPUs to concurrent tests that have deadlines.
    command = ["cmake", "--build", tmp_path, "--parallel", "2", "--target", "session_bridge"]
    subprocess.run(["nice", "-n", "19", *command], check=True)
