#pragma once

#include <chrono>

namespace sigedge {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

// Neither clock has now(): state machines receive the time as a parameter.
struct MonotonicClockTag {};
struct ClusterClockTag {};

// A reading of one machine's CLOCK_BOOTTIME, which also advances during a pause or suspend.
using MonotonicTime = std::chrono::time_point<MonotonicClockTag, Duration>;

// The time that the cluster agrees on, close to Unix time. It dates records and message deadlines.
using ClusterTime = std::chrono::time_point<ClusterClockTag, Duration>;

// The deadline of a timer that is not armed.
inline constexpr MonotonicTime kNoDeadline = MonotonicTime::max();

}  // namespace sigedge
