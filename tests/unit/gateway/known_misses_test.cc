// Cases in which an overloaded gateway does not yet keep a promise.

#include <gtest/gtest-spi.h>

#include <map>

#include "crypto/system_random.h"
#include "gateway/overload_monitor.h"
#include "gateway/relay.h"
#include "protocol/limits.h"

namespace sigedge::gateway {
namespace {

// Connects a Relay and an OverloadMonitor as GatewayWorker does. Trunks 1 and 2 are two proxies'.
class GatewayKnownMissTest : public testing::Test, public RelayOutput {
 protected:
  void receive_message(TrunkId trunk_id, const TrunkMessage& message) {
    TrunkMessageBuffer buffer;
    relay_.handle_trunk_message(now_, trunk_id, encode_trunk_message(message, buffer));
  }

  // Trunk 1 reports `delay`, or its timeout if that is shorter. Trunk 2 has no backlog.
  void run_with_queue_delay(Duration duration, Duration delay) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 50ms) {
      for (const TrunkId trunk_id : {1, 2}) {
        receive_message(trunk_id, ProxyStatus{ProxyId{trunk_id}, 0, 1, get_cluster_time()});
      }
      const Duration timeout = monitor_.get_state().queue_timeout;
      receive_message(1, DelayProbe{.queue_delay = std::min(delay, timeout)});
      receive_message(2, DelayProbe{});
      relay_.handle_timeout(now_);
      monitor_.finish_batch(now_);
      relay_.set_overload_state(monitor_.get_state());
    }
  }

  [[nodiscard]] ClusterTime get_cluster_time() const {
    return ClusterTime(now_.time_since_epoch());
  }

  void SetUp() override {
    for (const TrunkId trunk_id : {1, 2}) relay_.handle_trunk_open(now_, trunk_id);
    run_with_queue_delay(20s, 0s);
  }
  bool send_trunk_message(TrunkId trunk_id, ByteView bytes) override {
    const TrunkMessage message = decode_trunk_message(bytes).value();
    if (const auto* reply = std::get_if<DelayProbe>(&message)) {
      queue_timeouts_[trunk_id] = reply->queue_timeout;
    }
    return true;
  }
  void close_trunk(TrunkId trunk_id) override { ADD_FAILURE() << "closed trunk " << trunk_id; }
  void deliver_message(const UplinkMessage& message) override {
    delivered_text_ += to_string_view(message.content);
  }
  void complete_send(std::uint64_t, SendOutcome, Bytes) override {}
  void report_queue_delay(Duration delay) override { monitor_.record_queue_delay(delay); }

  MonotonicTime now_{1h};
  Relay relay_{get_system_random(), *this};
  OverloadMonitor monitor_;
  std::map<TrunkId, Duration> queue_timeouts_;
  std::string delivered_text_;
};

// Expected to fail: each delay over 0.5 s restarts the 10 s in which the next lowers the timeout.
TEST_F(GatewayKnownMissTest, RefusesNoShortBacklogFrom15SecondsAfterAnOverload) {
  constexpr Duration kShortDelay = 600ms;
  run_with_queue_delay(1s, kShortDelay);
  ASSERT_GT(queue_timeouts_.at(1), kShortDelay);

  run_with_queue_delay(10s, 4s);
  for (int count = 0; count < 4; ++count) {
    run_with_queue_delay(7s, 0s);
    run_with_queue_delay(1s, kShortDelay);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(queue_timeouts_.at(1), kShortDelay), "queue_timeouts_");
}

// Expected to fail: all queues of a worker have one timeout, which the longest delay determines.
TEST_F(GatewayKnownMissTest, BacklogOfOneTrunkLeavesTheTimeoutOfAnotherUnchanged) {
  const Duration initial_timeout = queue_timeouts_.at(2);
  run_with_queue_delay(10s, 4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(queue_timeouts_.at(2), initial_timeout), "queue_timeouts_");
}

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
    run_with_queue_delay(200ms, 0s);
  }
  const std::string expected_text = make_request(1) + make_request(2);
  ASSERT_EQ(delivered_text_.size(), expected_text.size());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(delivered_text_, expected_text), "delivered_text_");
}

}  // namespace
}  // namespace sigedge::gateway
