#include "simulator/simulation.h"

#include "client/routes/cell_selector.h"
#include "simulator/nodes/core_process.h"
#include "simulator/nodes/phone_process.h"
#include "simulator/nodes/store_process.h"
#include "simulator/scenarios/scenarios.h"

namespace sigedge::simulator {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kStartTimeout = 20s;
// Twice the longest keepalive interval.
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

// The route checker's own tasks raise the violation of a phone that gets a route too late.
void wait_for_routes(World& world) {
  world.route_checker.expect_repair(world.scheduler.get_time(), /*may_lose_all_routes=*/false);
  while (world.route_checker.has_pending_repair()) world.scheduler.run_for(1s);
}

void start_cluster(World& world) {
  const Parameters& parameters = world.parameters;
  for (const auto& [role, count] : {std::pair(Role::kStore, parameters.store_count),
                                    std::pair(Role::kCore, parameters.core_node_count),
                                    std::pair(Role::kGateway, parameters.gateway_count),
                                    std::pair(Role::kProxy, parameters.proxy_count)}) {
    for (std::size_t index = 0; index < count * parameters.cell_count; ++index)
      world.add_host(role, static_cast<CellId>(index / count));
  }
  world.write_cell_maps();
  const auto start_hosts = [&](Role role) {
    for (Host& host : world.get_hosts(role)) world.start_host(host);
  };
  start_hosts(Role::kStore);
  std::map<CellId, std::vector<StoreNode>> stores_by_cell;
  for (const Host& store : world.get_hosts(Role::kStore))
    stores_by_cell[store.cell_id].push_back(make_store_node(store));
  for (const auto& [cell_id, stores] : stores_by_cell)
    world.control_plane.write_partition_map(*make_initial_partition_map(stores), cell_id);
  start_hosts(Role::kCore);
  start_hosts(Role::kGateway);
  wait_until_ready<StoreProcess>(world, Role::kStore);

  start_hosts(Role::kProxy);
  wait_until_ready<ProxyProcess>(world, Role::kProxy);
  wait_until_ready<CoreProcess>(world, Role::kCore);
  // P2 applies to flows that have their routes.
  const bool needs_steady_state = world.parameters.has_delivery_bound();
  if (needs_steady_state) world.scheduler.run_for(world.parameters.max_view_delay);
  if (world.parameters.trunk_overflow_percent == 0) world.budget_checker.ignore_past_changes();
  for (std::size_t index = 0; index < parameters.phone_count; ++index)
    world.start_host(
        world.add_host(Role::kPhone, static_cast<CellId>(index % parameters.cell_count)));
  if (!needs_steady_state) return;
  wait_until_ready<PhoneProcess>(world, Role::kPhone);
  wait_for_routes(world);
}

// Sends one message for every phone. Returns a phone whose message is not answered in time.
const Host* find_failing_phone(World& world, Direction direction) {
  std::vector<std::pair<std::size_t, const Host*>> pending_messages;
  for (Host& phone : world.get_hosts(Role::kPhone)) {
    pending_messages.emplace_back(*world.send_message(phone, direction, /*size=*/0), &phone);
  }
  wait_until(world, kDeliveryBound, [&] {
    std::erase_if(pending_messages, [&](const auto& entry) {
      return world.message_checker.is_answered(entry.first);
    });
    return pending_messages.empty();
  });
  return pending_messages.empty() ? nullptr : pending_messages.front().second;
}

// An idle phone tries TCP, a discovery or a handshake only after the silence timeout and several
// unanswered rounds.
Duration compute_recovery_timeout(World& world, const Host& phone) {
  if (world.strict_check == StrictCheck::kProgress) return kRecoveryTimeout;
  const Parameters& parameters = world.parameters;
  const AccessLink& link = world.access_network.get_link(phone);
  const bool is_udp_blocked =
      link.get_impairment(world.scheduler.get_time(), Direction::kUplink).loss_percent == 100;
  const bool may_lack_routes = std::ranges::count_if(world.get_hosts(Role::kProxy),
                                                     &Host::is_retired) >= parameters.route_count;
  if (!is_udp_blocked && !may_lack_routes && !world.store_checker.may_have_lost_records())
    return kRecoveryTimeout;
  return kRecoveryTimeout +
         std::max(parameters.silence_timeout, 6 * parameters.issuer.keepalive.interval);
}

// Messages continue meanwhile, and none may be late.
void wait_for_return_home(World& world) {
  const Duration timeout =
      (client::CellSelector::kReturnRoundCount + 2) * world.parameters.issuer.keepalive.interval;
  for (const Host& phone : world.get_hosts(Role::kPhone)) {
    const auto is_guest = [&] { return phone.get_process<PhoneProcess>().get_status().is_guest; };
    if (is_guest()) world.count_event("guest that returns home");
  }
  const auto are_all_home = [&] {
    if (world.random.generate_bool(10)) schedule_messages(world, 0s, kPollInterval, kPollInterval);
    return std::ranges::none_of(world.get_hosts(Role::kPhone), [](const Host& phone) {
      return phone.get_process<PhoneProcess>().get_status().is_guest;
    });
  };
  if (!wait_until(world, timeout, are_all_home))
    throw Violation("progress", "a guest has not returned home after {} s", timeout / 1s);
  wait_for_routes(world);
}

void check_recovery(World& world) {
  world.parameters.datagram_faults = {};
  world.parameters.has_transactions = true;
  world.parameters.trunk_overflow_percent = 0;
  world.scheduler.write_trace("all faults have ended");
  const Duration healed_at = world.scheduler.get_time();
  // Downlink is first, because an uplink message would help an idle phone to recover.
  for (const Direction direction : {Direction::kDownlink, Direction::kUplink}) {
    while (const Host* phone = find_failing_phone(world, direction)) {
      const Duration timeout = compute_recovery_timeout(world, *phone);
      if (world.scheduler.get_time() - healed_at < timeout) continue;
      throw Violation("progress", "{} of {} fails {} s after the last fault",
                      direction == Direction::kUplink ? "uplink" : "downlink", phone->name,
                      timeout / 1s);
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
  if (!wait_until(world, kRecoveryTimeout, [&] { return world.store_checker.is_fully_copied(); }))
    throw Violation("progress", "the partner lacks a record");
  world.store_checker.check_durability("P1");
  while (world.route_checker.has_pending_repair()) world.scheduler.run_for(1s);
  if (world.parameters.has_delivery_bound()) wait_for_routes(world);
  if (world.parameters.profile == Profile::kRegion) wait_for_return_home(world);
  // A message that stays undelivered raises a violation at its own deadline.
  wait_until(world, kRecoveryTimeout, [&] { return !world.delay_checker.has_pending_deadline(); });
}

}  // namespace

Result<> run_simulation(std::uint64_t seed, const SimulationOptions& options,
                        Statistics& statistics) {
  World world(seed, options, statistics);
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
