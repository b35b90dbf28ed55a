#pragma once

#include <cstdint>
#include <map>

#include "base/time.h"

namespace sigedge::checker {

// A mergeable distribution of durations. Values are rounded up, so no quantile is understated.
struct Histogram {
  // Keeps `precision_bits` significant bits of `value`; the default errs by less than 0.8%. A
  // negative `value` counts as zero.
  void add_value(Duration value, int precision_bits = 8);
  void merge_from(const Histogram& other);

  [[nodiscard]] std::uint64_t get_count() const;
  // Returns zero if the histogram is empty.
  [[nodiscard]] Duration get_quantile(double quantile) const;

  std::map<std::int64_t, std::uint64_t> counts_by_microseconds;
  Duration maximum{};
};

}  // namespace sigedge::checker
