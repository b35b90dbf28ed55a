#include "net/clock.h"

#include <ctime>

namespace sigedge::net {
namespace {

Duration read_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

}  // namespace

MonotonicTime read_monotonic_time() { return MonotonicTime(read_clock(CLOCK_BOOTTIME)); }

ClusterTime read_wall_time() { return ClusterTime(read_clock(CLOCK_REALTIME)); }

}  // namespace sigedge::net
