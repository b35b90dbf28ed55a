// One machine's part of a run against a cluster from `sigedge cluster plan`. The machines agree
// only on the scenario and the start time. Each host injects its own faults (host_run.h), or they
// are injected from outside. The shards take them to happen as the scenario declares.
#pragma once

#include <filesystem>

#include "checker/checks/message_ledger.h"
#include "cluster/operations/supervisor.h"
#include "load/run/plan_options.h"

namespace sigedge::load {

// Every shard has stopped by this long after the scenario's duration.
inline constexpr Duration kObserverDelay = checker::MessageLedger::kRetention + 3s;

struct DistributedRunOptions {
  std::filesystem::path plan_directory;
  double start_unix_time_s = 0;    // Run time 0, or 0 if standard input gives it.
  double connect_unix_time_s = 0;  // When a shard starts to connect its phones.
  // The HOST:PORT on which each shard's simulated core listens.
  std::vector<std::string> core_addresses;
  std::size_t shard_index = 0;
  std::vector<std::string> hosts;  // As for `sigedge cluster plan`.
  std::uint16_t base_port = kHostBasePort;
  cluster::SupervisorOptions supervisor;
};

// Returns kNoDeadline if the options have no start time. Reads the wall clock once, so a later step
// does not disturb the run.
MonotonicTime get_start_time(const DistributedRunOptions& options);
// Returns `start_time`, unless that is kNoDeadline: then waits for a time on standard input.
Result<MonotonicTime> complete_start_time(MonotonicTime start_time);
// The checker derives the conditions of P2 from the scenario, so it must describe this cluster.
Result<cluster::Plan> load_matching_plan(const Scenario& scenario,
                                         const std::filesystem::path& directory);

// Does what `sigedge cluster plan` does, with the scenario's cluster settings, and spreads the
// gateways over the shards' cores.
Result<> plan_cluster(const Scenario& scenario, const DistributedRunOptions& options);

// Connects one shard of the phones, and runs its traffic from the start time. If some are not
// connected by then, the run continues but is invalid.
Result<checker::RunRecord> run_shard(const Scenario& scenario,
                                     const DistributedRunOptions& options);

// Samples this machine's nodes until the run has ended, and then lists its stores. It may start
// late, also after the end.
Result<checker::RunRecord> observe_nodes(const Scenario& scenario,
                                         const DistributedRunOptions& options);

Result<> save_run_record(const checker::RunRecord& record, const std::string& path);
Result<checker::RunRecord> merge_run_records(const Scenario& scenario,
                                             const std::vector<std::string>& paths);

}  // namespace sigedge::load
