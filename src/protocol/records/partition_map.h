// The assignment of flow records to store nodes, and the only ways in which it changes (I12).
#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/socket_address.h"
#include "protocol/flow_id.h"

namespace sigedge {

inline constexpr std::size_t kPartitionCount = 64;
inline constexpr std::size_t kReplicaCount = 3;
inline constexpr std::size_t kQuorumSize = 2;
inline constexpr std::size_t kMaxStoreCount = kPartitionCount * kReplicaCount;

using PartitionSet = std::bitset<kPartitionCount>;

// A partition is the top 6 bits of the shard, so it is a contiguous range within a creation slot.
inline constexpr std::size_t kShardsPerPartition = 256 / kPartitionCount;
inline std::size_t get_partition_index(const FlowId& flow_id) {
  return get_shard(flow_id) / kShardsPerPartition;
}

enum class StoreState : std::uint8_t {
  kActive,
  kDraining,  // Its partitions move to other nodes, and it then leaves the map.
  kLost,      // As kDraining, and no node waits for its data: the operator declared it destroyed.
};

struct StoreNode {
  std::string name;
  std::string zone;
  SocketAddress address;
  StoreState state = StoreState::kActive;

  friend bool operator==(const StoreNode&, const StoreNode&) = default;
};

// An index into PartitionMap::nodes. It is valid for one map version only.
using NodeIndex = std::uint8_t;
using NodeSet = std::bitset<kMaxStoreCount>;

struct PartitionMove {
  NodeIndex departing = 0;  // One of the partition's replicas.
  NodeIndex joining = 0;

  friend bool operator==(const PartitionMove&, const PartitionMove&) = default;
};

struct Partition {
  std::array<NodeIndex, kReplicaCount> replicas{};
  std::optional<PartitionMove> move;
  // The map version that last changed this partition. Stores reject requests with an older one.
  std::uint64_t version = 0;

  // Returns the replicas as they will be once the move, if any, has finished.
  [[nodiscard]] std::array<NodeIndex, kReplicaCount> get_next_replicas() const;
  // Returns whether `nodes` has 2 of the current replicas and also 2 of the next ones.
  [[nodiscard]] bool is_quorum(const NodeSet& nodes) const;

  friend bool operator==(const Partition&, const Partition&) = default;
};

struct PartitionMap {
  std::uint64_t version = 0;  // Starts at 1 and increases with every change.
  std::vector<StoreNode> nodes;
  std::array<Partition, kPartitionCount> partitions;

  [[nodiscard]] std::optional<NodeIndex> find_node(std::string_view name) const;
  // Returns the partition's replicas and then its joining node, without those that are lost.
  [[nodiscard]] std::vector<NodeIndex> get_holders(std::size_t partition_index) const;

  friend bool operator==(const PartitionMap&, const PartitionMap&) = default;
};

Bytes encode_partition_map(const PartitionMap& map);
Result<PartitionMap> decode_partition_map(ByteView encoded);

// Accepts up to kMaxStoreCount nodes with distinct names and addresses, at least 3 of them active.
Result<> validate_store_nodes(const std::vector<StoreNode>& nodes);

// Returns whether the content proves that neither map is derived from the other: they differ in a
// partition that the newer one has not changed since the older one's version.
bool have_map_conflict(const PartitionMap& first, const PartitionMap& second);
// Returns the same assignment as `version`, which conflicts with no map of a lower version.
PartitionMap renumber_partition_map(PartitionMap map, std::uint64_t version);

// Returns version 1. A partition's replicas are in as many zones as possible, and within that
// constraint the nodes are evenly loaded.
Result<PartitionMap> make_initial_partition_map(std::vector<StoreNode> nodes);

// Each of these returns the next version of `map`, in which the next few moves have started.
Result<PartitionMap> add_store_node(PartitionMap map, StoreNode node);
Result<PartitionMap> set_store_address(PartitionMap map, NodeIndex node, SocketAddress address);
// `state` is kDraining or kLost.
Result<PartitionMap> remove_store_node(PartitionMap map, std::string_view name, StoreState state);
// Fails if `node` is lost: its peers have not waited for its data since.
Result<PartitionMap> cancel_store_drain(PartitionMap map, NodeIndex node);
// Requires that the joining node of each partition in `finished` has copied it.
PartitionMap finish_partition_moves(PartitionMap map, const PartitionSet& finished);

// Counts the moves in progress and those that will follow them. It is 0 for a balanced map.
std::size_t count_remaining_moves(PartitionMap map);
// Counts the partitions that have two replicas in one zone, and so lose their quorum with it.
std::size_t count_zone_dependent_partitions(const PartitionMap& map);

}  // namespace sigedge
