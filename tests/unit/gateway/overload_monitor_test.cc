#include "gateway/overload_monitor.h"

#include <gtest/gtest.h>

namespace sigedge::gateway {
namespace {

constexpr std::size_t kFullReadSize = std::size_t{128} << 10;

class GatewayOverloadMonitorTest : public testing::Test {
 protected:
  void run_batches(Duration duration, Duration batch_duration, std::size_t read_size = 100) {
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      monitor_.record_core_message(now_, {}, read_size);
      monitor_.finish_batch(now_ += batch_duration);
    }
  }

  // A proxy reports `delay`, or the timeout if that is shorter. Returns the final timeout.
  Duration report_queue_delay(Duration duration, Duration delay) {
    for (const MonotonicTime end = now_ + duration; now_ < end; run_batches(50ms, 5ms)) {
      monitor_.record_queue_delay(std::min(delay, monitor_.get_state().queue_timeout));
    }
    return monitor_.get_state().queue_timeout;
  }

  int count_admitted_requests(int uplink_message_count) {
    for (int index = 0; index < uplink_message_count; ++index) monitor_.count_uplink_message();
    int request_count = 0;
    while (monitor_.try_admit_core_request()) ++request_count;
    return request_count;
  }

  MonotonicTime now_{1h};
  OverloadMonitor monitor_;
};

TEST_F(GatewayOverloadMonitorTest, ReportsDelayUntilSocketsAreEmptiedInShortBatch) {
  run_batches(1s, 5ms);
  run_batches(15ms, 5ms, kFullReadSize);
  EXPECT_FALSE(monitor_.get_state().is_input_delayed);
  run_batches(15ms, 5ms, kFullReadSize);
  EXPECT_TRUE(monitor_.get_state().is_input_delayed);
  run_batches(100ms, 50ms);
  EXPECT_TRUE(monitor_.get_state().is_input_delayed);
  run_batches(5ms, 5ms);
  EXPECT_FALSE(monitor_.get_state().is_input_delayed);
}

TEST_F(GatewayOverloadMonitorTest, SeriesOfDelaysIsOverloadButPauseIsNot) {
  run_batches(20s, 20s);
  EXPECT_FALSE(monitor_.get_state().is_input_delayed);
  EXPECT_FALSE(monitor_.get_state().is_overloaded);
  for (int count = 0; count < 4; ++count) {
    run_batches(150ms, 5ms);
    run_batches(60ms, 30ms);
  }
  EXPECT_TRUE(monitor_.get_state().is_overloaded);
  run_batches(300ms, 5ms);
  EXPECT_FALSE(monitor_.get_state().is_overloaded);
}

TEST_F(GatewayOverloadMonitorTest, LastingQueueBacklogIsOverload) {
  for (int count = 0; count < 6; ++count) {
    EXPECT_FALSE(monitor_.get_state().is_overloaded);
    monitor_.record_queue_delay(30ms);
    run_batches(50ms, 5ms);
  }
  EXPECT_TRUE(monitor_.get_state().is_overloaded);
  EXPECT_FALSE(monitor_.get_state().is_input_delayed);
}

TEST_F(GatewayOverloadMonitorTest, ShortDelaysNeverLowerTimeout) {
  EXPECT_EQ(report_queue_delay(60s, 400ms), 4750ms);
}

TEST_F(GatewayOverloadMonitorTest, TimeoutFallsAfterLongestBurstAndRecovers) {
  for (int count = 0; count < 2; ++count) {
    report_queue_delay(500ms, 400ms);
    EXPECT_EQ(report_queue_delay(4200ms, 4s), 4750ms);
    EXPECT_EQ(report_queue_delay(2500ms, 4s), 50ms);
    EXPECT_EQ(report_queue_delay(30s, 4s), 50ms);
    EXPECT_EQ(report_queue_delay(250ms, 10ms), 1s);
    EXPECT_EQ(report_queue_delay(10s, 400ms), 4750ms);
  }
}

TEST_F(GatewayOverloadMonitorTest, BacklogSoonAfterOverloadIsNoBurst) {
  report_queue_delay(10s, 4s);
  report_queue_delay(3s, 10ms);
  EXPECT_EQ(report_queue_delay(600ms, 4s), 50ms);
}

TEST_F(GatewayOverloadMonitorTest, SpreadsTheRefusalsOfABacklogOverBatches) {
  report_queue_delay(10s, 4s);
  for (const int arrival_count : {0, 1000}) {
    for (int count = 0; count < arrival_count; ++count) monitor_.record_core_message(now_, {}, 1);
    for (int count = 0; count < arrival_count + 128; ++count) {
      ASSERT_EQ(monitor_.get_refusal_timeout(), 50ms);
      monitor_.count_refusal();
    }
    EXPECT_EQ(monitor_.get_refusal_timeout(), 4750ms);
    monitor_.finish_batch(now_);
  }
}

TEST_F(GatewayOverloadMonitorTest, GivesCoreLargerShareUnlessInputIsDelayed) {
  EXPECT_EQ(count_admitted_requests(0), 64);
  run_batches(5ms, 5ms);
  EXPECT_EQ(count_admitted_requests(320), 2560);
  run_batches(100ms, 50ms);
  EXPECT_EQ(count_admitted_requests(0), 0);
  EXPECT_EQ(count_admitted_requests(320), 20);
}

}  // namespace
}  // namespace sigedge::gateway
