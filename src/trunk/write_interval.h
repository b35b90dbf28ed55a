// How long messages accumulate before they are written (journal/1200-shared-trunks.md).
#pragma once

#include <algorithm>

#include "base/time.h"

namespace sigedge::trunk {

inline constexpr Duration kMaxWriteInterval = 8ms;

// Returns the interval that keeps a process near kMaxWritesPerSecond in each direction, which is 0
// while it has fewer messages than that. `messages_per_s` is the mean of the two directions.
constexpr Duration compute_write_interval(std::size_t connection_count, double messages_per_s) {
  constexpr double kMaxWritesPerSecond = 3000;
  if (messages_per_s <= kMaxWritesPerSecond) return {};
  const auto interval =
      1.0s * static_cast<double>(connection_count) * (1 / kMaxWritesPerSecond - 1 / messages_per_s);
  return std::min(std::chrono::round<Duration>(interval), kMaxWriteInterval);
}

// Returns the interval of a connection whose round trip exceeds its shortest by `queue_delay`.
constexpr Duration compute_congested_write_interval(Duration queue_delay) {
  constexpr Duration kDelayedAckTimeout = 40ms;  // Linux's. It can lengthen any round trip.
  constexpr Duration kMaxInterval = 40ms;        // Well below the interval of pings.
  return std::clamp<Duration>((queue_delay - kDelayedAckTimeout) / 4, 0ms, kMaxInterval);
}

}  // namespace sigedge::trunk
