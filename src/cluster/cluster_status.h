#pragma once

#include <map>

#include "cluster/redundancy.h"

namespace sigedge::cluster {

struct NodeStatus {
  const Node* node = nullptr;
  std::shared_ptr<const Node> moved_node;  // Owns `node` if its addresses differ from the plan's.
  Result<> readiness;
  std::map<std::string, std::uint64_t> counts;
  std::map<std::string, std::string> attributes;
  std::vector<SocketAddress> advertised_addresses;  // Of a registered proxy.
  WorkerLoad load;
  // Of a node that is ready. Each continues a sentence that starts with the node's name.
  std::vector<std::string> problems;
  std::vector<std::string> warnings;
};

struct ClusterStatus {
  std::vector<NodeStatus> nodes;
  std::size_t remaining_move_count = 0;
  std::size_t zone_dependent_partition_count = 0;
  std::vector<std::string> problems;  // Something has failed or is missing.
  std::vector<std::string> warnings;  // The cluster works as configured, but with a risk.
};

// Asks every active node and etcd. Blocks.
ClusterStatus query_cluster(const Plan& plan);

}  // namespace sigedge::cluster
