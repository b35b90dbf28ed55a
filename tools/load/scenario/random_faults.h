#pragma once

#include "load/scenario/scenario.h"

namespace sigedge::load {

// Draws faults from the scenario's seed, with exponentially distributed gaps, so some overlap. A
// killed node is restarted. All end at least 10 s before the run does. The result is unordered.
std::vector<Event> generate_random_faults(const Scenario& scenario, Duration mean_gap,
                                          Duration max_duration);

}  // namespace sigedge::load
