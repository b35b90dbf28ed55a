#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace sigedge::store {

// Clocks that differ by more than this disagree, and a slower sample is too inexact to use.
inline constexpr Duration kClockTolerance = 2s;

// The value that a node's cluster time had when stores took it from their wall clocks. The time
// minus its origin is its age, which no wall clock affects, and which a delayed message or a frozen
// machine can only understate. Offsets are from the monotonic clock.
class TimeOrigin {
 public:
  // Takes the earliest origin of the clocks that agree with this node's.
  void add_sample(Duration own_offset, Duration sample_offset, ClusterTime origin) {
    if (std::chrono::abs(sample_offset - own_offset) > kClockTolerance) return;
    origin_ = std::min(origin, find_origin(own_offset).value_or(origin));
    offset_ = sample_offset;
  }

  // Returns nothing once the clock has moved to a time that no sample has agreed with.
  [[nodiscard]] std::optional<ClusterTime> find_origin(Duration own_offset) const {
    return std::chrono::abs(own_offset - offset_) <= kClockTolerance ? origin_ : std::nullopt;
  }

 private:
  std::optional<ClusterTime> origin_;
  Duration offset_{};  // Of the time that `origin_` belongs to.
};

}  // namespace sigedge::store
