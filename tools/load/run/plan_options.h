#pragma once

#include "cluster/operations/supervisor.h"
#include "load/scenario/scenario.h"

namespace sigedge::load {

// The first port of each host, wherever nodes do not share this machine's loopback address.
inline constexpr std::uint16_t kHostBasePort = 7400;

// Describes the scenario's cluster, on free loopback ports.
cluster::PlanOptions make_plan_options(const Scenario& scenario, const SocketAddress& core_address);

// Returns the words that give a node's process the wall clock of its cell.
cluster::Command make_clock_prefix(const Scenario& scenario, const cluster::Node& node);

}  // namespace sigedge::load
