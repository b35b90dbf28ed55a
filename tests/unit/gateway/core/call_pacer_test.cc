#include "gateway/core/call_pacer.h"

#include <gtest/gtest.h>

namespace sigedge::gateway {
namespace {

// The worker's batches are short, as under a CPU quota, and far more calls are offered than fit.
class CallPacerTest : public testing::Test {
 protected:
  static constexpr double kCapacityPerS = 4000;

  CallPacerTest() {
    for (int index = 0; index < 10'000; ++index) {
      pacer_.count_message(CallPacer::MessageType::kInCall);
    }
    pacer_.update_delay({3s, 3s, kCapacityPerS, /*is_overloaded=*/true});
  }

  // Returns whether the calls of the last second were limited.
  bool is_pacing_after_load(double utilization, Duration batch_interval) {
    const auto message_count =
        static_cast<int>(utilization * kCapacityPerS * (batch_interval / 1.0s));
    bool is_pacing = false;
    Duration delay{};
    for (Duration time{}; time < 4s; time += batch_interval) {
      for (int index = 0; index < message_count; ++index) {
        pacer_.count_message(index == 0 && delay < 0s ? CallPacer::MessageType::kNewCall
                                                      : CallPacer::MessageType::kInCall);
      }
      delay = pacer_.update_delay({batch_interval, batch_interval / 10, kCapacityPerS});
      is_pacing |= time >= 3s && delay >= 0s;
    }
    return is_pacing;
  }

  CallPacer pacer_;
};

TEST_F(CallPacerTest, ContinuesWhileTheLoadIsTooLowToShowAQuota) {
  EXPECT_TRUE(is_pacing_after_load(0.4, 5ms));
}

TEST_F(CallPacerTest, ContinuesWhileTheWorkerIsStoppedBetweenBatches) {
  EXPECT_TRUE(is_pacing_after_load(0.9, 6ms));
}

TEST_F(CallPacerTest, EndsOnceAFullLoadLeavesTheWorkerIdle) {
  EXPECT_FALSE(is_pacing_after_load(1, 1ms));
}

}  // namespace
}  // namespace sigedge::gateway
