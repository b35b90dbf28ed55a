#pragma once

#include "base/time.h"

namespace sigedge::checker {

// The time since all initial flows were established. It is negative before that.
using RunTime = Duration;
inline constexpr RunTime kNever = 1'000'000h;

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

inline Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

// A closed interval.
struct Interval {
  RunTime start{};
  RunTime end = kNever;

  friend bool operator==(const Interval&, const Interval&) = default;

  [[nodiscard]] bool overlaps(const Interval& other) const {
    return start <= other.end && other.start <= end;
  }
  [[nodiscard]] bool contains(const Interval& other) const {
    return start <= other.start && other.end <= end;
  }
};

}  // namespace sigedge::checker
