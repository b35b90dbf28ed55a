#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "protocol/limits.h"

namespace sigedge::store {

// The time by which a store deletes records. After a forward step of cluster time it continues the
// earlier time, until the records that were stored before the step have expired by that one too.
// Offsets are from the monotonic clock.
class ExpiryClock {
 public:
  // The default margin of expiry, so a smaller step deletes no unexpired record.
  static constexpr Duration kMaxStep = 60s;

  // `offset` is that of the newest record, if there is one: a start is a step from there.
  explicit ExpiryClock(std::optional<Duration> offset) : offset_(offset) {}

  // `is_verified` accepts a step at once. `last_expiry_time` is the latest of the stored records.
  void follow_offset(MonotonicTime now, Duration offset, bool is_verified,
                     ClusterTime last_expiry_time) {
    if (offset_ && offset - *offset_ > kMaxStep && !is_verified) {
      if (!step_at_) step_at_ = now + std::min(last_expiry_time - get_time(now), kMaxFlowLifetime);
      if (now < *step_at_) return;
    }
    step_at_.reset();
    offset_ = offset;
  }

  // Requires an offset.
  [[nodiscard]] ClusterTime get_time(MonotonicTime now) const {
    return ClusterTime(now.time_since_epoch() + *offset_);
  }

 private:
  std::optional<Duration> offset_;
  std::optional<MonotonicTime> step_at_;
};

}  // namespace sigedge::store
