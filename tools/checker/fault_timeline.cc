#include "checker/fault_timeline.h"

#include <absl/algorithm/container.h>

#include <set>

#include "protocol/limits.h"

#include "protocol/trunk_messages.h"

namespace sigedge::checker {
namespace {

// The time that connections get to recover after a fault has ended.
constexpr Duration kRecoveryTime = 5s;
// The time after which a failed proxy's lease has expired and the membership is without it.
constexpr Duration kMembershipUpdateTime = 20s;
constexpr std::size_t kWriteQuorum = 2;

// Returns whether one of `intervals`, or the recovery from it, can delay a message sent at `time`.
bool affects_message(const std::vector<Interval>& intervals, RunTime time) {
  const Interval window{time - kRecoveryTime, time + kDeliveryBound};
  return absl::c_any_of(intervals, [&](const Interval& other) { return other.overlaps(window); });
}

}  // namespace

bool Fault::stops_service() const {
  if (node.role == Role::kProxy) return (lost_peers & (kPhonePeers | kCorePeers)) != 0;
  if (node.role == Role::kGateway) return (lost_peers & kCorePeers) != 0;
  return lost_peers == kAllPeers;
}

FaultTimeline::FaultTimeline(const Topology& topology, std::vector<Fault> faults)
    : topology_(topology), faults_(std::move(faults)) {
  outages_ = find_intervals([&](RunTime time) { return lacks_route(time); });
  for (const Interval& outage : outages_) {
    standby_gaps_.push_back({outage.start, outage.end + get_keepalive_bound()});
  }

  const auto store_outages = find_intervals([&](RunTime time) { return lacks_replica(time); });
  for (const Fault& fault : faults_) {
    if (fault.is_failure_of(Role::kProxy)) add_standby_gap(fault, store_outages);
  }

  const auto gateway_outages = find_intervals(
      [&](RunTime time) { return are_all_faulty(Role::kGateway, time, &Fault::stops_service); });
  outages_.insert(outages_.end(), gateway_outages.begin(), gateway_outages.end());

  quorum_losses_ = find_intervals([&](RunTime time) {
    const NodeCount stopped = count_faulty_nodes(Role::kStore, time, [&](const Fault& fault) {
      return fault.is_failure_of(Role::kStore) && time >= fault.confirmed_interval.start &&
             time < fault.confirmed_interval.end;
    });
    return topology_.node_counts[Role::kStore] < stopped.node_count + kWriteQuorum;
  });
}

bool FaultTimeline::has_failure(Role role, const Interval& interval) const {
  return absl::c_any_of(faults_, [&](const Fault& fault) {
    return fault.is_failure_of(role) && fault.interval.overlaps(interval);
  });
}

bool FaultTimeline::can_duplicate_messages(const Interval& interval) const {
  return absl::c_any_of(faults_, [&](const Fault& fault) {
    // A trunk that a fault silenced can still time out after the fault has ended.
    const bool is_silent = fault.kind == FaultKind::kPause || fault.kind == FaultKind::kIsolation;
    return fault.is_failure_of(Role::kGateway) &&
           fault.interval.overlaps(
               {interval.start - (is_silent ? kTrunkSilenceTimeout : 0s), interval.end});
  });
}

bool FaultTimeline::has_any_fault(const Interval& interval) const {
  return absl::c_any_of(faults_, [&](const Fault& fault) {
    return fault.interval.start >= 0s &&
           fault.interval.overlaps({interval.start - kRecoveryTime, interval.end});
  });
}

bool FaultTimeline::is_in_outage(RunTime time) const { return affects_message(outages_, time); }

bool FaultTimeline::is_in_standby_gap(RunTime time) const {
  return affects_message(standby_gaps_, time);
}

bool FaultTimeline::is_gateway_stalled(std::size_t gateway_index, RunTime time) const {
  return absl::c_any_of(faults_, [&](const Fault& fault) {
    if (!fault.is_failure_of(Role::kGateway) || fault.node.index != gateway_index) return false;
    if (fault.kind == FaultKind::kPause) return affects_message({fault.interval}, time);
    // TCP's exponential backoff can outlast an isolation by its own duration.
    const Interval backoff{fault.interval.start, 2 * fault.interval.end - fault.interval.start};
    return fault.kind == FaultKind::kIsolation && affects_message({backoff}, time);
  });
}

std::optional<RunTime> FaultTimeline::find_ongoing_outage() const {
  for (const Interval& outage : outages_) {
    if (outage.end >= kNever) return outage.start;
  }
  return std::nullopt;
}

bool FaultTimeline::lacks_store_quorum(const Interval& interval) const {
  return absl::c_any_of(quorum_losses_,
                        [&](const Interval& loss) { return loss.contains(interval); });
}

std::size_t FaultTimeline::get_required_copies(RunTime time) const {
  // A lost disk costs a copy unless its store caught up while all of its peers worked.
  std::size_t lost_count = 0;
  for (const Fault& loss : faults_) {
    if (loss.kind != FaultKind::kDiskLoss || loss.node.role != Role::kStore) continue;
    if (loss.interval.start < time) continue;
    const bool is_peer_faulty = absl::c_any_of(faults_, [&](const Fault& other) {
      return other.is_failure_of(Role::kStore) && other.node != loss.node &&
             other.interval.overlaps(loss.interval);
    });
    if (is_peer_faulty || loss.interval.end == kNever) ++lost_count;
  }
  return kWriteQuorum - std::min(lost_count, kWriteQuorum);
}

FaultTimeline::NodeCount FaultTimeline::count_faulty_nodes(Role role, RunTime time,
                                                           const FaultFilter& filter) const {
  std::set<std::size_t> indexes;
  std::set<std::size_t> zones;
  for (const Fault& fault : faults_) {
    if (fault.node.role != role || time < fault.interval.start || time >= fault.interval.end ||
        !filter(fault)) {
      continue;
    }
    indexes.insert(fault.node.index);
    zones.insert(fault.node.index % topology_.zone_count);
  }
  return {indexes.size(), zones.size()};
}

bool FaultTimeline::can_cover_placement(const NodeCount& count) const {
  return count.node_count >= kRouteCount &&
         count.zone_count >= std::min(kRouteCount, topology_.zone_count);
}

bool FaultTimeline::are_all_faulty(Role role, RunTime time, const FaultFilter& filter) const {
  return count_faulty_nodes(role, time, filter).node_count == topology_.node_counts[role];
}

bool FaultTimeline::lacks_route(RunTime time) const {
  const NodeCount still_listed = count_faulty_nodes(Role::kProxy, time, [&](const Fault& fault) {
    return fault.is_failure_of(Role::kProxy) &&
           time < fault.interval.start + get_route_update_bound();
  });
  return can_cover_placement(still_listed) ||
         are_all_faulty(Role::kProxy, time, &Fault::stops_service);
}

bool FaultTimeline::lacks_replica(RunTime time) const {
  const NodeCount failed = count_faulty_nodes(
      Role::kStore, time, [](const Fault& fault) { return fault.is_failure_of(Role::kStore); });
  return can_cover_placement(failed) || are_all_faulty(Role::kProxy, time, [](const Fault& fault) {
           return fault.stops_service() || (fault.lost_peers & kStorePeers) != 0;
         });
}

bool FaultTimeline::may_lack_standby(const Fault& failure, RunTime lookback_start) const {
  if (!topology_.has_standby) return true;
  const Interval lookback{lookback_start, failure.interval.start};
  const std::size_t zone_count = topology_.zone_count;
  return absl::c_any_of(faults_, [&](const Fault& other) {
    if (!other.is_failure_of(Role::kProxy) || other.node == failure.node) return false;
    if (zone_count > 1 && other.node.index % zone_count == failure.node.index % zone_count) {
      return false;
    }
    if (!other.interval.overlaps(lookback)) return false;
    if (other.interval.start >= lookback.start) return true;
    // Phones have replaced a standby that failed earlier, if there was a proxy to replace it with.
    const NodeCount stopped =
        count_faulty_nodes(Role::kProxy, lookback.start, &Fault::stops_service);
    return stopped.node_count + 1 >= topology_.node_counts[Role::kProxy];
  });
}

// A phone has sent its next keepalive, and retransmitted it to another route, within this time.
Duration FaultTimeline::get_keepalive_bound() const { return topology_.keepalive_interval + 3s; }

Duration FaultTimeline::get_route_update_bound() const {
  return kMembershipUpdateTime + get_keepalive_bound();
}

std::vector<Interval> FaultTimeline::find_intervals(
    const std::function<bool(RunTime)>& condition) const {
  std::set<RunTime> boundaries;
  for (const Fault& fault : faults_) {
    boundaries.insert({fault.interval.start, fault.interval.start + get_route_update_bound(),
                       fault.confirmed_interval.start, fault.confirmed_interval.end,
                       fault.interval.end});
  }
  boundaries.erase(kNever);

  std::vector<Interval> intervals;
  for (const RunTime time : boundaries) {
    const bool is_open = !intervals.empty() && intervals.back().end == kNever;
    if (condition(time) == is_open) continue;
    if (is_open) {
      intervals.back().end = time;
    } else {
      intervals.push_back({.start = time});
    }
  }
  return intervals;
}

// A new standby needs a keepalive and a replica, so a store outage prolongs the time in which a
// second failure matters, and the gap itself. Within the gap it stops uplink messages too.
void FaultTimeline::add_standby_gap(const Fault& failure,
                                    const std::vector<Interval>& store_outages) {
  const RunTime start = failure.interval.start;
  RunTime lookback_start = start - get_keepalive_bound();
  for (const Interval& outage : store_outages) {
    if (outage.overlaps({lookback_start, start})) {
      lookback_start = std::min(lookback_start, outage.start - get_keepalive_bound());
    }
  }
  if (!may_lack_standby(failure, lookback_start)) return;

  Interval gap{start, start + get_keepalive_bound()};
  for (const Interval& outage : store_outages) {
    if (!outage.overlaps(gap)) continue;
    outages_.push_back({std::max(start, outage.start), outage.end});
    gap.end = outage.end + get_keepalive_bound();
  }
  standby_gaps_.push_back(gap);
}

}  // namespace sigedge::checker
