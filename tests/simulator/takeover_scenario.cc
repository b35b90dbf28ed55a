// Proxies fail one after another, so that the conditions of P2 hold throughout.
#include "simulator/scenarios.h"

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

// Returns the time that P2 allows for the repair.
Duration expect_repair(World& world, RouteLoss loss) {
  // Without a standby, the failed proxy was the only one that its phones' NATs admitted.
  const bool may_lose_all_routes = !world.parameters.issuer.keepalive.has_standby;
  const Duration repair_time = world.route_checker.compute_repair_time(loss);
  world.route_checker.expect_repair(repair_time, may_lose_all_routes);
  return repair_time;
}

// The next proxy fails as soon as the routes must have been repaired.
void fail_proxies(World& world, FaultInjector& injector, std::size_t failure_count) {
  const Duration repair_time = expect_repair(world, injector.fail_proxy());
  if (failure_count == 1 || repair_time + 1s >= injector.get_remaining_time()) return;
  schedule_failure(world, injector, repair_time, [&world, &injector, failure_count] {
    world.count_event("fault: later takeover");
    world.delay_checker.set_hitless(false);
    fail_proxies(world, injector, failure_count - 1);
  });
}

// Phones stay reachable through the address hints.
void restart_proxies(World& world, FaultInjector& injector) {
  world.record_fault("fault: restart of all proxies");
  world.delay_checker.set_hitless(false);
  injector.restart_proxies();
  const Duration repair_time = world.route_checker.compute_repair_time(RouteLoss::kZone);
  world.route_checker.expect_repair(repair_time, /*may_lose_all_routes=*/false);
  if (repair_time + 1s >= injector.get_remaining_time()) return;
  schedule_failure(world, injector, repair_time,
                   [&world, &injector] { restart_proxies(world, injector); });
}

}  // namespace

// With a standby, the first failure and its end must delay no message.
void schedule_takeovers(World& world, FaultInjector& injector) {
  const Parameters& parameters = world.parameters;
  const bool has_standby = parameters.issuer.keepalive.has_standby;
  world.delay_checker.set_hitless(has_standby);

  const Duration delay = world.random.generate_duration(1s, parameters.fault_phase_duration / 2);
  schedule_failure(world, injector, delay, [&world, &injector, has_standby] {
    if (world.random.generate_bool(20)) {
      // The core must resend what it has handed to a gateway that fails.
      const bool includes_gateways =
          world.parameters.gateway_count > 1 && world.random.generate_bool(50);
      if (includes_gateways) world.delay_checker.set_hitless(false);
      std::vector<Role> roles = {Role::kProxy, Role::kStore};
      if (includes_gateways) roles.push_back(Role::kGateway);
      injector.fail_zone(roles);
      expect_repair(world, RouteLoss::kZone);
    } else if (has_standby && world.random.generate_bool(25)) {
      injector.cut_trunk();
    } else if (world.random.generate_bool(15)) {
      restart_proxies(world, injector);
    } else {
      fail_proxies(world, injector, world.parameters.proxy_count - 1);
    }
  });
}

}  // namespace sigedge::simulator
