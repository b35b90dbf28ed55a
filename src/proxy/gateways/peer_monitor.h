#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "protocol/routing/route_planner.h"
#include "protocol/wire/frames.h"
#include "protocol/wire/trunk_messages.h"
#include "proxy/gateways/route_allowance.h"

namespace sigedge::proxy {

// Learns from the gateways which proxies are lost and what the others can take, and derives the
// route planner. It needs no etcd. A proxy is lost only if no gateway reaches it, so that one cut
// link moves no phone.
class PeerMonitor {
 public:
  explicit PeerMonitor(ProxyId own_id) : own_id_(own_id) {}

  // These take effect at the next update_peers().
  void set_membership(std::shared_ptr<const RoutePlanner> membership);
  void set_capacity(ProxyId proxy_id, const std::optional<RouteCapacity>& capacity);
  void handle_report(MonotonicTime now, TrunkId trunk_id, const ProxyReport& report);
  void handle_heartbeat(MonotonicTime now, TrunkId trunk_id);
  void remove_trunks_if(const std::function<bool(TrunkId)>& is_closed);

  void update_peers(MonotonicTime now);
  // A rate that is not measured applies only while some proxy sheds its phones, and not to one that
  // has just joined and is still empty. If this proxy's link is congested, its reports are late, so
  // it takes no other to have more room than itself. Takes every live proxy to have `worker_count`
  // workers that plan routes.
  bool try_admit_route(MonotonicTime now, ProxyId proxy_id, std::size_t worker_count,
                       RouteNeed need);

  [[nodiscard]] const std::shared_ptr<const RoutePlanner>& get_route_planner() const {
    return route_planner_;
  }
  [[nodiscard]] bool is_lost(ProxyId proxy_id) const { return lost_ids_.contains(proxy_id); }
  [[nodiscard]] std::optional<ProxyId> find_proxy(ProxyTag tag) const;
  [[nodiscard]] std::size_t count_lost_members() const;
  // Returns whether every trunk has recently missed a heartbeat, which suggests congestion.
  [[nodiscard]] bool is_link_unreliable() const { return is_link_unreliable_; }

 private:
  struct Reporter {
    MonotonicTime complete_at;  // By then, every running proxy has connected to its gateway.
    MonotonicTime reliable_at;
    MonotonicTime heard_at;
    absl::flat_hash_set<ProxyId> live_ids;
  };
  struct Peer {
    std::size_t live_report_count = 0;
    MonotonicTime unreported_since = kNoDeadline;
    MonotonicTime joined_at = kNoDeadline;  // When it was last found live after being lost or new.
    RouteAllowance allowance;
  };

  const ProxyId own_id_;
  std::shared_ptr<const RoutePlanner> membership_;
  std::map<TrunkId, Reporter> reporters_;
  std::map<ProxyId, Peer> peers_;
  std::map<ProxyId, RouteCapacity> capacities_;
  std::set<ProxyId> lost_ids_;
  std::shared_ptr<const RoutePlanner> route_planner_;
  MonotonicTime saturation_held_until_;  // Some proxy was saturated recently.
  bool is_planner_outdated_ = true;
  bool is_link_unreliable_ = false;
};

}  // namespace sigedge::proxy
