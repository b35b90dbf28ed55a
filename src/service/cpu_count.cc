#include "service/cpu_count.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>
#include <optional>
#include <vector>

namespace sigedge::service {
namespace {

constexpr double kNoQuota = std::numeric_limits<double>::infinity();

bool lists_cpu_controller(const std::string& names) {
  return ("," + names + ",").find(",cpu,") != std::string::npos;
}

// A line is "ID:CONTROLLERS:PATH", and version 2 lists no controllers.
std::optional<std::filesystem::path> read_own_cgroup(const std::filesystem::path& root,
                                                     bool is_version_2) {
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() == 3 && (is_version_2 ? fields[1].empty() : lists_cpu_controller(fields[1])))
      return fields[2];
  }
  return std::nullopt;
}

// Without a quota, version 2 has "max" and version 1 has -1.
double read_directory_quota(const std::filesystem::path& directory) {
  double quota_us = 0;
  double period_us = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? quota_us / period_us : kNoQuota;
}

// The kernel writes a space or a backslash as an octal escape.
std::filesystem::path decode_mount_path(const std::string& field) {
  std::string path;
  return absl::CUnescape(field, &path) ? path : field;
}

// `line` is "ID PARENT DEVICE ROOT MOUNT_POINT ... - TYPE SOURCE OPTIONS". A container's mount
// shows only the subtree at ROOT.
double read_mount_quota(const std::filesystem::path& root, const std::string& line) {
  const std::vector<std::string> fields = absl::StrSplit(line, ' ');
  if (fields.size() < 10) return kNoQuota;
  const std::string& type = fields[fields.size() - 3];
  if (type != "cgroup2" && !(type == "cgroup" && lists_cpu_controller(fields.back())))
    return kNoQuota;
  const std::optional<std::filesystem::path> cgroup = read_own_cgroup(root, type == "cgroup2");
  if (!cgroup) return kNoQuota;
  const std::filesystem::path subpath = cgroup->lexically_relative(decode_mount_path(fields[3]));
  if (subpath.empty() || *subpath.begin() == "..") return kNoQuota;

  std::filesystem::path directory = root / decode_mount_path(fields[4]).relative_path();
  double cpu_count = read_directory_quota(directory);
  for (const std::filesystem::path& name : subpath) {
    cpu_count = std::min(cpu_count, read_directory_quota(directory /= name));
  }
  return cpu_count;
}

int count_affinity_cpus() {
  std::array<cpu_set_t, 8> mask{};  // The kernel supports 8,192 CPUs.
  sched_getaffinity(0, sizeof mask, mask.data());
  return CPU_COUNT_S(sizeof mask, mask.data());
}

}  // namespace

double read_cpu_quota(const std::filesystem::path& root) {
  double cpu_count = kNoQuota;
  std::ifstream mounts(root / "proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    cpu_count = std::min(cpu_count, read_mount_quota(root, line));
  }
  return cpu_count;
}

double count_usable_cpus() { return std::min<double>(count_affinity_cpus(), read_cpu_quota()); }

std::size_t compute_default_worker_count(double cpu_share) {
  // 6 CPUs and a `cpu_share` of 0.333 yield 2 workers.
  constexpr double kRoundingTolerance = 0.05;
  const auto count = static_cast<std::size_t>(count_usable_cpus() * cpu_share + kRoundingTolerance);
  return std::clamp<std::size_t>(count, 1, kMaxDefaultWorkerCount);
}

}  // namespace sigedge::service
