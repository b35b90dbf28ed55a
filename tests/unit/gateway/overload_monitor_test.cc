#include "gateway/overload_monitor.h"

#include <gtest/gtest.h>

namespace sigedge::gateway {
namespace {

using enum OverloadLevel;

constexpr std::size_t kFullReadSize = std::size_t{128} << 10;

class GatewayOverloadMonitorTest : public testing::Test {
 protected:
  // Each batch has 100 messages. Returns the level at the end.
  OverloadLevel run_batches(Duration duration, Duration batch_duration,
                            std::size_t refusal_count = 0) {
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      for (int count = 0; count < 100; ++count) monitor_.record_core_message(now_, {}, 100);
      monitor_.count_refusals(refusal_count);
      monitor_.finish_batch(now_ += batch_duration);
    }
    return monitor_.get_level();
  }

  MonotonicTime now_{1h};
  OverloadMonitor monitor_;
};

TEST_F(GatewayOverloadMonitorTest, ShedsOnlySecondCopiesInBurst) {
  EXPECT_EQ(run_batches(100ms, 50ms), kNone);
  EXPECT_EQ(run_batches(200ms, 50ms), kSecondCopies);
  EXPECT_EQ(run_batches(3500ms, 50ms), kSecondCopies);
  EXPECT_EQ(run_batches(300ms, 10ms), kNone);
  EXPECT_EQ(run_batches(3500ms, 50ms), kSecondCopies);
}

TEST_F(GatewayOverloadMonitorTest, RefusesNothingAfterPause) {
  EXPECT_LT(run_batches(20s, 20s), kMessages);
}

TEST_F(GatewayOverloadMonitorTest, KeepsAdmissionWhileItRefusesOverFivePercent) {
  EXPECT_EQ(run_batches(4500ms, 50ms), kMessages);
  EXPECT_EQ(run_batches(5s, 10ms, 10), kMessages);
  EXPECT_EQ(run_batches(2s, 10ms, 2), kNone);
}

TEST_F(GatewayOverloadMonitorTest, PausesTrunkReadsBrieflyWhileCoreHasBacklog) {
  // Returns whether trunk reads are paused after the batch.
  const auto run_backlog_batch = [&](std::size_t core_read_size) {
    if (!monitor_.should_pause_trunk_reads()) monitor_.record_trunk_message(now_, 1, kFullReadSize);
    monitor_.record_core_message(now_, {}, core_read_size);
    monitor_.finish_batch(now_ += 200ms);
    return monitor_.should_pause_trunk_reads();
  };
  for (int count = 0; count < 19; ++count) EXPECT_FALSE(run_backlog_batch(kFullReadSize));
  for (const bool is_pause_expected : {true, true, false, true}) {
    EXPECT_EQ(run_backlog_batch(kFullReadSize), is_pause_expected);
  }
  EXPECT_FALSE(run_backlog_batch(100));
}

TEST_F(GatewayOverloadMonitorTest, ReportsInitialBacklogUntilItIsReadOrHasExpired) {
  for (int count = 0; count < 42; ++count) {
    EXPECT_FALSE(monitor_.has_initial_backlog(now_));
    monitor_.record_trunk_message(now_, 1, kFullReadSize);
    monitor_.finish_batch(now_ += 100ms);
  }
  EXPECT_TRUE(monitor_.has_initial_backlog(now_ + 9s));
  EXPECT_FALSE(monitor_.has_initial_backlog(now_ + 10s));
  EXPECT_EQ(run_batches(50ms, 50ms), kMessages);
  EXPECT_FALSE(monitor_.has_initial_backlog(now_));
}

TEST_F(GatewayOverloadMonitorTest, ResumesAdmissionEarlyOnlySoonAfterOverload) {
  const auto run_core_backlog = [&] {
    for (int count = 0; count < 10; ++count) {
      monitor_.record_core_message(now_, {}, kFullReadSize);
      monitor_.finish_batch(now_ += 100ms);
    }
    return monitor_.get_level();
  };
  EXPECT_EQ(run_batches(4500ms, 50ms), kMessages);
  EXPECT_EQ(run_batches(5s, 10ms), kNone);
  EXPECT_EQ(run_core_backlog(), kMessages);
  EXPECT_EQ(run_batches(16s, 10ms), kNone);
  EXPECT_EQ(run_core_backlog(), kSecondCopies);
}

TEST_F(GatewayOverloadMonitorTest, ShedsPhonesRequestsWhileCoreHasQueue) {
  run_batches(5s, 50ms, 50);
  EXPECT_EQ(monitor_.get_shed_percent(), 0);
  run_batches(1500ms, 300ms, 50);
  EXPECT_EQ(monitor_.get_shed_percent(), 100);
  run_batches(1s, 50ms, 50);
  EXPECT_NEAR(monitor_.get_shed_percent(), 50, 1);
}

}  // namespace
}  // namespace sigedge::gateway
