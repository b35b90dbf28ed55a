#pragma once

#include "base/time.h"

namespace sigedge::net {

// Reads CLOCK_BOOTTIME.
MonotonicTime read_monotonic_time();

// Reads this machine's Unix time, which can be wrong and can step.
ClusterTime read_wall_time();

}  // namespace sigedge::net
