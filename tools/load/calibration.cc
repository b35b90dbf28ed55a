#include "load/calibration.h"

#include <cmath>

namespace sigedge::load {
namespace {

// By these times, a gateway has used up its burst allowance. A call causes most of its work seconds
// after its admission. The measurement takes as long again.
constexpr Duration kMessageSettlingTime = 7s;
constexpr Duration kCallSettlingTime = 12s;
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

void multiply_cpu_limits(Scenario& scenario, double factor) {
  for (Event& event : scenario.events)
    event.core_fraction = std::min(event.core_fraction * factor, 0.9);
}

Result<checker::RunRecord> run_with_only_cpu_limits(Scenario scenario, Duration duration,
                                                    LocalRunOptions options) {
  scenario.duration = duration;
  std::erase_if(scenario.events,
                [](const Event& event) { return event.action != Action::kLimitCpu; });
  for (Event& event : scenario.events) {
    event.time = {};
    event.duration = duration;
  }
  options.directory /= "calibration";
  Result<checker::RunRecord> record = run_locally(scenario, options);
  if (!record) return record;
  std::filesystem::remove_all(options.directory);
  if (!record->invalid_reasons.empty()) {
    return make_error("cannot measure the capacity: {}", record->invalid_reasons.front());
  }
  return record;
}

// A limit makes a node batch its work, so the measurement needs a similar one.
Result<Scenario> calibrate_cpu_limits(Scenario scenario, const LocalRunOptions& options) {
  constexpr Duration kSettlingTime = 2s;
  constexpr Duration kDuration = 8s;
  constexpr double kHeadroomFactor = 1.25;
  // A node that uses more of its limit may need more than it.
  constexpr double kMaxUsage = 0.95;
  const auto limit = std::ranges::find(scenario.events, Action::kLimitCpu, &Event::action);
  if (limit == scenario.events.end()) {
    return make_error("run.assumed_cpu_percent is set, expected a limit_cpu event");
  }
  for (int run_index = 0; run_index < kMaxRunCount; ++run_index) {
    const double factor = std::pow(kHeadroomFactor, 1 + 2 * run_index);
    Scenario measured = scenario;
    multiply_cpu_limits(measured, factor);
    const auto record = run_with_only_cpu_limits(std::move(measured), kDuration, options);
    if (!record) return record.error();
    double cpu_s = 0;
    for (auto index = kSettlingTime / record->bin_width; index < kDuration / record->bin_width;
         ++index) {
      cpu_s += record->resources_by_role.at("proxy").at(index).cpu_s;
    }
    const double core_fraction =
        cpu_s / checker::to_seconds(kDuration - kSettlingTime) /
        static_cast<double>(scenario.cluster.initial_node_counts[Role::kProxy]);
    fmt::print(stderr, "Calibration: a proxy used {:.1f}% of a core\n", 100 * core_fraction);
    if (core_fraction <= kMaxUsage * factor * limit->core_fraction) {
      multiply_cpu_limits(scenario, 100 * core_fraction / scenario.assumed_cpu_percent);
      return scenario;
    }
  }
  return make_error(
      "cannot measure the CPU time in {} runs, starting from run.assumed_cpu_percent={}",
      kMaxRunCount, scenario.assumed_cpu_percent);
}

Result<double> measure_goodput(Scenario scenario, double rate_per_s,
                               const LocalRunOptions& options) {
  multiply_rates(scenario, rate_per_s / get_total_rate(scenario));
  const Duration settling_time = scenario.calls ? kCallSettlingTime : kMessageSettlingTime;
  const auto record = run_with_only_cpu_limits(std::move(scenario), 2 * settling_time, options);
  if (!record) return record.error();
  double delivered_count = 0;
  for (auto index = settling_time / record->bin_width;
       index < 2 * settling_time / record->bin_width; ++index) {
    const checker::TimeBin& bin = record->bins.at(index);
    delivered_count += static_cast<double>(bin.sent_count - bin.undelivered_count);
  }
  return delivered_count / checker::to_seconds(settling_time);
}

}  // namespace

Result<Scenario> calibrate_scenario(Scenario scenario, const LocalRunOptions& options) {
  if (scenario.assumed_cpu_percent != 0) return calibrate_cpu_limits(std::move(scenario), options);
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
