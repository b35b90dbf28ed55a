// The part of FaultInjector for wall clocks, corrections of cluster time and backups.
#include "simulator/faults/fault_injector.h"

namespace sigedge::simulator {

void FaultInjector::inject_control_fault() {
  run_random_action({{"fault: crash", &FaultInjector::restart_some_nodes},
                     {"fault: pause", &FaultInjector::pause_any_host},
                     {"fault: isolation", &FaultInjector::isolate_any_host},
                     {"fault: network divided", &FaultInjector::divide_network},
                     {"fault: random links cut", &FaultInjector::cut_random_links},
                     {"fault: restore from a backup", &FaultInjector::restore_backup},
                     {"fault: etcd", &FaultInjector::stop_etcd},
                     {"fault: store clocks", &FaultInjector::disturb_store_clocks},
                     {"fault: store clocks", &FaultInjector::disturb_store_clocks}});
}

void FaultInjector::correct_time() {
  world_.record_fault("change: correction of cluster time");
  std::deque<Host>& stores = world_.get_hosts(Role::kStore);
  const Host* const missing_store =
      random_.generate_bool(80) ? &world_.choose_host(Role::kStore) : nullptr;
  for (Host& store : stores) {
    if (&store == missing_store) continue;
    StoreHardware& hardware = world_.store_hardware[store.index];
    crash_host(store, generate_fault_duration());
    hardware.wall_clock_error = 0s;
    hardware.disk.state.time.is_correction = true;
  }
}

// With wrong clocks on a majority, only a store that keeps running knows the right time.
bool FaultInjector::may_restart(const Host& host) const {
  return world_.parameters.clock_history != ClockHistory::kWrongMajority ||
         host.role != Role::kStore ||
         host.index != (unreliable_store_.index + 1) % world_.parameters.store_count;
}

void FaultInjector::restart_some_nodes() {
  const std::size_t percent = random_.choose_value({15, 50, 100});
  for (const Role role : {Role::kStore, Role::kProxy, Role::kGateway}) {
    for (Host& host : world_.get_hosts(role)) {
      if (may_restart(host) && random_.generate_bool(percent))
        crash_host(host, generate_fault_duration());
    }
  }
}

// The promises cover the snapshots of one zone's stores, and copied state files of a second.
// No store is restored while a correction is in progress, and a backup has no `correct-time`.
void FaultInjector::restore_backup() {
  const auto is_correcting = [](const StoreHardware& hardware) {
    return hardware.disk.state.time.is_correction;
  };
  if (std::ranges::any_of(world_.store_hardware, is_correcting)) return;
  lose_disk();
  world_.store_hardware[unreliable_store_.index].disk.state.time.is_correction = false;
  const std::string& second_zone =
      world_.get_hosts(Role::kStore)[(unreliable_store_.index + 2) % 3].zone;
  // Any process that keeps running spreads its records again, so half of the restores end them all.
  const bool is_site_outage = random_.generate_bool(50);
  if (is_site_outage && random_.generate_bool(70))
    world_.revocation_plane.stop_etcd(get_remaining_time());
  for (const Role role : {Role::kStore, Role::kProxy, Role::kGateway}) {
    for (Host& host : world_.get_hosts(role)) {
      if (!may_restart(host) || !(is_site_outage || random_.generate_bool(30))) continue;
      const bool is_snapshot = host.zone == unreliable_store_.zone;
      if (role == Role::kStore && !is_snapshot && host.zone != second_zone) {
        isolate_host(host, kRoles, std::min<Duration>(10s, get_remaining_time()));
      }
      crash_host(host, generate_fault_duration() / 4);
      if (role != Role::kStore || is_snapshot || host.zone == second_zone)
        world_.revocation_plane.restore_backup(host, is_snapshot);
    }
  }
}

void FaultInjector::stop_etcd() { world_.revocation_plane.stop_etcd(generate_fault_duration()); }

void FaultInjector::disturb_store_clocks() {
  const ClockHistory history = world_.parameters.clock_history;
  if (history == ClockHistory::kFrozenStore)
    return unreliable_store_.pause_process(generate_fault_duration(), /*freezes_clock=*/true);
  if (history == ClockHistory::kCorrection) return restart_some_nodes();

  const Duration error = random_.choose_value<Duration>({-7h, -45s, -6s, 6s, 45s, 7h});
  const bool is_majority = history == ClockHistory::kWrongMajority;
  for (Host& store : world_.get_hosts(Role::kStore)) {
    if (is_majority ? !may_restart(store) : &store != &unreliable_store_) continue;
    world_.scheduler.write_trace("wall clock of {}: error_s={}", store.name, error / 1s);
    world_.store_hardware[store.index].wall_clock_error = error;
    crash_host(store, generate_fault_duration() / 4);
  }
  if (!is_majority) return;
  // They start a time of their own, which restarted proxies can take.
  cut_off_nodes(
      [&](const Host& host) {
        if (host.role == Role::kStore) return may_restart(host);
        return !host.is_running() || random_.generate_bool(10);
      },
      generate_cut());
}

}  // namespace sigedge::simulator
