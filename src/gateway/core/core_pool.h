#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/socket_address.h"
#include "base/time.h"
#include "protocol/identifiers.h"
#include "protocol/routing/peer_ranking.h"
#include "protocol/transport.h"
#include "protocol/wire/trunk_messages.h"
#include "sip/message/syntax.h"

namespace sigedge::gateway {

inline constexpr Duration kCoreProbeInterval = 500ms;
// Of a whole gateway, if it or the core has a choice among peers.
inline constexpr Duration kFastProbeInterval = 100ms;

struct CoreMember {
  SocketAddress address;
  std::string name;  // The configured HOST:PORT that resolved to `address`.

  friend bool operator==(const CoreMember&, const CoreMember&) = default;
};

// In order of preference, except that kUnverified and kSilent are equal.
enum class CoreNodeState : std::uint8_t {
  kAvailable,    // It answers probes.
  kUnverified,   // It has never answered a probe.
  kSilent,       // It has stopped answering probes, but its TCP acknowledges them.
  kRefusing,     // It answers probes with 503.
  kUnreachable,  // Its TCP refuses or acknowledges nothing. On UDP, it answers no probe.
};

// Indexed by CoreNodeState.
inline constexpr std::array kCoreNodeStateNames = {"available", "unverified", "silent", "refusing",
                                                   "unreachable"};

// The effects of a CorePool. They may call only its record_...() methods.
class CorePoolOutput {
 public:
  virtual ~CorePoolOutput() = default;

  virtual void open_connections(const SocketAddress& node) = 0;
  virtual void close_connections(const SocketAddress& node) = 0;
  virtual void send_probe(const SocketAddress& node) = 0;
  virtual void report_node_state(const SocketAddress& node, CoreNodeState state) = 0;
  // Gives up the messages that wait for `node`, so that their retransmissions take another way.
  virtual void withdraw_unsent_messages(const SocketAddress& node) = 0;
  // As in Relay. Called on each change; a pool is reachable at first.
  virtual void set_core_reachable(bool is_reachable) = 0;
};

// Decides which node of the core gets a phone's request, and whether a gateway worker can reach the
// core at all. The choice is a function of the endpoint and the nodes' addresses, states and ranks,
// so all workers of all gateways agree without sharing anything. It performs no I/O and reads no
// clock.
class CorePool {
 public:
  // `output` must outlive the pool.
  CorePool(Transport transport, CorePoolOutput& output) : transport_(transport), output_(output) {}

  // Requires at least one member, and precedes any other call. A node that is no longer a member
  // keeps its dialogs for as long as it answers probes, up to an hour.
  void set_members(MonotonicTime now, std::span<const CoreMember> members);
  // With a `worker`, the workers of its process take turns to probe every kFastProbeInterval.
  void set_fast_probing(const std::optional<GatewayWorkerId>& worker) { fast_worker_ = worker; }
  // Call it several times per kCoreProbeInterval. Only this call changes states.
  void handle_tick(MonotonicTime now);

  // These four ignore an address that is no node's.
  void record_tcp_acknowledgement(const SocketAddress& address);
  void record_connect_failure(const SocketAddress& address);
  void record_probe_response(const SocketAddress& address, std::uint32_t status_code,
                             bool is_stopping = false);
  void record_response_time(const SocketAddress& address, Duration response_time);

  // Returns the node for a request outside a dialog, from among those in the best state.
  [[nodiscard]] SocketAddress select_node(const EndpointId& endpoint) const;
  // Returns the one node that `next_hop` names, unless it is stopping, or has failed while another
  // has not. Otherwise it is select_node().
  [[nodiscard]] SocketAddress select_dialog_node(const EndpointId& endpoint,
                                                 const sip::HostPort& next_hop) const;

  // Returns the one node that `next_hop` names.
  [[nodiscard]] std::optional<SocketAddress> find_named_node(const sip::HostPort& next_hop) const;
  [[nodiscard]] std::vector<SocketAddress> list_reachable_nodes() const;
  // Returns the nodes for which is_node_answering() is false.
  [[nodiscard]] std::vector<SocketAddress> list_failed_nodes() const;

  // These four translate between addresses and the IDs by which gateways and phones name nodes.
  [[nodiscard]] CoreNodeId get_node_id(const SocketAddress& address) const;
  [[nodiscard]] std::vector<CoreNodeId> list_answering_nodes() const;
  [[nodiscard]] std::optional<CoreNodeId> find_unreachable_node(const SocketAddress& address) const;
  [[nodiscard]] std::optional<SocketAddress> find_node_address(CoreNodeId id) const;

  [[nodiscard]] bool has_unreachable_node() const { return has_unreachable_node_; }
  [[nodiscard]] bool is_reachable() const { return is_reachable_; }
  // Returns whether, during a transaction that may still run, any node has not answered probes or
  // this worker was paused. Copies of its request may then have gone to different nodes.
  [[nodiscard]] bool has_recent_failure(MonotonicTime now) const;
  [[nodiscard]] bool has_node(const SocketAddress& address) const;
  [[nodiscard]] bool is_node_answering(const SocketAddress& address) const;
  [[nodiscard]] bool is_node_refusing(const SocketAddress& address) const;
  // False if the node refuses connections, or has left the pool.
  [[nodiscard]] bool may_node_be_running(const SocketAddress& address) const;
  // A node may have discarded its input, as after a pause, while it answered no probe.
  [[nodiscard]] std::uint32_t count_long_silences(const SocketAddress& address) const;
  [[nodiscard]] bool has_node_ip(const IpAddress& ip) const;
  [[nodiscard]] std::size_t get_node_count() const { return nodes_.size(); }
  [[nodiscard]] std::size_t count_members(CoreNodeState state) const;
  [[nodiscard]] std::size_t count_demoted_nodes() const;

 private:
  struct Node {
    CoreMember member;
    std::uint64_t id = 0;
    CoreNodeState state = CoreNodeState::kUnverified;
    std::optional<std::uint32_t> probe_status_code;  // Of the latest response.
    bool is_stopping = false;                        // The same.
    Duration response_time{};  // The same, unless that used an overflow connection.
    bool has_refused_connection = false;
    // When the first probe after the latest response, or TCP acknowledgement, was sent.
    MonotonicTime unanswered_since = kNoDeadline;
    MonotonicTime unacknowledged_since = kNoDeadline;
    bool has_failed = false;  // It has stopped answering probes, and not answered since.
    std::uint32_t failure_count = 0;
    std::uint32_t long_silence_count = 0;
    MonotonicTime recovered_at;
    MonotonicTime removed_at = kNoDeadline;

    // After a failure, `recovered_at` replaces the rank that its onset has caused.
    [[nodiscard]] std::uint64_t get_peer_id() const { return id + failure_count; }
    [[nodiscard]] bool is_member() const { return removed_at == kNoDeadline; }
  };

  Node* find_node(const SocketAddress& address);
  [[nodiscard]] const Node* find_node(const SocketAddress& address) const;
  [[nodiscard]] const Node& find_best_node(const EndpointId& endpoint) const;
  [[nodiscard]] CoreNodeState evaluate_node(MonotonicTime now, const Node& node) const;
  [[nodiscard]] bool was_paused(MonotonicTime now) const;
  void update_states(MonotonicTime now);
  void update_ranks(MonotonicTime now);
  void send_probes(MonotonicTime now);

  Transport transport_;
  CorePoolOutput& output_;
  std::vector<Node> nodes_;
  // Moving a phone can cost it a digest challenge, so a node needs more delay than a gateway.
  PeerRanking ranking_{100ms};
  std::optional<GatewayWorkerId> fast_worker_;
  bool is_reachable_ = true;
  bool has_unreachable_node_ = false;
  MonotonicTime last_reachable_at_;
  std::optional<MonotonicTime> last_failure_at_;  // The latest tick of a failure, or after a pause.
  MonotonicTime last_tick_at_;
  MonotonicTime next_probe_at_;
};

}  // namespace sigedge::gateway
