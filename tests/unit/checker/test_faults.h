#pragma once

#include "checker/faults/fault_timeline.h"

namespace sigedge::checker {

inline Topology make_topology(int route_count = 3) {
  Topology topology{.route_count = route_count};
  topology.node_counts[Role::kProxy] = 9;
  topology.node_counts[Role::kStore] = 3;
  topology.node_counts[Role::kGateway] = 2;
  return topology;
}

inline Fault make_fault(Role role, std::size_t index, Interval interval,
                        FaultKind kind = FaultKind::kCrash) {
  return {{role, index}, kind, interval, kAllPeers, interval};
}

}  // namespace sigedge::checker
