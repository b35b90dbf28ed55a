// Runs one operation on all cells of a plan at once, so that a silent cell delays no other.
#pragma once

#include <future>
#include <map>

#include "cluster/plan/plan.h"

namespace sigedge::cluster {

// Calls `task` with each cell's plan on a thread of its own, and returns the results.
template <typename Task>
auto run_in_cells(const Plan& plan, const Task& task) {
  using Value = std::invoke_result_t<Task, Plan>;
  std::map<CellId, std::future<Value>> futures;
  for (const CellId id : plan.list_cell_ids())
    futures[id] = std::async(std::launch::async, [&, id] { return task(plan.select_cell(id)); });
  std::map<CellId, Value> values;
  for (auto& [id, future] : futures) values.emplace(id, future.get());
  return values;
}

// Returns the errors among `results`, each with its cell's name if `plan` has cells.
template <typename T>
Result<> join_cell_errors(const Plan& plan, const std::map<CellId, Result<T>>& results) {
  std::string text;
  for (const auto& [id, result] : results) {
    if (!result) text += (text.empty() ? "" : "; ") + plan.label_text(id, result.error().message);
  }
  return text.empty() ? Result<>() : Error{text};
}

}  // namespace sigedge::cluster
