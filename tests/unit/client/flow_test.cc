#include "client/flow.h"

#include <gtest/gtest.h>

#include "fault_model/seeded_random.h"

namespace sigedge::client {
namespace {

struct TransportRecorder final : ClientOutput {
  void send_datagram(const SocketAddress& /*destination*/, Transport transport,
                     ByteView datagram) override {
    has_used_tcp |= transport == Transport::kTcp;
    datagrams.emplace_back(datagram.begin(), datagram.end());
  }
  void start_handshake(const HandshakeRequest& /*request*/) override {}
  void deliver_message(ByteView /*message*/) override {}
  void complete_send(std::uint64_t /*message_number*/, SendOutcome /*outcome*/) override {}

  bool has_used_tcp = false;
  std::vector<Bytes> datagrams;
};

TEST(FlowTest, FallsBackToTcpWhileOnlyDownlinkWorks) {
  const ClientOptions options{.proxy_addresses = {{.port = 1}}};
  const Epoch epoch{{1}};
  const FlowGrant grant{.expires_at = ClusterTime(6h),
                        .routes = {1, {{ProxyId{1}, {.port = 1}, epoch}}}};
  fault_model::SeededRandom random(1);
  TransportRecorder output;
  PacketBudget budget;
  Flow flow({}, grant, {}, options, random, output, budget);

  Bytes plaintext;
  ByteWriter writer(plaintext);
  writer.write_u64(1);
  write_frame(writer, FragmentFrame{.count = 1, .content = to_byte_view("x")});
  const AeadKey key = derive_traffic_key({}, Direction::kDownlink, {}, epoch);
  DatagramSealer sealer(Direction::kDownlink, 1);
  for (MonotonicTime now; now < MonotonicTime(3s); now += 100ms) {
    DatagramBuffer datagram_buffer;
    PlaintextBuffer buffer;
    const ByteView datagram = sealer.seal_datagram(key, {}, epoch, plaintext, datagram_buffer);
    ASSERT_TRUE(
        flow.receive_datagram(now, decode_datagram_header(datagram).value(), datagram, {}, buffer));
    flow.send_due_datagrams(now, false);
  }
  EXPECT_TRUE(output.has_used_tcp);
}

TEST(FlowTest, DerivesKeysForDiscoveredProxyThatClaimsTheZeroEpoch) {
  const ClientOptions options{.proxy_addresses = {{.port = 2}}};
  const FlowGrant grant{.expires_at = ClusterTime(6h),
                        .routes = {1, {{ProxyId{1}, {.port = 1}, Epoch{{1}}}}}};
  fault_model::SeededRandom random(1);
  TransportRecorder output;
  PacketBudget budget;
  Flow flow({}, grant, {}, options, random, output, budget);
  MonotonicTime now;
  std::uint64_t discovery_sequence_number = 0;
  for (; discovery_sequence_number == 0; now += 100ms) {
    ASSERT_LT(now, MonotonicTime(5min));
    flow.send_due_datagrams(now, true);
    for (const Bytes& datagram : std::exchange(output.datagrams, {})) {
      const DatagramHeader header = decode_datagram_header(datagram).value();
      if (header.epoch == Epoch{}) discovery_sequence_number = header.sequence_number;
    }
  }

  Bytes plaintext;
  ByteWriter writer(plaintext);
  writer.write_u64(discovery_sequence_number);
  write_frame(writer, ResyncFrame{ProxyId{2}});
  DatagramSealer sealer(Direction::kDownlink, 1);
  DatagramBuffer datagram_buffer;
  const ByteView resync = sealer.seal_datagram(derive_traffic_key({}, Direction::kDownlink, {}, {}),
                                               {}, {}, plaintext, datagram_buffer);
  PlaintextBuffer buffer;
  ASSERT_TRUE(
      flow.receive_datagram(now, decode_datagram_header(resync).value(), resync, {}, buffer));

  flow.send_ack(ProxyId{2}, {});
  ASSERT_EQ(output.datagrams.size(), 1);
  EXPECT_TRUE(open_datagram(derive_traffic_key({}, Direction::kUplink, {}, {}), output.datagrams[0],
                            buffer));
}

// The search of a silent flow reaches all three routes within 9 s.
std::size_t count_closes(bool has_budget) {
  const ClientOptions options{.proxy_addresses = {{.port = 1}}};
  FlowGrant grant{.expires_at = ClusterTime(6h), .keepalive = {.interval = 1h}};
  for (const std::uint8_t number : {1, 2, 3}) {
    grant.routes.entries.push_back({ProxyId{number}, {.port = number}, Epoch{{number}}});
  }
  fault_model::SeededRandom random(1);
  TransportRecorder output;
  PacketBudget budget;
  Flow flow({}, grant, {}, options, random, output, budget);
  for (MonotonicTime now; now < MonotonicTime(9s); now += 100ms) {
    flow.send_due_datagrams(now, false);
  }
  output.datagrams.clear();
  while (!has_budget && budget.try_spend(MonotonicTime(9s), Priority::kPeriodic)) {
  }
  flow.close_routes(MonotonicTime(9s));
  return output.datagrams.size();
}

TEST(FlowTest, ClosesStayWithinTheBudget) {
  EXPECT_EQ(count_closes(true), 3);
  EXPECT_EQ(count_closes(false), 0);
}

}  // namespace
}  // namespace sigedge::client
