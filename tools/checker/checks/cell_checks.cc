#include "checker/checks/cell_checks.h"

#include <absl/algorithm/container.h>

#include <cmath>
#include <functional>

namespace sigedge::checker {

void check_copies(RunRecord& record) {
  std::vector<Fingerprint> copies;
  for (StoreListing& store : record.stores) {
    absl::c_copy(std::exchange(store.copied_records, {}).values, std::back_inserter(copies));
    if (store.foreign_record_count == 0) continue;
    record.add_violation("Partner: a record is in a cell that is neither its home nor the partner",
                         store.name, store.foreign_record_count);
  }
  absl::c_sort(copies);
  for (const Fingerprint flow : record.copied_flows.values) {
    const std::size_t count = absl::c_upper_bound(copies, flow) - absl::c_lower_bound(copies, flow);
    if (count >= 2) continue;
    record.add_violation("Partner: a record is on too few of the partner's disks",
                         fmt::format("{} copies, expected at least 2", count));
  }
}

double measure_misplaced_percent(const RouteCensus& census,
                                 const std::vector<double>& expected_shares) {
  constexpr double kMaxStandardDeviationCount = 4;
  const auto phone_count = static_cast<double>(census.count_phones());
  double placed_count = 0;
  for (std::size_t index = 0; index < census.cells.resident_counts.size(); ++index) {
    const double expected_count = phone_count * expected_shares.at(index);
    placed_count +=
        std::min<double>(census.cells.resident_counts[index],
                         expected_count + kMaxStandardDeviationCount * std::sqrt(expected_count));
  }
  return 100 * (1 - placed_count / phone_count);
}

CellPeaks measure_cell_peaks(const RunDescription& description, const RunRecord& record) {
  CellPeaks peaks;
  for (const TimeBin& bin : record.bins) {
    peaks.guest_count = std::max(peaks.guest_count, bin.routes.cells.count_guests());
    peaks.moves_per_s = std::max(peaks.moves_per_s, bin.move_count / to_seconds(record.bin_width));
  }
  const auto change =
      absl::c_find_if(description.events, std::mem_fn(&EventSummary::changes_nodes));
  const RunTime end = change == description.events.end() ? kNever : change->interval.start;
  // A bin's sample is taken after its end.
  const std::int64_t bin_count = std::max<std::int64_t>(end / record.bin_width - 1, 0);
  for (const auto& [role, bins] : record.resources_by_role) {
    for (const ResourceBin& bin : std::span(bins).first(std::min(bin_count, std::ssize(bins))))
      peaks.copy_lag_s = std::max(peaks.copy_lag_s, bin.copy_lag_s);
  }
  return peaks;
}

}  // namespace sigedge::checker
