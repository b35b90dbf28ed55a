#pragma once

#include <filesystem>

#include "load/scenario/scenario.h"

namespace sigedge::load {

struct LocalRunOptions {
  std::filesystem::path directory;     // For the cluster's files. It must hold no cluster.
  std::filesystem::path sigedge_path;  // The default is "sigedge" beside this executable.
};

// Starts a cluster on this machine, runs the scenario against it, and stops it. Must be called
// before the process starts a thread.
Result<checker::RunRecord> run_locally(const Scenario& scenario, const LocalRunOptions& options);

}  // namespace sigedge::load
