#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace sigedge::checker {

// A mergeable distribution of durations. Values are rounded up, so no quantile is understated.
struct Histogram {
  using SortedCounts = std::vector<std::pair<std::int64_t, std::uint64_t>>;

  // Keeps `precision_bits` significant bits of `value`; the default errs by less than 0.8%. A
  // negative `value` counts as zero.
  void add_value(Duration value, int precision_bits = 8);
  void add_values(Duration value, std::uint64_t count, int precision_bits = 8);
  void merge_from(const Histogram& other);

  [[nodiscard]] std::uint64_t get_count() const;
  // Returns zero if the histogram is empty.
  [[nodiscard]] Duration get_quantile(double quantile) const;
  [[nodiscard]] SortedCounts get_sorted_counts() const;

  absl::flat_hash_map<std::int64_t, std::uint64_t> counts_by_microseconds;
  Duration maximum{};
};

}  // namespace sigedge::checker
