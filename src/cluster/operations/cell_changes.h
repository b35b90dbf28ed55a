// Changes to the cells of a plan. Nodes apply them once they have reloaded the plan's files. The
// functions block.
#pragma once

#include "cluster/operations/confirmation.h"
#include "cluster/operations/operations.h"

namespace sigedge::cluster {

// Makes a plan without cells cell 0. Repeating it completes an interrupted call.
Result<> convert_to_cell(Plan& plan, const std::string& name, const std::string& region);

struct NewCell {
  CellOptions cell;  // Its ID is ignored.
  std::vector<Host> hosts;
  std::map<Role, std::size_t> node_counts;  // The default is the count of the first plan.
};

// Writes the files of a joining cell, which has no weight and no partner until join_cell(). Fails
// if a running cell would admit the new cell's nodes.
Result<CellId> plan_new_cell(Plan& plan, const NewCell& new_cell,
                             const std::function<void(const std::string&)>& report_differing_key);
// Waits for the cell's nodes, and gives them their partition map and every revocation.
Result<> join_cell(Plan& plan, CellId cell_id, const OperationOptions& options);

Result<> set_cell_weight(Plan& plan, CellId cell_id, std::uint16_t weight);
// `partner` must first confirm every revocation.
Result<> set_cell_partner(Plan& plan, CellId cell_id, std::optional<CellId> partner);
// Waits until the cell's proxies and listeners serve no phone.
Result<> wait_for_empty_cell(const Plan& plan, CellId cell_id, const OperationOptions& options);
// The cell must be nobody's partner, and either drained or, with `is_lost`, silent.
Result<> remove_cell(Plan& plan, CellId cell_id, bool is_lost);

}  // namespace sigedge::cluster
