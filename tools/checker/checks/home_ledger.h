#pragma once

#include "checker/checks/route_ledger.h"

namespace sigedge::checker {

// The weights of all cells from `time` on.
struct CellWeights {
  RunTime time = -kNever;
  std::vector<std::uint16_t> weights;  // By cell index.
};

// Checks that each flow of one thread's phones is in the right cell, and that no phone gives up a
// flow whose record the partner had. Not thread-safe.
class HomeLedger {
 public:
  // The references must outlive the ledger. `weights` is ordered by time.
  HomeLedger(std::vector<CellWeights> weights, RunRecord& record, RouteLedger& routes);

  // Call it after RouteLedger::record_flow().
  void record_flow(std::uint32_t phone_index, std::size_t region_index, RunTime now);
  // The phone starts a handshake that is no renewal.
  void record_rehandshake(std::uint32_t phone_index, RunTime now);

 private:
  [[nodiscard]] bool has_weight(std::size_t cell_index, RunTime time) const;
  // Returns whether a phone of the region may have found no cell in it that admits it.
  [[nodiscard]] bool is_region_impaired(std::size_t region_index, const Interval& interval) const;

  std::vector<CellWeights> weights_;
  RunRecord& record_;
  RouteLedger& routes_;
};

}  // namespace sigedge::checker
