// The keys of a scenario that describe regions and cells.
#pragma once

#include "checker/checks/home_ledger.h"
#include "load/scenario/scenario.h"
#include "service/config_reader.h"

namespace sigedge::load {

// `root` is the whole scenario.
void read_cell_settings(const service::ConfigValue& root, Scenario& scenario);
checker::CellExpectations read_cell_expectations(const service::ConfigValue& table,
                                                 const checker::Topology& topology);

// Returns the initial weights, and those after each set_weight event.
std::vector<checker::CellWeights> list_cell_weights(const Scenario& scenario);
// Returns each cell's share of all phones under the final weights; nothing with one cell.
std::vector<double> compute_cell_shares(const Scenario& scenario);

}  // namespace sigedge::load
