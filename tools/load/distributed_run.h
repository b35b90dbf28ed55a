// One machine's part of a run against a cluster from `sigedge cluster plan`. The machines agree
// only on the scenario and the start time. Faults are injected from outside, and the scenario
// declares them.
#pragma once

#include <filesystem>

#include "load/plan_options.h"

namespace sigedge::load {

struct DistributedRunOptions {
  std::filesystem::path plan_directory;
  double start_unix_time_s = 0;  // Run time 0.
  // The HOST:PORT on which each shard's simulated core listens.
  std::vector<std::string> core_addresses;
  std::size_t shard_index = 0;
  std::vector<std::string> hosts;  // As for `sigedge cluster plan`.
  std::uint16_t base_port = kHostBasePort;
};

// Does what `sigedge cluster plan` does, with the scenario's cluster settings, and spreads the
// gateways over the shards' cores.
Result<> plan_cluster(const Scenario& scenario, const DistributedRunOptions& options);

// Connects one shard of the phones at once, and runs its traffic from the start time.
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
