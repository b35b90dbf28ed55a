#include "simulator/faults/fault_injector.h"

#include "simulator/nodes/core_process.h"
#include "simulator/nodes/gateway_process.h"
#include "simulator/nodes/phone_process.h"

namespace sigedge::simulator {

FaultInjector::FaultInjector(World& world, Duration end_time)
    : world_(world),
      random_(world.random),
      end_time_(end_time),
      unreliable_store_(world.choose_host(Role::kStore)) {}

void FaultInjector::inject_any_fault() {
  if (random_.generate_bool(15) && world_.cells.size() == 1) return change_membership();
  if (random_.generate_bool(20)) return inject_access_fault();
  if (random_.generate_bool(15)) return inject_link_fault();
  if (random_.generate_bool(75)) {
    return run_random_action({{"fault: crash", &FaultInjector::crash_any_host},
                              {"fault: pause", &FaultInjector::pause_any_host},
                              {"fault: isolation", &FaultInjector::isolate_any_host},
                              {"fault: partition", &FaultInjector::partition_host_pair},
                              {"fault: disk rollback", &FaultInjector::lose_disk},
                              {"fault: core node", &FaultInjector::fail_core_node}});
  }
  run_random_action({{"fault: frozen clock", &FaultInjector::freeze_proxy},
                     {"fault: zone", &FaultInjector::fail_whole_zone},
                     {"fault: crash of a whole role", &FaultInjector::restart_role},
                     {"fault: exchanged addresses", &FaultInjector::exchange_proxy_addresses},
                     {"fault: loss of all disks", &FaultInjector::lose_all_disks},
                     {"fault: full disk", &FaultInjector::fill_disk},
                     {"fault: wall clock step", &FaultInjector::step_wall_clock},
                     {"fault: stalled watch", &FaultInjector::stall_watch},
                     {"fault: phone restart", &FaultInjector::restart_phone}});
}

void FaultInjector::inject_store_fault() {
  run_random_action({{"fault: crash", &FaultInjector::crash_any_host},
                     {"fault: pause", &FaultInjector::pause_any_host},
                     {"fault: isolation", &FaultInjector::isolate_any_host},
                     {"fault: partition", &FaultInjector::partition_host_pair},
                     {"fault: partition", &FaultInjector::partition_host_pair},
                     {"fault: disk rollback", &FaultInjector::lose_disk},
                     {"fault: full disk", &FaultInjector::fill_disk},
                     {"fault: stalled watch", &FaultInjector::stall_watch},
                     {"change: add store", &FaultInjector::add_store},
                     {"change: drain store", &FaultInjector::drain_store}});
}

void FaultInjector::fail_two_proxies() {
  Host& first = choose_serving_proxy();
  std::vector<Host*> others = world_.list_active_hosts(Role::kProxy);
  std::erase(others, &first);
  fail_proxy(first);
  fail_proxy(*random_.choose_element(others));
}

void FaultInjector::fail_proxy(Host& proxy) {
  const Duration duration = generate_fault_duration();
  world_.message_checker.record_gateway_fault(duration);
  switch (random_.generate_integer(0, 4)) {
    case 0:
    case 1:
      return crash_host(proxy, duration);
    case 2:
      return proxy.pause_process(duration, /*freezes_clock=*/random_.generate_bool(50));
    case 3:
      return isolate_host(proxy, kRoles, duration);
    default:
      const Role role = random_.choose_value({Role::kPhone, Role::kGateway, Role::kStore});
      isolate_host(proxy, std::array{role}, duration);
  }
}

void FaultInjector::exchange_proxy_addresses() {
  restart_proxies();
  Host* previous = nullptr;
  for (Host& proxy : world_.get_hosts(Role::kProxy)) {
    if (proxy.is_retired || proxy.cell_id != CellId{}) continue;
    if (previous != nullptr) std::swap(previous->address, proxy.address);
    previous = &proxy;
  }
}

void FaultInjector::restart_proxies() {
  constexpr Duration kMaxDowntime = 500ms;
  world_.message_checker.record_gateway_fault(kMaxDowntime);
  for (Host& proxy : world_.get_hosts(Role::kProxy)) {
    proxy.kill_process();
    world_.scheduler.schedule_task(random_.generate_duration(0s, kMaxDowntime),
                                   [this, &proxy] { world_.start_host(proxy); });
  }
}

void FaultInjector::run_random_action(std::initializer_list<Action> actions) {
  disk_snapshots_.push_back(world_.store_hardware[unreliable_store_.index].disk);
  const Action action = random_.choose_value(actions);
  world_.record_fault(action.name);
  (this->*action.method)();
}

void FaultInjector::crash_any_host() {
  Host& host = choose_any_host();
  crash_host(host, generate_fault_duration());
}

void FaultInjector::pause_any_host() {
  Host& host = choose_any_host();
  host.pause_process(generate_fault_duration(), /*freezes_clock=*/false);
}

void FaultInjector::freeze_proxy() {
  Host& proxy = choose_serving_proxy();
  proxy.pause_process(generate_fault_duration(), /*freezes_clock=*/true);
}

void FaultInjector::isolate_any_host() {
  std::vector<Role> roles(kRoles.begin(), kRoles.end());
  std::erase_if(roles, [&](Role /*role*/) { return random_.generate_bool(40); });
  Host& host = choose_any_host();
  isolate_host(host, roles, generate_fault_duration());
}

void FaultInjector::fail_zone(std::span<const Role> roles) {
  const std::string zone = choose_serving_proxy().zone;
  const Duration duration = generate_fault_duration();
  world_.message_checker.record_gateway_fault(duration);
  for (const Role role : roles) {
    for (Host& host : world_.get_hosts(role)) {
      if (host.zone == zone) crash_host(host, duration);
    }
  }
}

void FaultInjector::fail_whole_zone() {
  fail_zone(std::array{Role::kProxy, Role::kGateway, Role::kStore, Role::kCore});
}

void FaultInjector::restart_role() {
  for (Host& host : world_.get_hosts(random_.choose_element(kRoles))) {
    crash_host(host, generate_fault_duration());
  }
}

void FaultInjector::lose_disk() {
  crash_host(unreliable_store_, generate_fault_duration());
  replace_disk(unreliable_store_, random_.choose_element(disk_snapshots_));
}

void FaultInjector::lose_all_disks() {
  for (Host& store : world_.get_hosts(Role::kStore)) {
    crash_host(store, generate_fault_duration());
    replace_disk(store, {});
  }
}

void FaultInjector::fill_disk() {
  const Host& store = world_.choose_host(Role::kStore);
  const Duration duration = generate_fault_duration();
  world_.scheduler.write_trace("disk of {} is full: duration_ms={}", store.name, duration / 1ms);
  world_.store_hardware[store.index].disk_full_until = world_.scheduler.get_time() + duration;
}

// Only stores read a wall clock, and only to start a time.
void FaultInjector::step_wall_clock() {
  const Duration error = random_.choose_value<Duration>({-1h, -20s, 20s, 1h});
  world_.scheduler.write_trace("wall clock of {}: error_s={}", unreliable_store_.name, error / 1s);
  world_.store_hardware[unreliable_store_.index].wall_clock_error = error;
  crash_host(unreliable_store_, generate_fault_duration());
}

void FaultInjector::stall_watch() {
  const Host& host = world_.choose_host(random_.choose_value({Role::kProxy, Role::kStore}));
  world_.control_plane.stall_watch(host, generate_fault_duration());
}

// Under a delivery bound, the first node of the core never fails.
void FaultInjector::fail_core_node() {
  Host& node = world_.choose_host(Role::kCore);
  if (!node.is_running() || (node.index == 0 && world_.parameters.has_delivery_bound())) return;
  const Duration duration = generate_fault_duration();
  if (random_.generate_bool(33)) {
    exempt_core_node(node, duration);
    crash_host(node, duration);
  } else {
    node.get_process<CoreProcess>().set_condition(
        random_.choose_value({CoreCondition::kRefusing, CoreCondition::kHung}), duration);
  }
}

void FaultInjector::overload_gateway() {
  const Host& gateway = world_.choose_host(Role::kGateway);
  if (!gateway.is_running()) return;
  const std::size_t batch_size = random_.generate_integer(1, 2);
  gateway.get_process<GatewayProcess>().limit_rate(batch_size, generate_fault_duration());
}

// A transaction fails with its core node, which serves again once gateways have reconnected.
void FaultInjector::exempt_core_node(const Host& node, Duration duration) {
  constexpr Duration kMaxReconnectTime = 2s;
  world_.delay_checker.suspend_bound(duration + kMaxReconnectTime, &node);
}

Duration FaultInjector::generate_fault_duration() {
  Duration max_duration = random_.choose_value<Duration>({500ms, 4s, 20s});
  if (random_.generate_bool(world_.parameters.long_fault_percent)) {
    max_duration = world_.parameters.fault_phase_duration;
  }
  return std::min(random_.generate_duration(0s, max_duration), get_remaining_time());
}

Host& FaultInjector::choose_any_host() {
  if (world_.parameters.profile == Profile::kStore) return world_.choose_host(Role::kStore);
  if (random_.generate_bool(30)) return choose_serving_proxy();
  return world_.choose_host(random_.choose_element(kRoles));
}

Host& FaultInjector::choose_serving_proxy() {
  const Host& phone = world_.choose_host(Role::kPhone);
  if (!phone.is_running() || random_.generate_bool(20)) return world_.choose_host(Role::kProxy);
  const SocketAddress address = phone.get_process<PhoneProcess>().get_status().serving_address;
  return address == SocketAddress() ? world_.choose_host(Role::kProxy)
                                    : world_.get_proxy_at(address);
}

void FaultInjector::crash_host(Host& host, Duration duration) {
  // Unlike a killed process, a machine that loses power does not close its connections.
  if (random_.generate_bool(40)) isolate_host(host, kRoles, duration);
  host.kill_process();
  world_.scheduler.schedule_task(duration, [this, &host] { world_.start_host(host); });
}

void FaultInjector::isolate_host(Host& host, std::span<const Role> roles, Duration duration) {
  std::string role_names;
  for (const Role role : roles) {
    for (Host& peer : world_.get_hosts(role)) {
      host.block_traffic(peer, duration);
      peer.block_traffic(host, duration);
    }
    role_names += fmt::format(" {}", kRoleNames[static_cast<std::size_t>(role)]);
  }
  world_.scheduler.write_trace("{} is isolated from every{}: duration_ms={}", host.name, role_names,
                               duration / 1ms);
}

void FaultInjector::replace_disk(Host& store, const store::MemoryDisk& disk) {
  world_.scheduler.write_trace("disk of {} is replaced: record_count={}", store.name,
                               disk.records.size());
  world_.store_hardware[store.index].disk = disk;
  world_.store_checker.record_disk_loss(store);
}

}  // namespace sigedge::simulator
