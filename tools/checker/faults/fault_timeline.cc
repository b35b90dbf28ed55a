#include "checker/faults/fault_timeline.h"

#include <absl/algorithm/container.h>

#include "protocol/timing.h"
#include "protocol/wire/trunk_messages.h"

namespace sigedge::checker {
namespace {

constexpr Duration kMaxGrantDelay = 500ms;

}  // namespace

FaultTimeline::FaultTimeline(const Topology& topology, std::vector<Fault> faults)
    : topology_(topology), faults_(std::move(faults)) {
  std::vector<std::vector<Fault>> faults_by_cell(topology.get_cell_count());
  for (const Fault& fault : faults_)
    faults_by_cell[topology.get_cell_index(fault.node)].push_back(fault);
  for (std::vector<Fault>& cell_faults : faults_by_cell) {
    const CellTimeline& cell = cells_.emplace_back(topology, std::move(cell_faults));
    absl::c_copy(cell.get_proxy_changes(), std::back_inserter(proxy_changes_));
  }
  std::ranges::stable_sort(proxy_changes_, {}, &ProxyChange::time);
}

const CellTimeline& FaultTimeline::select_cell(PhoneCells cells, const Interval& interval) const {
  const std::optional<std::size_t> other =
      cells.is_guest() ? cells.home : topology_.find_partner(cells.home);
  const bool must_move =
      other && cells_[cells.serving].is_lost(interval) && !cells_[*other].is_lost(interval);
  return cells_[must_move ? *other : cells.serving];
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
        fault.lost_peers == kControlPeers || fault.lost_peers == kRegionPeers ||
        (is_downlink && !fault.stops_service())) {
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

bool FaultTimeline::is_overloaded(const NodeId& node, const Interval& interval) const {
  return absl::c_any_of(faults_, [&](const Fault& fault) {
    return fault.kind == FaultKind::kOverload && fault.node == node &&
           fault.interval.overlaps(interval);
  });
}

bool FaultTimeline::is_gateway_stalled(std::size_t gateway_index, RunTime time) const {
  return absl::c_any_of(faults_, [&](const Fault& fault) {
    if (!fault.is_failure_of(Role::kGateway) || fault.node.index != gateway_index) return false;
    return (fault.kind == FaultKind::kPause || fault.kind == FaultKind::kIsolation) &&
           fault.interval.overlaps({time, time + kDeliveryBound});
  });
}

std::optional<RunTime> FaultTimeline::find_ongoing_outage() const {
  for (std::size_t index = 0; index < cells_.size(); ++index) {
    const auto home = static_cast<std::uint8_t>(index);
    const CellTimeline& cell = select_cell({home, home}, {kNever - 1s, kNever});
    if (const std::optional<RunTime> start = cell.find_ongoing_outage()) return start;
  }
  return std::nullopt;
}

const ProxyFailure* FaultTimeline::find_ongoing_failure(std::size_t proxy_index,
                                                        RunTime time) const {
  return cells_[topology_.get_cell_index({Role::kProxy, proxy_index})].find_ongoing_failure(
      proxy_index, time);
}

bool FaultTimeline::lacks_gateways(std::size_t region_index, RunTime time) const {
  for (std::size_t index = region_index; index < cells_.size(); index += topology_.region_count) {
    if (!has_overlap(cells_[index].get_gateway_outages(), {time, time})) return false;
  }
  return true;
}

bool FaultTimeline::are_regions_cut(std::size_t first_region, std::size_t second_region,
                                    const Interval& interval) const {
  return first_region != second_region && absl::c_any_of(faults_, [&](const Fault& fault) {
           const std::size_t region = topology_.get_region_index(fault.node);
           return fault.node.role == Role::kGateway && !fault.stops_service() &&
                  (fault.lost_peers & kRegionPeers) != 0 && fault.interval.overlaps(interval) &&
                  (region == first_region || region == second_region);
         });
}

RunTime FaultTimeline::compute_connect_deadline(std::uint8_t cell_index, RunTime time) const {
  const Interval attempt{time, time + timing::kHandshakeTimeout};
  return std::min(
      cells_[cell_index].compute_connect_deadline(time),
      select_cell({cell_index, cell_index}, attempt).compute_connect_deadline(attempt.end));
}

RunTime FaultTimeline::compute_copy_deadline(std::size_t cell_index, RunTime time) const {
  const std::optional<std::size_t> partner = topology_.find_partner(cell_index);
  if (!partner) return kNever;
  std::vector<Interval> outages = cells_[cell_index].get_copy_outages();
  absl::c_copy(cells_[*partner].get_copy_outages(), std::back_inserter(outages));
  std::ranges::sort(outages, {}, &Interval::start);
  RunTime deadline = time + topology_.max_copy_lag;
  for (const auto& [start, end] : outages) {
    if (start <= deadline)
      deadline = std::max(deadline, end + kRecoveryTime + topology_.max_copy_lag);
  }
  return std::min(deadline, kNever);
}

std::optional<RunTime> FaultTimeline::find_replacement_deadline(std::size_t cell_index,
                                                                RunTime time) const {
  const std::optional<std::size_t> partner = topology_.find_partner(cell_index);
  if (!partner) return std::nullopt;
  const RunTime copy_deadline = compute_copy_deadline(cell_index, time);
  for (const Interval& loss : cells_[cell_index].get_losses()) {
    // A grant can be in flight at the loss.
    if (loss.start < time - kMaxGrantDelay || loss.start >= copy_deadline) continue;
    return cells_[*partner].compute_connect_deadline(
        loss.start + get_abandonment_time(topology_.keepalive_interval));
  }
  return std::nullopt;
}

}  // namespace sigedge::checker
