// The proxies' links or workers run at 85% of their limit. Then messages surge, or no phone reaches
// a proxy. The congestion must end with its cause (P8).
#include "simulator/nodes/proxy_process.h"
#include "simulator/scenarios/scenarios.h"
#include "sip/transaction/transaction_messages.h"

namespace sigedge::simulator {
namespace {

constexpr int kUtilizationPercent = 85;
constexpr int kSurgeFactor = 10;
constexpr Duration kSurgeDuration = 5s;
// From the end of the cause until messages must be timely, and from the end of the repair until the
// rate of control datagrams must be normal.
constexpr Duration kSettlingTime = 15s;
// If a tenth of the phones use TCP, their reconnections prolong the congestion.
constexpr Duration kSettlingTimeWithStreams = 30s;
constexpr std::size_t kMaxControlRatePercent = 110;

// Returns the number of control datagrams that phones sent meanwhile.
std::size_t run_traffic(World& world, Duration duration, int rate_factor = 1) {
  const std::size_t initial_count = world.budget_checker.get_uplink_count();
  schedule_messages(world, 0s, duration, world.parameters.mean_message_interval / rate_factor);
  world.scheduler.run_for(duration);
  return world.budget_checker.get_uplink_count() - initial_count;
}

std::vector<Capacity*> choose_bottleneck(World& world) {
  const bool is_network = world.random.generate_bool(50);
  world.record_fault(is_network ? "fault: limited links" : "fault: limited workers");
  std::vector<Capacity*> capacities;
  for (Host& proxy : world.get_hosts(Role::kProxy)) {
    if (is_network) {
      for (Capacity& capacity : proxy.link_capacities) capacities.push_back(&capacity);
    } else {
      for (WorkerThread& worker : proxy.get_process<ProxyProcess>().get_workers()) {
        capacities.push_back(&worker.get_capacity());
      }
    }
  }
  return capacities;
}

// Measures the busiest of `capacities` for `duration`, and gives all of them the same limit.
// Returns the result of run_traffic().
std::size_t calibrate_limits(World& world, const std::vector<Capacity*>& capacities,
                             Duration duration) {
  for (Capacity* capacity : capacities) *capacity = {};
  const std::size_t control_count = run_traffic(world, duration);
  const std::size_t max_count =
      std::ranges::max(capacities, {}, &Capacity::get_packet_count)->get_packet_count();
  const Duration service_time = duration * kUtilizationPercent / 100 / max_count;
  world.scheduler.write_trace("limit: packets_per_s={:.1f}", 1.0s / service_time);
  for (Capacity* capacity : capacities) *capacity = Capacity(service_time);
  return control_count;
}

Duration generate_surge_duration(World& world) {
  if (world.strict_check != StrictCheck::kLongSurge) return kSurgeDuration;
  return world.random.generate_duration(kSurgeDuration, 20s);
}

}  // namespace

void run_congestion(World& world, FaultInjector& injector) {
  const Duration interval = world.parameters.issuer.keepalive.interval;
  // A whole number of intervals, so that the phases of the keepalives do not matter.
  const Duration measurement_time = std::max<Duration>(interval, 20s / interval * interval);
  world.scheduler.run_for(interval);  // Each phone chooses its phase within its first interval.
  const std::vector<Capacity*> capacities = choose_bottleneck(world);
  const std::size_t normal_count = calibrate_limits(world, capacities, measurement_time);
  world.route_checker.set_third_route_capacity(false);

  const Duration settling_time =
      world.parameters.small_mtu_percent == 0 || world.strict_check == StrictCheck::kSettling
          ? kSettlingTime
          : kSettlingTimeWithStreams;
  const bool is_surge = world.random.generate_bool(50);
  const Duration duration = is_surge ? generate_surge_duration(world)
                                     : world.random.generate_duration(5s, interval * 3 / 2);
  world.record_fault(is_surge ? "fault: surge" : "fault: outage of all phones");
  // SIP offers the requests of that time again, until their transactions end.
  const Duration repetition_time =
      world.parameters.has_transactions && world.strict_check != StrictCheck::kTransactions
          ? sip::kTransactionTimeout
          : 0s;
  world.delay_checker.suspend_bound(duration + repetition_time + settling_time);
  if (!is_surge) injector.isolate_phones(duration);
  run_traffic(world, duration, is_surge ? kSurgeFactor : 1);
  run_traffic(world, repetition_time);
  world.scheduler.write_trace("the cause of the congestion has ended");
  const Duration cause_end = world.scheduler.get_time();
  run_traffic(world, settling_time);

  const Duration overload_end = std::max(
      cause_end,
      std::ranges::max(capacities, {}, &Capacity::get_saturation_time)->get_saturation_time());
  const Duration repair_start =
      std::max(overload_end, world.scheduler.get_time() - checker::get_second_route_time(interval));
  const Duration repair_time =
      repair_start + checker::get_second_route_time(interval) - world.scheduler.get_time();
  world.route_checker.expect_repair(repair_start, /*may_lose_all_routes=*/true);
  run_traffic(world, repair_time + settling_time);
  const std::size_t final_count = run_traffic(world, measurement_time);
  if (100 * final_count > kMaxControlRatePercent * normal_count) {
    throw Violation("P8", "after the congestion, phones send {}% of their normal control datagrams",
                    100 * final_count / normal_count);
  }
  world.delay_checker.check_tail_delay();
  for (Capacity* capacity : capacities) *capacity = {};
  for (Host& proxy : world.get_hosts(Role::kProxy))
    proxy.get_process<ProxyProcess>().forget_capacity();
  world.route_checker.set_third_route_capacity(true);
}

}  // namespace sigedge::simulator
