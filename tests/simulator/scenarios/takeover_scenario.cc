// Proxies fail one after another, or two together, so that the conditions of P2 hold throughout.
#include "simulator/scenarios/scenarios.h"

namespace sigedge::simulator {
namespace {

// Runs `start_failure` after `delay`, amid frequent messages.
void schedule_failure(World& world, FaultInjector& injector, Duration delay,
                      const Task& start_failure) {
  world.scheduler.schedule_task(delay, [&world, start_failure] {
    world.count_event("fault: takeover");
    start_failure();
  });
  Host* busy_phone = world.random.generate_bool(50) ? &world.choose_host(Role::kPhone) : nullptr;
  schedule_messages(world, delay - 1s, delay + 1s, 200ms, busy_phone);
  if (world.parameters.profile != Profile::kRepair) return;
  schedule_repeatedly(world, delay - 1s, delay + 5s, 500ms,
                      [&injector] { injector.start_radio_gap(); });
}

// Runs `start_failure` as soon as every phone must have two routes again, if the phase lasts so
// long.
void schedule_after_repair(World& world, FaultInjector& injector, const Task& start_failure) {
  const Duration delay = checker::get_second_route_time(world.parameters.issuer.keepalive.interval);
  if (delay + 1s < injector.get_remaining_time())
    schedule_failure(world, injector, delay, start_failure);
}

void fail_proxies(World& world, FaultInjector& injector, std::size_t failure_count) {
  world.route_checker.check_failure(1, [&] { injector.fail_proxy(); });
  if (failure_count == 1) return;
  schedule_after_repair(world, injector, [&world, &injector, failure_count] {
    world.count_event("fault: later takeover");
    world.delay_checker.set_hitless(false);
    fail_proxies(world, injector, failure_count - 1);
  });
}

void fail_zone(World& world, FaultInjector& injector) {
  // The core must resend what it has handed to a gateway that fails.
  const bool includes_gateways =
      world.parameters.gateway_count > 1 && world.random.generate_bool(50);
  if (includes_gateways) world.delay_checker.set_hitless(false);
  std::vector<Role> roles = {Role::kProxy, Role::kStore};
  if (includes_gateways) roles.push_back(Role::kGateway);
  injector.fail_zone(roles);
}

void fail_twice(World& world, FaultInjector& injector) {
  const bool includes_zone = world.random.generate_bool(30);
  world.record_fault(includes_zone ? "fault: a zone and a proxy" : "fault: two proxies");
  world.delay_checker.set_hitless(false);
  world.route_checker.check_failure(2, [&] {
    if (!includes_zone) return injector.fail_two_proxies();
    fail_zone(world, injector);
    injector.fail_proxy();
  });
}

// Phones stay reachable through the address hints, unless their NATs do not know the new addresses.
void restart_proxies(World& world, FaultInjector& injector) {
  const bool exchanges_addresses = world.random.generate_bool(30);
  world.record_fault(exchanges_addresses ? "fault: exchanged addresses"
                                         : "fault: restart of all proxies");
  world.delay_checker.set_hitless(false);
  exchanges_addresses ? injector.exchange_proxy_addresses() : injector.restart_proxies();
  world.route_checker.expect_repair(world.scheduler.get_time(), exchanges_addresses);
  schedule_after_repair(world, injector, [&world, &injector] { restart_proxies(world, injector); });
}

// Returns whether P8's bound on the fleet applies: every phone has three routes, and keeps one.
bool start_first_failure(World& world, FaultInjector& injector) {
  const Parameters& parameters = world.parameters;
  if (parameters.route_count == 3 && parameters.proxy_count >= 3 &&
      world.random.generate_bool(30)) {
    fail_twice(world, injector);
  } else if (world.random.generate_bool(20)) {
    world.route_checker.check_failure(1, [&] { fail_zone(world, injector); });
  } else if (parameters.route_count > 1 && world.random.generate_bool(25)) {
    injector.cut_trunk();
  } else if (world.random.generate_bool(20)) {
    restart_proxies(world, injector);
    return false;
  } else {
    fail_proxies(world, injector, parameters.proxy_count - 1);
  }
  return parameters.route_count == 3;
}

}  // namespace

// With a second route, the first failure and its end must delay no message.
void schedule_takeovers(World& world, FaultInjector& injector) {
  const Parameters& parameters = world.parameters;
  world.delay_checker.set_hitless(parameters.route_count > 1);
  const Duration start = world.scheduler.get_time();
  const Duration delay = world.random.generate_duration(1s, parameters.fault_phase_duration / 2);
  schedule_failure(world, injector, delay, [&world, &injector, start, delay] {
    if (!start_first_failure(world, injector) || !world.parameters.has_many_phones()) return;
    world.scheduler.schedule_task(injector.get_remaining_time(), [&world, start, delay] {
      world.budget_checker.check_fleet_rate(start, start + delay);
    });
  });
}

}  // namespace sigedge::simulator
