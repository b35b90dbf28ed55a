#pragma once

#include "load/run/distributed_run.h"

namespace sigedge::load {

// Starts the nodes of options.supervisor.host_name, injects the scenario's faults into them from
// the start time, and stops them after the run. It takes no input from another machine. Fails for a
// scenario that filters packets.
Result<checker::RunRecord> run_host(const Scenario& scenario, const DistributedRunOptions& options);

}  // namespace sigedge::load
