#include "checker/record/route_census.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace sigedge::checker {

void RouteCensus::merge_from(const RouteCensus& other) {
  std::ranges::transform(phones_by_route_count, other.phones_by_route_count,
                         phones_by_route_count.begin(), std::plus());
  std::ranges::transform(phones_by_cause, other.phones_by_cause, phones_by_cause.begin(),
                         std::plus());
  cells.merge_from(other.cells);
}

std::uint64_t RouteCensus::count_phones() const {
  return std::reduce(phones_by_route_count.begin(), phones_by_route_count.end());
}

std::uint64_t RouteCensus::count_incomplete_phones() const {
  return std::reduce(phones_by_cause.begin(), phones_by_cause.end());
}

double RouteCensus::get_complete_percent() const {
  const std::uint64_t phone_count = count_phones();
  if (phone_count == 0) return 0;
  return 100.0 * static_cast<double>(phone_count - count_incomplete_phones()) /
         static_cast<double>(phone_count);
}

}  // namespace sigedge::checker
