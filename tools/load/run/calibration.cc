#include "load/run/calibration.h"

namespace sigedge::load {
namespace {

// By these times, a gateway has used up its burst allowance. A call causes most of its work seconds
// after its admission. The measurement takes as long again.
constexpr Duration kMessageSettlingTime = 7s;
constexpr Duration kCallSettlingTime = 18s;
// A slight overload keeps the nodes busy, and its refusals cost them little.
constexpr double kLoadFactor = 1.25;
constexpr double kMinLoadFactor = 1.05;
constexpr double kMaxLoadFactor = 1.7;
constexpr int kMaxRunCount = 4;

double get_total_rate(const Scenario& scenario) {
  const auto& rates = scenario.traffic.rates_per_s;
  return scenario.calls ? scenario.calls->rate_per_s
                        : rates[Direction::kUplink] + rates[Direction::kDownlink];
}

void multiply_rates(Scenario& scenario, double factor) {
  for (double& rate : scenario.traffic.rates_per_s.values) rate *= factor;
  if (scenario.calls) scenario.calls->rate_per_s *= factor;
  for (checker::WindowExpectations& window : scenario.expectations.windows) {
    if (window.min_delivered_per_s) *window.min_delivered_per_s *= factor;
  }
}

Result<double> measure_goodput(Scenario scenario, double rate_per_s, LocalRunOptions options) {
  multiply_rates(scenario, rate_per_s / get_total_rate(scenario));
  const Duration settling_time = scenario.calls ? kCallSettlingTime : kMessageSettlingTime;
  scenario.duration = 2 * settling_time;
  std::erase_if(scenario.events,
                [](const Event& event) { return event.action != Action::kLimitCpu; });
  for (Event& event : scenario.events) {
    event.time = {};
    event.duration = scenario.duration;
  }
  options.directory /= "calibration";
  const Result<checker::RunRecord> record = run_locally(scenario, options);
  if (!record) return record.error();
  std::filesystem::remove_all(options.directory);
  if (!record->invalid_reasons.empty()) {
    return make_error("cannot measure the capacity: {}", record->invalid_reasons.front());
  }
  double delivered_count = 0;
  for (auto index = settling_time / record->bin_width;
       index < scenario.duration / record->bin_width; ++index) {
    const checker::TimeBin& bin = record->bins.at(index);
    delivered_count += static_cast<double>(bin.sent_count - bin.undelivered_count);
  }
  return delivered_count / checker::to_seconds(settling_time);
}

}  // namespace

Result<Scenario> calibrate_scenario(Scenario scenario, const LocalRunOptions& options) {
  if (scenario.assumed_capacity_per_s == 0) return scenario;
  double rate_per_s = kLoadFactor * scenario.assumed_capacity_per_s;
  for (int run_index = 0; run_index < kMaxRunCount; ++run_index) {
    const Result<double> goodput = measure_goodput(scenario, rate_per_s, options);
    if (!goodput) return goodput.error();
    fmt::print(stderr, "Calibration: {:.0f} of {:.0f} per second were delivered\n", *goodput,
               rate_per_s);
    const bool is_overloaded = rate_per_s >= kMinLoadFactor * *goodput;
    if (is_overloaded && rate_per_s <= kMaxLoadFactor * *goodput) {
      multiply_rates(scenario, *goodput / scenario.assumed_capacity_per_s);
      return scenario;
    }
    rate_per_s = is_overloaded ? std::max(kLoadFactor * *goodput, rate_per_s / 3)
                               : kMaxLoadFactor / kMinLoadFactor * rate_per_s;
  }
  return make_error(
      "cannot measure the capacity in {} runs, starting from run.assumed_capacity_per_s={}",
      kMaxRunCount, scenario.assumed_capacity_per_s);
}

}  // namespace sigedge::load
