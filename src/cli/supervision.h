// The process of `sigedge cluster up`: its lock, and its response to signals.
#pragma once

#include "cluster/operations/supervisor.h"
#include "net/file_descriptor.h"

namespace sigedge::cli {

// Fails if another `cluster up` runs in `directory`.
Result<net::FileDescriptor> lock_cluster_directory(const std::filesystem::path& directory);
// Runs the plan's nodes until SIGINT or SIGTERM, or until the terminal hangs up.
Result<> supervise_cluster(const cluster::Plan& plan, cluster::SupervisorOptions options);
// Makes the `cluster up` of `directory`, if there is one, apply the changes of its plan.
void notify_supervisor(const std::filesystem::path& directory);

}  // namespace sigedge::cli
