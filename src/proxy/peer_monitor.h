#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "protocol/frames.h"
#include "protocol/placement.h"
#include "protocol/trunk_messages.h"

namespace sigedge::proxy {

// Decides from the gateways' reports which other proxies are lost, and removes them from route
// lists. It needs no etcd. A proxy is lost only if no gateway reaches it, so that one cut link
// moves no phone (journal/0171-prompt-repair.md).
class PeerMonitor {
 public:
  struct Changes {
    // Those newly lost that phones may be using, and those that return while phones have no other
    // standby.
    std::vector<Placement::Node> alerted_proxies;
    bool has_joining_proxy = false;  // get_joining_proxies() has a new one.
  };

  // Phones follow a change of their route lists within `settling_time`.
  PeerMonitor(ProxyId own_id, Duration settling_time)
      : own_id_(own_id), settling_time_(settling_time) {}

  // These four take effect at the next update_peers().
  void set_membership(std::shared_ptr<const RoutePlanner> membership);
  void handle_report(MonotonicTime now, TrunkId trunk_id, bool is_live,
                     std::span<const ProxyId> proxy_ids);
  void handle_heartbeat(MonotonicTime now, TrunkId trunk_id, GatewayId gateway_id);
  void remove_trunks_if(const std::function<bool(TrunkId)>& is_closed);

  // Without `has_flows`, no phone is assumed to have an older route list.
  Changes update_peers(MonotonicTime now, bool has_flows);

  [[nodiscard]] const std::shared_ptr<const RoutePlanner>& get_route_planner() const {
    return route_planner_;
  }
  // Of the proxies that have been listed for so long that every phone's list accounts for them.
  [[nodiscard]] const Placement& get_settled_placement() const { return settled_placement_; }
  // The other listed proxies that gateways reach: they have recently been added, or have returned.
  [[nodiscard]] std::span<const Placement::Node> get_joining_proxies() const { return joining_; }
  [[nodiscard]] bool is_lost(ProxyId proxy_id) const {
    const auto peer = peers_.find(proxy_id);
    return peer != peers_.end() && peer->second.is_lost;
  }
  [[nodiscard]] std::optional<ProxyId> find_lost_proxy(ProxyTag tag) const;
  [[nodiscard]] bool is_link_unreliable() const { return is_link_unreliable_; }
  [[nodiscard]] std::size_t get_unlisted_count() const { return unlisted_.size(); }

 private:
  struct Reporter {
    MonotonicTime complete_at;  // By then, every running proxy has connected to its gateway.
    MonotonicTime reliable_at;
    GatewayId gateway_id{};
    MonotonicTime heartbeat_deadline = kNoDeadline;
    absl::flat_hash_set<ProxyId> live_proxies;
  };
  // Late heartbeats show congestion, which also closes the trunks of proxies that are running.
  // Moving their phones would prolong it (journal/0302-saturated-links.md).
  struct Lateness {
    MonotonicTime arrived_at;  // Of the latest late heartbeat on any trunk to the gateway.
    MonotonicTime reliable_at;
  };
  struct Suspicion {
    MonotonicTime confirm_at;
    TrunkId trunk_id = 0;
  };
  struct Peer {
    std::string zone;
    Epoch epoch;
    std::optional<Epoch> lost_epoch;  // At its latest loss.
    bool is_member = false;
    std::size_t live_report_count = 0;
    std::optional<Suspicion> suspicion;
    bool is_lost = false;
    int recent_loss_count = 0;
    MonotonicTime loss_count_expires_at;
    MonotonicTime deferred_alert_at = kNoDeadline;
    MonotonicTime settled_at = kNoDeadline;  // kNoDeadline while it is unlisted.
    MonotonicTime in_use_until;
  };

  [[nodiscard]] bool is_reliable(MonotonicTime now, const Reporter& reporter) const;
  // Returns whether `peer` has failed since the previous call.
  bool update_liveness(MonotonicTime now, Peer& peer, bool has_complete_report);
  void update_listing(MonotonicTime now, bool has_flows);
  // Returns whether there is a new one.
  bool update_joining_proxies(MonotonicTime now);

  const ProxyId own_id_;
  const Duration settling_time_;
  std::shared_ptr<const RoutePlanner> membership_;
  std::map<TrunkId, Reporter> reporters_;
  std::map<GatewayId, Lateness> late_gateways_;
  // Trunks have been late or have timed out, and none is reliable.
  bool is_link_unreliable_ = false;
  std::map<ProxyId, Peer> peers_;

  std::set<ProxyId> unlisted_;                         // The lost or flapping members.
  std::shared_ptr<const RoutePlanner> route_planner_;  // Null after a new membership.
  std::vector<ProxyId> settled_;
  Placement settled_placement_;
  std::vector<Placement::Node> joining_;  // In order of ID.
};

}  // namespace sigedge::proxy
