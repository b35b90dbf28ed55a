"""The rules for replayed, reordered and late input, which a healthy cluster does not produce."""

import asyncio
import functools
import struct
from ipaddress import IPv6Address
from unittest import mock

import pytest

from sigedge import datagram, messages
from sigedge.clock import SECOND, ClusterClock
from sigedge.flow import Flow
from sigedge.frames import Ack, Fragment, FrameType, encode_frame
from sigedge.handshake import Grant
from sigedge.wire import Reader

T = 1_800_000_000_000_000
FLOW_ID = b"f" * 16
OLD_EPOCH, NEW_EPOCH, OTHER_PROXY_EPOCH = b"a" * 12, b"b" * 12, b"c" * 12
REPLY = encode_frame(FrameType.KEEPALIVE_REPLY, struct.pack("!IQ?", 0, T, True))
UNAVAILABLE = encode_frame(FrameType.UNAVAILABLE)


def run_in_event_loop(test):
    @functools.wraps(test, assigned=["__name__"])
    def run_test():
        asyncio.run(test())

    return run_test


def create_clock():
    return mock.Mock(ClusterClock, get_time=mock.Mock(return_value=T))


def encode_resync(proxy_id):
    return encode_frame(FrameType.RESYNC, struct.pack("!Q", proxy_id))


def encode_route_list(proxy_id, epoch):
    host = IPv6Address("::ffff:127.0.0.1").packed
    return struct.pack("!IBQ16sH12s", 1, 1, proxy_id, host, 7400 + proxy_id, epoch)


class FlowFixture:
    """A flow with a mock transport and one route, to proxy 1 under OLD_EPOCH."""

    def __init__(self):
        route_list = Reader(encode_route_list(1, OLD_EPOCH)).read_route_list()
        grant = Grant(FLOW_ID, T, T + 3600 * SECOND, 30_000, True, bytes(32), route_list)
        self.cipher = datagram.FlowCipher(FLOW_ID, bytes(32))
        self.flow = Flow(
            grant, self.cipher, [], create_clock(), mock.Mock(), mock.Mock(), mock.Mock()
        )

    def seal_downlink(self, epoch, sequence_number, frames):
        key = datagram.TrafficKey(self.cipher.derive_key(datagram.DOWNLINK_LABEL, epoch))
        header = datagram.HEADER.pack(datagram.DOWNLINK_TYPE, FLOW_ID, epoch, sequence_number)
        plaintext = struct.pack("!Q", self.cipher.next_sequence_number - 1) + frames
        ciphertext = key.encrypt_payload(sequence_number, header, plaintext)
        return datagram.parse_downlink_datagram(header + ciphertext)

    def deliver_frames(self, epoch, sequence_number, frames):
        return self.flow.handle_datagram(self.seal_downlink(epoch, sequence_number, frames))

    def get_answering_ids(self):
        return [route.proxy_id for route in self.flow.table.routes if route.evidence.is_answering]


@run_in_event_loop
async def test_reordered_datagram_is_accepted_and_every_replay_is_rejected():
    fixture = FlowFixture()
    sequence_numbers = [2, 1] + [index << 32 for index in range(1, 100)]
    assert all(fixture.deliver_frames(OLD_EPOCH, number, REPLY) for number in sequence_numbers)
    assert not any(fixture.deliver_frames(OLD_EPOCH, number, REPLY) for number in sequence_numbers)


@run_in_event_loop
async def test_replay_is_rejected_after_resync_empties_the_window():
    fixture = FlowFixture()
    reply = fixture.seal_downlink(OLD_EPOCH, 1, REPLY)
    assert fixture.flow.handle_datagram(reply)
    assert not fixture.deliver_frames(OLD_EPOCH, 2, encode_resync(1))
    assert fixture.deliver_frames(NEW_EPOCH, 1, encode_resync(1))
    assert fixture.deliver_frames(OLD_EPOCH, 3, encode_resync(1))
    assert not fixture.flow.handle_datagram(reply)


@run_in_event_loop
async def test_replayed_resync_and_stale_route_list_do_not_restore_an_old_epoch():
    fixture = FlowFixture()
    old_resync = fixture.seal_downlink(OLD_EPOCH, 1, encode_resync(1))
    stale_routes = encode_frame(FrameType.ROUTES, encode_route_list(1, OLD_EPOCH))
    assert fixture.deliver_frames(NEW_EPOCH, 1, encode_resync(1))
    assert not fixture.flow.handle_datagram(old_resync)
    assert fixture.deliver_frames(NEW_EPOCH, 2, stale_routes)
    assert not fixture.deliver_frames(OLD_EPOCH, 3, REPLY)
    assert fixture.deliver_frames(NEW_EPOCH, 3, REPLY)


@run_in_event_loop
async def test_delayed_reply_does_not_complete_a_later_validation():
    fixture = FlowFixture()
    delayed_reply = fixture.seal_downlink(OLD_EPOCH, 1, REPLY)
    fixture.flow.handle_network_change()
    fixture.deliver_frames(OLD_EPOCH, 2, encode_frame(FrameType.PATH_CHALLENGE, b"12345678\1"))
    fixture.flow.handle_datagram(delayed_reply)
    assert fixture.flow.table.routes[0].evidence.answered_token == b"12345678"
    assert fixture.get_answering_ids() == []


@run_in_event_loop
async def test_resync_from_unknown_proxy_is_rejected_without_discovery():
    assert not FlowFixture().deliver_frames(OTHER_PROXY_EPOCH, 1, encode_resync(2))


@run_in_event_loop
async def test_unavailable_overrides_a_reply_in_the_same_datagram():
    fixture = FlowFixture()
    fixture.deliver_frames(OLD_EPOCH, 1, UNAVAILABLE + REPLY)
    assert fixture.get_answering_ids() == []
    fixture.deliver_frames(OLD_EPOCH, 2, REPLY)
    assert fixture.get_answering_ids() == [1]


@run_in_event_loop
async def test_unlisted_route_is_kept_after_listed_routes_until_it_is_unavailable():
    fixture = FlowFixture()
    routes = encode_frame(FrameType.ROUTES, encode_route_list(2, OTHER_PROXY_EPOCH))
    fixture.deliver_frames(OLD_EPOCH, 1, REPLY + routes)
    assert fixture.get_answering_ids() == [1]
    fixture.deliver_frames(OTHER_PROXY_EPOCH, 1, REPLY)
    assert fixture.get_answering_ids() == [2, 1]
    fixture.deliver_frames(OLD_EPOCH, 2, UNAVAILABLE)
    assert fixture.get_answering_ids() == [2]


@run_in_event_loop
async def test_reordered_and_duplicate_fragments_are_delivered_once():
    receiver = messages.MessageReceiver(create_clock())
    fragments = [Fragment((7, 1), T + SECOND, index, 3, bytes([index])) for index in range(3)]
    acks = [receiver.handle_fragment(fragments[index]) for index in (2, 0, 2, 1, 0, 1, 2)]
    assert [ack and ack.missing_bitmap for ack in acks] == [0b11, None, 0b10, 0, None, None, 0]
    receiver.close()
    assert await receiver.receive_message() == b"\0\1\2"
    with pytest.raises(ConnectionError):
        await receiver.receive_message()


@pytest.mark.parametrize("deadline", [T - 1, T + 30 * SECOND + 1])
def test_fragment_with_deadline_out_of_range_is_rejected(deadline):
    receiver = messages.MessageReceiver(create_clock())
    assert receiver.handle_fragment(Fragment((7, 1), deadline, 0, 1, b"x")) is None


def test_forgotten_message_is_rejected_after_the_clock_steps_back():
    clock = create_clock()
    receiver = messages.MessageReceiver(clock)
    fragment = Fragment((7, 1), T + SECOND, 0, 1, b"x")
    assert receiver.handle_fragment(fragment) == Ack((7, 1), 0)
    for cluster_time in (T + 2 * SECOND, T):
        clock.get_time.return_value = cluster_time
        assert receiver.handle_fragment(fragment) is None


@run_in_event_loop
async def test_message_is_not_acknowledged_while_the_receive_queue_is_full():
    receiver = messages.MessageReceiver(create_clock())
    for number in range(messages.MAX_QUEUED_MESSAGES):
        assert receiver.handle_fragment(Fragment((7, number + 1), T + SECOND, 0, 1, b"x"))
    fragment = Fragment((8, 1), T + SECOND, 0, 1, b"x")
    assert receiver.handle_fragment(fragment) is None
    assert receiver.dropped_fragment_count == 1
    await receiver.receive_message()
    assert receiver.handle_fragment(fragment) == Ack((8, 1), 0)


def test_new_message_is_accepted_after_the_clock_steps_back():
    clock = create_clock()
    receiver = messages.MessageReceiver(clock)
    for number, cluster_time in enumerate([T, T + 2 * SECOND, T - 240 * SECOND], start=1):
        clock.get_time.return_value = cluster_time
        assert receiver.handle_fragment(Fragment((7, number), cluster_time + SECOND, 0, 1, b"x"))
