// Brings the administrator's records to every cell of a plan.
#pragma once

#include <map>

#include "cluster/operations/confirmation.h"

namespace sigedge::cluster {

struct RecordChange {
  bool needs_store = true;  // As in ControlAdmin::read_records().
  // Signs the change. It runs in the first cell that answers, or after an error in the next.
  std::function<Result<>(AdminConnection&)> write_change = [](AdminConnection&) {
    return Result<>();
  };
  // No cell confirms them if a concurrent command has reversed one.
  std::vector<control::RevocationChange> revocations;
  // Runs in each cell that has confirmed, on that cell's thread.
  std::function<Result<>(const Plan&, AdminConnection&, const Confirmation&)> finish_cell =
      [](const Plan&, AdminConnection&, const Confirmation&) { return Result<>(); };
};

// Completes the plan's copy of the records from every cell that answers.
void fetch_records(const Plan& plan);

// Fails if the plan's copy of the records has the stores of a cell that the plan lacks, as one from
// a backup can.
Result<> check_plan_has_all_cells(const Plan& plan);

using CellConfirmations = std::map<CellId, Result<Confirmation>>;

// Runs wait_for_confirmation() in all cells at once, so that a silent one delays no other. The
// default `change` only completes the cells' records, and the plan's.
CellConfirmations distribute_records(const Plan& plan, const RecordChange& change,
                                     const ConfirmationOptions& options);

}  // namespace sigedge::cluster
