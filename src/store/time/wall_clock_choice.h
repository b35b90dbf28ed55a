#pragma once

#include <span>

#include "protocol/records/partition_map.h"
#include "store/protocol/time_label.h"

namespace sigedge::store {

struct WallClock {
  NodeIndex node = 0;
  Duration offset{};
  bool has_missed_correction = false;
};

struct WallClockChoice {
  Duration offset{};
  Duration spread{};         // Of the clocks that no majority contradicts.
  bool is_decisive = false;  // Otherwise a store that has not answered could change it.
};

// Counts the stores that are not lost.
std::size_t count_stores(const PartitionMap& map);
bool has_every_quorum(const PartitionMap& map, const NodeSet& nodes);

// Chooses a new cluster time, which has reached `min_offset` before. Fails unless `clocks` are of a
// majority of the stores, or of a quorum of every partition.
Result<WallClockChoice> choose_wall_clock(const PartitionMap& map,
                                          std::span<const WallClock> clocks, Duration min_offset);

}  // namespace sigedge::store
