#pragma once

#include <algorithm>
#include <optional>

#include "protocol/limits.h"
#include "store/disk/digest_index.h"

namespace sigedge::store {

// The time by which a store deletes records. After a forward step of cluster time it continues the
// earlier time, until the records that were stored before the step have expired by that one too.
// Offsets are from the monotonic clock.
class ExpiryClock {
 public:
  // The default margin of expiry, so a smaller step deletes no unexpired record.
  static constexpr Duration kMaxStep = 60s;

  // A start is a step from `past_time`. If that is 0, no record expires until a time is
  // established.
  ExpiryClock(MonotonicTime now, ClusterTime past_time) {
    if (past_time != ClusterTime()) offset_ = compute_offset(now, past_time);
  }

  // `wall_offset` is given only if the time is established, and then verifies a step.
  void follow_offset(MonotonicTime now, Duration offset, std::optional<Duration> wall_offset,
                     const DigestTree& records) {
    if (!offset_ && !wall_offset) return;
    if (!offset_) *this = ExpiryClock(now, records.find_latest_creation_time());
    const bool is_verified = wall_offset && offset - *wall_offset <= kMaxStep;
    if (offset_ && offset - *offset_ > kMaxStep && !is_verified) {
      if (!step_at_)
        step_at_ = now + std::min(records.compute_total().max_expires_at - get_time(now),
                                  kMaxFlowLifetime);
      if (now < *step_at_) return;
    }
    step_at_.reset();
    offset_ = offset;
  }

  [[nodiscard]] ClusterTime get_time(MonotonicTime now) const {
    return offset_ ? ClusterTime(now.time_since_epoch() + *offset_) : ClusterTime();
  }

 private:
  std::optional<Duration> offset_;
  std::optional<MonotonicTime> step_at_;
};

}  // namespace sigedge::store
