// The timeouts that a Relay and an OverloadMonitor give to the queues of two proxies.

#include <gtest/gtest.h>

#include <map>

#include "crypto/system_random.h"
#include "gateway/overload_monitor.h"
#include "gateway/relay.h"

namespace sigedge::gateway {
namespace {

class QueueTimeoutTest : public testing::Test, public RelayOutput {
 protected:
  void SetUp() override {
    for (const TrunkId trunk_id : {1, 2}) relay_.handle_trunk_open(now_, trunk_id);
    monitor_.set_trunk_count(2);
    run_with_queue_delay(20s, 0s);
  }

  void receive_message(TrunkId trunk_id, const TrunkMessage& message) {
    TrunkMessageBuffer buffer;
    relay_.handle_trunk_message(now_, trunk_id, encode_trunk_message(message, buffer));
  }

  // Each trunk reports its delay, or its timeout if that is shorter.
  void run_with_queue_delay(Duration duration, Duration first_delay, Duration second_delay = 0s) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 50ms) {
      for (const TrunkId trunk_id : {1, 2}) {
        receive_message(trunk_id,
                        ProxyStatus{ProxyId{trunk_id}, 0, 1, ClusterTime(now_.time_since_epoch())});
        const Duration delay = trunk_id == 1 ? first_delay : second_delay;
        receive_message(trunk_id,
                        DelayProbe{.queue_delay = std::min(delay, queue_timeouts_[trunk_id])});
      }
      relay_.handle_timeout(now_);
      monitor_.finish_batch(now_);
      relay_.set_overload_state(monitor_.get_state());
    }
  }

  bool send_trunk_message(TrunkId trunk_id, ByteView bytes) override {
    const TrunkMessage message = decode_trunk_message(bytes).value();
    if (const auto* reply = std::get_if<DelayProbe>(&message)) {
      queue_timeouts_[trunk_id] = reply->queue_timeout;
    }
    return true;
  }
  void close_trunk(TrunkId trunk_id) override { ADD_FAILURE() << "closed trunk " << trunk_id; }
  void deliver_message(const UplinkMessage&) override {}
  void complete_send(std::uint64_t, SendOutcome, Bytes) override {}
  Duration report_queue_delay(TrunkId trunk_id, Duration delay) override {
    return monitor_.record_trunk_delay(trunk_id, delay);
  }

  MonotonicTime now_{1h};
  Relay relay_{get_system_random(), *this};
  OverloadMonitor monitor_;
  std::map<TrunkId, Duration> queue_timeouts_;
};

TEST_F(QueueTimeoutTest, RefusesNoShortBacklogFrom15SecondsAfterAnOverload) {
  constexpr Duration kShortDelay = 600ms;
  run_with_queue_delay(1s, kShortDelay);
  ASSERT_GT(queue_timeouts_.at(1), kShortDelay);

  run_with_queue_delay(10s, 4s);
  for (int count = 0; count < 4; ++count) {
    run_with_queue_delay(7s, 0s);
    run_with_queue_delay(1s, kShortDelay);
    EXPECT_GT(queue_timeouts_.at(1), kShortDelay);
  }
  EXPECT_EQ(queue_timeouts_.at(1), timing::kMaxQueueTimeout);
}

TEST_F(QueueTimeoutTest, RefusesNoBacklogThatAWorkerAt85PercentIsFinishing) {
  for (const Duration stall_duration : {2000ms, 1500ms, 2000ms, 2000ms}) {
    for (Duration delay = stall_duration; delay > 100ms; delay -= 15ms) {
      run_with_queue_delay(100ms, delay, delay);
      ASSERT_EQ(queue_timeouts_.at(1), timing::kMaxQueueTimeout);
    }
  }
}

TEST_F(QueueTimeoutTest, RefusesABacklogThatHasStoppedShrinking) {
  run_with_queue_delay(1s, 2s);
  run_with_queue_delay(25s, 1s);
  EXPECT_EQ(queue_timeouts_.at(1), timing::kMinQueueTimeout);
}

TEST_F(QueueTimeoutTest, BacklogOfOneTrunkLeavesTheTimeoutOfAnotherUnchanged) {
  run_with_queue_delay(10s, 4s);
  EXPECT_EQ(queue_timeouts_.at(1), timing::kMinQueueTimeout);
  EXPECT_EQ(queue_timeouts_.at(2), timing::kMaxQueueTimeout);
  EXPECT_EQ(monitor_.get_state().queue_timeout, timing::kMaxQueueTimeout);
}

TEST_F(QueueTimeoutTest, BacklogOfMostTrunksShortensTheTimeoutOfTheCoresRequests) {
  run_with_queue_delay(10s, 4s, 4s);
  EXPECT_EQ(monitor_.get_state().queue_timeout, timing::kMinQueueTimeout);
}

}  // namespace
}  // namespace sigedge::gateway
