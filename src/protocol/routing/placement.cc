#include "protocol/routing/placement.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

namespace sigedge {
namespace {

std::uint64_t get_weight_seed(const EndpointId& endpoint) {
  return ByteReader(ByteView(endpoint.bytes).last(8)).read_u64();
}

// The SplitMix64 finalizer.
std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

bool is_preferred(const Placement::Candidate& left, const Placement::Candidate& right) {
  return std::tie(right.rank_in_zone, left.is_in_share, left.score) >
         std::tie(left.rank_in_zone, right.is_in_share, right.score);
}

}  // namespace

std::uint64_t compute_rendezvous_weight(const EndpointId& endpoint, std::uint64_t node_id) {
  return mix_bits(get_weight_seed(endpoint) ^ node_id);
}

Placement::Placement(std::span<const Node> nodes) {
  std::map<std::string_view, Zone> zones;
  for (const Node& node : nodes) {
    zones.try_emplace(node.zone, Zone{node.zone})
        .first->second.proxies.emplace_back(node.proxy_id, node.capacity);
    has_equal_weights_ &= node.capacity.weight == nodes.front().capacity.weight;
  }
  for (auto& [name, zone] : zones) zones_.push_back(std::move(zone));
}

void Placement::reset_shares() {
  for (Zone& zone : zones_) {
    for (auto& [proxy_id, capacity] : zone.proxies) capacity.share = RouteCapacity::kFullShare;
  }
}

Placement::Candidates Placement::rank_candidates(const EndpointId& endpoint,
                                                 std::size_t count) const {
  // Every zone supplies one proxy before any zone supplies a second.
  const std::size_t max_count_per_zone = count - std::min(count, zones_.size()) + 1;
  const std::uint64_t seed = get_weight_seed(endpoint);
  Candidates ranked;
  for (std::size_t zone_index = 0; zone_index < zones_.size(); ++zone_index) {
    const std::size_t start = ranked.size();
    for (const auto& [proxy_id, capacity] : zones_[zone_index].proxies) {
      // The score depends on the high bits, and the share on the low ones.
      const std::uint64_t hash = mix_bits(seed ^ static_cast<std::uint64_t>(proxy_id));
      const double fraction = static_cast<double>(hash >> 11) * 0x1p-53;
      const Candidate candidate{
          .proxy_id = proxy_id,
          .score = has_equal_weights_ ? fraction : std::log(fraction) / capacity.weight,
          .zone_index = static_cast<std::uint16_t>(zone_index),
          .rank_in_zone = 0,
          .is_in_share = (hash & 0xff) % RouteCapacity::kFullShare < capacity.share,
          .admission = capacity.admission,
          .has_reply_capacity = capacity.has_reply_capacity};
      if (ranked.size() == start + max_count_per_zone) {
        if (!is_preferred(candidate, ranked.back())) continue;
        ranked.pop_back();
      }
      ranked.insert(std::upper_bound(ranked.begin() + start, ranked.end(), candidate, is_preferred),
                    candidate);
    }
    for (std::size_t index = start; index < ranked.size(); ++index) {
      ranked[index].rank_in_zone = index - start;
    }
  }
  std::ranges::sort(ranked, is_preferred);
  ranked.resize(std::min(count, ranked.size()));
  return ranked;
}

std::vector<ProxyId> Placement::rank_proxies(const EndpointId& endpoint, std::size_t count) const {
  const Candidates ranked = rank_candidates(endpoint, count);
  std::vector<ProxyId> proxy_ids(ranked.size());
  std::ranges::transform(ranked, proxy_ids.begin(), &Candidate::proxy_id);
  return proxy_ids;
}

std::array<std::string_view, 2> Placement::find_route_zones(const EndpointId& endpoint) const {
  std::array<std::string_view, 2> names;
  std::ranges::transform(rank_candidates(endpoint, std::min(names.size(), zones_.size())),
                         names.begin(), [&](const Candidate& candidate) -> std::string_view {
                           return zones_[candidate.zone_index].name;
                         });
  return names;
}

}  // namespace sigedge
