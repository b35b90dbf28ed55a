#pragma once

#include "cluster/plan.h"

namespace sigedge::cluster {

// Returns a sentence for each host or zone whose failure alone would stop a function of `plan`.
std::vector<std::string> find_single_points_of_failure(const Plan& plan);

}  // namespace sigedge::cluster
