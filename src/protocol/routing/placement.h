// Which proxies should serve an endpoint: a pure function of the endpoint ID and the proxies.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>
#include <string>
#include <vector>

#include "protocol/identifiers.h"
#include "protocol/routing/route_capacity.h"

namespace sigedge {

// The weight of `node_id` for `endpoint` in rendezvous hashing; the highest weight is preferred.
std::uint64_t compute_rendezvous_weight(const EndpointId& endpoint, std::uint64_t node_id);

// Zone-aware, weighted rendezvous hashing. Immutable, and therefore thread-safe.
class Placement {
 public:
  struct Node {
    ProxyId proxy_id{};
    std::string zone;
    RouteCapacity capacity;
  };
  struct Candidate {
    ProxyId proxy_id;
    double score;
    std::uint16_t zone_index;
    std::uint16_t rank_in_zone;
    bool is_in_share;  // The endpoint is among those that the proxy takes.
    std::int8_t admission;
    bool has_reply_capacity;
  };
  using Candidates = absl::InlinedVector<Candidate, 32>;

  Placement() = default;
  explicit Placement(std::span<const Node> nodes);

  // Returns the first `count` proxies for `endpoint`: the best of each zone, then the second best
  // of each zone, and so on. A proxy whose share lacks the endpoint follows its equals.
  [[nodiscard]] Candidates rank_candidates(const EndpointId& endpoint, std::size_t count) const;
  [[nodiscard]] std::vector<ProxyId> rank_proxies(const EndpointId& endpoint,
                                                  std::size_t count) const;
  // Returns the zones of the first two proxies for `endpoint`, with empty names for missing zones.
  [[nodiscard]] std::array<std::string_view, 2> find_route_zones(const EndpointId& endpoint) const;
  // Gives every proxy its full share.
  void reset_shares();
  [[nodiscard]] std::size_t get_zone_count() const { return zones_.size(); }

 private:
  struct Zone {
    std::string name;
    std::vector<std::pair<ProxyId, RouteCapacity>> proxies;
  };

  std::vector<Zone> zones_;
  bool has_equal_weights_ = true;
};

}  // namespace sigedge
