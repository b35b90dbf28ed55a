#include "store/time/wall_clock_choice.h"

#include <algorithm>
#include <set>

namespace sigedge::store {
namespace {

// The newest record confirms a clock that is at most this long after it.
constexpr Duration kMaxRecordAge = 60s;

// One machine or time server can make the clocks of a host or a zone wrong together.
bool has_single_failure_domain(const PartitionMap& map, const NodeSet& nodes) {
  const auto is_shared = [&](const auto& get_domain) {
    std::set<std::string> all_domains;
    std::set<std::string> domains;
    for (std::size_t node = 0; node < map.nodes.size(); ++node) {
      if (map.nodes[node].state != StoreState::kLost)
        all_domains.insert(get_domain(map.nodes[node]));
      if (nodes[node]) domains.insert(get_domain(map.nodes[node]));
    }
    return domains.size() == 1 && all_domains.size() > 1;
  };
  return is_shared([](const StoreNode& store) { return store.zone; }) ||
         is_shared([](const StoreNode& store) { return to_string(store.address.ip); });
}

// Of the clocks that no majority contradicts, the earliest cannot expire a record too soon. One
// before `min_offset` is wrong, which does not prove the next one right.
WallClockChoice choose_earliest(std::vector<Duration> offsets, std::size_t majority_size,
                                Duration min_offset) {
  std::ranges::sort(offsets);
  const std::size_t count = std::min(majority_size, offsets.size());
  Duration lower = offsets[offsets.size() - count];
  const Duration upper = offsets[count - 1];
  const Duration spread = upper - lower;
  if (lower >= min_offset || min_offset > upper) return {lower, spread, spread <= kClockTolerance};
  lower = *std::ranges::lower_bound(offsets, min_offset);
  const bool is_confirmed = spread <= kClockTolerance || lower - min_offset <= kMaxRecordAge;
  return {lower, spread, is_confirmed && do_clocks_agree(lower, upper)};
}

}  // namespace

std::size_t count_stores(const PartitionMap& map) {
  return map.nodes.size() - std::ranges::count(map.nodes, StoreState::kLost, &StoreNode::state);
}

bool has_every_quorum(const PartitionMap& map, const NodeSet& nodes) {
  return std::ranges::all_of(
      map.partitions, [&](const Partition& partition) { return partition.is_quorum(nodes); });
}

Result<WallClockChoice> choose_wall_clock(const PartitionMap& map,
                                          std::span<const WallClock> clocks, Duration min_offset) {
  NodeSet nodes;
  std::vector<Duration> offsets;
  std::vector<Duration> corrected_offsets;
  for (const WallClock& clock : clocks) {
    nodes.set(clock.node);
    offsets.push_back(clock.offset);
    if (!clock.has_missed_correction) corrected_offsets.push_back(clock.offset);
  }
  const std::size_t majority_size = count_stores(map) / 2 + 1;
  if (clocks.size() < majority_size && !has_every_quorum(map, nodes)) {
    return make_error("{} of {} stores are reachable, expected {}", clocks.size(),
                      count_stores(map), majority_size);
  }
  WallClockChoice choice = choose_earliest(offsets, majority_size, min_offset);
  if (!choice.is_decisive) {
    if (corrected_offsets.empty())
      return Error{"the reachable stores' wall clocks differ, and each has missed a correction"};
    choice.offset = choose_earliest(corrected_offsets, majority_size, min_offset).offset;
  }
  choice.is_decisive &= !has_single_failure_domain(map, nodes);
  return choice;
}

}  // namespace sigedge::store
