#include "protocol/placement.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>

#include "crypto/hash.h"
#include "protocol/limits.h"

namespace sigedge {
namespace {

struct RankedProxy {
  std::size_t rank_in_zone;
  std::uint64_t weight;
  ProxyId proxy_id;
};
using RankedProxies = absl::InlinedVector<RankedProxy, 16>;

std::uint64_t get_weight_seed(const EndpointId& endpoint) {
  return ByteReader(ByteView(endpoint.bytes).last(8)).read_u64();
}

// The SplitMix64 finalizer. It is a bijection, so two nodes never have equal weights.
std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Appends the `count` proxies with the highest weights, in descending order.
void append_heaviest(const EndpointId& endpoint, std::span<const ProxyId> proxies,
                     std::size_t count, RankedProxies& ranked) {
  count = std::min(count, proxies.size());
  ranked.resize(ranked.size() + count);
  const std::span<RankedProxy> heaviest = std::span(ranked).last(count);
  const std::uint64_t seed = get_weight_seed(endpoint);
  std::uint64_t min_weight = 0;  // Stays 0 until `heaviest` is full.
  std::size_t inserted_count = 0;
  for (const ProxyId proxy_id : proxies) {
    const std::uint64_t weight = mix_bits(seed ^ static_cast<std::uint64_t>(proxy_id));
    if (weight < min_weight) [[likely]]
      continue;
    std::size_t rank = std::min(inserted_count++, count - 1);
    for (; rank > 0 && heaviest[rank - 1].weight < weight; --rank) {
      heaviest[rank] = heaviest[rank - 1];
    }
    heaviest[rank] = {0, weight, proxy_id};
    min_weight = heaviest.back().weight;
  }
  for (std::size_t rank = 0; rank < count; ++rank) heaviest[rank].rank_in_zone = rank;
}

}  // namespace

std::uint64_t compute_rendezvous_weight(const EndpointId& endpoint, std::uint64_t node_id) {
  return mix_bits(get_weight_seed(endpoint) ^ node_id);
}

Placement::Placement(std::span<const Node> nodes) {
  std::map<std::string_view, std::vector<ProxyId>> zones;
  for (const Node& node : nodes) zones[node.zone].push_back(node.proxy_id);
  for (auto& [zone, proxies] : zones) zones_.push_back({std::string(zone), std::move(proxies)});
}

std::vector<ProxyId> Placement::rank_proxies(const EndpointId& endpoint, std::size_t count) const {
  // Every zone supplies one proxy before any zone supplies a second.
  const std::size_t max_count_per_zone = count - std::min(count, zones_.size()) + 1;
  RankedProxies ranked;
  for (const Zone& zone : zones_)
    append_heaviest(endpoint, zone.proxies, max_count_per_zone, ranked);
  std::sort(ranked.begin(), ranked.end(), [](const RankedProxy& left, const RankedProxy& right) {
    return std::tie(left.rank_in_zone, right.weight) < std::tie(right.rank_in_zone, left.weight);
  });

  std::vector<ProxyId> proxy_ids(std::min(count, ranked.size()));
  for (std::size_t rank = 0; rank < proxy_ids.size(); ++rank) {
    proxy_ids[rank] = ranked[rank].proxy_id;
  }
  return proxy_ids;
}

// Stops after a few heavier proxies of each zone, so it takes logarithmic time on average.
std::array<std::string_view, 2> Placement::find_route_zones(const EndpointId& endpoint) const {
  const std::uint64_t seed = get_weight_seed(endpoint);
  std::array<std::pair<std::uint64_t, std::string_view>, 2> heaviest{};
  for (const Zone& zone : zones_) {
    std::uint64_t weight = 0;
    for (const ProxyId proxy_id : zone.proxies) {
      weight = std::max(weight, mix_bits(seed ^ static_cast<std::uint64_t>(proxy_id)));
    }
    if (weight >= heaviest[1].first) heaviest[1] = {weight, zone.name};
    if (weight >= heaviest[0].first) std::swap(heaviest[0], heaviest[1]);
  }
  return {heaviest[0].second, heaviest[1].second};
}

bool Placement::would_list_proxy(const EndpointId& endpoint, const Node& other) const {
  const std::uint64_t seed = get_weight_seed(endpoint);
  const std::uint64_t weight = mix_bits(seed ^ static_cast<std::uint64_t>(other.proxy_id));
  const auto count_heavier = [&](const Zone& zone, std::size_t max_count) {
    std::size_t count = 0;
    for (const ProxyId proxy_id : zone.proxies) {
      count += mix_bits(seed ^ static_cast<std::uint64_t>(proxy_id)) > weight ? 1 : 0;
      if (count == max_count) break;
    }
    return count;
  };
  const auto own_zone = std::ranges::find(zones_, other.zone, &Zone::name);
  const std::size_t rank_in_zone =
      own_zone == zones_.end() ? 0 : count_heavier(*own_zone, kRouteCount);
  std::size_t rank = rank_in_zone;
  for (auto zone = zones_.begin(); zone != zones_.end() && rank < kRouteCount; ++zone) {
    if (zone == own_zone) continue;
    rank += std::max(std::min(zone->proxies.size(), rank_in_zone),
                     count_heavier(*zone, rank_in_zone + 1));
  }
  return rank < kRouteCount;
}

RoutePlanner::RoutePlanner(std::span<const ProxyMember> proxies) {
  for (const ProxyMember& proxy : proxies) {
    const ProxyId proxy_id = make_proxy_id(proxy.name);
    registered_ids_.insert(proxy_id);
    if (!proxy.is_draining && !proxy.addresses.empty()) members_[proxy_id] = proxy;
  }
  index_members({});
}

RoutePlanner RoutePlanner::omit_proxies(const std::set<ProxyId>& lost_proxies) const {
  RoutePlanner planner = *this;
  planner.index_members(lost_proxies);
  return planner;
}

void RoutePlanner::index_members(const std::set<ProxyId>& lost_proxies) {
  std::vector<Placement::Node> live_nodes;
  std::vector<Placement::Node> lost_nodes;
  Bytes digest_input;
  ByteWriter writer(digest_input);
  for (const auto& [proxy_id, member] : members_) {
    const bool is_lost = lost_proxies.contains(proxy_id);
    (is_lost ? lost_nodes : live_nodes).push_back({proxy_id, member.zone});
    is_dual_stack_ |= member.addresses.size() > 1;
    if (is_lost) writer.write_u8(0);
    writer.write_bytes(to_byte_view(member.zone));
    for (const SocketAddress& address : member.addresses) {
      write_route_list(writer, {.entries = {{proxy_id, address, member.epoch}}});
    }
  }
  live_placement_ = Placement(live_nodes);
  lost_placement_ = Placement(lost_nodes);
  is_majority_lost_ = lost_nodes.size() > live_nodes.size();
  membership_digest_ = ByteReader(compute_sha256({digest_input})).read_u32();
}

std::uint32_t RoutePlanner::get_membership_digest(const IpAddress& phone_ip) const {
  const bool has_ipv6_list = is_dual_stack_ && !phone_ip.is_ipv4();
  return std::max(has_ipv6_list ? ~membership_digest_ : membership_digest_, 1U);
}

RouteList RoutePlanner::plan_routes(const EndpointId& endpoint, const IpAddress& phone_ip) const {
  RouteList routes{.membership_digest = get_membership_digest(phone_ip)};
  for (const ProxyId proxy_id : select_proxies(endpoint)) {
    const ProxyMember& member = members_.at(proxy_id);
    const bool is_first_address_usable =
        member.addresses.front().ip.is_ipv4() == phone_ip.is_ipv4();
    routes.entries.push_back(
        {proxy_id, is_first_address_usable ? member.addresses.front() : member.addresses.back(),
         member.epoch});
  }
  return routes;
}

RouteList RoutePlanner::plan_alternate_routes(const EndpointId& endpoint,
                                              const IpAddress& phone_ip) const {
  return plan_routes(endpoint, phone_ip.is_ipv4() ? IpAddress{} : IpAddress::from_ipv4({}));
}

std::vector<ProxyId> RoutePlanner::select_proxies(const EndpointId& endpoint) const {
  std::vector<ProxyId> proxy_ids = live_placement_.rank_proxies(endpoint, kRouteCount);
  if (proxy_ids.size() < kRouteCount) {
    // The phone then finds the first of them that returns.
    const std::vector<ProxyId> lost_ids =
        lost_placement_.rank_proxies(endpoint, kRouteCount - proxy_ids.size());
    proxy_ids.insert(proxy_ids.end(), lost_ids.begin(), lost_ids.end());
  } else if (is_majority_lost_) {
    // This proxy may be in the minority of a partition. A phone that reaches both sides then
    // prefers the other one, and gets its next list from there.
    proxy_ids.insert(proxy_ids.begin(), lost_placement_.rank_proxies(endpoint, 1).front());
  }
  return proxy_ids;
}

}  // namespace sigedge
