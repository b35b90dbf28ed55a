#include "load/traffic/zipf_sampler.h"

#include <algorithm>
#include <cmath>

namespace sigedge::load {
namespace {

constexpr std::size_t kMinTabulatedPhonesPerLane = 256;

}  // namespace

ZipfSampler::ZipfSampler(const ZipfParameters& parameters, const Lane& lane)
    : exponent_(parameters.exponent),
      lane_(lane),
      lane_phone_count_(lane.get_share(parameters.phone_count)) {
  const double max_rate = parameters.max_phone_rate;
  const auto get_weight = [&](std::size_t number) { return std::pow(number + 1.0, -exponent_); };

  // The table includes every phone that can reach the cap.
  const std::size_t table_size =
      std::min(parameters.phone_count, static_cast<std::size_t>(parameters.total_rate / max_rate) +
                                           kMinTabulatedPhonesPerLane * lane.count);
  tail_integral_start_ = integrate_weight(table_size + 0.5);
  tail_weight_ = integrate_weight(parameters.phone_count + 0.5) - tail_integral_start_;

  // Assuming that the first n phones are at the cap gives a lower bound of the scale for every n,
  // and the exact scale for the true n.
  double scale = 0;
  double uncapped_weight = tail_weight_;
  for (std::size_t capped_count = table_size; capped_count-- > 0;) {
    uncapped_weight += get_weight(capped_count);
    scale = std::max(scale, (parameters.total_rate - capped_count * max_rate) / uncapped_weight);
  }

  for (std::size_t number = lane.index; number < table_size; number += lane.count) {
    cumulative_rates_.push_back(cumulative_rates_.back() +
                                std::min(max_rate, scale * get_weight(number)));
  }
  tail_rate_ = scale * tail_weight_ / lane.count;
}

std::uint32_t ZipfSampler::sample_phone_index(SeededRandom& random) const {
  const double position = random.generate_fraction() * get_lane_rate();
  if (position < cumulative_rates_.back()) {
    return std::upper_bound(cumulative_rates_.begin(), cumulative_rates_.end(), position) -
           cumulative_rates_.begin() - 1;
  }
  const double rank =
      invert_integral(tail_integral_start_ + random.generate_fraction() * tail_weight_);
  return static_cast<std::uint32_t>(std::min(lane_phone_count_ - 1.0, (rank - 0.5) / lane_.count));
}

double ZipfSampler::integrate_weight(double rank) const {
  return exponent_ == 1 ? std::log(rank) : std::pow(rank, 1 - exponent_) / (1 - exponent_);
}

double ZipfSampler::invert_integral(double integral) const {
  return exponent_ == 1 ? std::exp(integral)
                        : std::pow(integral * (1 - exponent_), 1 / (1 - exponent_));
}

}  // namespace sigedge::load
