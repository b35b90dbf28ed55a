// Changes to a running cluster, made with the plan's admin certificate. The functions block, and
// are thread-safe.
#pragma once

#include <functional>

#include "cluster/plan.h"

namespace sigedge::cluster {

struct OperationOptions {
  Duration timeout = 1h;
  // Receives one line of text for each step.
  std::function<void(const std::string&)> report_progress = [](const std::string&) {};
};

// Writes the partition map of the plan's stores to etcd, unless etcd has one.
Result<> publish_initial_partition_map(const Plan& plan);

// Waits until the started `node` is ready. A store then receives its share of the partitions.
Result<> join_node(const Plan& plan, const Node& node, const OperationOptions& options = {});

// Moves the flows or partitions of `node` to other nodes. Afterwards its process can be stopped.
Result<> drain_node(const Plan& plan, const Node& node, const OperationOptions& options = {});

}  // namespace sigedge::cluster
