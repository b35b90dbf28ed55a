// The part of FaultInjector that does what an operator does.
#include "simulator/faults/fault_injector.h"
#include "simulator/nodes/proxy_process.h"

namespace sigedge::simulator {
namespace {

constexpr std::size_t kMaxHostCountPerRole = 6;

}  // namespace

void FaultInjector::change_membership() {
  run_random_action({{"change: add proxy", &FaultInjector::add_proxy},
                     {"change: drain proxy", &FaultInjector::drain_proxy},
                     {"change: drain three proxies", &FaultInjector::drain_proxies},
                     {"change: add gateway", &FaultInjector::add_gateway},
                     {"change: drain gateway", &FaultInjector::drain_gateway},
                     {"change: add store", &FaultInjector::add_store},
                     {"change: drain store", &FaultInjector::drain_store},
                     {"change: replace lost store", &FaultInjector::replace_lost_store},
                     {"fault: core node", &FaultInjector::fail_core_node},
                     {"fault: gateway without core", &FaultInjector::cut_gateway_from_core},
                     {"fault: disk rollback", &FaultInjector::lose_disk}});
}

// Most routes of a phone end at once. Soon afterwards, its messages may need retransmissions.
void FaultInjector::drain_proxies() {
  const std::size_t initial_count = world_.list_active_hosts(Role::kProxy).size();
  for (int count = 0; count < 3; ++count) drain_proxy();
  if (world_.list_active_hosts(Role::kProxy).size() + 3 == initial_count) {
    world_.count_event("three proxies drained at once");
  }
  const Duration delay = random_.generate_duration(0s, 4s);
  if (delay < get_remaining_time()) {
    world_.scheduler.schedule_task(delay, [this] { cut_gateway_from_core(); });
  }
}

void FaultInjector::add_node(Role role) {
  if (world_.get_hosts(role).size() < kMaxHostCountPerRole)
    world_.start_host(world_.add_host(role));
}

// Does nothing unless another node of the role is ready.
void FaultInjector::drain_node(Role role) {
  std::vector<Host*> hosts = world_.list_active_hosts(role);
  std::erase_if(hosts, [&](const Host* host) {
    return role == Role::kProxy ? !host->get_process<ProxyProcess>().is_ready()
                                : !host->is_connected_to(world_.get_hosts(Role::kCore).front());
  });
  if (hosts.size() < 2) return;
  Host& host = *random_.choose_element(hosts);
  world_.scheduler.write_trace("{} drains", host.name);
  host.is_retired = true;
  host.record_change();
  host.get_process().start_drain();
}

void FaultInjector::add_store() {
  if (world_.get_hosts(Role::kStore).size() == kMaxHostCountPerRole) return;
  Host& store = world_.add_host(Role::kStore);
  world_.start_host(store);
  ControlPlane& control_plane = world_.control_plane;
  control_plane.write_partition_map(
      *add_store_node(*control_plane.get_partition_map(), make_store_node(store)));
}

void FaultInjector::drain_store() {
  Host& store = world_.choose_host(Role::kStore);
  if (remove_store(store, StoreState::kDraining)) retire_when_vacated(store);
}

void FaultInjector::replace_lost_store() {
  add_store();
  if (!remove_store(unreliable_store_, StoreState::kLost)) return;
  unreliable_store_.is_retired = true;
  unreliable_store_.kill_process();
  replace_disk(unreliable_store_, {});
}

bool FaultInjector::remove_store(const Host& store, StoreState state) {
  const Result<PartitionMap> map =
      remove_store_node(*world_.control_plane.get_partition_map(), store.name, state);
  if (!map) return false;
  world_.scheduler.write_trace("{} is being removed", store.name);
  world_.control_plane.write_partition_map(*map);
  return true;
}

void FaultInjector::retire_when_vacated(Host& store) {
  if (world_.control_plane.get_partition_map()->find_node(store.name)) {
    return world_.scheduler.schedule_task(100ms, [this, &store] { retire_when_vacated(store); });
  }
  store.is_retired = true;
  store.kill_process();
}

}  // namespace sigedge::simulator
