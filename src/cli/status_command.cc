#include "cli/status_command.h"

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <cmath>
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
  std::vector<std::string_view> problems;  // Of a node that is ready.
};

struct ClusterStatus {
  std::vector<NodeStatus> nodes;
  std::size_t remaining_move_count = 0;
  std::size_t zone_dependent_partition_count = 0;
  std::vector<std::string> problems;
};

// A node stays ready while it can do part of its job. Its metrics show which part it cannot do.
struct HealthCheck {
  std::string_view metric_name;
  std::string_view state_label;  // Empty for a metric without one.
  bool is_zero_expected = false;
  std::string_view problem;

  [[nodiscard]] bool is_violated_by(const service::MetricSample& sample) const {
    const auto state = sample.labels.find("state");
    return sample.name == metric_name && (sample.value == 0) != is_zero_expected &&
           (state == sample.labels.end() || state->second == state_label);
  }
};

constexpr auto kHealthChecks = std::to_array<HealthCheck>({
    {"sigedge_control_connected", "", false, "cannot reach etcd"},
    {"sigedge_last_reload_successful", "", false, "rejected a file at its last reload"},
    {"sigedge_store_writable", "", false, "refuses writes"},
    {"sigedge_store_write_quorum", "", false, "refuses handshakes: it reaches no quorum of stores"},
    {"sigedge_gateway_core_reachable", "", false, "cannot reach the SIP core"},
    {"sigedge_gateway_core_nodes", "unreachable", true, "cannot reach a node of the SIP core"},
    {"sigedge_gateway_core_nodes", "silent", true, "gets no answer from a node of the SIP core"},
    {"sigedge_gateway_core_nodes", "refusing", true, "gets 503 from a node of the SIP core"},
});

void query_node(NodeStatus& status) {
  const cluster::Node& node = *status.node;
  status.readiness = cluster::check_readiness(node);
  if (!status.readiness || node.role == cluster::Role::kControl) return;
  const Result<service::MetricSamples> metrics = service::fetch_metrics(node.admin_address);
  if (!metrics) {
    status.readiness = metrics.error();
    return;
  }
  for (const service::MetricSample& sample : metrics->samples) {
    if (sample.name == "sigedge_flows") status.counts["flows"] += std::llround(sample.value);
    if (sample.name == "sigedge_store_records")
      status.counts["records"] += std::llround(sample.value);
    for (const HealthCheck& check : kHealthChecks) {
      if (check.is_violated_by(sample)) status.problems.push_back(check.problem);
    }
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
    const cluster::Node& node = *entry.node;
    const std::optional<NodeIndex> index = (*map)->find_node(node.name);
    if (!index) continue;
    if (const SocketAddress& address = (*map)->nodes[*index].address; address != node.address) {
      status.problems.push_back(fmt::format(
          "the partition map has {0} at {1}, and the plan at {2}; run `sigedge add {0}`", node.name,
          to_string(address), to_string(node.address)));
    } else if (entry.readiness) {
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
    for (const std::string_view problem : entry.problems) {
      status.problems.push_back(fmt::format("{} {}", entry.node->name, problem));
    }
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
