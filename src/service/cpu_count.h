// Default thread counts (journal/0362-default-thread-counts.md).
#pragma once

#include <filesystem>

namespace sigedge::service {

// Each worker has its own connections to every store and gateway, so more must be configured.
inline constexpr std::size_t kMaxDefaultWorkerCount = 8;

// Returns the lowest CPU quota of this process's cgroups, of version 1 or 2, and of their visible
// ancestors, in CPUs. It is infinite if none has a quota. /proc and the mounts are below `root`.
double read_cpu_quota(const std::filesystem::path& root = "/");

// Returns how many CPUs the affinity mask and the cgroup quota allow this process.
double count_usable_cpus();

// `cpu_share` is the fraction of the usable CPUs that belongs to the node.
std::size_t compute_default_worker_count(double cpu_share);

}  // namespace sigedge::service
