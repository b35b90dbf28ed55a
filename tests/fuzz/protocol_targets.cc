#include "fuzz/fixtures.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/value_generator.h"
#include "gateway/cells/cell_messages.h"
#include "protocol/flow_id.h"
#include "protocol/wire/datagram.h"
#include "protocol/wire/datagram_stream.h"
#include "protocol/wire/renewal_proof.h"
#include "protocol/wire/tls_framing.h"
#include "trunk/multiplexing.h"

namespace sigedge::fuzz {
namespace {

FuzzTarget make_datagram_target() {
  DatagramBuffer buffer;
  const Bytes authentic = copy_bytes(
      DatagramSealer(Direction::kUplink, 1)
          .seal_datagram({}, make_flow_record(0).flow_id, {}, to_byte_view("frames"), buffer));
  const auto test_datagram = [authentic](ByteView datagram) {
    const std::optional<DatagramHeader> header = decode_datagram_header(datagram);
    if (!header) return;
    std::ignore = verify_flow_id(*get_key_ring(), header->flow_id, kStartClusterTime);
    PlaintextBuffer plaintext;
    SIGEDGE_CHECK(open_datagram({}, datagram, plaintext).has_value() ==
                  std::ranges::equal(datagram, authentic));
  };
  const auto test_input = [test_datagram](ByteView input) {
    test_datagram(input);
    SIGEDGE_CHECK(consume_framed_datagrams(input, test_datagram) <= input.size());
  };
  FramedDatagramBuffer framed;
  return {"datagram", test_input, {authentic, copy_bytes(frame_datagram(authentic, framed))}};
}

void test_frames(ByteView input) {
  const auto decode = [](ByteView bytes) {
    ByteReader reader(bytes);
    const FrameList frames = read_frames(reader);
    return reader.is_valid() ? std::optional(frames) : std::nullopt;
  };
  const auto encode = [](const FrameList& frames) {
    Bytes bytes;
    ByteWriter writer(bytes);
    for (const Frame& frame : frames) write_frame(writer, frame);
    return bytes;
  };
  check_round_trip(input, decode, encode);
}

void test_trunk_message(ByteView input) {
  if (const auto record = trunk::decode_channel_message(input, 20, 10)) {
    const auto* envelope = std::get_if<trunk::Envelope>(&*record);
    SIGEDGE_CHECK(envelope == nullptr ||
                  (envelope->sender_index < 20 && envelope->receiver_mask >> 10 == 0));
  }
  check_round_trip(input.first(std::min(input.size(), kMaxTrunkMessageSize)), decode_trunk_message,
                   [](const TrunkMessage& message) {
                     TrunkMessageBuffer buffer;
                     return copy_bytes(encode_trunk_message(message, buffer));
                   });
}

FuzzTarget make_cell_link_target() {
  using namespace gateway;
  FuzzTarget target{"cell_link", [](ByteView input) {
                      check_round_trip(input, decode_cell_message, encode_cell_message);
                    }};
  const ByteView content = to_byte_view("BYE");
  for (const CellMessage& message : std::initializer_list<CellMessage>{
           CellRequest{.body = DownlinkRequest{.content = content}},
           CellRequest{.body = PresenceRequest{}},
           CellRequest{.body = UplinkMessage{.identity = "alice", .content = content}}, CellReply{},
           LinkStatus{}, CancelNotice{}, PathNotice{}}) {
    target.seed_inputs.push_back(encode_cell_message(message));
  }
  return target;
}

FuzzTarget make_handshake_target() {
  const FlowGrant grant = make_flow_grant(0);
  const Bytes renewal = copy_bytes(encode_preamble(make_renewal_preamble(
      grant.flow_id, derive_renewal_key(*get_key_ring(), grant.flow_id), kStartClusterTime)));
  const auto test_input = [renewal](ByteView input) {
    check_round_trip(input, decode_preamble, encode_preamble);
    check_round_trip(input, decode_verdict, encode_verdict);
    std::ignore = find_preamble(input);
    check_round_trip(input, decode_flow_request, encode_flow_request);
    check_round_trip(input, decode_flow_response, encode_flow_response);
    if (std::optional<Preamble> preamble = decode_preamble(input)) {
      const bool is_valid =
          verify_renewal_preamble(*get_key_ring(), *preamble, kStartClusterTime).has_value();
      preamble->home.reset();  // The proof does not cover it.
      SIGEDGE_CHECK(is_valid == std::ranges::equal(encode_preamble(*preamble), renewal));
    }
  };
  return {"handshake",
          test_input,
          {renewal, encode_verdict({}), encode_verdict({.homes = {{1, {SocketAddress{}}}}}),
           copy_bytes(encode_flow_request({})), encode_flow_response(grant),
           encode_flow_response(FlowRetry{1s}), encode_flow_response(FlowDenial::kRevoked)}};
}

FuzzTarget make_record_target() {
  const SealedRecord authentic = make_sealed_record(0);
  const auto test_input = [authentic](ByteView input) {
    ByteReader reader(input);
    const SealedRecord record{FlowId::read_from(reader), reader.read_time(),
                              copy_bytes(reader.read_remaining())};
    SIGEDGE_CHECK(open_record(*get_key_ring(), record).has_value() == (record == authentic));
  };
  Bytes seed_input;
  ByteWriter writer(seed_input);
  writer.write_bytes(authentic.flow_id.bytes);
  writer.write_time(authentic.expires_at);
  writer.write_bytes(authentic.content);
  return {"record", test_input, {seed_input}};
}

}  // namespace

std::vector<FuzzTarget> make_protocol_targets() {
  FuzzTarget frames{"frames", test_frames};
  FuzzTarget trunk{"trunk", test_trunk_message};
  for (const Bytes& input : make_random_inputs()) {
    frames.seed_inputs.push_back(ValueGenerator(input).generate_frames(kMaxPlaintextSize));
    trunk.seed_inputs.push_back(ValueGenerator(input).generate_trunk_message());
  }
  return {make_datagram_target(), frames, trunk, make_cell_link_target(), make_handshake_target(),
          make_record_target()};
}

}  // namespace sigedge::fuzz
