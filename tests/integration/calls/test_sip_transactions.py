"""Each request executes once and gets a final response, on every mix of UDP and TCP."""

import contextlib
import signal
import time
from types import SimpleNamespace

import pytest

from harness.network_namespace import drop_packets, run_in_network_namespace
from harness.sip_socket import Peer, SipSocket, register_phone
from harness.waiting import wait_until


class RecordingSocket(SipSocket):
    """Keeps the messages that poll_messages() has read."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.history = []

    def poll_messages(self):
        with contextlib.suppress(TimeoutError):
            while True:
                self.history.append(self.receive_message(timeout_s=0.005))

    def list_messages(self, like):
        """Return the method or status code of each message that has the Call-ID of `like`."""
        self.poll_messages()
        return [
            message.status_code or message.start_line.split()[0]
            for message in self.history
            if message.get_value("Call-ID") == like.get_value("Call-ID")
        ]


def open_core(cluster):
    return RecordingSocket(cluster.core_address, Peer(cluster.gateways[0].address, "tcp"))


@contextlib.contextmanager
def open_subscriber(cluster, ports, core, transport="udp"):
    agent = cluster.start_agent()
    with RecordingSocket(ports.allocate_address(), Peer(agent.address, transport)) as phone:
        yield SimpleNamespace(agent=agent, phone=phone, binding=register_phone(phone, core))


def receive_final_response(receiver, request, timeout_s=7):
    """Return the status code and the reasons."""
    while (response := receiver.receive_message(request, timeout_s)).status_code < 200:
        pass
    return response.status_code, *response.get_values("Sigedge-Reason")


def start_ringing(caller, callee, invite):
    """Return the INVITE as `callee` received it, and its source."""
    caller.send_message(invite)
    received_invite = callee.receive_message(like=invite)
    callee.send_message(received_invite.make_response(180), callee.last_source)
    while caller.receive_message(like=invite).status_code != 180:
        pass
    return received_invite, callee.last_source


@pytest.mark.parametrize("outage_s", [2, 12, pytest.param(20, marks=pytest.mark.slow)])
@run_in_network_namespace
def test_transactions_survive_an_access_outage(start_cluster, ports, outage_s):
    cluster = start_cluster(core_transport="tcp")
    with (
        open_core(cluster) as core,
        open_subscriber(cluster, ports, core, "udp") as udp,
        open_subscriber(cluster, ports, core, "tcp") as tcp,
    ):
        rejected_invite, gateway_connection = start_ringing(
            udp.phone, core, udp.phone.make_request("INVITE")
        )
        cancelled_invite = tcp.binding.make_request(core, "INVITE")
        start_ringing(core, tcp.phone, cancelled_invite)
        uplink_request, downlink_request = udp.phone.make_request(), tcp.binding.make_request(core)

        drop_packets(*(
            f"th {side} {proxy.address.port}"
            for proxy in cluster.proxies for side in ("sport", "dport")
        ))
        core.send_message(rejected_invite.make_response(486), gateway_connection)
        core.send_message(cancelled_invite.replace_text("INVITE", "CANCEL"))
        for step in range(2 * (outage_s + 4)):
            if step == 2 * outage_s:
                drop_packets()
            udp.phone.send_message(uplink_request)
            core.send_message(downlink_request, core.default_peer._replace(transport="udp"))
            time.sleep(0.5)

        assert {
            "uplink": core.list_messages(uplink_request),
            "downlink": tcp.phone.list_messages(downlink_request),
            "rejection": set(udp.phone.list_messages(rejected_invite)),
            "cancellation": tcp.phone.list_messages(cancelled_invite),
        } == {
            "uplink": ["MESSAGE"], "downlink": ["MESSAGE"], "rejection": {486},
            "cancellation": ["CANCEL"],
        }


@pytest.mark.parametrize("gateway_count", [1, 2])
@run_in_network_namespace
def test_unacknowledged_invite_fails_in_7_s_and_is_cancelled(start_cluster, ports, gateway_count):
    cluster = start_cluster(core_transport="tcp", gateways=gateway_count)
    with open_core(cluster) as core, open_subscriber(cluster, ports, core) as callee:
        drop_packets(*(f"th dport {proxy.address.port}" for proxy in cluster.proxies))
        invite = callee.binding.make_request(core, "INVITE")
        core.send_message(invite)
        assert core.receive_message(like=invite, timeout_s=2).status_code == 100
        received_invite = callee.phone.receive_message(like=invite)
        callee.phone.send_message(received_invite.make_response(180))
        response = core.receive_message(like=invite, timeout_s=7)
        assert (response.status_code, response.get_value("Sigedge-Reason")) == (430, "timeout")
        # A core ignores this response if it has the 180 from another gateway, or waits for a push.
        time.sleep(0.5)
        assert "CANCEL" not in callee.phone.list_messages(invite)
        ack = invite.replace_text("INVITE", "ACK").replace_text(
            f"To: {invite.get_value('To')}", f"To: {response.get_value('To')}"
        )
        core.send_message(ack, Peer(cluster.gateways[-1].address, "tcp"))
        wait_until(lambda: "CANCEL" in callee.phone.list_messages(invite), "the ringing stops", 5)
        cancel = callee.phone.history[-1]
        assert cancel.get_value("To") == received_invite.get_value("To")
        assert cancel.get_values("Via")[0] == received_invite.get_values("Via")[0]


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(core_transport="tcp")


def test_call_to_a_closed_flow_fails_at_once(shared_cluster, ports):
    with open_core(shared_cluster) as core, open_subscriber(shared_cluster, ports, core) as callee:
        callee.agent.send_signal(signal.SIGTERM)
        callee.agent.wait_for_exit()
        invite = callee.binding.make_request(core, "INVITE")
        core.send_message(invite)
        assert receive_final_response(core, invite, timeout_s=2) == (430, "no-flow")


def test_agent_repeats_an_invite_to_a_udp_phone_and_reports_its_silence(shared_cluster, ports):
    with open_core(shared_cluster) as core, open_subscriber(shared_cluster, ports, core) as callee:
        invite = callee.binding.make_request(core, "INVITE")
        core.send_message(invite)
        assert receive_final_response(core, invite) == (480, "phone-silent")
        assert callee.phone.list_messages(invite)[:3] == ["INVITE"] * 3


def test_gateway_answers_503_only_for_phones_behind_missing_trunks(start_cluster, ports):
    cluster = start_cluster(core_transport="tcp")
    (gateway,) = cluster.gateways
    with (
        open_core(cluster) as core,
        open_subscriber(cluster, ports, core) as reachable,
        open_subscriber(cluster, ports, core) as unreachable,
    ):
        def wait_for_trunk_count(count):
            wait_until(
                lambda: gateway.get_metric("sigedge_gateway_trunks") == count,
                f"the gateway has {count} trunks",
            )

        def request_status(request):
            core.send_message(request)
            return receive_final_response(core, request)

        def probe_gateway():
            return request_status(core.make_request("OPTIONS", f"sip:{gateway.address}"))[0]

        # The surviving proxy lacks this phone, and the gateway cannot ask those of two zones.
        unreachable.agent.send_signal(signal.SIGTERM)
        unreachable.agent.wait_for_exit()
        survivor, paused_proxy, killed_proxy = cluster.proxies
        paused_proxy.pause()
        killed_proxy.kill()
        wait_for_trunk_count(1)
        assert probe_gateway() == 200
        assert request_status(unreachable.binding.make_request(core, "INVITE")) == (503, "no-trunk")
        register_phone(reachable.phone, core)
        start_ringing(core, reachable.phone, reachable.binding.make_request(core, "INVITE"))

        survivor.kill()
        wait_for_trunk_count(0)
        assert probe_gateway() == 503
        assert request_status(reachable.binding.make_request(core, "INVITE")) == (503, "no-trunk")
