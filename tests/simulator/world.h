#pragma once

#include <deque>

#include "client/saved_flow.h"
#include "simulator/checks/budget_checker.h"
#include "simulator/checks/clock_checker.h"
#include "simulator/checks/datagram_checker.h"
#include "simulator/checks/delay_checker.h"
#include "simulator/checks/message_checker.h"
#include "simulator/checks/route_checker.h"
#include "simulator/checks/store_checker.h"
#include "simulator/network/access_network.h"
#include "simulator/network/stream.h"
#include "simulator/nodes/control_plane.h"
#include "simulator/nodes/revocation_plane.h"
#include "simulator/parameters.h"
#include "simulator/simulation.h"
#include "unit/store/memory_storage.h"

namespace sigedge::simulator {

// The state of a store's machine that outlives its processes.
struct StoreHardware {
  store::MemoryDisk disk;
  Duration disk_full_until{};
  Duration wall_clock_error{};
};

// What a cell's nodes have in their files.
struct CellFiles {
  std::shared_ptr<const CellMap> map = std::make_shared<CellMap>();
  std::shared_ptr<const KeyRing> proxy_key_ring;
};

// All state of one simulation.
struct World {
  World(std::uint64_t seed, const SimulationOptions& options, Statistics& statistics);

  // Neither starts a process, nor adds a store to the partition map.
  Host& add_host(Role role, CellId cell_id = {});
  // Gives each cell the map of all hosts. Call it before they start.
  void write_cell_maps();
  [[nodiscard]] const CellFiles& get_cell(const Host& host) const {
    return cells[static_cast<std::size_t>(host.cell_id)];
  }
  // Does nothing if `host` is running or retired.
  void start_host(Host& host);
  std::deque<Host>& get_hosts(Role role) { return hosts[static_cast<std::size_t>(role)]; }
  Host& choose_host(Role role) { return random.choose_element(get_hosts(role)); }
  // Requires that a proxy has `address`.
  Host& get_proxy_at(const SocketAddress& address);
  // Returns the hosts that are running, and neither paused nor retired.
  std::vector<Host*> list_active_hosts(Role role);

  // Returns the message's index in `message_checker`, or nothing if no active process accepts it.
  std::optional<std::size_t> send_message(Host& phone, Direction direction, std::size_t size);

  // Returns whether the next trunk message of `sender` is dropped.
  bool inject_trunk_overflow(Host& sender);

  [[nodiscard]] ClusterTime get_true_time() const {
    return parameters.start_time + scheduler.get_time();
  }
  // `name` must have static storage duration.
  void count_event(std::string_view name) { ++statistics.event_counts[name]; }
  void record_fault(std::string_view name) {
    count_event(name);
    scheduler.write_trace("{}", name);
  }
  void add_to_digest(ByteView bytes);
  void trace_packet(std::string_view event, const Packet& packet) const;

  Statistics& statistics;
  SeededRandom random;
  Parameters parameters;
  std::optional<StrictCheck> strict_check;
  std::shared_ptr<const KeyRing> key_ring;  // Of gateways and the core.
  std::vector<CellFiles> cells;
  Scheduler scheduler;

  BudgetChecker budget_checker{*this};
  ClockChecker clock_checker{*this};
  DatagramChecker datagram_checker{*this};
  DelayChecker delay_checker{*this};
  MessageChecker message_checker{*this};
  RouteChecker route_checker{*this};
  StoreChecker store_checker{*this};

  ControlPlane control_plane{*this};
  RevocationPlane revocation_plane{*this};
  AccessNetwork access_network{*this};
  std::deque<Stream> streams;
  std::deque<StoreHardware> store_hardware;                           // By host index.
  std::map<std::size_t, std::vector<client::SavedFlow>> saved_flows;  // By phone index.
  std::array<std::deque<Host>, kRoles.size()> hosts;
};

// A phone's certificate identity is its name.
inline EndpointId get_endpoint_id(const Host& phone) { return make_endpoint_id(phone.name, {}); }

inline StoreNode make_store_node(const Host& store) {
  return {store.name, store.zone, store.address};
}

}  // namespace sigedge::simulator
