// Chooses partition moves. The choice depends on the map alone, so any node can continue a
// rebalance that another one started.

#include <algorithm>
#include <tuple>

#include "protocol/records/partition_map.h"

namespace sigedge {
namespace {

// Small steps make progress visible, and an unreachable joining node delays few partitions.
constexpr int kMaxMovesPerJoiningNode = 8;

int count_replica_zones(const PartitionMap& map,
                        const std::array<NodeIndex, kReplicaCount>& nodes) {
  const std::string& first = map.nodes[nodes[0]].zone;
  const std::string& second = map.nodes[nodes[1]].zone;
  const std::string& third = map.nodes[nodes[2]].zone;
  return 1 + (second != first ? 1 : 0) + (third != first && third != second ? 1 : 0);
}

// Returns the most useful move of `partition`. `loads` has each node's future partition count.
std::optional<PartitionMove> choose_move(const PartitionMap& map, Partition partition,
                                         const std::vector<int>& loads) {
  const auto& replicas = partition.replicas;
  // Priority: vacate a lost node, vacate a draining one, span more zones, reduce a load difference.
  std::tuple best_gain(StoreState::kActive, count_replica_zones(map, replicas), 1);
  std::optional<PartitionMove> best_move;
  for (std::size_t joining = 0; joining < map.nodes.size(); ++joining) {
    if (map.nodes[joining].state != StoreState::kActive ||
        std::count(replicas.begin(), replicas.end(), joining) != 0) {
      continue;
    }
    for (const NodeIndex departing : replicas) {
      partition.move = PartitionMove{departing, static_cast<NodeIndex>(joining)};
      const std::tuple gain(map.nodes[departing].state,
                            count_replica_zones(map, partition.get_next_replicas()),
                            loads[departing] - loads[joining]);
      if (gain <= best_gain) continue;
      best_gain = gain;
      best_move = partition.move;
    }
  }
  return best_move;
}

void start_moves(PartitionMap& map) {
  std::vector<int> loads(map.nodes.size());
  std::vector<int> move_counts(map.nodes.size());
  for (const Partition& partition : map.partitions) {
    for (const NodeIndex node : partition.get_next_replicas()) ++loads[node];
    if (partition.move) ++move_counts[partition.move->joining];
  }
  for (Partition& partition : map.partitions) {
    if (partition.move) continue;
    const std::optional<PartitionMove> move = choose_move(map, partition, loads);
    if (!move || move_counts[move->joining] >= kMaxMovesPerJoiningNode) continue;
    partition.move = move;
    partition.version = map.version;
    --loads[move->departing];
    ++loads[move->joining];
    ++move_counts[move->joining];
  }
}

// Cancels the moves whose `member` is `node`. That is safe, because every write during a move
// reached 2 of the current replicas.
void cancel_moves(PartitionMap& map, NodeIndex PartitionMove::*member, NodeIndex node) {
  for (Partition& partition : map.partitions) {
    if (!partition.move || (*partition.move).*member != node) continue;
    partition.move.reset();
    partition.version = map.version;
  }
}

void erase_vacated_nodes(PartitionMap& map) {
  NodeSet replica_nodes;
  for (const Partition& partition : map.partitions) {
    for (const NodeIndex node : partition.replicas) replica_nodes.set(node);
  }
  std::vector<StoreNode> kept_nodes;
  std::vector<NodeIndex> new_indexes;
  for (std::size_t index = 0; index < map.nodes.size(); ++index) {
    new_indexes.push_back(static_cast<NodeIndex>(kept_nodes.size()));
    if (replica_nodes[index] || map.nodes[index].state == StoreState::kActive) {
      kept_nodes.push_back(std::move(map.nodes[index]));
    }
  }
  map.nodes = std::move(kept_nodes);
  for (Partition& partition : map.partitions) {
    for (NodeIndex& node : partition.replicas) node = new_indexes[node];
    if (auto& move = partition.move) {
      move = PartitionMove{new_indexes[move->departing], new_indexes[move->joining]};
    }
  }
}

// Finishes moves until none is left, and returns their count.
std::size_t finish_all_moves(PartitionMap& map) {
  for (std::size_t move_count = 0;;) {
    PartitionSet moving;
    for (std::size_t index = 0; index < kPartitionCount; ++index) {
      moving[index] = map.partitions[index].move.has_value();
    }
    if (moving.none()) return move_count;
    move_count += moving.count();
    map = finish_partition_moves(map, moving);
  }
}

}  // namespace

Result<PartitionMap> make_initial_partition_map(std::vector<StoreNode> nodes) {
  if (const Result<> valid = validate_store_nodes(nodes); !valid) return valid.error();
  PartitionMap map{.nodes = std::move(nodes)};
  std::size_t assigned_count = 0;
  for (Partition& partition : map.partitions) {
    for (NodeIndex& node : partition.replicas) {
      node = static_cast<NodeIndex>(assigned_count++ % map.nodes.size());
    }
  }
  start_moves(map);
  finish_all_moves(map);
  return renumber_partition_map(std::move(map), 1);
}

Result<PartitionMap> add_store_node(PartitionMap map, StoreNode node) {
  map.nodes.push_back(std::move(node));
  if (const Result<> valid = validate_store_nodes(map.nodes); !valid) return valid.error();
  ++map.version;
  start_moves(map);
  return map;
}

Result<PartitionMap> set_store_address(PartitionMap map, NodeIndex node, SocketAddress address) {
  map.nodes[node].address = address;
  if (const Result<> valid = validate_store_nodes(map.nodes); !valid) return valid.error();
  ++map.version;
  return map;
}

Result<PartitionMap> remove_store_node(PartitionMap map, std::string_view name, StoreState state) {
  SIGEDGE_CHECK(state != StoreState::kActive);
  const std::optional<NodeIndex> node = map.find_node(name);
  if (!node) return make_error("store '{}' is not in partition map version {}", name, map.version);
  map.nodes[*node].state = std::max(map.nodes[*node].state, state);
  if (const Result<> valid = validate_store_nodes(map.nodes); !valid) {
    return make_error("cannot remove store '{}' before another is added: without it, {}", name,
                      valid.error().message);
  }
  ++map.version;
  cancel_moves(map, &PartitionMove::joining, *node);
  erase_vacated_nodes(map);
  start_moves(map);
  return map;
}

Result<PartitionMap> cancel_store_drain(PartitionMap map, NodeIndex node) {
  if (map.nodes[node].state == StoreState::kLost) {
    return make_error(
        "store '{}' is declared lost, and cannot be added until its partitions have moved",
        map.nodes[node].name);
  }
  map.nodes[node].state = StoreState::kActive;
  ++map.version;
  cancel_moves(map, &PartitionMove::departing, node);
  start_moves(map);
  return map;
}

PartitionMap finish_partition_moves(PartitionMap map, const PartitionSet& finished) {
  ++map.version;
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    Partition& partition = map.partitions[index];
    if (finished[index] && partition.move) {
      partition = {.replicas = partition.get_next_replicas(), .version = map.version};
    }
  }
  erase_vacated_nodes(map);
  start_moves(map);
  return map;
}

std::size_t count_remaining_moves(PartitionMap map) { return finish_all_moves(map); }

std::size_t count_zone_dependent_partitions(const PartitionMap& map) {
  return std::count_if(map.partitions.begin(), map.partitions.end(), [&](const auto& partition) {
    return count_replica_zones(map, partition.replicas) < static_cast<int>(kReplicaCount);
  });
}

}  // namespace sigedge
