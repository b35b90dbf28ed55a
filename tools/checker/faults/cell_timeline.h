#pragma once

#include <functional>
#include <map>
#include <vector>

#include "checker/promise_bounds.h"
#include "checker/topology.h"

namespace sigedge::checker {

// The time that connections get to recover after a fault has ended.
inline constexpr Duration kRecoveryTime = 5s;
// The time that congestion gets to clear after its cause has ended.
inline constexpr Duration kOverloadRecoveryTime = 15s;

// Returns when an overload can delay a message that was scheduled at `time`.
inline Interval get_overload_window(RunTime time) {
  return {time - kOverloadRecoveryTime, time + kDeliveryBound};
}

// Returns whether one of `intervals` overlaps `interval`.
bool has_overlap(const std::vector<Interval>& intervals, const Interval& interval);

// A set of the parties from which a node can be isolated.
using PeerMask = std::uint8_t;
inline constexpr PeerMask kPhonePeers = 1;
inline constexpr PeerMask kStorePeers = 2;
inline constexpr PeerMask kCorePeers = 4;
inline constexpr PeerMask kControlPeers = 8;
inline constexpr PeerMask kRegionPeers = 16;  // The nodes of all other regions.
inline constexpr PeerMask kAllPeers = 0xff;

enum class FaultKind : std::uint8_t {
  kCrash,     // From SIGKILL until the node is ready again.
  kDiskLoss,  // From a wipe or rollback until the node is ready again.
  kPause,
  kIsolation,
  kOverload,  // The node or its link is offered more than its capacity. `lost_peers` is empty.
  kAbsence,   // The node is drained or not yet added. This is not a failure.
};

struct Fault {
  NodeId node;
  FaultKind kind = FaultKind::kCrash;
  Interval interval;
  PeerMask lost_peers = kAllPeers;
  // From the completed injection to the start of the repair: the node certainly did not work.
  Interval confirmed_interval{kNever, kNever};
  bool is_zone_partition = false;  // The node may work, but the other zones report it as lost.

  friend bool operator==(const Fault&, const Fault&) = default;

  // Returns whether the node cannot do its main job. A proxy that has lost only its stores can.
  [[nodiscard]] bool stops_service() const;
  [[nodiscard]] bool is_failure_of(Role role) const {
    return node.role == role && kind != FaultKind::kAbsence && stops_service();
  }
};

// A period in which one proxy did not serve, however many faults overlapped in it.
struct ProxyFailure {
  Interval interval;
  bool is_crash = false;
  bool loses_address_hints = false;
};

// A proxy starts or stops to serve.
struct ProxyChange {
  enum class Kind : std::uint8_t { kStall, kCrash, kDrain, kReturn };

  RunTime time;
  std::size_t proxy_index = 0;
  Kind kind = Kind::kStall;

  [[nodiscard]] bool is_failure() const { return kind == Kind::kStall || kind == Kind::kCrash; }
  [[nodiscard]] bool loses_flows() const { return kind == Kind::kCrash || kind == Kind::kDrain; }
};

// Derives from the faults of one cell's nodes when the conditions of each promise held in it.
class CellTimeline {
 public:
  // `faults` must be ordered by their start.
  CellTimeline(const Topology& topology, std::vector<Fault> faults);

  [[nodiscard]] const std::vector<Interval>& get_gateway_outages() const {
    return gateway_outages_;
  }
  // Returns the intervals in which no node of `role` serves.
  [[nodiscard]] std::vector<Interval> find_outages(Role role) const;
  // Returns whether no proxy serves at some time in `interval`. If the gateways fail with them, the
  // loss lasts until one of those serves too.
  [[nodiscard]] bool is_lost(const Interval& interval) const {
    return has_overlap(losses_, interval);
  }
  [[nodiscard]] const std::vector<Interval>& get_losses() const { return losses_; }
  // Returns whether, by `time`, a node has had a fault that this cell's phones may notice. An
  // overload is none, because guests can cause it.
  [[nodiscard]] bool has_had_fault(RunTime time) const { return first_fault_time_ <= time; }

  // Returns why P2 covers no phone's message that was scheduled at `time`.
  [[nodiscard]] std::optional<Exemption> find_cluster_exemption(RunTime time) const;
  [[nodiscard]] bool has_overload(Role role, const Interval& interval) const;
  // Returns the start of an outage that has not ended.
  [[nodiscard]] std::optional<RunTime> find_ongoing_outage() const;

  // Ordered by time.
  [[nodiscard]] const std::vector<ProxyChange>& get_proxy_changes() const { return proxy_changes_; }
  // Returns nullptr if the proxy serves at `time`.
  [[nodiscard]] const ProxyFailure* find_ongoing_failure(std::size_t proxy_index,
                                                         RunTime time) const;
  // Returns whether three zones have a proxy that can open a route at `time`.
  [[nodiscard]] bool has_three_zones(RunTime time) const;
  // These return by when a phone that has lacked the route since `time` has it (P2). The time
  // starts again after a period in which the proxies cannot offer it. An overload is such a period
  // until `backlog_time` after its cause.
  [[nodiscard]] RunTime compute_second_route_deadline(RunTime time,
                                                      Duration backlog_time = {}) const;
  [[nodiscard]] RunTime compute_third_route_deadline(RunTime time,
                                                     Duration backlog_time = {}) const;
  // Returns whether P8's bound on the fleet's rate applies at `time`: phones keep three routes, no
  // overload or outage of the gateways has recently interrupted the phones' routes, and no drain is
  // moving them.
  [[nodiscard]] bool covers_packet_rate(RunTime time) const;
  // The intervals in which a proxy may be unable to read a record.
  [[nodiscard]] const std::vector<Interval>& get_store_outages() const { return store_outages_; }

  // Returns by when a phone that started to connect at `time` has a flow, unless it is told to wait
  // while others are admitted.
  [[nodiscard]] RunTime compute_connect_deadline(RunTime time) const;
  // Returns whether the whole cell may admit no phone at some time in `interval`.
  [[nodiscard]] bool may_refuse_phones(const Interval& interval) const {
    return has_overlap(admission_outages_, interval);
  }
  // Returns the latest end of an overload's cause up to `time`, or -kNever.
  [[nodiscard]] RunTime find_latest_overload_end(RunTime time) const;
  // Counts the failures, returns, drains and additions of nodes, and the partitions and overloads
  // of proxies, up to `time`. Each can change a phone's epoch or routes.
  [[nodiscard]] std::size_t count_node_changes(RunTime time) const;

  // Returns whether fewer than 2 stores worked throughout `interval`.
  [[nodiscard]] bool lacks_store_quorum(const Interval& interval) const;
  // The intervals in which fewer than 2 stores reach other regions.
  [[nodiscard]] const std::vector<Interval>& get_copy_outages() const { return copy_outages_; }
  // Returns how many replicas must hold the record of a flow whose handshake began at `time`.
  [[nodiscard]] std::size_t get_required_copies(RunTime time) const;

 private:
  using FaultFilter = std::function<bool(const Fault&)>;

  struct NodeCount {
    std::size_t node_count = 0;
    std::size_t zone_count = 0;
  };

  // Counts the nodes of `role` that have, at `time`, a fault that passes `filter`.
  [[nodiscard]] NodeCount count_faulty_nodes(Role role, RunTime time,
                                             const FaultFilter& filter) const;
  // Returns whether `count` nodes can be all 3 replicas of a record.
  [[nodiscard]] bool can_cover_placement(const NodeCount& count) const;
  [[nodiscard]] bool are_all_faulty(Role role, RunTime time, const FaultFilter& filter) const;
  [[nodiscard]] bool may_prevent_handshakes(RunTime time) const;
  [[nodiscard]] bool lacks_replica(RunTime time) const;
  // Returns the end of `repair`, which starts again after each of `outages` and each overload that
  // interrupts it.
  [[nodiscard]] RunTime postpone_repair(Interval repair, std::vector<Interval> outages,
                                        Duration backlog_time) const;

  // Returns the maximal intervals in which `condition` holds.
  [[nodiscard]] std::vector<Interval> find_intervals(
      const std::function<bool(RunTime)>& condition) const;
  void add_proxy_failure(const Fault& fault);
  void add_proxy_changes(std::size_t proxy_index);

  Topology topology_;
  std::vector<Fault> faults_;
  std::vector<Interval> gateway_outages_;
  std::vector<Interval> proxy_outages_;
  std::vector<Interval> store_outages_;
  std::vector<Interval> losses_;
  std::vector<Interval> copy_outages_;
  std::vector<Interval> overloads_;
  RunTime first_fault_time_ = kNever;
  std::vector<Interval> second_route_outages_;  // The cluster can offer no such route in these.
  std::vector<Interval> third_route_outages_;
  std::vector<ProxyChange> proxy_changes_;
  std::map<std::size_t, std::vector<ProxyFailure>> failures_by_proxy_;
  std::vector<Interval> quorum_losses_;
  std::vector<Interval> admission_outages_;  // Proxies may admit no phone in these.
  std::vector<Interval> handshake_outages_;  // The same, or a phone may try a failed proxy.
};

}  // namespace sigedge::checker
