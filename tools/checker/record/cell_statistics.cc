#include "checker/record/cell_statistics.h"

#include <numeric>

namespace sigedge::checker {
namespace {

void extend_census(CellCensus& census, std::size_t cell_count) {
  if (cell_count <= census.resident_counts.size()) return;
  census.resident_counts.resize(cell_count);
  census.guest_counts.resize(cell_count);
}

}  // namespace

void CellCensus::add_phone(std::size_t cell_index, bool is_guest) {
  extend_census(*this, cell_index + 1);
  ++(is_guest ? guest_counts : resident_counts)[cell_index];
}

void CellCensus::merge_from(const CellCensus& other) {
  extend_census(*this, other.resident_counts.size());
  for (std::size_t index = 0; index < other.resident_counts.size(); ++index) {
    resident_counts[index] += other.resident_counts[index];
    guest_counts[index] += other.guest_counts.at(index);
  }
}

std::uint64_t CellCensus::count_guests() const {
  return std::reduce(guest_counts.begin(), guest_counts.end());
}

void CellStatistics::merge_from(const CellStatistics& other) {
  unaffected_added_delay.merge_from(other.unaffected_added_delay);
  unaffected_undelivered_count += other.unaffected_undelivered_count;
  unaffected_route_loss_count += other.unaffected_route_loss_count;
  guest_added_delay.merge_from(other.guest_added_delay);
  admission_times.merge_from(other.admission_times);
  abandoned_flow_ages.merge_from(other.abandoned_flow_ages);
}

}  // namespace sigedge::checker
