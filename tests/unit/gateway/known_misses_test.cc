// Cases in which a gateway does not yet keep a promise.

#include <gtest/gtest-spi.h>

#include "crypto/system_random.h"
#include "gateway/relay.h"
#include "protocol/limits.h"

namespace sigedge::gateway {
namespace {

// Trunks 1 and 2 are two proxies'.
class GatewayKnownMissTest : public testing::Test, public RelayOutput {
 protected:
  void receive_message(TrunkId trunk_id, const TrunkMessage& message) {
    TrunkMessageBuffer buffer;
    relay_.handle_trunk_message(now_, trunk_id, encode_trunk_message(message, buffer));
  }

  void advance_time(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 50ms) {
      for (const TrunkId trunk_id : {1, 2}) {
        receive_message(trunk_id, ProxyStatus{ProxyId{trunk_id}, 0, 1, get_cluster_time()});
      }
      relay_.handle_timeout(now_);
    }
  }

  [[nodiscard]] ClusterTime get_cluster_time() const {
    return ClusterTime(now_.time_since_epoch());
  }

  void SetUp() override {
    for (const TrunkId trunk_id : {1, 2}) relay_.handle_trunk_open(now_, trunk_id);
    advance_time(20s);
  }
  bool send_trunk_message(TrunkId, ByteView) override { return true; }
  void close_trunk(TrunkId trunk_id) override { ADD_FAILURE() << "closed trunk " << trunk_id; }
  void deliver_message(const UplinkMessage& message) override {
    delivered_text_ += to_string_view(message.content);
  }
  void complete_send(std::uint64_t, SendOutcome, Bytes) override {}

  MonotonicTime now_{1h};
  Relay relay_{get_system_random(), *this};
  std::string delivered_text_;
};

// Expected to fail: a message does not wait for the retransmission of an earlier one.
TEST_F(GatewayKnownMissTest, KeepsTheOrderOfACallWhoseFirstRequestIsRetransmitted) {
  const auto make_request = [](std::uint64_t number) {
    return fmt::format("INFO sip:bob@192.0.2.1 SIP/2.0\r\nCall-ID: 1\r\nCSeq: {} INFO\r\n\r\n",
                       number);
  };
  const ClusterTime deadline = get_cluster_time() + kSendTimeout;
  for (const std::uint64_t number : {2, 1}) {
    const std::string request = make_request(number);
    Bytes frame;
    ByteWriter writer(frame);
    write_frame(writer, FragmentFrame{{1, number}, deadline, 0, 1, to_byte_view(request)});
    receive_message(1, RelayedFrame{make_endpoint_id("alice", {}), "alice", frame});
    advance_time(200ms);
  }
  const std::string expected_text = make_request(1) + make_request(2);
  ASSERT_EQ(delivered_text_.size(), expected_text.size());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(delivered_text_, expected_text), "delivered_text_");
}

}  // namespace
}  // namespace sigedge::gateway
