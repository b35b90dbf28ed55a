#include "load/faults/fault_source.h"

#include <absl/algorithm/container.h>

#include "load/scenario/scenario_events.h"

namespace sigedge::load {

using checker::Fault;
using checker::FaultKind;

FaultSource::FaultSource(const Scenario& scenario) : topology_(scenario.topology) {
  for (const Role role : kNodeRoles) {
    for (std::size_t index = scenario.cluster.initial_node_counts[role];
         index < scenario.topology.node_counts[role]; ++index) {
      add_fault({{role, index}, FaultKind::kAbsence, {.start = -checker::kNever}});
    }
  }
}

std::size_t FaultSource::add_fault(const Fault& fault) {
  faults_.push_back(fault);
  return faults_.size() - 1;
}

void FaultSource::add_timed_faults(const Event& event, const checker::Interval& interval,
                                   const checker::Interval& confirmed_interval) {
  if (event.action == Action::kIsolate) {
    for (const auto& [node, peers] : list_lost_peers(event, topology_)) {
      const bool is_zone_partition =
          event.target.starts_with("zone:") && absl::c_linear_search(event.nodes, node) &&
          std::ranges::count(event.peer_nodes, checker::Role::kGateway, &NodeId::role) != 0;
      add_fault(
          {node, FaultKind::kIsolation, interval, peers, confirmed_interval, is_zone_partition});
    }
  }
  if (!event.is_overload) return;
  for (const NodeId& node : event.nodes) add_fault({node, FaultKind::kOverload, interval, 0});
}

std::vector<Fault*> FaultSource::find_open_faults(const NodeId& node,
                                                  std::initializer_list<FaultKind> kinds) {
  std::vector<Fault*> open_faults;
  for (Fault& fault : faults_) {
    if (fault.node == node && fault.interval.end == checker::kNever &&
        absl::c_linear_search(kinds, fault.kind)) {
      open_faults.push_back(&fault);
    }
  }
  return open_faults;
}

Result<> DeclaredFaults::apply_event(const Event& event) {
  using enum FaultKind;
  const checker::Interval bounded{event.time, event.time + event.duration};
  add_timed_faults(event, bounded, {checker::kNever, checker::kNever});
  for (const NodeId& node : event.nodes) {
    if (event.action == Action::kPause) add_fault({node, kPause, bounded});
    if (event.action == Action::kDrain) add_fault({node, kAbsence, {event.time}});
    if ((event.action == Action::kKill || event.is_restart()) &&
        find_open_faults(node, {kCrash, kAbsence}).empty()) {
      add_fault({node, kCrash, {event.time}});
    }
    if (event.loses_disk() && node.role == Role::kStore) add_fault({node, kDiskLoss, {event.time}});
    if (event.action != Action::kAdd && !event.is_restart()) continue;
    for (Fault* fault : find_open_faults(node, {kCrash, kDiskLoss, kAbsence})) {
      fault->interval.end = event.time + kAssumedStartupTime;
    }
  }
  return {};
}

}  // namespace sigedge::load
