#include "service/cpu_count.h"

#include <sched.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>

namespace sigedge::service {
namespace {

std::string read_own_cgroup_path() {
  constexpr std::string_view kVersion2Prefix = "0::";
  std::ifstream file("/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(kVersion2Prefix)) return line.substr(kVersion2Prefix.size());
  }
  return "/";
}

int count_affinity_cpus() {
  std::array<cpu_set_t, 8> mask{};  // The kernel supports 8,192 CPUs.
  sched_getaffinity(0, sizeof mask, mask.data());
  return CPU_COUNT_S(sizeof mask, mask.data());
}

}  // namespace

double read_cpu_quota(const std::filesystem::path& mount_directory, std::string_view cgroup_path) {
  double cpu_count = std::numeric_limits<double>::infinity();
  for (auto path = std::filesystem::path(cgroup_path).relative_path();; path = path.parent_path()) {
    double quota_us = 0;  // The file has "max" instead if there is no quota.
    double period_us = 0;
    if (std::ifstream(mount_directory / path / "cpu.max") >> quota_us >> period_us) {
      cpu_count = std::min(cpu_count, quota_us / period_us);
    }
    if (path.empty()) return cpu_count;
  }
}

double count_usable_cpus() {
  return std::min<double>(count_affinity_cpus(),
                          read_cpu_quota("/sys/fs/cgroup", read_own_cgroup_path()));
}

std::size_t compute_default_worker_count(double cpu_share) {
  // 6 CPUs and a `cpu_share` of 0.333 yield 2 workers.
  constexpr double kRoundingTolerance = 0.05;
  const auto count = static_cast<std::size_t>(count_usable_cpus() * cpu_share + kRoundingTolerance);
  return std::clamp<std::size_t>(count, 1, kMaxDefaultWorkerCount);
}

}  // namespace sigedge::service
