#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <set>

#include "protocol/limits.h"
#include "protocol/records/membership.h"
#include "protocol/routing/placement.h"
#include "protocol/routing/route_list.h"

namespace sigedge {

// What a proxy knows about the phone for which it plans.
struct RouteRequest {
  std::size_t max_route_count = kRouteCount;
  std::span<const ProxyId> open_ids;
  std::span<const ProxyId> failed_ids;  // The phone cannot reach them.
  // In [0, 1). A proxy admits a new route if its probability for such routes is higher.
  double draw = 0;
  // The planning proxy may be cut off, so the phone should also try one that it cannot vouch for.
  bool is_isolated = false;
  // Of the gateway that the phone will name. Messages use the first two routes, so that zone's is
  // the third, and the loss of one zone takes a copy or the gateway, never both.
  std::string_view gateway_zone;
  // Has the last word on a new route that is not the phone's only one. Null admits all.
  std::function<bool(ProxyId proxy_id, RouteNeed need)> try_admit_route;
};

struct RoutePlan {
  absl::InlinedVector<ProxyId, kRouteCount> proxy_ids;
  std::size_t route_count =
      0;  // Of the first ones, which the phone keeps open. The rest are spare.
  // Open routes at saturated proxies, to which the phone sends nothing more, not even a CLOSE.
  absl::InlinedVector<ProxyId, kRouteCount> evicted_ids;
  bool has_capacity = false;  // Every live proxy that the phone has open admits all that it may.
  bool has_reply_capacity = false;  // Each of them could answer every keepalive.
};

// Returns the draw of `endpoint` in its round `round_number`. Successive draws are spread evenly,
// so that no phone waits much longer than the average one.
double compute_admission_draw(const EndpointId& endpoint, std::uint64_t round_number);

// Decides which routes a phone keeps: those of its placement, as far as their proxies admit them
// (journal/1001-admission-and-shares.md). Immutable, and therefore thread-safe.
class RoutePlanner {
 public:
  explicit RoutePlanner(std::span<const ProxyMember> proxies);

  // Returns a planner for the same members. One without an entry has the default capacity.
  [[nodiscard]] RoutePlanner apply_reports(
      const std::set<ProxyId>& lost_proxies,
      const std::map<ProxyId, RouteCapacity>& capacities) const;

  // These three include lost proxies, but not draining ones.
  [[nodiscard]] const std::map<ProxyId, ProxyMember>& get_members() const { return members_; }
  [[nodiscard]] std::size_t get_proxy_count() const { return members_.size(); }
  [[nodiscard]] const Placement& get_placement() const { return placement_; }
  // Includes draining proxies, which still have trunks and may still have phones. Also includes
  // `own_id`, whose trunks open before its view has its registration.
  [[nodiscard]] std::size_t get_registered_count(ProxyId own_id) const {
    return registered_ids_.size() + (registered_ids_.contains(own_id) ? 0 : 1);
  }
  // Whether any proxy has addresses of both IP versions.
  [[nodiscard]] bool is_dual_stack() const { return is_dual_stack_; }
  // Whether every live proxy has published a capacity, and therefore knows the traffic classes.
  [[nodiscard]] bool has_traffic_classes() const { return has_traffic_classes_; }

  // Of the live proxies, those that admit no third route. The caller, which refuses a handshake,
  // counts as one.
  [[nodiscard]] double get_saturated_fraction() const {
    return std::max(1.0, 1.0 * saturated_count_) / std::max(1.0, 1.0 * admissions_.size());
  }

  [[nodiscard]] RoutePlan plan_routes(const EndpointId& endpoint, RouteRequest request = {}) const;
  // Prefers IPv4 addresses if `is_ipv4`, and otherwise IPv6 addresses.
  [[nodiscard]] RouteList make_route_list(const RoutePlan& plan, bool is_ipv4) const;
  // Equals the digest of make_route_list(), but allocates nothing.
  [[nodiscard]] std::uint32_t compute_digest(const RoutePlan& plan, bool is_ipv4) const;

 private:
  [[nodiscard]] absl::InlinedVector<ProxyId, kRouteCount> select_evictions(
      const RouteRequest& request) const;
  void index_members(const std::set<ProxyId>& lost_proxies,
                     const std::map<ProxyId, RouteCapacity>& capacities);

  std::set<ProxyId> registered_ids_;
  std::map<ProxyId, ProxyMember> members_;
  std::map<ProxyId, std::uint32_t> member_digests_;
  absl::flat_hash_map<ProxyId, double> admissions_;  // Of live members that do not drain.
  Placement placement_;
  Placement live_placement_;
  Placement lost_placement_;
  std::size_t saturated_count_ = 0;
  bool is_dual_stack_ = false;
  bool has_traffic_classes_ = false;
};

}  // namespace sigedge
