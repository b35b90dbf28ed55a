// Which proxies serve an endpoint: a pure function of the endpoint ID and the membership.
#pragma once

#include <array>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/identifiers.h"
#include "protocol/membership.h"
#include "protocol/route_list.h"

namespace sigedge {

// The weight of `node_id` for `endpoint` in rendezvous hashing; the highest weight is preferred.
std::uint64_t compute_rendezvous_weight(const EndpointId& endpoint, std::uint64_t node_id);

// Zone-aware rendezvous hashing. Immutable, and therefore thread-safe.
class Placement {
 public:
  struct Node {
    ProxyId proxy_id{};
    std::string zone;
  };

  Placement() = default;
  explicit Placement(std::span<const Node> nodes);

  // Returns the first `count` proxies for `endpoint`: the best of each zone by weight, then the
  // second best of each zone, and so on.
  [[nodiscard]] std::vector<ProxyId> rank_proxies(const EndpointId& endpoint,
                                                  std::size_t count) const;
  // Returns the zones of the first two proxies for `endpoint`, with empty names for missing zones.
  [[nodiscard]] std::array<std::string_view, 2> find_route_zones(const EndpointId& endpoint) const;
  [[nodiscard]] std::size_t get_zone_count() const { return zones_.size(); }
  // Returns whether `other`, if it were added, would be in the route list of `endpoint`.
  [[nodiscard]] bool would_list_proxy(const EndpointId& endpoint, const Node& other) const;

 private:
  struct Zone {
    std::string name;
    std::vector<ProxyId> proxies;
  };

  std::vector<Zone> zones_;
};

// Produces the route lists that proxies give to phones. Immutable, and therefore thread-safe.
class RoutePlanner {
 public:
  explicit RoutePlanner(std::span<const ProxyMember> proxies);

  // Returns a planner whose lists omit `lost_proxies`, unless there are too few others.
  [[nodiscard]] RoutePlanner omit_proxies(const std::set<ProxyId>& lost_proxies) const;

  // In a dual-stack cluster it depends on the IP version of `phone_ip`, as the lists do.
  [[nodiscard]] std::uint32_t get_membership_digest(const IpAddress& phone_ip) const;
  // These two include lost proxies, but not draining ones.
  [[nodiscard]] const std::map<ProxyId, ProxyMember>& get_members() const { return members_; }
  [[nodiscard]] std::size_t get_proxy_count() const { return members_.size(); }
  // Includes draining proxies, which still have trunks and may still have phones. Also includes
  // `own_id`, whose trunks open before its view has its registration.
  [[nodiscard]] std::size_t get_registered_count(ProxyId own_id) const {
    return registered_ids_.size() + (registered_ids_.contains(own_id) ? 0 : 1);
  }
  // Whether any proxy has addresses of both IP versions.
  [[nodiscard]] bool is_dual_stack() const { return is_dual_stack_; }

  // Prefers addresses of the IP version of `phone_ip`.
  [[nodiscard]] RouteList plan_routes(const EndpointId& endpoint, const IpAddress& phone_ip) const;
  // Returns the list that the phone would get with an address of the other IP version.
  [[nodiscard]] RouteList plan_alternate_routes(const EndpointId& endpoint,
                                                const IpAddress& phone_ip) const;

 private:
  void index_members(const std::set<ProxyId>& lost_proxies);
  [[nodiscard]] std::vector<ProxyId> select_proxies(const EndpointId& endpoint) const;

  std::set<ProxyId> registered_ids_;
  std::map<ProxyId, ProxyMember> members_;
  Placement live_placement_;
  Placement lost_placement_;
  bool is_majority_lost_ = false;
  bool is_dual_stack_ = false;
  std::uint32_t membership_digest_ = 0;
};

}  // namespace sigedge
