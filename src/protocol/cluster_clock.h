#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"

namespace sigedge {

// Cluster time on one node: the monotonic clock plus an offset that slews towards the median of
// its sources. One wrong source of three cannot move it. It goes back only when the whole cluster's
// time has been corrected, and a node that then sees an earlier time must fence itself as after a
// pause. Not thread-safe.
class ClusterClock {
 public:
  // Records that the source `source_id` read `source_time` at `now`. The first sample sets the
  // clock. Later ones change its rate by at most 10%, or step it forward if it is over 2 s behind.
  // It steps back once it has been over 2 s ahead for 20 s.
  void add_sample(MonotonicTime now, std::uint64_t source_id, ClusterTime source_time);

  [[nodiscard]] bool is_set() const { return offset_.has_value(); }

  // Requires is_set(), and that `now` does not decrease between calls.
  [[nodiscard]] ClusterTime get_time(MonotonicTime now) const;

 private:
  struct Sample {
    std::uint64_t source_id;
    MonotonicTime received_at;
    Duration offset;
  };

  [[nodiscard]] Duration get_offset(MonotonicTime now) const;

  std::vector<Sample> samples_;     // The latest of each source, ordered by offset.
  std::optional<Duration> offset_;  // As of `updated_at_`.
  Duration target_offset_{};
  MonotonicTime updated_at_;
  MonotonicTime step_back_at_ = kNoDeadline;
};

}  // namespace sigedge
