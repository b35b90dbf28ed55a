#include "checker/record/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace sigedge::checker {

void Histogram::add_value(Duration value, int precision_bits) {
  add_values(value, 1, precision_bits);
}

void Histogram::add_values(Duration value, std::uint64_t count, int precision_bits) {
  const std::uint64_t microseconds = std::max<std::int64_t>(value.count(), 0);
  const int shift = std::max(0, static_cast<int>(std::bit_width(microseconds)) - precision_bits);
  const std::uint64_t mask = (std::uint64_t{1} << shift) - 1;
  counts_by_microseconds[static_cast<std::int64_t>((microseconds + mask) & ~mask)] += count;
  maximum = std::max(maximum, value);
}

void Histogram::merge_from(const Histogram& other) {
  for (const auto& [microseconds, count] : other.counts_by_microseconds) {
    counts_by_microseconds[microseconds] += count;
  }
  maximum = std::max(maximum, other.maximum);
}

std::uint64_t Histogram::get_count() const {
  std::uint64_t total = 0;
  for (const auto& [microseconds, count] : counts_by_microseconds) total += count;
  return total;
}

Duration Histogram::get_quantile(double quantile) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(quantile * get_count()));
  std::uint64_t cumulative_count = 0;
  for (const auto& [microseconds, count] : get_sorted_counts()) {
    cumulative_count += count;
    if (cumulative_count >= rank) return std::min(Duration(microseconds), maximum);
  }
  return maximum;
}

Histogram::SortedCounts Histogram::get_sorted_counts() const {
  SortedCounts counts(counts_by_microseconds.begin(), counts_by_microseconds.end());
  std::sort(counts.begin(), counts.end());
  return counts;
}

}  // namespace sigedge::checker
