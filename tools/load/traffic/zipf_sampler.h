#pragma once

#include <vector>

#include "fault_model/seeded_random.h"
#include "load/generator/lane.h"

namespace sigedge::load {

using fault_model::SeededRandom;

struct ZipfParameters {
  std::size_t phone_count = 1;
  double exponent = 1;
  double total_rate = 1;  // Must be positive.
  double max_phone_rate = 1;
};

// One lane's share of a capped Zipf distribution: phone n has the mean rate
// min(max_phone_rate, scale * (n + 1)^-exponent), with the scale that gives total_rate. The busiest
// phones are tabulated, and the others follow the continuous power law.
class ZipfSampler {
 public:
  ZipfSampler(const ZipfParameters& parameters, const Lane& lane);

  [[nodiscard]] double get_lane_rate() const { return cumulative_rates_.back() + tail_rate_; }
  [[nodiscard]] std::uint32_t sample_phone_index(SeededRandom& random) const;

 private:
  // The antiderivative of rank^-exponent, and its inverse.
  [[nodiscard]] double integrate_weight(double rank) const;
  [[nodiscard]] double invert_integral(double integral) const;

  double exponent_;
  Lane lane_;
  std::size_t lane_phone_count_;
  std::vector<double> cumulative_rates_ = {0};  // Of the lane's tabulated phones.
  double tail_integral_start_ = 0;
  double tail_weight_ = 0;
  double tail_rate_ = 0;
};

}  // namespace sigedge::load
