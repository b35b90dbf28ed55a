#pragma once

#include <algorithm>

#include "store/protocol/time_label.h"

namespace sigedge::store {

// The inputs to cluster time that a store reads from its disk, besides the records.
struct StoredTime {
  // Cluster time has reached the newest record's creation time, unless it has stepped back since.
  // `past_time` then replaces that lower bound, until there is a record after `record_time`.
  ClusterTime record_time;
  ClusterTime past_time;
  std::uint64_t generation = 0;
  std::vector<StoreSignature> signatures;
  bool is_correction = false;  // The operator states that the wall clock is right at this start.

  // Returns a time that cluster time has reached.
  [[nodiscard]] ClusterTime get_past_time(ClusterTime newest_record_time) const {
    return newest_record_time <= record_time ? std::min(newest_record_time, past_time)
                                             : newest_record_time;
  }
  friend bool operator==(const StoredTime&, const StoredTime&) = default;
};

}  // namespace sigedge::store
