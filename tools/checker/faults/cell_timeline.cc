#include "checker/faults/cell_timeline.h"

#include <absl/algorithm/container.h>

#include <set>

#include "protocol/limits.h"
#include "protocol/records/partition_map.h"
#include "protocol/timing.h"

namespace sigedge::checker {
namespace {

// Allows for one handshake that times out.
constexpr Duration kConnectTime = timing::kHandshakeTimeout + 5s;
constexpr std::size_t kWriteQuorum = 2;

// Returns whether one of `intervals`, or the recovery from it, can delay a message sent at `time`.
bool affects_message(const std::vector<Interval>& intervals, RunTime time,
                     Duration recovery_time = kRecoveryTime) {
  return has_overlap(intervals, {time - recovery_time, time + kDeliveryBound});
}

}  // namespace

bool has_overlap(const std::vector<Interval>& intervals, const Interval& interval) {
  return absl::c_any_of(intervals, [&](const Interval& other) { return other.overlaps(interval); });
}

bool Fault::stops_service() const {
  if (node.role == Role::kProxy || node.role == Role::kListener) {
    return (lost_peers & (kPhonePeers | kCorePeers)) != 0;
  }
  if (node.role == Role::kGateway) return (lost_peers & kCorePeers) != 0;
  return lost_peers == kAllPeers;
}

CellTimeline::CellTimeline(const Topology& topology, std::vector<Fault> faults)
    : topology_(topology), faults_(std::move(faults)) {
  gateway_outages_ = find_outages(Role::kGateway);
  proxy_outages_ = find_outages(Role::kProxy);
  store_outages_ = find_intervals([&](RunTime time) { return lacks_replica(time); });
  losses_ = proxy_outages_;
  for (Interval& loss : losses_) {
    for (const Interval& outage : gateway_outages_) {
      if (outage.overlaps(loss)) loss.end = std::max(loss.end, outage.end);
    }
  }
  copy_outages_ = find_intervals([&](RunTime time) {
    const NodeCount failed = count_faulty_nodes(Role::kStore, time, [](const Fault& fault) {
      return fault.kind != FaultKind::kAbsence && (fault.lost_peers & kRegionPeers) != 0;
    });
    return failed.node_count > kReplicaCount - kWriteQuorum;
  });

  second_route_outages_ = find_intervals([&](RunTime time) {
    const NodeCount stopped = count_faulty_nodes(Role::kProxy, time, &Fault::stops_service);
    return stopped.node_count + topology_.get_message_route_count() >
           topology_.node_counts[Role::kProxy];
  });
  for (const auto* outages : {&gateway_outages_, &store_outages_}) {
    absl::c_copy(*outages, std::back_inserter(second_route_outages_));
  }
  third_route_outages_ = find_intervals([&](RunTime time) { return !has_three_zones(time); });
  absl::c_copy(second_route_outages_, std::back_inserter(third_route_outages_));

  std::set<std::size_t> stopped_proxies;
  for (const Fault& fault : faults_) {
    if (fault.kind == FaultKind::kOverload) overloads_.push_back(fault.interval);
    if (fault.kind != FaultKind::kOverload && fault.lost_peers != kRegionPeers)
      first_fault_time_ = std::min(first_fault_time_, fault.interval.start);
    if (fault.is_failure_of(Role::kProxy)) add_proxy_failure(fault);
    if (fault.node.role == Role::kProxy && fault.stops_service())
      stopped_proxies.insert(fault.node.index);
  }
  for (const std::size_t proxy_index : stopped_proxies) add_proxy_changes(proxy_index);
  std::ranges::stable_sort(proxy_changes_, {}, &ProxyChange::time);

  quorum_losses_ = find_intervals([&](RunTime time) {
    const NodeCount stopped = count_faulty_nodes(Role::kStore, time, [&](const Fault& fault) {
      return fault.is_failure_of(Role::kStore) && time >= fault.confirmed_interval.start &&
             time < fault.confirmed_interval.end;
    });
    return topology_.node_counts[Role::kStore] < stopped.node_count + kWriteQuorum;
  });

  admission_outages_ = find_intervals([&](RunTime time) { return may_prevent_handshakes(time); });
  handshake_outages_ = admission_outages_;
  for (const auto& [proxy_index, failures] : failures_by_proxy_) {
    for (const ProxyFailure& failure : failures) {
      // A handshake with a silent proxy times out, and a grant can name one that has just crashed.
      const auto [start, end] = failure.interval;
      handshake_outages_.push_back(
          {start, failure.is_crash ? std::min(end, start + kRecoveryTime) : end});
    }
  }
  std::ranges::sort(handshake_outages_, {}, &Interval::start);
}

std::vector<Interval> CellTimeline::find_outages(Role role) const {
  return find_intervals(
      [&](RunTime time) { return are_all_faulty(role, time, &Fault::stops_service); });
}

std::optional<Exemption> CellTimeline::find_cluster_exemption(RunTime time) const {
  if (affects_message(gateway_outages_, time)) return Exemption::kNoGateway;
  if (affects_message(proxy_outages_, time, /*recovery_time=*/0s)) return Exemption::kNoProxy;
  if (has_overload(Role::kGateway, get_overload_window(time))) return Exemption::kOverload;
  return std::nullopt;
}

bool CellTimeline::has_overload(Role role, const Interval& interval) const {
  return absl::c_any_of(faults_, [&](const Fault& fault) {
    return fault.kind == FaultKind::kOverload && fault.node.role == role &&
           fault.interval.overlaps(interval);
  });
}

std::optional<RunTime> CellTimeline::find_ongoing_outage() const {
  for (const auto* outages : {&gateway_outages_, &proxy_outages_}) {
    if (!outages->empty() && outages->back().end >= kNever) return outages->back().start;
  }
  return std::nullopt;
}

const ProxyFailure* CellTimeline::find_ongoing_failure(std::size_t proxy_index,
                                                       RunTime time) const {
  const auto entry = failures_by_proxy_.find(proxy_index);
  if (entry == failures_by_proxy_.end()) return nullptr;
  for (const ProxyFailure& failure : entry->second) {
    if (failure.interval.overlaps({time, time})) return &failure;
  }
  return nullptr;
}

bool CellTimeline::has_three_zones(RunTime time) const {
  const std::size_t proxy_count = topology_.node_counts[Role::kProxy];
  const std::size_t zone_count = topology_.zone_count;
  std::size_t working_zone_count = 0;
  for (std::size_t zone = 0; zone < zone_count; ++zone) {
    const NodeCount unusable = count_faulty_nodes(Role::kProxy, time, [&](const Fault& fault) {
      return topology_.get_zone_index(fault.node) == zone &&
             (fault.stops_service() || fault.is_zone_partition ||
              (fault.lost_peers & kStorePeers) != 0);
    });
    if (unusable.node_count < (proxy_count + zone_count - 1 - zone) / zone_count)
      ++working_zone_count;
  }
  return working_zone_count >= kRouteCount;
}

RunTime CellTimeline::compute_second_route_deadline(RunTime time, Duration backlog_time) const {
  return postpone_repair({time, time + get_second_route_time(topology_.keepalive_interval)},
                         second_route_outages_, backlog_time);
}

RunTime CellTimeline::compute_third_route_deadline(RunTime time, Duration backlog_time) const {
  if (topology_.get_possible_route_count() < 3) return kNever;
  return postpone_repair({time, time + get_third_route_time(topology_.keepalive_interval)},
                         third_route_outages_, backlog_time);
}

bool CellTimeline::covers_packet_rate(RunTime time) const {
  const Duration repair_time = get_second_route_time(topology_.keepalive_interval);
  const bool has_drain = absl::c_any_of(proxy_changes_, [&](const ProxyChange& change) {
    return change.kind == ProxyChange::Kind::kDrain && change.time <= time &&
           time <= change.time + repair_time;
  });
  return topology_.route_count == kRouteCount && !has_drain &&
         !has_overlap(overloads_, {time - kOverloadRecoveryTime, time}) &&
         !has_overlap(gateway_outages_, {time - repair_time, time});
}

RunTime CellTimeline::compute_connect_deadline(RunTime time) const {
  Interval attempt{time, time + kConnectTime};
  for (const Interval& outage : handshake_outages_) {
    if (!outage.overlaps(attempt)) continue;
    // The phone's exponential backoff can outlast the outage by twice the time that it has waited.
    const Duration waited = outage.end - std::max(time, outage.start);
    attempt.end = std::min(kNever, attempt.end + 3 * waited);
  }
  return attempt.end;
}

RunTime CellTimeline::find_latest_overload_end(RunTime time) const {
  RunTime latest_end = -kNever;
  for (const Interval& overload : overloads_) {
    if (overload.end <= time) latest_end = std::max(latest_end, overload.end);
  }
  return latest_end;
}

std::size_t CellTimeline::count_node_changes(RunTime time) const {
  std::size_t count = 0;
  for (const Fault& fault : faults_) {
    const bool may_lose_trunks = (fault.is_zone_partition || fault.kind == FaultKind::kOverload) &&
                                 fault.node.role == Role::kProxy;
    if ((!fault.stops_service() && !may_lose_trunks) ||
        (fault.node.role != Role::kProxy && fault.node.role != Role::kGateway))
      continue;
    count += (fault.interval.start >= 0s && fault.interval.start <= time ? 1 : 0) +
             (fault.interval.end <= time ? 1 : 0);
  }
  return count;
}

bool CellTimeline::lacks_store_quorum(const Interval& interval) const {
  return absl::c_any_of(quorum_losses_,
                        [&](const Interval& loss) { return loss.contains(interval); });
}

std::size_t CellTimeline::get_required_copies(RunTime time) const {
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

CellTimeline::NodeCount CellTimeline::count_faulty_nodes(Role role, RunTime time,
                                                         const FaultFilter& filter) const {
  std::set<std::size_t> indexes;
  std::set<std::size_t> zones;
  for (const Fault& fault : faults_) {
    if (fault.node.role != role || time < fault.interval.start || time >= fault.interval.end ||
        !filter(fault)) {
      continue;
    }
    indexes.insert(fault.node.index);
    zones.insert(topology_.get_zone_index(fault.node));
  }
  return {indexes.size(), zones.size()};
}

bool CellTimeline::can_cover_placement(const NodeCount& count) const {
  return count.node_count >= kRouteCount &&
         count.zone_count >= std::min(kRouteCount, topology_.zone_count);
}

bool CellTimeline::are_all_faulty(Role role, RunTime time, const FaultFilter& filter) const {
  return count_faulty_nodes(role, time, filter).node_count == topology_.node_counts[role];
}

bool CellTimeline::may_prevent_handshakes(RunTime time) const {
  const auto count_nodes = [&](Role role, const FaultFilter& filter) {
    return count_faulty_nodes(role, time, filter).node_count;
  };
  const auto is_impaired = [](const Fault& fault) { return fault.kind != FaultKind::kAbsence; };
  const auto refuses_handshakes = [](const Fault& fault) {
    return fault.kind == FaultKind::kOverload ||
           (fault.kind == FaultKind::kIsolation && (fault.lost_peers & kStorePeers) != 0);
  };
  return count_nodes(Role::kStore, is_impaired) > kReplicaCount - kWriteQuorum ||
         count_nodes(Role::kProxy, refuses_handshakes) > 0 ||
         are_all_faulty(Role::kProxy, time, &Fault::stops_service) ||
         are_all_faulty(Role::kGateway, time, &Fault::stops_service);
}

bool CellTimeline::lacks_replica(RunTime time) const {
  const NodeCount failed = count_faulty_nodes(
      Role::kStore, time, [](const Fault& fault) { return fault.is_failure_of(Role::kStore); });
  return can_cover_placement(failed) || are_all_faulty(Role::kProxy, time, [](const Fault& fault) {
           return fault.stops_service() || (fault.lost_peers & kStorePeers) != 0;
         });
}

RunTime CellTimeline::postpone_repair(Interval repair, std::vector<Interval> outages,
                                      Duration backlog_time) const {
  for (const auto& [start, end] : overloads_) outages.push_back({start, end + backlog_time});
  std::ranges::sort(outages, {}, &Interval::start);
  const Duration repair_time = repair.end - repair.start;
  for (const Interval& outage : outages) {
    if (outage.overlaps(repair)) repair.end = std::max(repair.end, outage.end + repair_time);
  }
  return repair.end;
}

std::vector<Interval> CellTimeline::find_intervals(
    const std::function<bool(RunTime)>& condition) const {
  std::set<RunTime> boundaries;
  for (const Fault& fault : faults_) {
    boundaries.insert({fault.interval.start, fault.confirmed_interval.start,
                       fault.confirmed_interval.end, fault.interval.end});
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

void CellTimeline::add_proxy_failure(const Fault& fault) {
  std::vector<ProxyFailure>& failures = failures_by_proxy_[fault.node.index];
  if (failures.empty() || !failures.back().interval.overlaps(fault.interval)) {
    failures.push_back({fault.interval});
  }
  ProxyFailure& failure = failures.back();
  failure.interval.end = std::max(failure.interval.end, fault.interval.end);
  failure.is_crash |= fault.kind == FaultKind::kCrash;
  failure.loses_address_hints |= fault.kind == FaultKind::kDiskLoss ||
                                 failure.interval.end - failure.interval.start >
                                     timing::compute_idle_timeout(topology_.keepalive_interval);
}

void CellTimeline::add_proxy_changes(std::size_t proxy_index) {
  using enum ProxyChange::Kind;
  const auto stops_proxy = [&](const Fault& fault) {
    return fault.node == NodeId{Role::kProxy, proxy_index} && fault.stops_service();
  };
  for (const Fault& fault : faults_) {
    if (!stops_proxy(fault) || fault.kind == FaultKind::kDiskLoss) continue;
    const ProxyChange::Kind kind = fault.kind == FaultKind::kAbsence ? kDrain : kStall;
    proxy_changes_.push_back(
        {fault.interval.start, proxy_index, fault.kind == FaultKind::kCrash ? kCrash : kind});
  }
  for (const Interval& stop : find_intervals([&](RunTime time) {
         return count_faulty_nodes(Role::kProxy, time, stops_proxy).node_count > 0;
       })) {
    if (stop.end != kNever) proxy_changes_.push_back({stop.end, proxy_index, kReturn});
  }
}

}  // namespace sigedge::checker
