#pragma once

#include <map>

#include "cluster/plan/redundancy.h"

namespace sigedge::cluster {

struct NodeStatus {
  const Node* node = nullptr;
  std::shared_ptr<const Node> moved_node;  // Owns `node` if the plan has another, or none.
  Result<> readiness;
  std::map<std::string, std::uint64_t> counts;
  std::map<std::string, std::string> attributes;
  std::vector<SocketAddress> advertised_addresses;  // Of a registered proxy.
  WorkerLoad load;
  std::optional<double> copy_lag_s;  // Of a store.
  std::optional<std::uint32_t> cell_map_digest;
  // Of a node that is ready. Each continues a sentence that starts with the node's name.
  std::vector<std::string> problems;
  std::vector<std::string> warnings;
};

struct ClusterStatus {
  std::vector<NodeStatus> nodes;
  std::optional<double> copy_lag_s;  // The maximum of the ready stores, if the cell has a partner.
  std::size_t remaining_move_count = 0;
  std::size_t zone_dependent_partition_count = 0;
  std::vector<std::string> problems;  // Something has failed or is missing.
  std::vector<std::string> warnings;  // The cluster works as configured, but with a risk.
};

// Asks etcd, and every node that is active in `plan` or registered. `plan` has one cell, and must
// outlive the result. Nodes should have the cell map with `cell_map_digest`, if it is given.
// Blocks.
ClusterStatus query_cluster(const Plan& plan, std::optional<std::uint32_t> cell_map_digest = {});

}  // namespace sigedge::cluster
