"""A cluster serves an independent implementation of docs/protocol.md."""

import asyncio
import contextlib
import dataclasses
import os
import socket

import pytest

from harness.library_phone import open_tcp_core
from harness.python_phone import PythonPhone, make_config
from harness.sip_message import SipMessage, make_request
from harness.sip_socket import Binding
from harness.waiting import wait_until
from wire_client import datagram, frames, handshake

CONTACT = "sip:phone@wire.invalid"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(core_transport="tcp")


class WirePhone(socket.socket):
    """A flow with one route. It retransmits nothing."""

    def __init__(self, config, preamble=handshake.NEW_FLOW_PREAMBLE, validates_path=True):
        def request_flow():
            try:
                return asyncio.run(handshake.request_flow(
                    context, config.proxy_addresses[0], config.service_name, config.instance_id,
                    preamble,
                ))
            except handshake.RetryAfterError:
                return None

        super().__init__(type=socket.SOCK_DGRAM)
        self.settimeout(20)
        context = handshake.create_tls_context(
            config.certificate_path, config.key_path, config.authority_path
        )
        self.grant, self.cipher = wait_until(request_flow, "the proxy grants a flow")
        self.route = self.grant.route_list.entries[0]
        if validates_path:
            self.validate_path()

    def validate_path(self):
        self.send_frames(frames.encode_keepalive(1, 0))
        token = self.receive_frame(frames.PathChallenge).token
        response = frames.encode_frame(frames.FrameType.PATH_RESPONSE, token)
        self.send_frames(response + frames.encode_keepalive(2, 0))
        while not self.receive_frame(frames.KeepaliveReply).path_validated:
            pass

    def send_frames(self, plaintext):
        self.sendto(self.cipher.seal_datagram(self.route.epoch, plaintext), self.route.address)

    def receive_frame(self, frame_class):
        while True:
            plaintext = self.cipher.open_datagram(datagram.parse_downlink_datagram(self.recv(2048)))
            received_frames = frames.decode_downlink_plaintext(plaintext)[1]
            if frame := frames.find_frame(received_frames, frame_class):
                return frame

    def send_message(self, message):
        message_id = self.send_fragments(message)
        assert self.receive_frame(frames.Ack) == frames.Ack(message_id, missing_bitmap=0)

    def send_fragments(self, message):
        message_id = int.from_bytes(os.urandom(8), "big"), 1
        deadline = self.grant.issue_time + 20 * 10**6
        offsets = range(0, len(message.data), frames.FRAGMENT_SIZE)
        for index, offset in enumerate(offsets):
            content = message.data[offset:offset + frames.FRAGMENT_SIZE]
            fragment = frames.Fragment(message_id, deadline, index, len(offsets), content)
            self.send_frames(frames.encode_fragment(fragment))
        return message_id

    def receive_message(self):
        fragments = {}
        while True:
            fragment = self.receive_frame(frames.Fragment)
            fragments[fragment.index] = fragment.content
            if len(fragments) == fragment.count:
                self.send_frames(frames.encode_ack(frames.Ack(fragment.message_id, 0)))
                return SipMessage(b"".join(content for _, content in sorted(fragments.items())))


def register_contact(phone, core):
    request = make_request(
        "REGISTER", "sip:sigedge.test", "TCP wire.invalid", [f"Contact: <{CONTACT}>"]
    ).pad_to_size(3000)
    phone.send_message(request)
    received_request = core.receive_message(like=request)
    assert received_request.body == request.body
    return Binding(CONTACT, received_request.get_value("Path"))


def test_fragmented_messages_arrive_in_both_directions_across_a_renewal(cluster):
    config = make_config(cluster)
    with open_tcp_core(cluster) as core, WirePhone(config) as first_phone:
        binding = register_contact(first_phone, core)
        first_phone.send_frames(frames.encode_frame(frames.FrameType.CLOSE))
        grant = first_phone.grant
        with WirePhone(config, handshake.encode_renewal_preamble(grant, grant.issue_time)) as phone:
            core.send_message(request := binding.make_request(core).pad_to_size(3000))
            assert phone.receive_message().body == request.body


def test_first_register_needs_no_retransmission_but_a_validated_address(cluster):
    config = make_config(cluster)
    with open_tcp_core(cluster) as core, WirePhone(config) as earlier_phone:
        register_contact(earlier_phone, core)
        with WirePhone(config, validates_path=False) as phone:
            request = make_request("REGISTER", "sip:sigedge.test", "TCP wire.invalid")
            phone.send_fragments(request.pad_to_size(3000))
            with pytest.raises(TimeoutError):
                core.receive_message(like=request, timeout_s=0.1)
            phone.validate_path()
            address = core.receive_message(like=request).get_value("Sigedge-Phone-Address")
            assert address == f"127.0.0.1:{phone.getsockname()[1]}"


def test_stale_epoch_gets_a_resync_with_the_current_one(cluster):
    with WirePhone(make_config(cluster)) as phone:
        route = phone.route
        phone.route = dataclasses.replace(route, epoch=bytes(12))
        phone.send_frames(frames.encode_keepalive(3, 0))
        assert phone.receive_frame(frames.Resync) == frames.Resync(route.proxy_id)


def test_library_sends_instance_id_unchanged(cluster):
    config = make_config(cluster)
    with open_tcp_core(cluster) as core, contextlib.ExitStack() as cleanup:
        with WirePhone(config) as wire_phone:
            binding = register_contact(wire_phone, core)
        phone = PythonPhone(cluster, cleanup, core, instance_id=config.instance_id)
        phone.binding = binding
        phone.check_downlink()
