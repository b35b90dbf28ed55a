#pragma once

#include "load/run/local_run.h"

namespace sigedge::load {

// Measures the capacity of the scenario's cluster under its limit_cpu events, in runs of its own.
// Returns `scenario` with its rates multiplied by that capacity over the assumed one, if it has
// one.
Result<Scenario> calibrate_scenario(Scenario scenario, const LocalRunOptions& options);

}  // namespace sigedge::load
