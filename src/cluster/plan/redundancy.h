#pragma once

#include "cluster/plan/plan.h"

namespace sigedge::cluster {

// Returns a sentence for each host or zone whose failure alone would stop a function of `plan`.
std::vector<std::string> find_single_points_of_failure(const Plan& plan);

// The cores that the workers of a ready node use, and could use.
struct WorkerLoad {
  const Node* node = nullptr;
  double usage_cores = 0;
  double capacity_cores = 0;  // 0 if the node's release does not report it.
};

// Returns a sentence for each zone whose loss would overload the other nodes of `role`.
std::vector<std::string> find_capacity_shortages(Role role, const std::vector<WorkerLoad>& loads);

}  // namespace sigedge::cluster
