// A scenario file. docs/load-testing.md describes every key.
#pragma once

#include "checker/checks/run_result.h"
#include "checker/faults/fault_timeline.h"
#include "fault_model/nat.h"
#include "load/scenario/call_settings.h"
#include "load/scenario/listener_settings.h"

namespace sigedge::load {

using checker::NodeId;
using checker::RunTime;
using cluster::Role;
using fault_model::NatType;

inline constexpr std::array kNodeRoles = {Role::kProxy, Role::kStore, Role::kGateway,
                                          Role::kControl, Role::kListener};

// The actions on nodes come first, up to kAdd.
enum class Action : std::uint8_t {
  kKill,
  kRestart,
  kWipeRestart,
  kRollbackRestart,
  kPause,
  kIsolate,
  kLimitPacketRate,
  kLimitCpu,
  kOverload,
  kDropPageCache,
  kSetWeight,
  kDrain,
  kAdd,
  kBurst,
  kSurge,
  kRebind,
  kReconnect,
  kResume,
  kReregister,
  kHandshakeFlood,
  kReplayFlood,
  kForgeryFlood,
  kStallConnections,
  kStreamReplay,
  kFragmentFlood,
  kMessageFlood,
  kSendToUnreachable,
  kLimitCoreRate,
  kAccessOutage,
  kRadioGaps,
};

// Why the phones of kSendToUnreachable acknowledge no message.
enum class UnreachableState : std::uint8_t { kOffline, kClosed, kUnresponsive };

struct DurationRange {
  Duration minimum;
  Duration maximum;
};

// The packets that kIsolate drops, as seen from its target.
enum class LinkDirection : std::uint8_t { kBoth, kOutbound, kInbound };

struct Event {
  RunTime time{};
  Action action = Action::kKill;
  std::string target;
  std::vector<NodeId> nodes;              // The nodes that `target` selects.
  std::vector<std::size_t> core_indexes;  // The Kamailio nodes that it selects.
  Duration duration{};
  checker::PeerMask peers = checker::kAllPeers;
  std::vector<NodeId> peer_nodes;  // The nodes that `from` names, in addition to `peers`.
  std::vector<std::size_t> peer_core_indexes;
  LinkDirection link_direction = LinkDirection::kBoth;
  std::size_t cell_index = 0;  // These two are those of kSetWeight.
  std::uint16_t weight = 0;
  std::size_t count = 0;
  Direction direction = Direction::kUplink;
  UnreachableState unreachable_state = UnreachableState::kOffline;
  double rate_per_s = 0;
  bool is_shared_limit = false;  // Both directions share `rate_per_s`.
  Duration queue_delay{};        // For which a limited link holds its excess before it drops any.
  double factor = 1;
  double core_fraction = 0;
  Duration stopped_duration{};  // Of each phone of kResume.
  DurationRange gap_duration{};
  bool is_overload = false;  // The checker takes `nodes` to be overloaded for `duration`.

  [[nodiscard]] bool is_node_action() const { return action <= Action::kAdd; }
  // For an action that is not a node action.
  [[nodiscard]] bool targets_listeners() const { return target.starts_with("listener:"); }
  [[nodiscard]] bool loses_disk() const {
    return action == Action::kWipeRestart || action == Action::kRollbackRestart;
  }
  [[nodiscard]] bool is_restart() const { return action == Action::kRestart || loses_disk(); }
};

struct ClusterSettings {
  // Of each cell at time 0. Scenario::topology also counts the nodes that are added later.
  checker::EnumArray<std::size_t, Role::kListener> initial_node_counts;
  std::size_t proxy_worker_count = 1;
  std::size_t store_worker_count = 1;
  std::size_t gateway_worker_count = 1;
  std::size_t listener_worker_count = 1;
  std::size_t handshake_thread_count = 1;
  std::optional<Duration> flow_lifetime;
  bool has_segmentation_offload = false;
  bool has_link_offload = true;  // A TCP packet may exceed the MTU of a node's own link.
  std::vector<std::string> overrides;
  // These two are by cell index.
  std::vector<std::uint16_t> cell_weights = {Cell().weight};  // At time 0.
  std::vector<std::chrono::seconds> clock_offsets = {0s};
};

struct PhoneSettings {
  std::size_t count = 0;
  double churn_per_s = 0;
  double silent_exit_fraction = 0.5;
  double rebind_per_s = 0;
  NatType nat_type = NatType::kPortRestricted;
  DurationRange nat_timeout{35s, 120s};
  DurationRange rtt{40ms, 60ms};
  double loss_probability = 0;
  // Above 0, a phone's link loses every datagram for periods of this length.
  Duration loss_burst_duration{};
  double duplicate_probability = 0;
  double reorder_probability = 0;
};

struct TrafficSettings {
  checker::PerDirection<double> rates_per_s{{400, 400}};
  double zipf_exponent = 0.99;
  double max_per_phone_per_s = 500;
  double remote_probability = 0.05;  // That another region's core sends a phone's message.
  bool core_limits_requests = true;  // As an overloaded gateway asks it to.
  std::vector<std::size_t> sizes = {500, 1100, 3000};
  std::vector<double> size_weights = {60, 30, 10};
};

inline constexpr std::uint16_t kMaxCellWeight = 10'000;
inline constexpr std::size_t kMaxPhoneSocketCount = 16;

// Per shard. A thread count of 0 selects a default.
struct GeneratorSettings {
  std::size_t phone_thread_count = 0;
  std::size_t handshake_thread_count = 0;
  std::size_t core_thread_count = 0;
  std::size_t connect_concurrency = 0;
  // Above 0, phone threads poll their sockets at this interval and send with UDP_SEGMENT. It is off
  // by default because it adds to measured delays; turn it on for more than 100,000 datagrams/s,
  // where it more than halves their CPU time (journal/0084-generator-data-path.md).
  Duration batch_interval{};
  // The sockets over which a thread's new phones are spread. Fewer make larger batches.
  std::size_t phone_socket_count = kMaxPhoneSocketCount;
  // Off by default, because it takes seconds. Set it for a burst in a new virtual machine, where it
  // saves a third of the phone threads' time (journal/0085-generator-memory.md).
  std::size_t prefault_byte_count = 0;

  [[nodiscard]] bool is_batching() const { return batch_interval > 0s; }
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  Duration duration{};
  Duration max_generator_lag = 100ms;
  double assumed_capacity_per_s = 0;  // As in calibrate_scenario(); 0 for none.
  bool records_all_messages = false;
  // Off by default, because it takes 48 bytes for each datagram and route change. Turn it on to
  // explain a violation (journal/0450-generator-descriptors-and-histories.md).
  bool records_histories = false;
  checker::Topology topology;
  ClusterSettings cluster;
  PhoneSettings phones;
  TrafficSettings traffic;
  std::optional<CallSettings> calls;
  std::optional<ListenerPhoneSettings> listener_phones;
  GeneratorSettings generator;
  std::vector<Event> events;  // Ordered by time.
  checker::Expectations expectations;

  [[nodiscard]] bool has_action(Action action) const;
  // They come on top of listener_phones->count.
  [[nodiscard]] std::size_t count_flooding_listener_phones() const;
};

// `uses_default_keepalive` replaces the file's keepalive interval and NAT timeouts by the defaults.
Result<Scenario> load_scenario(const std::string& path, bool uses_default_keepalive = false);
Result<Scenario> parse_scenario(std::string_view text, const std::string& path,
                                bool uses_default_keepalive = false);

checker::RunDescription describe_scenario(const Scenario& scenario);

}  // namespace sigedge::load
