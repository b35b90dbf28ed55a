#include "protocol/cluster_clock.h"

#include <algorithm>

#include "protocol/timing.h"

namespace sigedge {
namespace {

constexpr int kSlewDivisor = 10;
constexpr Duration kStepThreshold = 2s;
// Outlasts every message in flight, and the time that a frozen source needs to correct its clock.
constexpr Duration kStepBackDelay = 2 * timing::kSendTimeout;
constexpr Duration kSampleLifetime = 30s;
// A median of more sources is no more accurate, and a gateway has thousands of them.
constexpr std::size_t kMaxSourceCount = 15;

}  // namespace

void ClusterClock::add_sample(MonotonicTime now, std::uint64_t source_id, ClusterTime source_time) {
  std::erase_if(samples_, [&](const Sample& sample) {
    return sample.source_id == source_id || now - sample.received_at > kSampleLifetime;
  });
  if (samples_.size() == kMaxSourceCount) return;

  const Duration offset = source_time.time_since_epoch() - now.time_since_epoch();
  const auto position = std::find_if(samples_.begin(), samples_.end(),
                                     [&](const Sample& sample) { return sample.offset > offset; });
  samples_.insert(position, {source_id, now, offset});

  offset_ = is_set() ? get_offset(now) : offset;
  updated_at_ = now;
  // With an even count, every offset between the two middle samples is a median. The nearest one
  // keeps the clock steady when one of two sources is wrong.
  target_offset_ = std::clamp(*offset_, samples_[(samples_.size() - 1) / 2].offset,
                              samples_[samples_.size() / 2].offset);
  // A clock that is far behind, as after a frozen virtual machine, would expire every message that
  // it dates for as long as it slews.
  if (target_offset_ - *offset_ > kStepThreshold) offset_ = target_offset_;

  const bool is_far_ahead = *offset_ - target_offset_ > kStepThreshold;
  step_back_at_ = is_far_ahead ? std::min(step_back_at_, now + kStepBackDelay) : kNoDeadline;
  if (now < step_back_at_) return;
  offset_ = target_offset_;
  step_back_at_ = kNoDeadline;
}

ClusterTime ClusterClock::get_time(MonotonicTime now) const {
  return ClusterTime(now.time_since_epoch() + get_offset(now));
}

Duration ClusterClock::get_offset(MonotonicTime now) const {
  const Duration max_change = std::max(now - updated_at_, Duration::zero()) / kSlewDivisor;
  return *offset_ + std::clamp(target_offset_ - *offset_, -max_change, max_change);
}

}  // namespace sigedge
