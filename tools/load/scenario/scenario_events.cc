#include "load/scenario/scenario_events.h"

#include <absl/algorithm/container.h>

#include <set>

#include "load/scenario/random_faults.h"

namespace sigedge::load {
namespace {

using checker::to_seconds;
using service::ConfigValue;

constexpr std::size_t kMaxEventCount = 10'000;
constexpr std::size_t kMinStoreCount = 3;

const std::vector<std::pair<std::string_view, Action>> kActionNames = {
    {"kill", Action::kKill},
    {"restart", Action::kRestart},
    {"wipe_restart", Action::kWipeRestart},
    {"rollback_restart", Action::kRollbackRestart},
    {"pause", Action::kPause},
    {"isolate", Action::kIsolate},
    {"limit_packet_rate", Action::kLimitPacketRate},
    {"limit_cpu", Action::kLimitCpu},
    {"overload", Action::kOverload},
    {"drop_page_cache", Action::kDropPageCache},
    {"set_weight", Action::kSetWeight},
    {"drain", Action::kDrain},
    {"add", Action::kAdd},
    {"burst", Action::kBurst},
    {"surge", Action::kSurge},
    {"rebind", Action::kRebind},
    {"reconnect", Action::kReconnect},
    {"resume", Action::kResume},
    {"reregister", Action::kReregister},
    {"handshake_flood", Action::kHandshakeFlood},
    {"replay_flood", Action::kReplayFlood},
    {"forgery_flood", Action::kForgeryFlood},
    {"stall_connections", Action::kStallConnections},
    {"stream_replay", Action::kStreamReplay},
    {"fragment_flood", Action::kFragmentFlood},
    {"message_flood", Action::kMessageFlood},
    {"send_to_unreachable", Action::kSendToUnreachable},
    {"limit_core_rate", Action::kLimitCoreRate},
    {"access_outage", Action::kAccessOutage},
    {"radio_gaps", Action::kRadioGaps}};

const std::vector<std::pair<std::string_view, UnreachableState>> kUnreachableStateNames = {
    {"offline", UnreachableState::kOffline},
    {"closed", UnreachableState::kClosed},
    {"unresponsive", UnreachableState::kUnresponsive}};

const std::vector<std::pair<std::string_view, checker::PeerMask>> kPeerNames = {
    {"phones", checker::kPhonePeers},
    {"stores", checker::kStorePeers},
    {"core", checker::kCorePeers},
    {"control", checker::kControlPeers},
    {"regions", checker::kRegionPeers}};

const std::vector<std::pair<std::string_view, LinkDirection>> kLinkDirectionNames = {
    {"both", LinkDirection::kBoth},
    {"outbound", LinkDirection::kOutbound},
    {"inbound", LinkDirection::kInbound}};

void read_target(const ConfigValue& value, const Scenario& scenario, Event& event) {
  event.target = value.read_string();
  event.nodes = resolve_target(event.target, scenario.topology);
  if (scenario.calls) {
    event.core_indexes = scenario.calls->resolve_target(event.target, scenario.topology.zone_count);
  }
  if (event.nodes.empty() && event.core_indexes.empty()) {
    value.reject(
        event.action == Action::kAdd
            ? "a drained node, or with one cell ROLE:INDEX with the role's next unused index"
            : "ROLE:INDEX, ROLE:all, zone:INDEX, cell:INDEX or region:INDEX within the cluster");
  }
}

// The default is every node of `role`.
void read_role_target(const ConfigValue& value, Role role, const checker::Topology& topology,
                      Event& event) {
  event.target = value.read_string(fmt::format("{}:all", to_string(role)));
  event.nodes = resolve_target(event.target, topology);
  std::erase_if(event.nodes, [&](const NodeId& node) { return node.role != role; });
  if (event.nodes.empty()) {
    value.reject(
        fmt::format("{0}:INDEX, {0}:all or zone:INDEX within the cluster", to_string(role)));
  }
}

void add_new_node(std::string_view target, checker::Topology& topology) {
  if (topology.get_cell_count() > 1) return;
  for (const Role role : {Role::kProxy, Role::kStore, Role::kGateway, Role::kListener}) {
    std::size_t& node_count = topology.node_counts[role];
    if (target == cluster::make_node_name(role, node_count)) ++node_count;
  }
}

void read_peers(const ConfigValue& value, const Scenario& scenario, Event& event) {
  if (!value.is_present()) return;
  event.peers = 0;
  for (const ConfigValue& element : value.is_array() ? value.read_array(1) : std::vector{value}) {
    const std::string name = element.read_string();
    if (name.find(':') == std::string::npos) {
      event.peers |= element.read_enum(kPeerNames);
      continue;
    }
    Event peer;
    read_target(element, scenario, peer);
    absl::c_copy(peer.nodes, std::back_inserter(event.peer_nodes));
    absl::c_copy(peer.core_indexes, std::back_inserter(event.peer_core_indexes));
  }
}

// Every node reads the cell map, so the event concerns them all.
void read_weight_event(const ConfigValue& table, const checker::Topology& topology, Event& event) {
  event.target = table["target"].read_string();
  const std::vector<NodeId> cell_nodes = resolve_target(event.target, topology);
  if (topology.get_cell_count() == 1 || !event.target.starts_with("cell:") || cell_nodes.empty()) {
    table["target"].reject("cell:INDEX in a cluster with several cells");
    return;
  }
  event.cell_index = topology.get_cell_index(cell_nodes.front());
  event.weight = table["weight"].read_integer<std::uint16_t>(0, kMaxCellWeight);
  for (const Role role : {Role::kProxy, Role::kStore, Role::kGateway, Role::kListener}) {
    for (std::size_t index = 0; index < topology.get_total_node_count(role); ++index)
      event.nodes.push_back({role, index});
  }
}

// Reads an event of the listeners' phones, or a flood of the listeners.
void read_listener_event(const ConfigValue& table, const Scenario& scenario, Event& event) {
  read_role_target(table["target"], Role::kListener, scenario.topology, event);
  if (!scenario.listener_phones) table["target"].reject("a proxy, without [listener_phones]");
  const bool is_reconnect = event.action == Action::kReconnect;
  event.duration = is_reconnect ? table["duration_s"].read_duration(0s, 24h, 0s)
                                : table["duration_s"].read_duration(1ms, 24h);
  if (event.action != Action::kHandshakeFlood) {
    event.count = table["count"].read_integer<std::size_t>(1, 1'000'000);
  }
  if (!is_reconnect && event.action != Action::kStallConnections) {
    event.rate_per_s = table["rate_per_s"].read_number(1, 1e6);
  }
}

Event read_event(const ConfigValue& table, RunTime time, Scenario& scenario) {
  Event event{.time = time, .action = table["action"].read_enum(kActionNames)};
  checker::Topology& topology = scenario.topology;
  const auto read_duration = [&] { event.duration = table["duration_s"].read_duration(1ms, 24h); };
  const auto read_phone_count = [&] {
    event.count = table["count"].read_integer<std::size_t>(1, scenario.phones.count);
  };

  constexpr std::array kListenerActions = {Action::kReconnect, Action::kHandshakeFlood,
                                           Action::kStallConnections, Action::kMessageFlood};
  if (absl::c_linear_search(kListenerActions, event.action) &&
      table["target"].read_string("").starts_with("listener:")) {
    read_listener_event(table, scenario, event);
    return event;
  }
  if (event.action == Action::kAdd) add_new_node(table["target"].read_string(), topology);
  switch (event.action) {
    case Action::kIsolate:
      read_peers(table["from"], scenario, event);
      if (event.peers != checker::kAllPeers && (event.peers & checker::kRegionPeers) != 0 &&
          !table["target"].read_string().starts_with("region:")) {
        table["target"].reject("region:INDEX, because `from` has regions");
      }
      event.link_direction =
          table["direction"].read_enum<LinkDirection>(kLinkDirectionNames, event.link_direction);
      [[fallthrough]];
    case Action::kPause:
      read_duration();
      [[fallthrough]];
    case Action::kKill:
    case Action::kRestart:
    case Action::kWipeRestart:
    case Action::kRollbackRestart:
    case Action::kDrain:
    case Action::kAdd:
      read_target(table["target"], scenario, event);
      break;
    case Action::kLimitPacketRate:
    case Action::kLimitCpu:
      if (event.action == Action::kLimitCpu) {
        event.core_fraction = table["cpu_percent"].read_number(1, 90) / 100;
      } else {
        event.rate_per_s = table["rate_per_s"].read_number(1, 1e6);
        event.queue_delay = 1ms * table["queue_ms"].read_integer<int>(0, 60'000, 0);
        event.is_shared_limit = table["shared"].read_boolean(false);
      }
      [[fallthrough]];
    case Action::kOverload:
      event.is_overload = event.action == Action::kOverload || table["overload"].read_boolean(true);
      read_duration();
      read_target(table["target"], scenario, event);
      break;
    case Action::kSetWeight:
      read_weight_event(table, topology, event);
      break;
    case Action::kDropPageCache:
      read_role_target(table["target"], Role::kStore, topology, event);
      break;
    case Action::kBurst:
      read_phone_count();
      event.direction = table["direction"].read_enum<Direction>(
          {{"uplink", Direction::kUplink}, {"downlink", Direction::kDownlink}}, event.direction);
      read_role_target(table["target"], Role::kProxy, topology, event);
      break;
    case Action::kSurge:
      read_duration();
      event.factor = table["factor"].read_number(0, 1000);
      break;
    case Action::kReregister:
      if (!scenario.calls) table["action"].reject("an action that needs no [calls] table");
      [[fallthrough]];
    case Action::kReconnect:
    case Action::kResume:
      if (event.action == Action::kResume)
        event.stopped_duration = table["stopped_s"].read_duration(0s, scenario.duration - time, 0s);
      if (table["target"].is_present()) table["target"].reject("none, or listeners");
      event.duration = table["duration_s"].read_duration(0s, 24h, 0s);
      [[fallthrough]];
    case Action::kRebind:
      read_phone_count();
      event.nodes = resolve_target("proxy:all", topology);
      break;
    case Action::kHandshakeFlood:
    case Action::kReplayFlood:
    case Action::kForgeryFlood:
      event.rate_per_s = table["rate_per_s"].read_number(0, 1e8);
      read_duration();
      read_role_target(table["target"], Role::kProxy, topology, event);
      break;
    case Action::kAccessOutage:
      read_phone_count();
      read_duration();
      event.nodes = resolve_target("proxy:all", topology);
      break;
    case Action::kRadioGaps:
      event.rate_per_s = table["rate_per_s"].read_number(0.001, 1e6);
      event.gap_duration = read_range(table["gap_s"], {1ms, 1h}, {1s, 4s});
      read_duration();
      break;
    case Action::kSendToUnreachable:
      event.unreachable_state = table["state"].read_enum(kUnreachableStateNames);
      [[fallthrough]];
    case Action::kFragmentFlood:
    case Action::kMessageFlood:
      if (table["target"].is_present()) table["target"].reject("none, or listeners");
      read_phone_count();
      [[fallthrough]];
    case Action::kLimitCoreRate:
      event.rate_per_s = table["rate_per_s"].read_number(1, 1e6);
      read_duration();
      break;
    case Action::kStallConnections:
    case Action::kStreamReplay:
      event.count = table["count"].read_integer<std::size_t>(1, 1'000'000);
      read_duration();
      read_role_target(table["target"], Role::kProxy, topology, event);
      break;
  }
  return event;
}

void read_random_faults(const ConfigValue& table, Scenario& scenario) {
  if (!table.is_present()) return;
  const Duration mean_gap =
      table["mean_gap_s"].read_duration(scenario.duration / kMaxEventCount + 1ms, 24h);
  const Duration max_duration = table["max_duration_s"].read_duration(100ms, 24h, 15s);
  scenario.events = generate_random_faults(scenario, mean_gap, max_duration);
}

}  // namespace

std::optional<Duration> read_optional_duration(const ConfigValue& value) {
  return value.is_present() ? std::optional(value.read_duration(0s, 24h)) : std::nullopt;
}

std::optional<double> read_optional_number(const ConfigValue& value) {
  return value.is_present() ? std::optional(value.read_number(0, 1e6)) : std::nullopt;
}

std::optional<std::uint64_t> read_optional_count(const ConfigValue& value) {
  if (!value.is_present()) return std::nullopt;
  return value.read_integer<std::uint64_t>(0, UINT64_MAX);
}

DurationRange read_range(const ConfigValue& value, DurationRange limits,
                         DurationRange default_range) {
  if (!value.is_present()) return default_range;
  const auto bounds = value.is_array() ? value.read_array(2, 2) : std::vector{value, value};
  const Duration minimum = bounds[0].read_duration(limits.minimum, limits.maximum);
  return {minimum, bounds[1].read_duration(minimum, limits.maximum)};
}

void read_events(const ConfigValue& root, Scenario& scenario) {
  read_random_faults(root["random_faults"], scenario);

  // A target can name a node that an earlier event added, so events are read in time order.
  std::multimap<RunTime, ConfigValue> tables;
  for (const ConfigValue& table : root["event"].read_array(0, kMaxEventCount)) {
    tables.emplace(table["at_s"].read_duration(0s, scenario.duration), table);
  }
  std::set<NodeId> drained_stores;
  for (const auto& [time, table] : tables) {
    const Event& event = scenario.events.emplace_back(read_event(table, time, scenario));
    for (const NodeId& node : event.nodes) {
      if (event.action == Action::kAdd) drained_stores.erase(node);
      if (event.action == Action::kDrain && node.role == Role::kStore) drained_stores.insert(node);
    }
    std::map<std::size_t, std::size_t> drained_counts;  // By cell index.
    for (const NodeId& store : drained_stores) {
      const std::size_t count = ++drained_counts[scenario.topology.get_cell_index(store)];
      if (scenario.topology.node_counts[Role::kStore] >= count + kMinStoreCount) continue;
      table["target"].reject(fmt::format("a drain that leaves at least {} stores", kMinStoreCount));
    }
  }
  absl::c_stable_sort(scenario.events,
                      [](const Event& left, const Event& right) { return left.time < right.time; });
}

std::vector<NodeId> resolve_target(std::string_view target, const checker::Topology& topology) {
  std::vector<NodeId> nodes;
  for (const Role role : kNodeRoles) {
    const bool is_whole_role = target == fmt::format("{}:all", to_string(role));
    for (std::size_t index = 0; index < topology.get_total_node_count(role); ++index) {
      const NodeId node{role, index};
      // Zones are numbered on across cells, like nodes.
      const std::size_t cell_index = topology.get_cell_index(node);
      const std::size_t zone_index =
          cell_index * topology.zone_count + topology.get_zone_index(node);
      if (is_whole_role || target == cluster::make_node_name(role, index) ||
          target == fmt::format("cell:{}", cell_index) ||
          target == fmt::format("region:{}", topology.get_cell_region(cell_index)) ||
          ((role != Role::kGateway || topology.has_gateways_in_zones) &&
           target == fmt::format("zone:{}", zone_index))) {
        nodes.push_back(node);
      }
    }
  }
  return nodes;
}

std::map<NodeId, checker::PeerMask> list_lost_peers(const Event& event,
                                                    const checker::Topology& topology) {
  std::map<NodeId, checker::PeerMask> lost_peers;
  const auto add_cut = [&](const NodeId& node, const std::vector<NodeId>& other_side) {
    const auto has_all = [&](Role role) {
      return absl::c_all_of(resolve_target(fmt::format("{}:all", to_string(role)), topology),
                            [&](const NodeId& peer) {
                              return topology.get_cell_index(peer) !=
                                         topology.get_cell_index(node) ||
                                     absl::c_linear_search(other_side, peer);
                            });
    };
    checker::PeerMask& peers = lost_peers[node];
    if (node.role == Role::kProxy && has_all(Role::kStore)) peers |= checker::kStorePeers;
    if (((node.role == Role::kProxy || node.role == Role::kListener) && has_all(Role::kGateway)) ||
        (node.role == Role::kGateway && has_all(Role::kProxy))) {
      peers |= checker::kCorePeers;
    }
  };
  std::vector<NodeId> outside_nodes = event.peer_nodes;
  for (const NodeId& node : event.nodes) std::erase(outside_nodes, node);
  for (const NodeId& node : outside_nodes) add_cut(node, event.nodes);
  for (const NodeId& node : event.nodes) {
    lost_peers[node] = event.peers;
    add_cut(node, outside_nodes);
  }
  return lost_peers;
}

std::string describe_event(const Event& event) {
  std::string text;
  for (const auto& [name, action] : kActionNames) {
    if (action == event.action) text = name;
  }
  if (event.action == Action::kBurst) {
    text += fmt::format(" {}", checker::get_direction_name(event.direction));
  }
  if (event.action == Action::kSurge) text += fmt::format(" {:g}x", event.factor);
  if (event.action == Action::kLimitCpu) text += fmt::format(" {:g}%", 100 * event.core_fraction);
  if (event.action == Action::kSetWeight) text += fmt::format(" {}", event.weight);
  if (event.count > 0) text += fmt::format(" {}", event.count);
  for (const auto& [name, state] : kUnreachableStateNames) {
    if (event.action == Action::kSendToUnreachable && state == event.unreachable_state) {
      text += fmt::format(" {}", name);
    }
  }
  if (event.rate_per_s > 0) text += fmt::format(" {:g}/s", event.rate_per_s);
  if (!event.target.empty()) text += " " + event.target;
  std::string_view separator = " from ";
  for (const auto& [name, peers] : kPeerNames) {
    if (event.peers == checker::kAllPeers || (event.peers & peers) == 0) continue;
    text += fmt::format("{}{}", std::exchange(separator, ", "), name);
  }
  for (const NodeId& peer : event.peer_nodes) {
    text += fmt::format("{}{}", std::exchange(separator, ", "),
                        cluster::make_node_name(peer.role, peer.index));
  }
  for (const std::size_t index : event.peer_core_indexes) {
    text += fmt::format("{}core:{}", std::exchange(separator, ", "), index);
  }
  if (event.link_direction != LinkDirection::kBoth) {
    text += event.link_direction == LinkDirection::kOutbound ? " outbound" : " inbound";
  }
  if (event.duration > 0s) text += fmt::format(" for {:g} s", to_seconds(event.duration));
  return text;
}

}  // namespace sigedge::load
