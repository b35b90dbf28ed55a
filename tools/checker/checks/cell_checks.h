// The checks of a run with several cells that need its merged record.
#pragma once

#include "checker/checks/run_result.h"

namespace sigedge::checker {

// Checks that the partners' disks hold the records that they must, and no store any others. Empties
// the listings of copies.
void check_copies(RunRecord& record);

// Returns the share of the phones that the end of the run finds without a route, as guests, or in a
// cell beyond its expected share by over four standard deviations.
double measure_misplaced_percent(const RouteCensus& census,
                                 const std::vector<double>& expected_shares);

// The highest values of all time bins.
struct CellPeaks {
  std::uint64_t guest_count = 0;
  double moves_per_s = 0;
  double copy_lag_s = 0;  // Only before the first action on a node.
};
CellPeaks measure_cell_peaks(const RunDescription& description, const RunRecord& record);

}  // namespace sigedge::checker
