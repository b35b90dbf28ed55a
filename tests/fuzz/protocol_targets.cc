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
                   [](TrunkMessage message) {
                     // A sender's zone is a name, which leaves room for the extensions.
                     if (auto* status = std::get_if<ProxyStatus>(&message))
                       status->zone = status->zone.substr(0, 63);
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

// Follows docs/protocol.md, and not the decoder: only the scope and key of a home request may
// differ.
bool is_same_renewal(ByteView input, ByteView plain_renewal) {
  constexpr std::size_t kTimeOffset = 22;
  constexpr std::size_t kProofOffset = 30;
  if (input.size() != plain_renewal.size() ||
      !std::ranges::equal(input.first(kTimeOffset), plain_renewal.first(kTimeOffset)) ||
      !std::ranges::equal(input.subspan(kProofOffset), plain_renewal.subspan(kProofOffset))) {
    return false;
  }
  const std::uint64_t field = ByteReader(input.subspan(kTimeOffset)).read_u64();
  const bool is_home_request = field >> 61 == 1 && (field >> 58) % 8 <= 2;
  return is_home_request
             ? ClusterTime(std::chrono::milliseconds(field % (1ULL << 42))) == kStartClusterTime
             : std::ranges::equal(input, plain_renewal);
}

FuzzTarget make_handshake_target() {
  FlowGrant grant = make_flow_grant(0);
  Preamble preamble = make_renewal_preamble(
      grant.flow_id, derive_renewal_key(*get_key_ring(), grant.flow_id), kStartClusterTime);
  const Bytes renewal = copy_bytes(encode_preamble(preamble));
  const auto test_input = [renewal](ByteView input) {
    check_round_trip(input, decode_verdict, encode_verdict);
    SIGEDGE_CHECK(!decode_verdict(input) || peek_verdict_size(input) == input.size());
    check_round_trip(input, decode_flow_request, encode_flow_request);
    for (const bool has_token : {false, true})
      std::ignore = is_flow_request_complete(input, has_token);
    check_round_trip(input, decode_flow_response, encode_flow_response);
    const std::optional<Preamble> decoded = decode_preamble(input);
    SIGEDGE_CHECK(!decoded || std::ranges::equal(encode_preamble(*decoded), input));
    const bool is_valid =
        decoded && verify_renewal_preamble(*get_key_ring(), *decoded, kStartClusterTime);
    SIGEDGE_CHECK(is_valid == is_same_renewal(input, renewal));
  };
  const HomeList homes = {{1, {make_address(1)}}, {2, {make_address(2), make_address(3)}}};
  FuzzTarget target{
      "handshake",
      test_input,
      {renewal, encode_verdict({}), encode_verdict({.homes = homes}),
       encode_verdict({.is_unavailable = true}), encode_flow_request({}),
       encode_flow_request({.token = "a.b.c"}), encode_flow_response(grant),
       encode_flow_response(FlowRetry{1s}), encode_flow_response(FlowDenial::kRevoked)}};
  preamble.home = {HomeKey{7}, HomeScope::kThisCell};
  grant.identity = "sip:a@b";
  grant.extension = {1, homes, homes.back()};
  target.seed_inputs.push_back(copy_bytes(encode_preamble(preamble)));
  target.seed_inputs.push_back(encode_flow_response(grant));
  return target;
}

FuzzTarget make_tls_framing_target() {
  const std::string protocol = encode_preamble_protocol({.home = HomeRequest{}});
  Bytes hello(5 + 4 + 2 + 32 + 1 + 2 + 1);  // Every field before the extensions is empty.
  hello.front() = 22;
  ByteWriter writer(hello);
  for (const std::size_t field :
       {protocol.size() + 7, std::size_t{16}, protocol.size() + 3, protocol.size() + 1})
    writer.write_u16(field);
  writer.write_u8(protocol.size());
  writer.write_bytes(to_byte_view(protocol));
  SIGEDGE_CHECK(find_preamble(hello).is_check);
  const auto test_input = [](ByteView input) {
    std::ignore = peek_tls_record_size(input);
    std::ignore = is_tls_reply(input);
    SIGEDGE_CHECK(decode_preamble(encode_preamble(find_preamble(input).preamble)));
    if (const auto offset = find_tls_verdict_offset(input); offset && *offset <= input.size())
      check_round_trip(input.subspan(*offset), decode_verdict, encode_verdict);
  };
  return {"tls_framing", test_input, {hello, encode_tls_verdict({.retry_after = 1s})}};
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
  FuzzTarget trunk_messages{"trunk", test_trunk_message};
  trunk_messages.seed_inputs.push_back(trunk::encode_settings({2, 1ms}));
  for (const Bytes& input : make_random_inputs()) {
    frames.seed_inputs.push_back(ValueGenerator(input).generate_frames(kMaxPlaintextSize));
    trunk_messages.seed_inputs.push_back(ValueGenerator(input).generate_trunk_message());
  }
  return {make_datagram_target(),  frames,
          trunk_messages,          make_cell_link_target(),
          make_handshake_target(), make_tls_framing_target(),
          make_record_target()};
}

}  // namespace sigedge::fuzz
