#include "gateway/core/call_pacer.h"

#include <algorithm>
#include <cmath>

namespace sigedge::gateway {
namespace {

using Seconds = std::chrono::duration<double>;

// Far longer than the delay from an INVITE to most of its call's messages, which biases the ratio.
constexpr Seconds kRatioTimeConstant = 30s;
constexpr Seconds kRateTimeConstant = 500ms;
constexpr double kMaxMessagesPerCall = 30;
// Only a backlog measures the capacity, so the target rises until there is one.
constexpr double kInitialUtilization = 0.9;
constexpr double kUtilizationIncreasePerS = 0.02;
constexpr double kMinCallUtilization = 0.1;
// A worker that is busy for a smaller part of the predicted time has become faster. A CPU quota
// stops it only at a high load, and also between batches.
constexpr double kMinBusyRatio = 0.35;
constexpr double kMinMeasuredUtilization = 0.5;
constexpr Duration kMinPause = 6ms;
constexpr Duration kHoldTime = 1s;
constexpr Duration kMaxBurst = 400ms;

}  // namespace

void CallPacer::count_message(MessageType type) {
  ++recent_message_count_;
  ++(type == MessageType::kOther ? recent_other_count_ : call_message_count_);
  if (type != MessageType::kNewCall) return;
  ++call_count_;
  ++queued_call_count_;
}

Duration CallPacer::update_delay(const Batch& batch) {
  const Seconds elapsed = batch.elapsed;
  const double slow_decay = std::exp(-elapsed / kRatioTimeConstant);
  const double fast_decay = std::exp(-elapsed / kRateTimeConstant);
  call_count_ *= slow_decay;
  call_message_count_ *= slow_decay;
  recent_message_count_ *= fast_decay;
  recent_other_count_ *= fast_decay;
  const Seconds busy_time = batch.elapsed >= kMinPause ? batch.elapsed : batch.busy_time;
  recent_busy_time_s_ = (recent_busy_time_s_ + busy_time.count()) * fast_decay;

  target_utilization_ = batch.is_overloaded
                            ? kInitialUtilization
                            : target_utilization_ + kUtilizationIncreasePerS * elapsed.count();
  const double other_utilization =
      recent_other_count_ / kRateTimeConstant.count() / batch.capacity_per_s;
  const double messages_per_call =
      std::min((call_message_count_ + 1) / (call_count_ + 1), kMaxMessagesPerCall);
  const double calls_per_s =
      std::max(target_utilization_ - other_utilization, kMinCallUtilization) *
      batch.capacity_per_s / messages_per_call;

  const Seconds delay = std::max(Seconds(queued_call_count_ / calls_per_s) - elapsed, Seconds(0));
  const double predicted_time_s = recent_message_count_ / batch.capacity_per_s;
  const bool is_faster = predicted_time_s > kMinMeasuredUtilization * kRateTimeConstant.count() &&
                         recent_busy_time_s_ < kMinBusyRatio * predicted_time_s;
  const bool is_needed = batch.is_overloaded || (delay > kMaxBurst / 2 && !is_faster);
  time_left_ = is_needed ? kHoldTime : std::max(time_left_ - batch.elapsed, 0us);
  if (time_left_ == 0us) {
    queued_call_count_ = 0;
    return -kMaxBurst;
  }
  queued_call_count_ = delay.count() * calls_per_s;
  return std::chrono::round<Duration>(delay) - kMaxBurst;
}

}  // namespace sigedge::gateway
