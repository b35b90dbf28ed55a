#pragma once

#include "cluster/plan/plan.h"

namespace sigedge::cluster {

// Gives a plan of release 0.1.0, whose cluster is running, what a new plan has: signed records, a
// key ring for each role, a cluster ID and state directories. Nodes adopt them when they restart.
// It can be repeated after a failure. Returns whether the plan needed it.
Result<bool> upgrade_plan(Plan& plan);

}  // namespace sigedge::cluster
