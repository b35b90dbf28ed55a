#pragma once

#include <algorithm>

#include "base/time.h"

namespace sigedge::store {

// Cluster time has reached the newest record's creation time, unless it has stepped back since.
// This value then replaces that lower bound.
struct TimeBound {
  ClusterTime record_time;  // Of the newest record when `past_time` was saved.
  ClusterTime past_time;

  // Returns a time that cluster time has reached.
  [[nodiscard]] ClusterTime get_past_time(ClusterTime newest_record_time) const {
    return newest_record_time <= record_time ? std::min(newest_record_time, past_time)
                                             : newest_record_time;
  }
};

// The inputs to cluster time that a store reads from its disk, besides the records.
struct StoredTime {
  TimeBound bound;
  bool is_correction = false;  // The operator states that the wall clock is right at this start.
};

}  // namespace sigedge::store
