// Which proxies serve an endpoint: a pure function of the endpoint ID and the membership.
#pragma once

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

 private:
  std::vector<std::vector<ProxyId>> proxies_by_zone_;
};

// Produces the route lists that proxies give to phones. Immutable, and therefore thread-safe.
class RoutePlanner {
 public:
  explicit RoutePlanner(std::span<const ProxyMember> proxies);

  [[nodiscard]] std::uint32_t get_membership_digest() const { return membership_digest_; }
  [[nodiscard]] std::size_t get_proxy_count() const { return members_.size(); }

  // Returns up to kRouteCount routes, preferring addresses of the IP version of `phone_ip`.
  [[nodiscard]] RouteList plan_routes(const EndpointId& endpoint, const IpAddress& phone_ip) const;

 private:
  std::map<ProxyId, ProxyMember> members_;
  Placement placement_;
  std::uint32_t membership_digest_ = 0;
};

}  // namespace sigedge
