#include "checker/fault_timeline.h"

#include <absl/algorithm/container.h>

#include <set>

#include "protocol/limits.h"
#include "protocol/partition_map.h"
#include "protocol/timing.h"
#include "protocol/trunk_messages.h"

namespace sigedge::checker {
namespace {

// The time that connections get to recover after a fault has ended.
constexpr Duration kRecoveryTime = 5s;
// P2's bounds for the repair of a phone's routes.
constexpr Duration kCrashRepairTime = 5s;
constexpr Duration kSilentRepairTime = 10s;
// Allows for one handshake that times out.
constexpr Duration kConnectTime = timing::kHandshakeTimeout + 5s;
constexpr std::size_t kWriteQuorum = 2;

// Returns whether one of `intervals`, or the recovery from it, can delay a message sent at `time`.
bool affects_message(const std::vector<Interval>& intervals, RunTime time,
                     Duration recovery_time = kRecoveryTime) {
  const Interval window{time - recovery_time, time + kDeliveryBound};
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
  const auto find_outages = [&](Role role) {
    return find_intervals(
        [&](RunTime time) { return are_all_faulty(role, time, &Fault::stops_service); });
  };
  gateway_outages_ = find_outages(Role::kGateway);
  proxy_outages_ = find_outages(Role::kProxy);
  store_outages_ = find_intervals([&](RunTime time) { return lacks_replica(time); });

  repair_outages_ = find_intervals([&](RunTime time) {
    const NodeCount stopped = count_faulty_nodes(Role::kProxy, time, &Fault::stops_service);
    return stopped.node_count + topology_.get_open_route_count() >
           topology_.node_counts[Role::kProxy];
  });
  for (const auto* outages : {&gateway_outages_, &store_outages_}) {
    repair_outages_.insert(repair_outages_.end(), outages->begin(), outages->end());
  }
  for (const Fault& fault : faults_) {
    if (fault.kind == FaultKind::kOverload) repair_outages_.push_back(fault.interval);
  }
  std::ranges::sort(repair_outages_, {}, &Interval::start);
  for (const Fault& fault : faults_) {
    if (fault.is_failure_of(Role::kProxy)) add_proxy_failure(fault);
  }

  quorum_losses_ = find_intervals([&](RunTime time) {
    const NodeCount stopped = count_faulty_nodes(Role::kStore, time, [&](const Fault& fault) {
      return fault.is_failure_of(Role::kStore) && time >= fault.confirmed_interval.start &&
             time < fault.confirmed_interval.end;
    });
    return topology_.node_counts[Role::kStore] < stopped.node_count + kWriteQuorum;
  });

  handshake_outages_ = find_intervals([&](RunTime time) { return may_prevent_handshakes(time); });
  for (const auto& [proxy_index, failures] : failures_by_proxy_) {
    for (const ProxyFailure& failure : failures) {
      // A handshake with a silent proxy times out, and repair may overload the other proxies.
      const RunTime end = failure.is_crash ? std::min(failure.interval.end, failure.repair_deadline)
                                           : failure.interval.end;
      handshake_outages_.push_back({failure.interval.start, end});
    }
  }
  std::ranges::sort(handshake_outages_, {}, &Interval::start);
}

bool FaultTimeline::has_failure(const NodeId& node, const Interval& interval) const {
  return absl::c_any_of(faults_, [&](const Fault& fault) {
    return fault.node == node && fault.is_failure_of(node.role) &&
           fault.interval.overlaps(interval);
  });
}

bool FaultTimeline::can_duplicate_messages(const Interval& interval, bool is_downlink) const {
  return absl::c_any_of(faults_, [&](const Fault& fault) {
    // A trunk that a fault silenced times out only later.
    const Interval extended{interval.start - kTrunkSilenceTimeout, interval.end};
    if (fault.kind == FaultKind::kOverload) {
      const Duration recovery_time = is_downlink ? kTrunkSilenceTimeout : kOverloadRecoveryTime;
      return interval.overlaps({fault.interval.start, fault.interval.end + recovery_time});
    }
    if (fault.node.role != Role::kGateway || fault.kind == FaultKind::kAbsence ||
        fault.lost_peers == kControlPeers || (is_downlink && !fault.stops_service())) {
      return false;
    }
    // Phones change their gateway when a fault starts or ends, and not while it lasts.
    const auto [start, end] = fault.interval;
    return extended.contains({start, start}) ||
           (fault.kind == FaultKind::kCrash ? interval : extended).contains({end, end});
  });
}

bool FaultTimeline::has_any_fault(const Interval& interval) const {
  return absl::c_any_of(faults_, [&](const Fault& fault) {
    return fault.interval.start >= 0s &&
           fault.interval.overlaps({interval.start - kRecoveryTime, interval.end});
  });
}

std::optional<Exemption> FaultTimeline::find_cluster_exemption(RunTime time) const {
  if (affects_message(gateway_outages_, time)) return Exemption::kNoGateway;
  if (affects_message(proxy_outages_, time, /*recovery_time=*/0s)) return Exemption::kNoProxy;
  if (has_overloaded_gateway(get_overload_window(time))) return Exemption::kOverload;
  return std::nullopt;
}

bool FaultTimeline::is_overloaded(const NodeId& node, const Interval& interval) const {
  return absl::c_any_of(faults_, [&](const Fault& fault) {
    return fault.kind == FaultKind::kOverload && fault.node == node &&
           fault.interval.overlaps(interval);
  });
}

bool FaultTimeline::has_overloaded_gateway(const Interval& interval) const {
  for (std::size_t index = 0; index < topology_.node_counts[Role::kGateway]; ++index) {
    if (is_overloaded({Role::kGateway, index}, interval)) return true;
  }
  return false;
}

bool FaultTimeline::is_gateway_stalled(std::size_t gateway_index, RunTime time) const {
  return absl::c_any_of(faults_, [&](const Fault& fault) {
    if (!fault.is_failure_of(Role::kGateway) || fault.node.index != gateway_index) return false;
    return (fault.kind == FaultKind::kPause || fault.kind == FaultKind::kIsolation) &&
           affects_message({fault.interval}, time, /*recovery_time=*/0s);
  });
}

std::optional<RunTime> FaultTimeline::find_ongoing_outage() const {
  for (const auto* outages : {&gateway_outages_, &proxy_outages_}) {
    if (!outages->empty() && outages->back().end >= kNever) return outages->back().start;
  }
  return std::nullopt;
}

const ProxyFailure* FaultTimeline::find_proxy_failure(std::size_t proxy_index, RunTime time) const {
  const auto entry = failures_by_proxy_.find(proxy_index);
  if (entry == failures_by_proxy_.end()) return nullptr;
  for (const ProxyFailure& failure : entry->second) {
    if (failure.interval.end >= time) return &failure;
  }
  return nullptr;
}

RunTime FaultTimeline::compute_keepalive_deadline(RunTime time) const {
  return postpone_repair({time, time + get_slow_repair_time()});
}

RunTime FaultTimeline::compute_connect_deadline(RunTime time) const {
  Interval attempt{time, time + kConnectTime};
  for (const Interval& outage : handshake_outages_) {
    if (!outage.overlaps(attempt)) continue;
    // The phone's exponential backoff can outlast the outage by twice the time that it has waited.
    const Duration waited = outage.end - std::max(time, outage.start);
    attempt.end = std::min(kNever, attempt.end + 3 * waited);
  }
  return attempt.end;
}

RunTime FaultTimeline::find_overload_cause_end(RunTime time) const {
  RunTime first_end = kNever;
  for (const Fault& fault : faults_) {
    if (fault.kind == FaultKind::kOverload && fault.interval.end > time) {
      first_end = std::min(first_end, fault.interval.end);
    }
  }
  return first_end;
}

std::size_t FaultTimeline::count_node_changes(RunTime time) const {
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

bool FaultTimeline::may_prevent_handshakes(RunTime time) const {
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

bool FaultTimeline::lacks_replica(RunTime time) const {
  const NodeCount failed = count_faulty_nodes(
      Role::kStore, time, [](const Fault& fault) { return fault.is_failure_of(Role::kStore); });
  return can_cover_placement(failed) || are_all_faulty(Role::kProxy, time, [](const Fault& fault) {
           return fault.stops_service() || (fault.lost_peers & kStorePeers) != 0;
         });
}

bool FaultTimeline::has_mass_failure(RunTime time) const {
  const auto count_proxies = [&](const FaultFilter& filter) {
    return count_faulty_nodes(Role::kProxy, time, filter).node_count;
  };
  const std::size_t proxy_count = topology_.node_counts[Role::kProxy];
  const std::size_t absent_count =
      count_proxies([](const Fault& fault) { return fault.kind == FaultKind::kAbsence; });
  const std::size_t failed_count =
      count_proxies([](const Fault& fault) { return fault.is_failure_of(Role::kProxy); });
  if (3 * failed_count >= proxy_count - absent_count) return true;

  // The etcd member tells a zone's loss from the failure of its only proxy.
  const std::size_t zone_count = topology_.zone_count;
  for (std::size_t zone = 0; zone < zone_count; ++zone) {
    const auto is_stopped_in_zone = [&](const Fault& fault) {
      return fault.stops_service() && fault.node.index % zone_count == zone;
    };
    if (count_faulty_nodes(Role::kControl, time, is_stopped_in_zone).node_count > 0 &&
        count_proxies(is_stopped_in_zone) == (proxy_count + zone_count - 1 - zone) / zone_count) {
      return true;
    }
  }
  return false;
}

RunTime FaultTimeline::compute_repair_deadline(const Fault& fault) const {
  const RunTime start = fault.interval.start;
  const bool is_silent = fault.kind == FaultKind::kPause || fault.kind == FaultKind::kIsolation;
  const Interval repair{start, start + (is_silent ? kSilentRepairTime : kCrashRepairTime)};
  // Gateways cannot see an isolation from phones, and a proxy need not answer every keepalive.
  if ((fault.lost_peers & kCorePeers) == 0) {
    return postpone_repair({start, start + topology_.keepalive_interval + get_slow_repair_time()});
  }
  const bool is_slow = absl::c_any_of(faults_, [&](const Fault& other) {
    return repair.contains({other.interval.start, other.interval.start}) &&
           has_mass_failure(other.interval.start);
  });
  return is_slow ? std::max(repair.end, compute_keepalive_deadline(start))
                 : postpone_repair(repair);
}

RunTime FaultTimeline::postpone_repair(Interval repair) const {
  for (const Interval& outage : repair_outages_) {
    if (outage.overlaps(repair))
      repair.end = std::max(repair.end, outage.end + get_slow_repair_time());
  }
  return repair.end;
}

Duration FaultTimeline::get_slow_repair_time() const {
  return topology_.keepalive_interval + kCrashRepairTime;
}

std::vector<Interval> FaultTimeline::find_intervals(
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

void FaultTimeline::add_proxy_failure(const Fault& fault) {
  std::vector<ProxyFailure>& failures = failures_by_proxy_[fault.node.index];
  if (failures.empty() || !failures.back().interval.overlaps(fault.interval)) {
    failures.push_back({fault.interval, fault.interval.start, compute_repair_deadline(fault)});
  }
  ProxyFailure& failure = failures.back();
  failure.interval.end = std::max(failure.interval.end, fault.interval.end);
  failure.is_crash |= fault.kind == FaultKind::kCrash;
  failure.loses_address_hints |= fault.kind == FaultKind::kDiskLoss ||
                                 failure.interval.end - failure.interval.start >
                                     timing::compute_idle_timeout(topology_.keepalive_interval);
  if (fault.kind == FaultKind::kDiskLoss) return;
  failure.recovery_start =
      std::max(failure.recovery_start, std::min(fault.interval.end, fault.confirmed_interval.end));
}

}  // namespace sigedge::checker
