#include "client/flow.h"

#include <gtest/gtest.h>

#include "simulator/seeded_random.h"

namespace sigedge::client {
namespace {

struct TransportRecorder final : ClientOutput {
  void send_datagram(const SocketAddress& /*destination*/, Transport transport,
                     ByteView /*datagram*/) override {
    has_used_tcp |= transport == Transport::kTcp;
  }
  void start_handshake(const HandshakeRequest& /*request*/) override {}
  void deliver_message(ByteView /*message*/) override {}
  void complete_send(std::uint64_t /*message_number*/, SendOutcome /*outcome*/) override {}

  bool has_used_tcp = false;
};

TEST(FlowTest, FallsBackToTcpWhileOnlyDownlinkWorks) {
  const ClientOptions options{.proxy_addresses = {{.port = 1}}};
  const Epoch epoch{{1}};
  const FlowGrant grant{.expires_at = ClusterTime(6h),
                        .routes = {1, {{ProxyId{1}, {.port = 1}, epoch}}}};
  simulator::SeededRandom random(1);
  TransportRecorder output;
  Flow flow({}, grant, {}, options, random, output);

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

}  // namespace
}  // namespace sigedge::client
