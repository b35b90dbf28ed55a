#pragma once

#include "protocol/records/partition_map.h"

namespace sigedge {

// What the administrator has approved. Stores write the partition map to finish moves, and the list
// bounds what the holder of a store's key can write (journal/0350-bounded-partition-maps.md).
struct StoreList {
  // Each version that a store writes finishes a move, and a rebalance has a few hundred at most.
  static constexpr std::uint64_t kMaxVersionsByStores = 10'000;

  // Accepts a map that stores can derive from the approved one: they move partitions, and remove a
  // store that is no longer active. It also accepts an earlier map, which the approved one
  // replaces.
  Result<> check_map(const PartitionMap& map) const;
  [[nodiscard]] std::uint64_t get_max_map_version() const { return version + kMaxVersionsByStores; }

  std::uint64_t version = 1;      // Of the latest map that the administrator wrote.
  std::vector<StoreNode> stores;  // Of that map. Empty if they are unknown.

  friend bool operator==(const StoreList&, const StoreList&) = default;
};

}  // namespace sigedge
