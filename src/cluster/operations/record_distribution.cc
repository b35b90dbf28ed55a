#include "cluster/operations/record_distribution.h"

#include <mutex>

#include "cluster/operations/cell_tasks.h"

namespace sigedge::cluster {

void fetch_records(const Plan& plan) {
  run_in_cells(plan, [](const Plan& cell_plan) {
    Result<AdminConnection> admin = open_admin_connection(cell_plan);
    return admin && admin->control.read_records() && admin->control.adopt_changes({});
  });
}

Result<> check_plan_has_all_cells(const Plan& plan) {
  const auto records = control::read_value_file(plan.get_credential_path(kAdminRecordFileName));
  if (!records) return records.error();
  for (std::size_t id = std::max<std::size_t>(plan.options.cells.size(), 1); id < kMaxCellCount;
       ++id) {
    if (*records && (*records)->contains(control::make_store_list_name(static_cast<CellId>(id))))
      return make_error("the deployment has cell {}, which this plan lacks; use the current plan",
                        id);
  }
  return {};
}

CellConfirmations distribute_records(const Plan& plan, const RecordChange& change,
                                     const ConfirmationOptions& options) {
  std::mutex mutex;
  bool is_written = false;
  // The plan's durable copy carries the change from one connection to the others.
  const auto obtain_change = [&](AdminConnection& admin) -> Result<> {
    const std::lock_guard lock(mutex);
    if (is_written) return admin.control.adopt_changes(change.revocations);
    Result<> result = change.write_change(admin);
    is_written = static_cast<bool>(result);
    return result;
  };
  return run_in_cells(plan, [&](const Plan& cell_plan) -> Result<Confirmation> {
    Result<AdminConnection> admin = open_admin_connection(cell_plan);
    Result<> result = admin ? admin->control.read_records(change.needs_store) : admin.error();
    if (result) result = obtain_change(*admin);
    if (!result) return result.error();
    Result<Confirmation> confirmation = wait_for_confirmation(cell_plan, *admin, options);
    if (!confirmation) return confirmation;
    result = change.finish_cell(cell_plan, *admin, *confirmation);
    if (result) result = check_plan_has_all_cells(plan);
    return result ? confirmation : result.error();
  });
}

}  // namespace sigedge::cluster
