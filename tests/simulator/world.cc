#include "simulator/world.h"

#include "simulator/nodes/core_process.h"
#include "simulator/nodes/gateway_process.h"
#include "simulator/nodes/phone_process.h"
#include "simulator/nodes/proxy_process.h"
#include "simulator/nodes/store_process.h"

namespace sigedge::simulator {

World::World(std::uint64_t seed, const SimulationOptions& options, Statistics& statistics)
    : statistics(statistics),
      random(seed),
      parameters(generate_parameters(random, options.profile)),
      strict_check(options.strict_check),
      scheduler(options.is_tracing) {
  std::vector<ClusterKey> keys;
  for (std::size_t index = 0; index < parameters.cell_count; ++index) {
    keys.push_back({static_cast<KeyId>(index * kKeyIdsPerCell + 1),
                    SecretKey(random.generate_array<sizeof(SecretKey)>())});
  }
  for (const ClusterKey& key : keys)
    cells.push_back({.proxy_key_ring = std::make_shared<KeyRing>(*KeyRing::create(keys, key.id))});
  key_ring = cells.front().proxy_key_ring;
}

void World::write_cell_maps() {
  if (cells.size() == 1) return;
  std::vector<Cell> entries;
  for (const CellId id : {CellId{0}, CellId{1}}) {
    const std::string name = fmt::format("cell:{}", static_cast<int>(id));
    Cell& cell = entries.emplace_back(
        Cell{.id = id, .name = name, .region = name, .partner = CellId{id == CellId{0}}});
    for (const auto& [role, nodes] :
         {std::pair(Role::kProxy, &cell.proxies), std::pair(Role::kGateway, &cell.gateways),
          std::pair(Role::kStore, &cell.stores)}) {
      for (const Host& host : get_hosts(role)) {
        if (host.cell_id == id) nodes->push_back({host.name, host.zone, {host.address}});
      }
    }
  }
  for (std::size_t index = 0; index < cells.size(); ++index)
    cells[index].map = std::make_shared<CellMap>(*CellMap::create(entries, entries[index].id));
}

Host& World::add_host(Role role, CellId cell_id) {
  Host& host = get_hosts(role).emplace_back(scheduler, random, role, get_hosts(role).size());
  host.cell_id = cell_id;
  if (role == Role::kPhone) access_network.attach_phone(host);
  if (role == Role::kStore)
    store_hardware.push_back(
        {.wall_clock_error = parameters.first_wall_clock_error +
                             static_cast<int>(cell_id) * parameters.cell_clock_difference});
  return host;
}

void World::start_host(Host& host) {
  if (host.is_running() || host.is_retired) return;
  host.start_process([&]() -> std::unique_ptr<Process> {
    if (host.role == Role::kPhone) return std::make_unique<PhoneProcess>(*this, host);
    if (host.role == Role::kProxy) return std::make_unique<ProxyProcess>(*this, host);
    if (host.role == Role::kGateway) return std::make_unique<GatewayProcess>(*this, host);
    if (host.role == Role::kCore) return std::make_unique<CoreProcess>(*this, host);
    return std::make_unique<StoreProcess>(*this, host);
  });
  revocation_plane.start_node(host);
}

Host& World::get_proxy_at(const SocketAddress& address) {
  const auto proxy = std::ranges::find(get_hosts(Role::kProxy), address, &Host::address);
  SIGEDGE_CHECK(proxy != get_hosts(Role::kProxy).end());
  return *proxy;
}

std::vector<Host*> World::list_active_hosts(Role role) {
  std::vector<Host*> active_hosts;
  for (Host& host : get_hosts(role)) {
    if (host.is_running() && !host.is_paused() && !host.is_retired) active_hosts.push_back(&host);
  }
  return active_hosts;
}

std::optional<std::size_t> World::send_message(Host& phone, Direction direction, std::size_t size) {
  if (direction == Direction::kUplink) {
    if (!phone.is_running() || phone.is_paused()) return std::nullopt;
    return phone.get_process<PhoneProcess>().send_message(size);
  }
  const std::vector<Host*> nodes = list_active_hosts(Role::kCore);
  if (nodes.empty()) return std::nullopt;
  return random.choose_element(nodes)->get_process<CoreProcess>().send_message(phone, size);
}

bool World::inject_trunk_overflow(Host& sender) {
  if (!random.generate_bool(parameters.trunk_overflow_percent)) return false;
  sender.record_change();  // Lost heartbeats look like a failure.
  return true;
}

void World::add_to_digest(ByteView bytes) {
  statistics.traffic_digest = statistics.traffic_digest * 31 + scheduler.get_time().count() +
                              std::hash<std::string_view>()(to_string_view(bytes));
}

void World::trace_packet(std::string_view event, const Packet& packet) const {
  if (scheduler.is_tracing()) scheduler.write_trace("  {}: {}", describe_packet(packet), event);
}

}  // namespace sigedge::simulator
