#pragma once

#include "checker/record/run_record.h"

namespace sigedge::load {

struct Progress {
  void merge_from(const Progress& other) {
    ready_phone_count += other.ready_phone_count;
    complete_phone_count += other.complete_phone_count;
    in_flight_count += other.in_flight_count;
    has_pending_arrivals |= other.has_pending_arrivals;
    max_lag = std::max(max_lag, other.max_lag);
    checker::add_counters(counters, other.counters);
  }

  std::size_t ready_phone_count = 0;
  std::size_t complete_phone_count = 0;  // Those that have had all of their routes.
  std::size_t in_flight_count = 0;
  bool has_pending_arrivals = false;
  Duration max_lag{};
  checker::Counters counters;
};

}  // namespace sigedge::load
