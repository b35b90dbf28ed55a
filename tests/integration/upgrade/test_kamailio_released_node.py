"""A core in which one node has the previous release. Run scripts/test-upgrade."""

import shutil
import time

import pytest

from harness.kamailio import DOMAIN
from harness.kamailio_network import get_status_code
from harness.kamailio_pool import CorePool
from harness.processes import pause_processes
from harness.releases import RELEASED_TREE, require_release
from harness.waiting import wait_until
from kamailio.test_kamailio_recovery import deactivate_server
from kamailio.test_kamailio_registrar import User

RELEASED_INDEX = 1

pytestmark = [pytest.mark.slow, require_release()]


def install_released_scripts(core):
    for path in RELEASED_TREE.glob("deploy/kamailio/*.cfg"):
        shutil.copy(path, core.directory)


@pytest.fixture(scope="module")
def pool(tmp_path_factory, module_ports):
    with CorePool(tmp_path_factory.mktemp("plan"), module_ports) as started_pool:
        install_released_scripts(started_pool.cores[RELEASED_INDEX])
        started_pool.restart_core(RELEASED_INDEX)
        started_pool.cores[RELEASED_INDEX].wait_until_ready()
        yield started_pool


@pytest.mark.parametrize("user_size", [400, 600])
def test_long_contact_replaces_a_binding_on_every_node(pool, user_size):
    user = User(pool)
    user.register_contacts(0, "<sip:a@old>")
    pool.wait_for_hosts(user.name, ["old"])
    user.register_contacts(0, f"<sip:{'a' * user_size}@new>")
    pool.wait_for_hosts(user.name, ["new"])


@pytest.mark.parametrize("core_index", [0, RELEASED_INDEX])
def test_reported_certificate_becomes_the_owner_of_a_binding(pool, core_index):
    user = User(pool)
    user.register_contacts(0, "<sip:a@host>")
    pool.wait_for_hosts(user.name, ["host"])
    user.update_owner(core_index, "b1")
    aor = f"{user.name}@{DOMAIN}"
    wait_until(
        lambda: ";owner=1.b1." in pool.cores[2].run_rpc("ul.lookup", "location", aor),
        "the binding on core:2 has the owner b1",
        timeout_s=10,
    )


@pytest.fixture
def released_core(network):
    network.cores[RELEASED_INDEX].stop()
    install_released_scripts(network.cores[RELEASED_INDEX])
    network.cores[RELEASED_INDEX] = network.start_core(RELEASED_INDEX)
    network.wait_for_probes()
    yield network.cores[RELEASED_INDEX]
    network.wait_for_probes()  # Kamailio can miss a SIGTERM that directly follows SIGCONT.


def test_message_for_an_unregistered_user_gets_404_while_the_node_is_silent(network, released_core):
    with pause_processes(released_core):
        message = network.carrier.send_request("MESSAGE", f"sip:nobody@{DOMAIN}")
        assert get_status_code(network.carrier, message) == 404


def test_emergency_call_tries_a_silent_carrier_after_the_nodes_503(
    network, released_core, start_phone
):
    released_core.run_rpc("cfg.set", "sigedge", "maintenance", 1)
    time.sleep(2)  # The gateways then prefer the other node.
    phone = start_phone()
    with deactivate_server(network, 5):
        invite = phone.send_request("INVITE", "urn:service:sos")
        network.carrier.send_response(network.carrier.receive_message(invite, timeout_s=5), 486)
        assert phone.receive_response(invite).status_code == 486
    released_core.run_rpc("cfg.set", "sigedge", "maintenance", 0)
