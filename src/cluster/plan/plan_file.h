// plan.json and cluster.json.
#pragma once

#include <sys/types.h>

#include <span>

#include "cluster/plan/plan.h"

namespace sigedge::cluster {

inline constexpr std::string_view kPlanFileName = "plan.json";
inline constexpr std::string_view kProcessListFileName = "cluster.json";
inline constexpr std::string_view kInitializedFileName = "initialized";

struct ProcessEntry {
  const Node* node = nullptr;
  pid_t pid = 0;
  std::vector<std::string> command;
};

// It exists once this copy of the plan, or its source, has seen a partition map of that cell.
std::filesystem::path get_initialized_path(const Plan& plan, CellId cell_id);

Result<> save_plan(const Plan& plan);
Result<> save_process_list(const Plan& plan, std::span<const ProcessEntry> processes);
// The entries point into `plan`.
Result<std::vector<ProcessEntry>> load_process_list(const Plan& plan);

}  // namespace sigedge::cluster
