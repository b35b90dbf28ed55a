// The part of Flow that follows the cluster's clock.

#include <algorithm>
#include <utility>

#include "client/flow.h"

namespace sigedge::client {
namespace {

// A slower reply was withheld or queued, and would distort the cluster time.
constexpr Duration kMaxClockSampleRtt = 2s;
// Exceeds the time that a proxy needs to correct a frozen clock from the stores' samples.
constexpr Duration kMinClockStepDelay = 20s;

}  // namespace

ClusterTime Flow::get_cluster_time(MonotonicTime now) const {
  return ClusterTime(now.time_since_epoch() + cluster_time_offset_);
}

MonotonicTime Flow::to_monotonic_time(ClusterTime time) const {
  return MonotonicTime(time.time_since_epoch() - cluster_time_offset_);
}

void Flow::sample_clock(MonotonicTime now, Route& route, ClusterTime cluster_time, Duration rtt) {
  Duration offset = cluster_time.time_since_epoch() + std::min(rtt, kMaxClockSampleRtt) / 2 -
                    now.time_since_epoch();
  if (!std::exchange(is_time_confirmed_, true)) cluster_time_offset_ = offset;
  if (rtt > kMaxClockSampleRtt) return;
  route.is_clock_behind = offset < cluster_time_offset_ - kMaxClockSampleRtt;
  if (route.is_clock_behind) {
    behind_since_ = std::min(behind_since_, now);
    // Proxies that are behind by different amounts confirm only the smaller step.
    offset = max_rejected_offset_ = std::max(max_rejected_offset_, offset);
    if (!is_step_back_confirmed(now)) return;
    for (Route& other : routes_) other.is_clock_behind = false;
  }
  cluster_time_offset_ = offset;
  behind_since_ = kNoDeadline;
  max_rejected_offset_ = Duration::min();
  has_resynced_ = false;
}

// One proxy whose clock has frozen would make this phone date its messages in the past. A large
// step back therefore needs all answering proxies, of which a single one must have restarted, or
// a round in which every reply has been behind. Two rounds' replies are under an interval apart.
bool Flow::is_step_back_confirmed(MonotonicTime now) const {
  const auto behind_count = std::ranges::count_if(routes_, [](const Route& route) {
    return route.is_clock_behind && route.path.was_contacted() && route.path.timeout_count == 0;
  });
  const bool has_other_source = std::ranges::any_of(routes_, [](const Route& route) {
    return !route.is_clock_behind && route.path.state == Path::State::kOpen &&
           route.path.is_answering();
  });
  return (!has_other_source && (behind_count >= 2 || has_resynced_)) ||
         now - behind_since_ >=
             std::max(paths_.get_interval().get_max_interval() * 7 / 8, kMinClockStepDelay);
}

}  // namespace sigedge::client
