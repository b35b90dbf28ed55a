#pragma once

#include "checker/checks/run_result.h"

namespace sigedge::checker {

// Adds a violation to `result` for each limit of the scenario's [expect] tables that it exceeds.
void check_expectations(const RunDescription& description, RunResult& result);

}  // namespace sigedge::checker
