// Changes to a running cluster, made with the plan's admin certificate. The functions block, and
// are thread-safe.
#pragma once

#include <functional>

#include "cluster/operations/admin_connection.h"

namespace sigedge::cluster {

struct OperationOptions {
  Duration timeout = 5min;  // Without progress.
  // Receives one line of text for each step.
  std::function<void(const std::string&)> report_progress = [](const std::string&) {};
  // For drain_node(): the node and its disk are destroyed, so no move waits for them.
  bool is_lost = false;
  // For drain_node(): the operator states that the node's process is stopped.
  bool is_stopped = false;
  // Polled during waits, which fail once it returns true. The change itself continues.
  std::function<bool()> is_cancelled = [] { return false; };
};

// Fails if a node at another address is registered with the name of `node`, which is new in `plan`.
// Succeeds if etcd cannot be read, because a node can be planned while the cluster is stopped.
Result<> check_node_name_unused(const Plan& plan, const Node& node);

// Waits until the started `node` is ready. A store then receives its share of the partitions.
Result<> join_node(const Plan& plan, const Node& node, const OperationOptions& options = {});

// Fails if the process of `node` answers, unless it is excluded.
Result<> check_node_lost(const Node& node);

// Moves the flows or partitions of `node` to other nodes. Its process then exits.
Result<> drain_node(const Plan& whole_plan, const Node& node, const OperationOptions& options = {});

}  // namespace sigedge::cluster
