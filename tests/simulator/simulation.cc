#include "simulator/simulation.h"

#include "simulator/fault_injector.h"
#include "simulator/phone_process.h"
#include "simulator/store_process.h"

namespace sigedge::simulator {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kStartTimeout = 20s;
// Covers the longest keepalive interval, followed by the silence timeout and a handshake.
constexpr Duration kRecoveryTimeout = 60s;

// Returns false if `condition` is still false after `timeout`.
bool wait_until(World& world, Duration timeout, const std::function<bool()>& condition) {
  for (Duration elapsed{}; !condition(); elapsed += kPollInterval) {
    if (elapsed >= timeout) return false;
    world.scheduler.run_for(kPollInterval);
  }
  return true;
}

template <typename ProcessType>
void wait_until_ready(World& world, Role role) {
  for (const Host& host : world.get_hosts(role)) {
    const auto is_ready = [&] {
      return host.is_retired || host.get_process<ProcessType>().is_ready();
    };
    if (!wait_until(world, kStartTimeout, is_ready)) {
      throw Violation("progress", "{} is not ready after {} s", host.name, kStartTimeout / 1s);
    }
  }
}

void start_cluster(World& world) {
  const auto start_hosts = [&](Role role, std::size_t count) {
    while (world.get_hosts(role).size() < count) world.start_host(world.add_host(role));
  };
  start_hosts(Role::kStore, world.parameters.store_count);
  std::vector<StoreNode> stores;
  for (const Host& store : world.get_hosts(Role::kStore)) stores.push_back(make_store_node(store));
  world.control_plane.write_partition_map(*make_initial_partition_map(stores));
  start_hosts(Role::kGateway, world.parameters.gateway_count);
  wait_until_ready<StoreProcess>(world, Role::kStore);

  start_hosts(Role::kProxy, world.parameters.proxy_count);
  wait_until_ready<ProxyProcess>(world, Role::kProxy);
  // P2 applies to flows that have their standby route.
  const bool needs_steady_state = world.parameters.has_delivery_bound();
  if (needs_steady_state) world.scheduler.run_for(world.parameters.max_view_delay);
  start_hosts(Role::kPhone, world.parameters.phone_count);
  if (needs_steady_state) wait_until_ready<PhoneProcess>(world, Role::kPhone);
}

void send_random_message(World& world) {
  SeededRandom& random = world.random;
  std::size_t max_size = random.generate_bool(15) ? 4 * kFragmentSize : 100;
  if (random.generate_bool(1)) max_size = kMaxMessageSize;
  const std::size_t size = random.generate_integer(kMinMessageSize, max_size);
  Host& phone = world.choose_host(Role::kPhone);
  world.send_message(phone, random.choose_value({Direction::kUplink, Direction::kDownlink}), size);
}

// Schedules `task` at random delays in [start, end), on average `mean_interval` apart.
void schedule_repeatedly(World& world, Duration start, Duration end, Duration mean_interval,
                         const Task& task) {
  for (Duration delay = start;;) {
    delay += world.random.generate_duration(0s, 2 * mean_interval);
    if (delay >= end) return;
    world.scheduler.schedule_task(delay, task);
  }
}

// Returns the time in P2 after which an idle phone has replaced a failed route.
Duration compute_repair_time(const Parameters& parameters, ProxyFailure failure) {
  const Duration keepalive_repair_time = parameters.issuer.keepalive.interval + kMaxTakeoverDelay;
  const bool is_third_of_proxies = parameters.proxy_count <= 3;
  if (failure == ProxyFailure::kUndetected || is_third_of_proxies ||
      !parameters.issuer.keepalive.has_standby) {
    return keepalive_repair_time;
  }
  return std::min<Duration>(keepalive_repair_time, failure == ProxyFailure::kCrash ? 5s : 10s);
}

// Runs `start_failure` after `delay`, amid frequent messages.
void schedule_failure(World& world, Duration delay, const Task& start_failure) {
  world.scheduler.schedule_task(delay, [&world, start_failure] {
    world.count_event("fault: takeover");
    if (!world.parameters.issuer.keepalive.has_standby) {
      world.message_checker.suspend_downlink_bound(
          compute_repair_time(world.parameters, ProxyFailure::kUndetected));
    }
    start_failure();
  });
  schedule_repeatedly(world, delay - 500ms, delay + 500ms, 200ms,
                      [&world] { send_random_message(world); });
}

// Schedules the failure of one zone, one trunk, or up to two proxies, so that P2's conditions hold.
// With a standby, the first failure and its end must delay no message.
void schedule_takeovers(World& world, FaultInjector& injector) {
  const Parameters& parameters = world.parameters;
  const bool has_standby = parameters.issuer.keepalive.has_standby;
  world.message_checker.set_hitless(has_standby);

  const Duration delay = world.random.generate_duration(1s, parameters.fault_phase_duration / 2);
  if (world.random.generate_bool(20)) {
    return schedule_failure(world, delay, [&injector] { injector.fail_zone(); });
  }
  if (has_standby && world.random.generate_bool(25)) {
    return schedule_failure(world, delay, [&injector] { injector.cut_trunk(); });
  }
  schedule_failure(world, delay, [&world, &injector, &parameters, delay] {
    const Duration repair_time = compute_repair_time(parameters, injector.fail_proxy());
    if (parameters.proxy_count == 2 || delay + repair_time + 1s >= parameters.fault_phase_duration)
      return;
    schedule_failure(world, repair_time, [&world, &injector] {
      world.count_event("fault: second takeover");
      world.message_checker.set_hitless(false);
      injector.fail_proxy();
    });
  });
}

void run_fault_phase(World& world, FaultInjector& injector) {
  Parameters& parameters = world.parameters;
  const Duration duration = parameters.fault_phase_duration;
  schedule_repeatedly(world, 0s, duration, parameters.mean_message_interval,
                      [&world] { send_random_message(world); });
  switch (parameters.profile) {
    case Profile::kChaos:
      schedule_repeatedly(world, 0s, duration, parameters.mean_fault_interval,
                          [&injector] { injector.inject_any_fault(); });
      break;
    case Profile::kStore:
      schedule_repeatedly(world, 0s, duration, 700ms,
                          [&injector] { injector.inject_store_fault(); });
      schedule_repeatedly(world, 0s, duration, 50ms, [&world] {
        world.choose_host(Role::kProxy).get_process<ProxyProcess>().start_store_operation();
      });
      break;
    case Profile::kMembership:
      schedule_repeatedly(world, 0s, duration, parameters.mean_fault_interval,
                          [&injector] { injector.change_membership(); });
      break;
    case Profile::kTakeover:
      schedule_takeovers(world, injector);
  }
  world.scheduler.run_for(duration);
  parameters.datagram_faults = {};
  parameters.trunk_overflow_percent = 0;
  world.scheduler.write_trace("all faults have ended");
}

// Sends one message for every phone. Returns a phone whose message is not acknowledged in time.
const Host* find_failing_phone(World& world, Direction direction) {
  std::vector<std::pair<std::size_t, const Host*>> pending_messages;
  for (Host& phone : world.get_hosts(Role::kPhone)) {
    pending_messages.emplace_back(*world.send_message(phone, direction, kMinMessageSize), &phone);
  }
  wait_until(world, kMaxTakeoverDelay, [&] {
    std::erase_if(pending_messages, [&](const auto& entry) {
      return world.message_checker.is_acknowledged(entry.first);
    });
    return pending_messages.empty();
  });
  return pending_messages.empty() ? nullptr : pending_messages.front().second;
}

void check_recovery(World& world) {
  const Duration healed_at = world.scheduler.get_time();
  // Downlink is first, because an uplink message would help an idle phone to recover.
  for (const Direction direction : {Direction::kDownlink, Direction::kUplink}) {
    while (const Host* phone = find_failing_phone(world, direction)) {
      if (world.scheduler.get_time() - healed_at < kRecoveryTimeout) continue;
      throw Violation("progress", "{} of {} fails {} s after the last fault",
                      direction == Direction::kUplink ? "uplink" : "downlink", phone->name,
                      kRecoveryTimeout / 1s);
    }
  }
  world.statistics.max_recovery_time =
      std::max(world.statistics.max_recovery_time, world.scheduler.get_time() - healed_at);

  wait_until_ready<ProxyProcess>(world, Role::kProxy);
  wait_until_ready<StoreProcess>(world, Role::kStore);
  const auto has_no_moves = [&] {
    return std::ranges::none_of(
        world.control_plane.get_partition_map()->partitions,
        [](const Partition& partition) { return partition.move.has_value(); });
  };
  const Duration max_copy_time = 1s * kReplicaCount * world.store_checker.get_record_count() /
                                 world.parameters.replica.move_records_per_s;
  if (!wait_until(world, kRecoveryTimeout + max_copy_time, has_no_moves)) {
    throw Violation("progress", "a partition move does not finish");
  }
  if (!wait_until(world, kRecoveryTimeout,
                  [&] { return world.store_checker.is_fully_replicated(); })) {
    throw Violation("progress", "anti-entropy does not restore the third copy of a record");
  }
  world.store_checker.check_durability("P1");
  // A message that stays undelivered raises a violation at its own deadline.
  wait_until(world, kRecoveryTimeout,
             [&] { return !world.message_checker.has_pending_deadline(); });
}

}  // namespace

Result<> run_simulation(std::uint64_t seed, bool is_tracing, Statistics& statistics) {
  World world(seed, is_tracing, statistics);
  world.scheduler.write_trace("seed={} {}", seed, to_string(world.parameters));
  Result<> result;
  try {
    start_cluster(world);
    FaultInjector injector(world,
                           world.scheduler.get_time() + world.parameters.fault_phase_duration);
    run_fault_phase(world, injector);
    check_recovery(world);
  } catch (const Violation& violation) {
    result = make_error("{} (at {:.4f} s)", violation.what(), world.scheduler.get_time() / 1.0s);
  }
  statistics.simulated_time += world.scheduler.get_time();
  return result;
}

}  // namespace sigedge::simulator
