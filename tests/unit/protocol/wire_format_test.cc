#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <fstream>

#include "protocol/wire/datagram.h"
#include "protocol/wire/datagram_stream.h"
#include "protocol/wire/frames.h"
#include "protocol/wire/renewal_proof.h"

namespace sigedge {
namespace {

constexpr ClusterTime kVectorTime{1'800'000'000s};

Bytes read_vector(const std::string& name) {
  std::ifstream file("docs/test-vectors.txt");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(name + " = ")) return decode_hex(line.substr(name.size() + 3)).value();
  }
  throw std::runtime_error("no test vector named " + name);
}

template <typename Id>
Id read_vector_id(const std::string& name) {
  return {copy_prefix<Id::kSize>(read_vector(name))};
}

Bytes encode_frames(const FrameList& frames, Bytes prefix = {}) {
  ByteWriter writer(prefix);
  for (const Frame& frame : frames) write_frame(writer, frame);
  return prefix;
}

bool are_frames_valid(ByteView bytes) {
  ByteReader reader(bytes);
  read_frames(reader);
  return reader.is_valid();
}

void expect_datagram_vector(const std::string& name, Direction direction,
                            std::uint64_t sequence_number, const Bytes& plaintext,
                            ClientEpoch client_epoch = {}) {
  const auto flow_id = read_vector_id<FlowId>("flow_id");
  const auto epoch = read_vector_id<Epoch>("epoch");
  const AeadKey key = derive_traffic_key(SecretKey(read_vector("flow_secret")), direction, flow_id,
                                         epoch, client_epoch);
  const bool is_uplink = direction == Direction::kUplink;
  const std::string prefix = client_epoch != ClientEpoch{} ? "resumed_" : "";
  EXPECT_EQ(copy_bytes(key.get_bytes()),
            read_vector(prefix + (is_uplink ? "uplink_key" : "downlink_key")));
  EXPECT_EQ(plaintext, read_vector(name + "_plaintext"));

  DatagramSealer sealer(direction, sequence_number, is_uplink ? client_epoch : ClientEpoch{});
  DatagramBuffer buffer;
  const ByteView datagram = sealer.seal_datagram(key, flow_id, epoch, plaintext, buffer);
  EXPECT_EQ(copy_bytes(datagram), read_vector(name + "_datagram"));
  PlaintextBuffer opened;
  EXPECT_EQ(copy_bytes(open_datagram(key, datagram, opened).value()), plaintext);
}

TEST(FrameSizeTest, ConstantsMatchEncoding) {
  EXPECT_EQ(encode_frames({CloseFrame{}}).size(), kFrameHeaderSize);
  EXPECT_EQ(encode_frames({FragmentFrame{}}).size(), FragmentFrame::kEncodedOverhead);
}

TEST(TestVectorTest, DatagramsMatch) {
  expect_datagram_vector("keepalive", Direction::kUplink, 1,
                         encode_frames({KeepaliveFrame{1000, 0x0a0b0c0d}}));
  expect_datagram_vector("reply", Direction::kDownlink, 0x0200000000000005,
                         encode_frames({PathChallengeFrame{0x1122334455667788},
                                        KeepaliveReplyFrame{1000, kVectorTime}},
                                       {0, 0, 0, 0, 0, 0, 0, 1}));
  expect_datagram_vector(
      "fragment", Direction::kUplink, 2,
      encode_frames({FragmentFrame{
          {0x0102030405060708, 1}, kVectorTime + 10s, 0, 1, to_byte_view("hello")}}));
}

TEST(TestVectorTest, ResumedDatagramsMatch) {
  constexpr ClientEpoch kClientEpoch{0xc0c1c2c3c4c5c6c7};
  expect_datagram_vector("resumed_keepalive", Direction::kUplink, 0x79000001,
                         encode_frames({KeepaliveFrame{1000, 0x0a0b0c0d}}), kClientEpoch);
  expect_datagram_vector(
      "resumed_floor", Direction::kDownlink, 0x0200000000000006,
      encode_frames({SequenceFloorFrame{0x79000100}}, {0, 0, 0, 0, 0x79, 0, 0, 1}), kClientEpoch);

  Bytes datagram = read_vector("resumed_keepalive_datagram");
  EXPECT_EQ(decode_datagram_header(datagram)->client_epoch, kClientEpoch);
  EXPECT_EQ(decode_datagram_header(datagram)->sequence_number, 0x79000001);
  datagram.resize(kMaxResumedDatagramSize);
  EXPECT_TRUE(decode_datagram_header(datagram));
  for (const std::size_t size : {kMaxResumedDatagramSize + 1, kDatagramOverhead + 3}) {
    Bytes resized = datagram;
    resized.resize(size);
    EXPECT_FALSE(decode_datagram_header(resized)) << size;
  }
  for (const std::size_t offset : {29, 37}) std::fill_n(&datagram[offset], 4, 0);
  EXPECT_FALSE(decode_datagram_header(datagram));
}

TEST(TestVectorTest, OptionalFramesMatch) {
  EXPECT_EQ(
      encode_frames({RouteAlertFrame{ProxyId{2}}, KeepalivePolicyFrame{10s}, LossNoticeFrame{}}),
      read_vector("optional_frames"));
}

TEST(TestVectorTest, ExtensionFramesMatch) {
  EXPECT_EQ(encode_frames({PhoneStatusFrame{ProxyTag{2}, true},
                           GatewayOfferFrame{false, {GatewayId{7}, GatewayId{8}}},
                           GatewayNameFrame{GatewayId{7}, 2, false, MessagePriority::kNewCall},
                           RenewFrame{}, RefusalFrame{5}}),
            read_vector("extension_frames"));
}

TEST(TestVectorTest, RouteFramesMatch) {
  EXPECT_EQ(encode_frames({RouteReportFrame{1, {ProxyId{2}, ProxyId{3}}},
                           RoutePlanFrame{2, true, {ProxyId{3}}},
                           ProxyAddressFrame{*parse_socket_address("192.0.2.1:7400")}}),
            read_vector("route_frames"));
}

TEST(FrameSizeTest, GatewayNameFitsBesideAFullFragment) {
  const Bytes content(kFragmentSize);
  EXPECT_LE(encode_frames({FragmentFrame{.content = content}, GatewayNameFrame{.succession = {1}}})
                .size(),
            kMaxPlaintextSize);
}

TEST(FrameSizeTest, MtuProbeFillsADatagram) {
  EXPECT_EQ(encode_frames({make_mtu_probe(Direction::kUplink)}).size(), kMaxPlaintextSize);
  EXPECT_EQ(encode_frames({make_mtu_probe(Direction::kDownlink)}).size(), kMaxDownlinkFramesSize);
}

TEST(TestVectorTest, HandshakeMessagesMatch) {
  const auto flow_id = read_vector_id<FlowId>("flow_id");
  const RenewalKey renewal_key(read_vector("renewal_key"));
  EXPECT_EQ(make_exporter_context(flow_id), read_vector("exporter_context"));
  EXPECT_EQ(copy_bytes(encode_preamble({})), read_vector("new_flow_preamble"));
  EXPECT_EQ(copy_bytes(encode_preamble(make_renewal_preamble(flow_id, renewal_key, kVectorTime))),
            read_vector("renewal_preamble"));
  Preamble preamble = make_renewal_preamble(flow_id, renewal_key, kVectorTime);
  preamble.home = {HomeKey{0x1234}, HomeScope::kThisRegion};
  EXPECT_EQ(copy_bytes(encode_preamble(preamble)), read_vector("home_preamble"));
  EXPECT_EQ(encode_verdict({.homes = {{0x01020304, {*parse_socket_address("192.0.2.1:7400")}}}}),
            read_vector("redirect_verdict"));
  EXPECT_EQ(encode_verdict({false, 1500ms}), read_vector("refusal_verdict"));

  const auto grant =
      std::get<FlowGrant>(decode_flow_response(read_vector("grant_response")).value());
  EXPECT_EQ(grant.expires_at, kVectorTime + 6h);
  EXPECT_EQ(to_string(grant.routes.entries.at(1).address), "[2001:db8::2]:7400");
  EXPECT_EQ(encode_flow_response(grant), read_vector("grant_response"));
}

TEST(HandshakeMessageTest, LargestGrantNamesItsPartnerAndFits) {
  auto grant = std::get<FlowGrant>(decode_flow_response(read_vector("grant_response")).value());
  const Home home{1, {{.port = 1}, {.port = 2}}};
  grant.extension = {1, HomeList(kMaxRegionCount, home), Home{2, home.addresses}};
  grant.identity.assign(kMaxIdentitySize, 'a');
  grant.routes.entries.assign(RouteList::kMaxEntryCount, grant.routes.entries.at(1));
  const Bytes bytes = encode_flow_response(grant);
  EXPECT_LE(bytes.size(), kMaxFlowResponseSize);
  EXPECT_EQ(std::get<FlowGrant>(decode_flow_response(bytes).value()).extension->partner,
            grant.extension->partner);
}

TEST(HandshakeMessageTest, RejectsEveryTruncationOfGrant) {
  const Bytes grant = read_vector("grant_response");
  for (std::size_t size = 0; size < grant.size(); ++size) {
    EXPECT_FALSE(decode_flow_response(ByteView(grant).first(size))) << size;
  }
}

// Returns `bytes` with up to three bytes replaced, and sometimes a different size.
Bytes generate_mutation(Bytes bytes) {
  const auto generate_index = [](std::size_t limit) {
    return *rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, limit));
  };
  for (std::size_t count = generate_index(4); count != 0; --count) {
    bytes[generate_index(bytes.size())] = generate_index(256);
  }
  if (generate_index(4) == 0) bytes.resize(generate_index(bytes.size() + 2));
  return bytes;
}

RC_GTEST_PROP(HandshakeMessageTest, AcceptsOnlyCanonicalEncodings, ()) {
  const auto check = [](const Bytes& valid, auto decode, auto encode) {
    RC_ASSERT(decode(valid).has_value());
    const Bytes bytes = generate_mutation(valid);
    if (const auto decoded = decode(bytes)) RC_ASSERT(copy_bytes(encode(*decoded)) == bytes);
  };
  check(read_vector("renewal_preamble"), decode_preamble, encode_preamble);
  check(read_vector("home_preamble"), decode_preamble, encode_preamble);
  check(read_vector("redirect_verdict"), decode_verdict, encode_verdict);
  check(encode_flow_response(FlowGrant{.extension = {{1, {{2, {SocketAddress{}}}}}}}),
        decode_flow_response, encode_flow_response);
  check(read_vector("refusal_verdict"), decode_verdict, encode_verdict);
  check(read_vector("grant_response"), decode_flow_response, encode_flow_response);
  check(copy_bytes(encode_flow_request({})), decode_flow_request, encode_flow_request);
}

RC_GTEST_PROP(FrameTest, RoundTrips, (std::uint64_t value, std::uint32_t small_value, bool flag)) {
  const Bytes content(small_value % kFragmentSize + 1, 0x55);
  for (const FrameList& frames : std::initializer_list<FrameList>{
           {FragmentFrame{{value, 1}, kVectorTime, 2, 3, content}},
           {AckFrame{{1, value}, value}, KeepaliveFrame{small_value, 1}, PathResponseFrame{value},
            CloseFrame{}},
           {KeepaliveReplyFrame{small_value, kVectorTime, flag}, UnavailableFrame{},
            RoutesFrame{{small_value, {{ProxyId{value}}}}}, PathChallengeFrame{value, flag}},
           {RouteAlertFrame{ProxyId{value}}, KeepalivePolicyFrame{10s}, LossNoticeFrame{},
            AlternateRoutesFrame{{small_value, {{ProxyId{value}}}}}},
           {MtuProbeFrame{content}, RouteReportFrame{flag, {ProxyId{value}}},
            RoutePlanFrame{3, flag, {ProxyId{value}}}, ProxyAddressFrame{{.port = 1}}},
           {PhoneStatusFrame{to_proxy_tag(ProxyId{value}), flag},
            GatewayOfferFrame{flag, {GatewayId{small_value}}}, RenewFrame{},
            GatewayNameFrame{GatewayId{small_value}, 2, flag}},
           {ResyncFrame{ProxyId{value}}}}) {
    const Bytes bytes = encode_frames(frames);
    ByteReader reader(bytes);
    RC_ASSERT(encode_frames(read_frames(reader)) == bytes);
    RC_ASSERT(reader.is_complete());
    RC_ASSERT(!are_frames_valid(ByteView(bytes).first(bytes.size() - 1)));
  }
}

TEST(FrameTest, SkipsUnknownType) {
  const Bytes bytes = encode_frames({CloseFrame{}}, {0x7f, 0, 2, 0xaa, 0xbb});
  ByteReader reader(bytes);
  const FrameList frames = read_frames(reader);
  EXPECT_TRUE(reader.is_valid());
  EXPECT_NE(find_frame<CloseFrame>(frames), nullptr);
}

TEST(FrameTest, RejectsInconsistentFragmentsAndTooManyFrames) {
  const Bytes full(kFragmentSize);
  EXPECT_TRUE(are_frames_valid(encode_frames({FragmentFrame{{}, {}, 0, 64, full}})));
  EXPECT_FALSE(are_frames_valid(encode_frames({FragmentFrame{{}, {}, 0, 65, full}})));
  EXPECT_FALSE(are_frames_valid(encode_frames({FragmentFrame{{}, {}, 2, 2, full}})));
  EXPECT_FALSE(are_frames_valid(encode_frames({FragmentFrame{{}, {}, 0, 2, Bytes(10)}})));
  EXPECT_FALSE(are_frames_valid(encode_frames({FragmentFrame{{}, {}, 0, 1, {}}})));
  EXPECT_FALSE(are_frames_valid(encode_frames(FrameList(kMaxFrameCount + 1, CloseFrame{}))));
}

TEST(DatagramStreamTest, LeavesPartialDatagramUnconsumed) {
  std::vector<Bytes> datagrams;
  const std::size_t consumed_size = consume_framed_datagrams(
      Bytes{0, 2, 7, 8, 0, 3, 9},
      [&](ByteView datagram) { datagrams.push_back(copy_bytes(datagram)); });
  EXPECT_EQ(consumed_size, 4);
  EXPECT_EQ(datagrams, (std::vector<Bytes>{{7, 8}}));
}

}  // namespace
}  // namespace sigedge
