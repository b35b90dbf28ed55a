"""The path model under simulated time, and the gateway that each copy of a message names."""

import asyncio
import struct
from unittest import mock

import pytest

from sigedge import frames
from sigedge.clock import ClusterClock
from sigedge.datagram import FlowCipher
from sigedge.messages import MessageRefusedError, MessageSender
from sigedge.path_evidence import EvidenceRecorder
from sigedge.path_schedule import PathSchedule
from sigedge.route_table import RouteTable
from sigedge.wire import RouteEntry, RouteList

INTERVAL_S = 30
REPLY = frames.KeepaliveReply(0, 0, path_validated=True)
OFFER = frames.GatewayOffer(False, (7, 8))


def make_route_list(*proxy_ids):
    return RouteList(1, tuple(
        RouteEntry(number, ("192.0.2.1", number), bytes([number]) * 12) for number in proxy_ids
    ))


class SimulatedFlow:
    """Proxies 1 to 3 answer each control datagram at once with their entry of `replies`."""

    def __init__(self, has_standby=True):
        self.now = 1000.0
        self.replies = {proxy_id: [REPLY, OFFER] for proxy_id in (1, 2, 3)}
        self.control_proxy_ids = []
        self.fragments = []  # The proxy ID, the fragment index and the fields of GATEWAY_NAME.
        self._routes_to_answer = []
        self.table = RouteTable(FlowCipher(bytes(16), bytes(32)), [("192.0.2.1", 1)], has_standby)
        self.table.apply_route_list(make_route_list(1, 2, 3))
        self.schedule = PathSchedule(self.table, INTERVAL_S, False, self)
        self.recorder = EvidenceRecorder(self.table, self.schedule)
        with mock.patch("random.random", return_value=0.5):
            self.recorder.record_network_change(self.now)
        self.advance_time(20)

    def send_frames(self, route, address, plaintext):
        self.control_proxy_ids.append(route.proxy_id)
        if plaintext[0] != frames.FrameType.CLOSE and route.proxy_id in self.replies:
            self._routes_to_answer.append(route)

    def send_discovery(self, address, plaintext):
        self.control_proxy_ids.append(0)

    def send_fragments(self, route, plaintexts):
        for plaintext in plaintexts:
            name = plaintext[3 + int.from_bytes(plaintext[1:3], "big"):]
            fields = struct.unpack("!3xIB?x", name) if name else ()
            self.fragments.append((route.proxy_id, plaintext[27], *fields))

    def receive_frames(self, proxy_id, *received_frames):
        route = self.table.find_route(proxy_id)
        self.recorder.record_frames(self.now, route, received_frames, is_ipv6=False)

    def advance_time(self, duration_s, has_pending_message=False):
        """Return the proxy ID of each control datagram that is sent meanwhile."""
        end_time = self.now + duration_s
        self.control_proxy_ids = []
        while self.now < end_time:
            self.recorder.record_timeouts(self.now)
            wakeup_time = self.schedule.send_due_datagrams(self.now, has_pending_message)
            if not self._routes_to_answer:
                self.now = min(end_time, wakeup_time, self.recorder.get_next_deadline())
            while self._routes_to_answer:
                proxy_id = self._routes_to_answer.pop(0).proxy_id
                self.receive_frames(proxy_id, *self.replies[proxy_id])
        return self.control_proxy_ids

    def get_used_ids(self):
        return [route.proxy_id for route in self.table.get_used_routes()]


def test_idle_flow_sends_only_its_periodic_keepalives():
    assert SimulatedFlow().advance_time(10 * INTERVAL_S) == [1, 2] * 10


@pytest.mark.parametrize("has_pending_message", [False, True])
@pytest.mark.parametrize("replies", [
    {},
    {2: [REPLY, OFFER]},
    {1: [frames.PathChallenge(b"12345678", True)], 2: [frames.Unavailable()]},
    {1: [REPLY, OFFER, frames.RouteAlert(2)], 2: [REPLY, OFFER, frames.RouteAlert(1)]},
])
def test_control_datagrams_stay_within_their_bound(replies, has_pending_message):
    flow = SimulatedFlow()
    flow.replies = replies
    sent_count = 0
    for interval_count in range(1, 100):
        flow.recorder.record_prompt(None, 0, [])
        sent_count += len(flow.advance_time(INTERVAL_S, has_pending_message))
        assert interval_count <= sent_count <= 2.5 * interval_count + 10


def test_outage_fails_no_route_and_ends_within_one_interval():
    flow = SimulatedFlow()
    replies, flow.replies = flow.replies, {}
    flow.advance_time(2 * INTERVAL_S)
    assert not flow.recorder.outage.needs_handshake(flow.now)
    flow.advance_time(3 * INTERVAL_S)
    assert flow.recorder.outage.needs_handshake(flow.now)
    assert not any(route.evidence.has_failed for route in flow.table.routes)
    flow.replies = replies
    flow.advance_time(INTERVAL_S)
    assert flow.table.rank_routes()[0].evidence.is_answering


def test_alert_replaces_a_route_without_a_datagram_to_it():
    flow = SimulatedFlow()
    flow.receive_frames(2, make_route_list(2, 3), frames.RouteAlert(1), OFFER)
    assert flow.advance_time(1) == [3, 2]
    assert flow.get_used_ids() == [2, 3]
    assert flow.table.find_route(2).evidence.reported_proxy_id == 3


def test_alerted_route_is_unused_until_it_answers():
    flow = SimulatedFlow()
    flow.receive_frames(2, frames.RouteAlert(1))
    assert flow.get_used_ids() == [2, 3]
    flow.receive_frames(1, REPLY, OFFER)
    assert flow.get_used_ids() == [1, 2]


def test_silent_route_is_replaced_and_later_used_again():
    flow = SimulatedFlow()
    reply = flow.replies.pop(1)
    flow.advance_time(2 * INTERVAL_S + 5)
    assert flow.get_used_ids() == [2, 3]
    flow.replies[1] = reply
    flow.advance_time(10 * INTERVAL_S)
    assert [route.proxy_id for route in flow.table.get_open_routes()] == [1, 2]


def test_unlisted_route_is_closed_and_then_dropped():
    flow = SimulatedFlow()
    flow.receive_frames(1, frames.Unavailable(), make_route_list(2, 3))
    assert flow.advance_time(2 * INTERVAL_S).count(1) == 1
    assert flow.table.find_route(1) is None


def test_minority_side_of_a_partition_is_left_and_not_believed():
    flow = SimulatedFlow()
    offer = frames.GatewayOffer(True, (9,))
    flow.receive_frames(1, make_route_list(1), frames.RouteAlert(2), offer)
    flow.advance_time(1)
    assert flow.get_used_ids() == [2, 3]


def run_send(flow, check_send, fragment_count=1):
    """Call the coroutine function `check_send` once a message has been transmitted."""

    async def send_message():
        with mock.patch("secrets.randbits", return_value=5):
            sender = MessageSender(ClusterClock(), lambda: flow)
        content = bytes(fragment_count * frames.FRAGMENT_SIZE)
        send_task = asyncio.create_task(sender.send_message(content))
        await asyncio.sleep(0)
        await check_send(sender, send_task)

    asyncio.run(send_message())


@pytest.mark.parametrize("gateway_ids, expected_id", [((8, 7), 7), ((8, 9, 10), 7), ((8,), 8)])
def test_repeated_message_keeps_its_gateway_while_that_may_be_reachable(gateway_ids, expected_id):
    async def check_send(sender, _):
        for proxy_id in (1, 2):
            flow.table.find_route(proxy_id).evidence.offer = frames.GatewayOffer(False, gateway_ids)
        for content in (bytes(frames.FRAGMENT_SIZE), b"new"):
            asyncio.create_task(sender.send_message(content))
        await asyncio.sleep(0)
        assert [fragment[2] for fragment in flow.fragments[::2]] == [7, expected_id, 8]

    flow = SimulatedFlow()
    run_send(flow, check_send)


@pytest.mark.parametrize("second_offer, expected_name", [
    (OFFER, (7, 2, False)),
    (frames.GatewayOffer(False, (9, 8)), (8, 2, False)),
    (frames.GatewayOffer(False, (9,)), (7, 2, False)),
    (None, ()),
])
def test_both_routes_in_use_get_a_copy_with_one_gateway_name(second_offer, expected_name):
    async def check_send(sender, _):
        sender.resend_overdue_messages()
        await asyncio.sleep(0)
        assert flow.fragments == [(1, 0, *expected_name), (2, 0, *expected_name)]

    flow = SimulatedFlow()
    flow.table.find_route(2).evidence.offer = second_offer
    run_send(flow, check_send)


def test_retransmission_is_not_diverted_on_the_minority_side():
    async def check_send(*_):
        while len(flow.fragments) < 4:
            await asyncio.sleep(0.01)
        assert flow.fragments[2:4] == [(1, 0, 7, 1, True), (2, 0, 7, 0, True)]

    flow = SimulatedFlow()
    flow.receive_frames(2, frames.GatewayOffer(True, (9,)))
    run_send(flow, check_send)


@pytest.mark.parametrize("has_standby", [True, False])
def test_partial_ack_causes_one_repair_unless_there_was_a_single_copy(has_standby):
    async def check_send(sender, send_task):
        flow.fragments.clear()
        for missing_bitmap in (0b10, 0b10, 0):
            sender.handle_ack(frames.Ack((5, 1), missing_bitmap), flow, flow.table.routes[0])
        await send_task
        assert flow.fragments == [(1, 1, 7, 0, True), (1, 3, 7, 0, True)] * has_standby

    flow = SimulatedFlow(has_standby)
    run_send(flow, check_send, fragment_count=4)


def test_message_ends_only_when_every_copy_was_refused():
    async def check_send(sender, send_task):
        sender.handle_refusal(1)
        await asyncio.sleep(0)
        assert not send_task.done()
        sender.handle_refusal(1)
        with pytest.raises(MessageRefusedError):
            await send_task

    run_send(SimulatedFlow(), check_send)


async def start_unacknowledged_sends(sender, flow, message_count, size=1):
    """Report a failed core node, and return once each of the messages has been transmitted."""
    sender.handle_ack(frames.Ack((5, 0), 0), flow, flow.table.routes[0])
    expected_count = count_first_transmissions(flow) + message_count
    tasks = [asyncio.create_task(sender.send_message(bytes(size))) for _ in range(message_count)]
    while count_first_transmissions(flow) < expected_count:
        await asyncio.sleep(0.01)
        assert not any(task.done() for task in tasks)


def count_first_transmissions(flow):
    return sum(index == 0 and not name[-1] for _, index, *name in flow.fragments)


@pytest.mark.parametrize("size", [1, 2000])
def test_unacknowledged_messages_do_not_block_others(size):
    async def check_send(sender, first_task):
        await start_unacknowledged_sends(sender, flow, 50, size)
        assert not first_task.done()

    flow = SimulatedFlow(has_standby=False)
    run_send(flow, check_send)


def test_timeouts_alone_admit_no_more_than_16_messages():
    async def check_send(sender, _):
        for _ in range(30):
            asyncio.create_task(sender.send_message(b"x"))
        while len(flow.fragments) < 3 * 16:
            await asyncio.sleep(0.01)
        assert count_first_transmissions(flow) == 16

    flow = SimulatedFlow(has_standby=False)
    run_send(flow, check_send)


def test_pending_messages_stay_within_one_mebibyte():
    async def check_send(sender, _):
        await start_unacknowledged_sends(sender, flow, 15, 65536)
        last_send = asyncio.create_task(start_unacknowledged_sends(sender, flow, 1, 65536))
        await asyncio.sleep(0.5)
        assert not last_send.done()
        sender.handle_ack(frames.Ack((5, 1), 0), flow, flow.table.routes[0])
        await last_send

    flow = SimulatedFlow(has_standby=False)
    run_send(flow, check_send)


@pytest.mark.parametrize("ack_number", [0, 1])
def test_retransmissions_of_many_messages_need_credit(ack_number):
    async def count_retransmissions(sender):
        """Return how many of the messages that have timed out are resent at once."""
        flow.fragments.clear()
        sender.resend_overdue_messages()
        await asyncio.sleep(0)
        return len(flow.fragments)

    async def check_send(sender, _):
        await start_unacknowledged_sends(sender, flow, 50)
        await count_retransmissions(sender)  # Spends the initial credit.
        assert await count_retransmissions(sender) <= 2  # The probe, and its replacement.
        sender.handle_ack(frames.Ack((5, ack_number), 0), flow, flow.table.routes[0])
        assert 8 <= await count_retransmissions(sender) <= 10

    flow = SimulatedFlow(has_standby=False)
    run_send(flow, check_send)


def test_unused_route_is_validated_before_the_flow_relies_on_it():
    flow = SimulatedFlow()
    for proxy_ids in ((1, 3, 2), (1, 2, 3)):
        flow.table.apply_route_list(make_route_list(*proxy_ids))
        flow.advance_time(2)
    flow.table.apply_route_list(make_route_list(1, 3, 2))
    assert 3 in flow.advance_time(1)


def test_second_timeout_checks_whether_the_other_route_still_works():
    flow = SimulatedFlow()
    del flow.replies[2]
    assert flow.advance_time(INTERVAL_S) == [1, 2, 2, 1]
