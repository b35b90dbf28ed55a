#include "simulator/nodes/control_plane.h"

#include "simulator/world.h"

namespace sigedge::simulator {
namespace {

Duration generate_lease_time(SeededRandom& random) { return random.generate_duration(3s, 10s); }

}  // namespace

void ControlPlane::register_proxy(Host& proxy, const ProxyMember& member) {
  proxies_[proxy.index] = member;
  grant_lease(proxy);
}

void ControlPlane::register_gateway(Host& gateway) {
  gateways_.insert(gateway.index);
  grant_lease(gateway);
}

void ControlPlane::remove_registration(Host& host) {
  world_.scheduler.write_trace("{} leaves the membership", host.name);
  ++lease_numbers_[&host];
  host.record_change();
  host.role == Role::kProxy ? proxies_.erase(host.index) : gateways_.erase(host.index);
  notify_watchers();
}

void ControlPlane::write_partition_map(const PartitionMap& map, CellId cell_id) {
  auto& current = partition_maps_.at(static_cast<std::size_t>(cell_id));
  if (current && map.version != current->version + 1) return;
  world_.scheduler.write_trace("partition map: version={} store_count={}", map.version,
                               map.nodes.size());
  if (current) world_.count_event("partition map change");
  current = std::make_shared<PartitionMap>(map);
  world_.store_checker.check_durability("I12");
  notify_watchers();
}

void ControlPlane::stall_watch(const Host& host, Duration duration) {
  world_.scheduler.write_trace("watch of {} stalls: duration_ms={}", host.name, duration / 1ms);
  Duration& end = watch_stalled_until_[&host];
  end = std::max(end, world_.scheduler.get_time() + duration);
}

void ControlPlane::disconnect_host(Host& host, Duration duration) {
  stall_watch(host, duration);
  const Duration lease_time = generate_lease_time(world_.random);
  if (duration <= lease_time || !lease_numbers_.contains(&host)) return;
  world_.scheduler.schedule_task(lease_time, [this, &host] {
    world_.scheduler.write_trace("lease of {} expires", host.name);
    disconnected_hosts_.insert(&host);
    host.record_change();
    notify_watchers();
  });
  world_.scheduler.schedule_task(duration, [this, &host] {
    disconnected_hosts_.extract(&host);
    notify_watchers();
  });
}

std::vector<ProxyMember> ControlPlane::list_proxies(CellId cell_id) const {
  std::vector<ProxyMember> members;
  for (const auto& [index, member] : proxies_) {
    const Host& proxy = world_.get_hosts(Role::kProxy)[index];
    if (proxy.cell_id == cell_id && !disconnected_hosts_.contains(&proxy))
      members.push_back(member);
  }
  return members;
}

// The port of a trunk address is the worker's index.
std::vector<GatewayMember> ControlPlane::list_gateways(CellId cell_id) const {
  std::vector<GatewayMember> members;
  for (const std::size_t index : gateways_) {
    const Host& gateway = world_.get_hosts(Role::kGateway)[index];
    if (gateway.cell_id != cell_id || disconnected_hosts_.contains(&gateway)) continue;
    GatewayMember& member = members.emplace_back(GatewayMember{.name = gateway.name});
    for (std::size_t port = 0; port < world_.parameters.gateway_worker_count; ++port) {
      member.trunk_addresses.push_back({gateway.address.ip, static_cast<std::uint16_t>(port)});
    }
  }
  return members;
}

void ControlPlane::grant_lease(Host& host) {
  host.add_exit_hook([this, &host, lease_number = ++lease_numbers_[&host]] {
    world_.scheduler.schedule_task(generate_lease_time(world_.random), [=, this, &host] {
      if (lease_numbers_[&host] == lease_number) remove_registration(host);
    });
  });
  notify_watchers();
}

void ControlPlane::notify_watchers() {
  for (const Role role : {Role::kProxy, Role::kGateway, Role::kStore}) {
    for (Host& host : world_.get_hosts(role)) {
      if (!host.is_running()) continue;
      const Duration delay =
          std::max(world_.random.generate_duration(0s, world_.parameters.max_view_delay),
                   watch_stalled_until_[&host] - world_.scheduler.get_time());
      host.post_task(delay, [&host] { host.get_process().update_view(); });
    }
  }
}

}  // namespace sigedge::simulator
