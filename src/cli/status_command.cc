#include "cli/status_command.h"

#include <fmt/format.h>

#include <atomic>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/table.h"
#include "cluster/operations.h"
#include "cluster/supervisor.h"
#include "service/admin_client.h"

namespace sigedge::cli {
namespace {

// An unreachable node occupies a thread for the request timeout.
constexpr std::size_t kMaxQueryThreadCount = 256;

struct NodeStatus {
  const cluster::Node* node = nullptr;
  Result<> readiness;
  std::map<std::string, std::uint64_t> counts;
  std::map<std::string, std::string> attributes;
};

struct ClusterStatus {
  std::vector<NodeStatus> nodes;
  std::size_t remaining_move_count = 0;
  std::size_t zone_dependent_partition_count = 0;
  std::vector<std::string> problems;
};

void query_node(NodeStatus& status) {
  const cluster::Node& node = *status.node;
  status.readiness = cluster::check_readiness(node);
  const bool is_proxy = node.role == cluster::Role::kProxy;
  if (!status.readiness || (!is_proxy && node.role != cluster::Role::kStore)) return;
  if (const auto metrics = service::fetch_metrics(node.admin_address)) {
    status.counts[is_proxy ? "flows" : "records"] = static_cast<std::uint64_t>(
        metrics->sum_values(is_proxy ? "sigedge_flows" : "sigedge_store_records"));
  }
}

void query_nodes(std::vector<NodeStatus>& nodes) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(nodes.size(), kMaxQueryThreadCount));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next_index++; index < nodes.size(); index = next_index++) {
        query_node(nodes[index]);
      }
    });
  }
}

Result<> query_control_plane(const cluster::Plan& plan, ClusterStatus& status) {
  Result<cluster::AdminConnection> admin = cluster::open_admin_connection(plan);
  if (!admin) return admin.error();
  const auto records = admin->control.read_nodes();
  if (!records) return records.error();
  for (NodeStatus& entry : status.nodes) {
    const auto record =
        std::ranges::find(*records, entry.node->name, &control::NodeRecord::get_name);
    if (record != records->end()) {
      entry.attributes["version"] = record->version;
      if (const auto* proxy = std::get_if<ProxyMember>(&record->member)) {
        entry.attributes["epoch"] = to_string(proxy->epoch);
      }
    } else if (entry.readiness && entry.node->role != cluster::Role::kControl) {
      status.problems.push_back(entry.node->name + " is not registered in etcd");
    }
  }

  const Result<std::optional<PartitionMap>> map = admin->control.read_partition_map();
  if (!map) return map.error();
  if (!*map) return Error{"etcd has no partition map; run `sigedge cluster init`"};
  status.remaining_move_count = count_remaining_moves(**map);
  status.zone_dependent_partition_count = count_zone_dependent_partitions(**map);
  NodeSet ready_stores;
  for (const NodeStatus& entry : status.nodes) {
    if (const auto index = (*map)->find_node(entry.node->name); index && entry.readiness) {
      ready_stores.set(*index);
    }
  }
  const auto unavailable_count = std::ranges::count_if(
      (*map)->partitions,
      [&](const Partition& partition) { return !partition.is_quorum(ready_stores); });
  if (unavailable_count == 0) return {};
  return make_error("{} of {} partitions have no write quorum", unavailable_count, kPartitionCount);
}

ClusterStatus query_cluster(const cluster::Plan& plan) {
  ClusterStatus status;
  for (const cluster::Node& node : plan.nodes) {
    if (!node.is_spare) status.nodes.push_back({.node = &node});
  }
  query_nodes(status.nodes);
  for (const NodeStatus& entry : status.nodes) {
    if (!entry.readiness) status.problems.push_back(entry.node->name + " is not ready");
  }
  if (const Result<> result = query_control_plane(plan, status); !result) {
    status.problems.push_back(result.error().message);
  }
  return status;
}

void print_status_json(const ClusterStatus& status) {
  nlohmann::json nodes = nlohmann::json::array();
  for (const NodeStatus& entry : status.nodes) {
    nlohmann::json& object = nodes.emplace_back(entry.attributes);
    object.update(entry.counts);
    object["name"] = entry.node->name;
    object["role"] = std::string(to_string(entry.node->role));
    object["zone"] = entry.node->get_zone_name();
    object["address"] = to_string(entry.node->address);
    object["ready"] = static_cast<bool>(entry.readiness);
    if (!entry.readiness) object["error"] = entry.readiness.error().message;
  }
  const nlohmann::json document = {
      {"healthy", status.problems.empty()},
      {"problems", status.problems},
      {"remaining_partition_moves", status.remaining_move_count},
      {"zone_dependent_partitions", status.zone_dependent_partition_count},
      {"nodes", nodes}};
  fmt::print("{}\n", document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

void print_status_table(const ClusterStatus& status) {
  Table table = {{"NAME", "ZONE", "ADDRESS", "STATE"}};
  for (const NodeStatus& entry : status.nodes) {
    std::string state = entry.readiness ? "ready" : "not ready: " + entry.readiness.error().message;
    if (entry.readiness) {
      for (const auto& [key, count] : entry.counts) state += fmt::format("  {}={}", key, count);
      for (const auto& [key, text] : entry.attributes) state += fmt::format("  {}={}", key, text);
    }
    table.push_back(
        {entry.node->name, entry.node->get_zone_name(), to_string(entry.node->address), state});
  }
  print_table(table);
  if (status.remaining_move_count > 0) {
    fmt::print("\nPartition moves remaining: {}\n", status.remaining_move_count);
  }
  if (status.zone_dependent_partition_count > 0) {
    fmt::print("\nWarning: {} partitions have two replicas in one zone.\n",
               status.zone_dependent_partition_count);
  }
  if (status.problems.empty()) fmt::print("\nThe cluster is healthy.\n");
}

}  // namespace

Result<> print_status(const cluster::Plan& plan, bool use_json) {
  const ClusterStatus status = query_cluster(plan);
  if (use_json) {
    print_status_json(status);
  } else {
    print_status_table(status);
  }
  if (status.problems.empty()) return {};
  return make_error("cluster is degraded: {}", fmt::join(status.problems, "; "));
}

}  // namespace sigedge::cli
