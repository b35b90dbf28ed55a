#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "gateway/relay/ping_meter.h"
#include "protocol/routing/peer_ranking.h"
#include "protocol/routing/placement.h"
#include "protocol/wire/trunk_messages.h"
#include "protocol/wire/trunk_writer.h"

namespace sigedge::gateway {

// In order of preference.
enum class TrunkHealth : std::uint8_t {
  kResponsive,
  kSlow,          // Its proxy is PeerRank::kSlow.
  kCongested,     // Its queue has a backlog, or its proxy worker is busy.
  kUnresponsive,  // It has missed a ping or a heartbeat.
  kStalled,       // It has a backlog, and is unresponsive or later than any retransmission.
  kMissing,
};

constexpr bool has_backlog(TrunkHealth health) {
  return health == TrunkHealth::kCongested || health == TrunkHealth::kStalled;
}

// The recent losses among the proxies that placement gives to an endpoint.
struct RouteLosses {
  bool has_missing_trunk = false;
  bool is_reconnecting = false;  // A missing trunk is likely to open within a second.
  // The phone may have lost all of its active routes, and not have found new ones yet.
  bool may_lack_routes = false;
};

// Each worker of a listener is a peer of its own, with a single trunk.
enum class PeerRole : std::uint8_t { kProxy, kListener };

// The proxies that have a live trunk to one gateway worker. This, not etcd, is the gateway's
// membership: a proxy that can carry a message is in it, whatever the control plane says (I9).
// Listeners have an instance of their own, which keeps them out of the phones' placement.
class ProxyTrunks {
 public:
  explicit ProxyTrunks(TrunkOutput& output, PeerRole role = PeerRole::kProxy)
      : output_(output), role_(role) {}

  // `certified_id`, if any, is the only proxy that the trunk may name.
  void add_trunk(MonotonicTime now, TrunkId trunk_id, std::optional<ProxyId> certified_id = {});
  [[nodiscard]] bool has_trunk(TrunkId trunk_id) const { return trunks_.contains(trunk_id); }
  // Records activity on the trunk. Returns its proxy, or nothing before its first ProxyStatus.
  std::optional<ProxyId> touch_trunk(MonotonicTime now, TrunkId trunk_id);
  // Returns false if the trunk is unknown, or belongs to another proxy.
  bool identify_trunk(MonotonicTime now, TrunkId trunk_id, const ProxyStatus& status);
  void remove_trunk(MonotonicTime now, TrunkId trunk_id);
  void close_trunk(MonotonicTime now, TrunkId trunk_id);
  void close_all_trunks(MonotonicTime now);
  // Closes silent trunks, and forgets the proxies that phones no longer use.
  void remove_expired(MonotonicTime now);

  [[nodiscard]] TrunkHealth get_health(MonotonicTime now, ProxyId proxy_id,
                                       const EndpointId& endpoint);
  void set_admission_level(MonotonicTime now, TrunkId trunk_id, const AdmissionLevel& level) {
    trunks_.at(trunk_id).admission.set_level(now, level);
  }
  // Returns that of the worker that owns `endpoint`, or nothing if it does not answer.
  [[nodiscard]] std::optional<AdmissionLevel> get_admission_level(MonotonicTime now,
                                                                  ProxyId proxy_id,
                                                                  const EndpointId& endpoint);

  // Sends `message` to the worker of `proxy_id` that owns `endpoint`. Returns false if that worker
  // has no trunk, or if its queue, or the share of `identity` in it, is full.
  bool send_message(ProxyId proxy_id, const EndpointId& endpoint, const TrunkMessage& message,
                    std::optional<IdentityHash> identity = {});
  void send_reply(TrunkId trunk_id, const TrunkMessage& message) {
    trunks_.at(trunk_id).writer.send_message(message);
  }
  void send_status(TrunkId trunk_id, const GatewayStatus& status);
  void answer_ping(MonotonicTime now, TrunkId trunk_id, const Ping& ping);
  // Returns whether the fragment with `request` has been in the trunk too long for this gateway.
  [[nodiscard]] bool is_late(MonotonicTime now, TrunkId trunk_id, const ReturnRequest& request,
                             GatewayId own_id) const;
  void return_frame(TrunkId trunk_id, const RelayedFrame& relayed);
  void set_demotions(TrunkId trunk_id, std::vector<Demotion> demotions);
  void broadcast_message(const TrunkMessage& message);
  // Sends `status` on each trunk that is active although its heartbeat is overdue. That heartbeat
  // is behind a backlog, and the proxy would close the trunk for lack of an answer.
  void answer_delayed_heartbeats(const GatewayStatus& status);

  // Proxies have 1 to 2 s to get the gateway's revocations. These are then the required ones.
  void set_revocation_digest(std::uint64_t digest);
  // Counts the changes of the gateway's revocations. Other nodes do not know it.
  [[nodiscard]] std::uint64_t get_revocation_version() const { return revocation_version_; }
  // Returns whether the proxy has checked its flow of `endpoint` against the required revocations,
  // or the gateway has, when its own version was `checked_version`.
  [[nodiscard]] bool is_flow_checked(ProxyId proxy_id, const EndpointId& endpoint,
                                     std::uint64_t checked_version) const;

  void set_detours(TrunkId trunk_id, std::vector<Detour> detours);
  [[nodiscard]] std::optional<GatewayId> find_detour(ProxyId proxy_id, const EndpointId& endpoint,
                                                     CoreNodeId node) const;
  [[nodiscard]] bool is_minority() const {
    return zone_count_ && sigedge::is_minority(*zone_count_, cluster_zone_count_);
  }
  // Returns whether most proxy workers have demoted the gateway.
  [[nodiscard]] bool is_avoided(GatewayId gateway_id) const;
  // Returns whether it is avoided, but still answers most of them.
  [[nodiscard]] bool is_slow(GatewayId gateway_id) const {
    return std::ranges::count(majority_report_.demotions, Demotion{gateway_id, false}) != 0;
  }
  // Returns whether a proxy was lost recently, and no worker of `endpoint` with `epoch` has a
  // trunk.
  [[nodiscard]] bool has_lost_epoch(ShortEpoch epoch, const EndpointId& endpoint) const;
  // The least delay of the trunks that are heard, which is that of the gateway's own link.
  [[nodiscard]] Duration get_link_delay() const { return link_delay_; }
  // Returns whether any proxy reports more members than have a trunk.
  [[nodiscard]] bool may_lack_proxy() const { return proxies_.size() < max_proxy_count_; }

  std::vector<ProxyId> rank_proxies(const EndpointId& endpoint, std::size_t count);
  // Returns the routes that the phone had before any recent loss, and then their replacements.
  std::vector<ProxyId> list_routes(const EndpointId& endpoint);
  [[nodiscard]] std::vector<ProxyId> list_proxies() const;
  RouteLosses get_route_losses(MonotonicTime now, const EndpointId& endpoint);

  [[nodiscard]] bool has_standby() const { return cluster_.active_route_count > 1; }
  [[nodiscard]] std::size_t get_active_route_count() const { return cluster_.active_route_count; }
  [[nodiscard]] Duration get_keepalive_interval() const { return cluster_.keepalive_interval; }
  [[nodiscard]] std::size_t get_proxy_count() const { return proxies_.size(); }
  // For GatewayStatus::proxy_zone_count.
  [[nodiscard]] std::optional<std::uint16_t> get_reported_zone_count(MonotonicTime now) const {
    return now < minority_reported_until_ ? minority_zone_count_ : zone_count_;
  }
  [[nodiscard]] std::size_t get_trunk_count() const { return trunks_.size(); }
  [[nodiscard]] std::uint64_t get_overflow_count() const { return overflow_count_; }

 private:
  struct Trunk {
    TrunkWriter writer;
    MonotonicTime last_heard_at;
    std::optional<ProxyId> proxy_id;
    bool is_identified = false;
    bool is_unresponsive = false;
    bool is_busy = false;
    MonotonicTime last_answered_at;
    MonotonicTime resumed_at;  // The end of the latest silence in which fragments became late.
    std::vector<Detour> detours;
    ClusterSummary cluster;  // From the latest ProxyStatus.
    ShortEpoch epoch{};      // Likewise; 0 if it has none.
    PingMeter pings;
    ReceivedAdmission admission;
    std::uint64_t capacity_version = 0;  // Of its latest CapacityReport.
    std::uint64_t revocation_digest = 0;
    std::vector<Demotion> demotions;           // Its proxy's.
    std::vector<Demotion> reported_demotions;  // The majority's.
    std::uint64_t revocation_version =
        0;  // The gateway's, when the proxy last had its revocations.
  };
  struct Proxy {
    [[nodiscard]] bool is_live() const;
    [[nodiscard]] bool is_responsive() const;

    // Its status arrives too late to limit its routes, so it is reported as lost.
    bool is_stale = false;
    std::string zone;
    std::optional<RouteCapacity> capacity;  // As its first worker has reported it.
    std::vector<Trunk*> trunks_by_worker;   // Null for a worker without a trunk.
  };
  struct TrunkLoss {
    std::string zone;
    MonotonicTime lost_at;
    MonotonicTime reconnect_deadline;
  };

  [[nodiscard]] Trunk* find_trunk(ProxyId proxy_id, const EndpointId& endpoint) const;
  // Removes `trunk` from its proxy, if it is still the trunk of its worker.
  void detach_trunk(MonotonicTime now, const Trunk& trunk);
  [[nodiscard]] std::size_t count_responsive_zones() const;
  void update_minority(MonotonicTime now);
  void update_ranks(MonotonicTime now);
  void update_stale_proxies(MonotonicTime now);
  void report_demotions();
  const Placement& get_recent_placement();
  void send_live_proxies(Trunk& trunk);
  void report_liveness(ProxyId proxy_id, bool is_live);
  void send_capacities(Trunk& trunk);
  void compare_revocations(Trunk& trunk) const;
  [[nodiscard]] Placement make_placement(bool includes_lost_proxies) const;

  TrunkOutput& output_;
  PeerRole role_;
  std::map<TrunkId, Trunk> trunks_;
  absl::flat_hash_map<TrunkId, Trunk*> trunk_index_;  // Of `trunks_`, for each message.
  std::uint64_t capacity_version_ = 0;                // Counts the changes of any Proxy::capacity.
  absl::flat_hash_map<ProxyId, Proxy> proxies_;       // Each has at least one trunk.
  std::map<ProxyId, TrunkLoss> losses_;  // The latest of each proxy, until its phones have moved.
  // Rebuilt on first use after a change. The second also has the proxies in `losses_`.
  std::optional<Placement> placement_;
  std::optional<Placement> recent_placement_;
  ClusterSummary cluster_;  // From the latest ProxyStatus.
  // Of the proxies whose heartbeats arrive. Empty from a new proxy until remove_expired().
  std::optional<std::uint16_t> zone_count_;
  MonotonicTime zones_counted_at_;
  std::uint16_t minority_zone_count_ = 0;  // The latest of a minority.
  MonotonicTime minority_reported_until_;
  MonotonicTime joined_at_ = kNoDeadline;  // Every running proxy has connected by then.
  Duration link_delay_{};                  // As of remove_expired().
  PeerRanking ranking_;
  DemotionReport majority_report_;
  MonotonicTime reconnect_deadline_;  // Of all proxies, after close_all_trunks().
  // A bound of the counts in Trunk::cluster, which remove_expired() makes exact.
  std::uint32_t max_proxy_count_ = 0;
  std::uint16_t cluster_zone_count_ = 0;  // The highest of them. It outlasts the last trunk.
  std::uint64_t revocation_digest_ = 0;
  std::uint64_t revocation_version_ = 0;
  std::uint64_t sampled_revocation_version_ = 0;  // It becomes required at the next sample.
  std::uint64_t required_revocation_version_ = 0;
  MonotonicTime next_revocation_sample_at_;
  std::uint64_t overflow_count_ = 0;
};

}  // namespace sigedge::gateway
