#include "cluster/operations/cluster_status.h"

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <cmath>
#include <future>
#include <thread>

#include "cluster/operations/address_check.h"
#include "cluster/operations/admin_connection.h"
#include "cluster/operations/exclusion.h"
#include "cluster/operations/polling.h"
#include "cluster/operations/running_nodes.h"
#include "cluster/operations/supervisor.h"
#include "service/admin_client.h"
#include "service/cell_map_file.h"
#include "service/worker_monitor.h"
#include "store/client/map_query.h"

namespace sigedge::cluster {
namespace {

// An unreachable node occupies a thread for the request timeout.
constexpr std::size_t kMaxQueryThreadCount = 256;
// A node needs about 1 s to notice a store's return, or a change of the partition map.
constexpr Duration kStoreAccessTimeout = 3s;
constexpr Duration kMaxCopyLag = 30s;

// A node stays ready while it can do part of its job. Its metrics show which part it cannot do.
struct HealthCheck {
  std::string_view metric_name;
  std::string_view state_label;  // Empty for a metric without one.
  bool is_zero_expected = false;
  std::string_view problem;
  std::vector<std::string> NodeStatus::*findings = &NodeStatus::problems;

  [[nodiscard]] bool is_violated_by(const service::MetricSample& sample) const {
    const auto state = sample.labels.find("state");
    return sample.name == metric_name && (sample.value == 0) != is_zero_expected &&
           (state == sample.labels.end() || state->second == state_label);
  }
};

constexpr auto kHealthChecks = std::to_array<HealthCheck>({
    {"sigedge_control_connected", "", false, "cannot reach etcd"},
    {"sigedge_last_reload_successful", "", false, "rejected a file at its last reload"},
    {"sigedge_state_writable", "", false, "cannot save files in its state_directory"},
    {"sigedge_address_hint_write_failing", "", true, "cannot save its phones' addresses"},
    {"sigedge_socket_buffers_capped", "", true,
     "has capped socket buffers; raise net.core.rmem_max and wmem_max, and restart it",
     &NodeStatus::warnings},
    {"sigedge_store_writable", "", false, "refuses writes"},
    {"sigedge_store_write_quorum", "", false, "refuses handshakes: it reaches no quorum of stores"},
    {"sigedge_gateway_core_reachable", "", false, "cannot reach the SIP core"},
    {"sigedge_gateway_core_nodes", "unreachable", true, "cannot reach a node of the SIP core"},
    {"sigedge_gateway_core_nodes", "silent", true, "gets no answer from a node of the SIP core"},
    {"sigedge_gateway_core_nodes", "refusing", true, "gets 503 from a node of the SIP core"},
});

void query_node(NodeStatus& status) {
  const Node& node = *status.node;
  status.readiness = check_readiness(node);
  if (!status.readiness || node.role == Role::kControl) return;
  const Result<service::MetricSamples> metrics = service::fetch_metrics(node.admin_address);
  if (!metrics) {
    status.readiness = metrics.error();
    return;
  }
  status.load = {&node, metrics->sum_values(service::kWorkerUsageMetric),
                 metrics->sum_values(service::kWorkerCapacityMetric)};
  for (const service::MetricSample& sample : metrics->samples) {
    if (sample.name == "sigedge_workers") status.counts["workers"] = std::llround(sample.value);
    if (sample.name == "sigedge_flows") status.counts["flows"] += std::llround(sample.value);
    if (sample.name == "sigedge_listener_connections")
      status.counts["connections"] += std::llround(sample.value);
    if (sample.name == "sigedge_store_records")
      status.counts["records"] += std::llround(sample.value);
    if (sample.name == "sigedge_store_copy_lag_seconds") status.copy_lag_s = sample.value;
    if (sample.name == service::kCellMapDigestMetric)
      status.cell_map_digest = std::llround(sample.value);
    for (const HealthCheck& check : kHealthChecks) {
      if (check.is_violated_by(sample)) (status.*check.findings).emplace_back(check.problem);
    }
  }
}

void query_nodes(std::vector<NodeStatus>& nodes, const std::function<void(NodeStatus&)>& query) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(nodes.size(), kMaxQueryThreadCount));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next_index++; index < nodes.size(); index = next_index++) {
        query(nodes[index]);
      }
    });
  }
}

// A NAT need not translate for this machine, so silence alone proves nothing.
void check_advertised_addresses(const Plan& plan, const net::TlsContext& tls_context,
                                NodeStatus& status) {
  const Node& proxy = *status.node;
  for (const SocketAddress& address : status.advertised_addresses) {
    if (!status.readiness || address == proxy.address) continue;
    const AddressOwner owner = identify_address_owner(tls_context, proxy, address);
    if (owner == AddressOwner::kProxy) continue;
    const SocketAddress local_address{proxy.address.ip, address.port};
    const auto other = std::ranges::find(plan.nodes, local_address, &Node::address);
    if (other != plan.nodes.end() && other->name != proxy.name) {
      status.problems.push_back(
          fmt::format("advertises {}, with the port of {}; it listens on port {}",
                      to_string(address), other->name, proxy.address.port));
    } else if (owner == AddressOwner::kOtherServer) {
      status.problems.push_back(
          fmt::format("advertises {}, where another server answers", to_string(address)));
    } else {
      status.warnings.push_back(fmt::format(
          "advertises {}, which accepts no handshake from this machine", to_string(address)));
    }
  }
}

// Asks each node again that was not ready at its planned admin address, and has registered another.
void follow_moved_nodes(const std::vector<control::NodeRecord>& records, ClusterStatus& status) {
  query_nodes(status.nodes, [&](NodeStatus& entry) {
    const auto record =
        std::ranges::find(records, entry.node->name, &control::NodeRecord::get_name);
    if (entry.readiness || record == records.end() || record->admin_address.ip.is_wildcard() ||
        record->admin_address == entry.node->admin_address) {
      return;
    }
    auto node = std::make_shared<Node>(*entry.node);
    entry.warnings.push_back(
        fmt::format("has admin address {}, but {} in the plan; update plan.json",
                    to_string(record->admin_address), to_string(node->admin_address)));
    node->admin_address = record->admin_address;
    node->address.ip = record->admin_address.ip;
    if (const auto* store = std::get_if<control::StoreRegistration>(&record->member))
      node->address = store->address;
    entry.node = (entry.moved_node = std::move(node)).get();
    query_node(entry);
  });
}

// A store outside the plan is reported with the partition map.
void add_unplanned_nodes(const Plan& plan, const std::vector<control::NodeRecord>& records,
                         ClusterStatus& status) {
  std::vector<NodeStatus> entries;
  for (const control::NodeRecord& record : records) {
    if (record.get_role() == Role::kStore || plan.find_node(record.get_name())) continue;
    const auto node = std::make_shared<const Node>(make_running_node(record, plan.get_cell_id()));
    entries.push_back({.node = node.get(), .moved_node = node});
  }
  query_nodes(entries, query_node);
  std::ranges::move(entries, std::back_inserter(status.nodes));
}

Result<> query_registrations(const Plan& plan, control::ControlAdmin& control,
                             ClusterStatus& status) {
  const auto records = control.read_nodes();
  if (!records) return records.error();
  follow_moved_nodes(*records, status);
  add_unplanned_nodes(plan, *records, status);
  for (NodeStatus& entry : status.nodes) {
    const auto record =
        std::ranges::find(*records, entry.node->name, &control::NodeRecord::get_name);
    if (record != records->end()) {
      entry.attributes["version"] = record->version;
      if (const auto* proxy = std::get_if<ProxyMember>(&record->member)) {
        entry.attributes["epoch"] = to_string(proxy->epoch);
        entry.advertised_addresses = proxy->addresses;
      }
    } else if (entry.readiness && entry.node->role != Role::kControl) {
      status.problems.push_back(entry.node->name + " is not registered in etcd");
    }
  }
  for (const control::NodeRecord& record : *records) {
    const Result<const Node*> node = plan.find_node(record.get_name());
    if (!node && record.get_role() != Role::kStore && is_planned_name(record.get_name())) {
      status.problems.push_back(
          fmt::format("{} is registered, but the plan lacks it; use the cluster's current plan",
                      record.get_name()));
    }
    // A registration outlives a crash by its lease. A store outside the map serves nobody.
    if (node && (*node)->is_spare && (*node)->role != Role::kStore && check_readiness(**node)) {
      status.problems.push_back(fmt::format(
          "{0} serves, but is a spare in the plan; run `sigedge add {0}` or `sigedge drain {0}`",
          (*node)->name));
    }
  }
  return {};
}

Result<> query_store_access(const Node& node) {
  const Result<service::MetricSamples> metrics = service::fetch_metrics(node.admin_address);
  if (!metrics) return make_error("does not answer: {}", metrics.error().message);
  for (const service::MetricSample& sample : metrics->samples) {
    if (sample.name == "sigedge_store_time_confirmed" && sample.value == 0)
      return Error{"has a cluster time that no majority of the stores confirms"};
  }
  const double store_count = metrics->sum_values("sigedge_unreachable_stores");
  const double partition_count = metrics->sum_values("sigedge_unwritable_partitions");
  if (store_count == 0 && partition_count == 0) return {};
  return make_error("cannot reach {} of the stores, and cannot write {} of {} partitions",
                    store_count, partition_count, kPartitionCount);
}

// Requires that every store is ready.
void check_store_access(NodeStatus& status) {
  const Node& node = *status.node;
  if ((node.role != Role::kProxy && node.role != Role::kStore) || !status.readiness) return;
  Result<> access;
  if (!poll_until_success([&] { return access = query_store_access(node); }, kStoreAccessTimeout))
    status.problems.push_back(access.error().message);
}

void check_store_maps(const PartitionMap& etcd_map, const store::StoreMaps& store_maps,
                      const StoreList* store_list, ClusterStatus& status) {
  for (const auto& [name, map] : store_maps) {
    if (!map || (map->version <= etcd_map.version && !have_map_conflict(*map, etcd_map))) continue;
    status.problems.push_back(fmt::format(
        "{} has a partition map {} that etcd's map {} is not derived from; run `sigedge cluster "
        "init`",
        name, map->version, etcd_map.version));
  }
  if (store_list != nullptr && etcd_map.version < store_list->version) {
    status.problems.push_back(
        fmt::format("etcd has partition map {}, expected at least {}; run `sigedge cluster init`",
                    etcd_map.version, store_list->version));
  }
}

Result<> query_partition_map(const Plan& plan, control::ControlAdmin& control,
                             ClusterStatus& status) {
  std::vector<StoreNode> stores;
  for (const NodeStatus& entry : status.nodes) {
    if (entry.node->role == Role::kStore && entry.readiness)
      stores.push_back(make_store_node(*entry.node));
  }
  // Every map reaches etcd before a store, so one that is read later is at least as new.
  const store::StoreMaps store_maps = store::fetch_store_maps(control.get_tls_context(), stores);
  const Result<std::optional<PartitionMap>> map = control.read_partition_map();
  if (!map) return map.error();
  if (!*map) return Error{"etcd has no partition map; run `sigedge cluster init`"};
  check_store_maps(**map, store_maps, control.get_store_list().get(), status);
  status.remaining_move_count = count_remaining_moves(**map);
  status.zone_dependent_partition_count = count_zone_dependent_partitions(**map);
  for (const StoreNode& store : (*map)->nodes) {
    const Result<const Node*> node = plan.find_node(store.name);
    // No command removes a node from a plan.
    if (!node) {
      return make_error(
          "the partition map has {}, which the plan lacks; use the cluster's current plan",
          store.name);
    }
    if (!(*node)->is_spare) continue;
    status.problems.push_back(fmt::format(
        "the replicas on {0} are missing; run `sigedge add store` and `sigedge drain {0} --lost`",
        store.name));
  }
  NodeSet ready_stores;
  for (const NodeStatus& entry : status.nodes) {
    const Node& node = *entry.node;
    const std::optional<NodeIndex> index = (*map)->find_node(node.name);
    if (!index && node.role == Role::kStore && entry.readiness) {
      status.problems.push_back(fmt::format(
          "the partition map lacks {0}; run `sigedge add {0}` or `sigedge drain {0}`", node.name));
    }
    if (!index) continue;
    if (const SocketAddress& address = (*map)->nodes[*index].address;
        address != make_store_node(node).address &&
        control.get_tls_context()->resolve_peer_address(node.name, address) != node.address) {
      status.problems.push_back(fmt::format(
          "the partition map has {0} at {1}, and the plan at {2}; run `sigedge add {0}`", node.name,
          to_string(address), to_string(node.address)));
    } else if (entry.readiness) {
      ready_stores.set(*index);
    }
  }
  if (ready_stores.count() == (*map)->nodes.size()) query_nodes(status.nodes, check_store_access);
  const auto unavailable_count = std::ranges::count_if(
      (*map)->partitions,
      [&](const Partition& partition) { return !partition.is_quorum(ready_stores); });
  if (unavailable_count == 0) return {};
  return make_error("{} of {} partitions have no write quorum of ready stores", unavailable_count,
                    kPartitionCount);
}

Result<> query_nodes_and_etcd(const Plan& plan, ClusterStatus& status) {
  auto node_queries =
      std::async(std::launch::async, [&] { query_nodes(status.nodes, query_node); });
  Result<AdminConnection> admin = open_admin_connection(plan);
  Result<> answered = admin ? check_cell_answers(plan, *admin) : admin.error();
  node_queries.get();
  if (!answered) return answered;
  if (Result<> result = query_registrations(plan, admin->control, status); !result) return result;
  query_nodes(status.nodes, [&](NodeStatus& entry) {
    check_advertised_addresses(plan, *admin->tls_context, entry);
  });
  return query_partition_map(plan, admin->control, status);
}

void check_redundancy(const Plan& plan, ClusterStatus& status) {
  const std::size_t member_count = plan.get_addresses(Role::kControl).size();
  const std::size_t expected_count = std::min<std::size_t>(plan.options.control_count, 3);
  if (member_count < expected_count) {
    status.problems.push_back(fmt::format("etcd has {} of {} members; run `sigedge add control`",
                                          member_count, expected_count));
  }
  for (const Role role : {Role::kProxy, Role::kGateway}) {
    if (std::ranges::any_of(status.nodes,
                            [&](const NodeStatus& entry) { return entry.node->role == role; }))
      continue;
    status.problems.push_back(
        fmt::format("the plan has no active {0}; run `sigedge add {0}`", to_string(role)));
  }
  if (status.zone_dependent_partition_count > 0) {
    status.warnings.push_back(fmt::format("{} partitions have two replicas in one zone",
                                          status.zone_dependent_partition_count));
  }
  if (!plan.options.hosts.empty()) {
    std::ranges::move(find_single_points_of_failure(plan), std::back_inserter(status.warnings));
  }
  std::vector<WorkerLoad> loads;
  for (const NodeStatus& entry : status.nodes) {
    if (entry.load.node != nullptr) loads.push_back(entry.load);
  }
  for (const Role role : {Role::kProxy, Role::kGateway, Role::kListener}) {
    std::ranges::move(find_capacity_shortages(role, loads), std::back_inserter(status.warnings));
  }
}

void check_cell(const Plan& plan, std::optional<std::uint32_t> cell_map_digest,
                ClusterStatus& status) {
  const CellOptions& cell = plan.get_cell(plan.get_cell_id());
  std::vector<std::string> outdated_names;
  for (const NodeStatus& entry : status.nodes) {
    if (cell.partner && !cell.is_joining)
      status.copy_lag_s = std::max(status.copy_lag_s, entry.copy_lag_s);
    if (cell_map_digest && entry.cell_map_digest && entry.cell_map_digest != cell_map_digest)
      outdated_names.push_back(entry.node->name);
  }
  if (!outdated_names.empty()) {
    status.warnings.push_back(
        fmt::format("another cells.toml than the plan's is in force in {}; distribute it",
                    fmt::join(outdated_names, ", ")));
  }
  if (status.copy_lag_s > kMaxCopyLag / 1.0s) {
    status.warnings.push_back(fmt::format("{} may lack the flows of the last {:.0f} s",
                                          plan.get_cell(*cell.partner).name, *status.copy_lag_s));
  }
  if (cell.is_joining)
    status.problems.push_back(
        fmt::format("it has not joined; run `sigedge cell add {}`", cell.name));
}

}  // namespace

ClusterStatus query_cluster(const Plan& plan, std::optional<std::uint32_t> cell_map_digest) {
  ClusterStatus status;
  for (const Node& node : plan.nodes) {
    if (!node.is_spare) status.nodes.push_back({.node = &node});
  }
  for (const std::string& name : list_unsigned_exclusions(plan)) {
    status.problems.push_back(
        fmt::format("the exclusion of {0} is unfinished; repeat `sigedge exclude {0}`", name));
  }
  const Result<> control_result = query_nodes_and_etcd(plan, status);
  for (const NodeStatus& entry : status.nodes) {
    const std::string prefix = entry.node->name + " ";
    if (!entry.readiness) status.problems.push_back(prefix + "is not ready");
    for (const std::string& text : entry.problems) status.problems.push_back(prefix + text);
    for (const std::string& text : entry.warnings) status.warnings.push_back(prefix + text);
  }
  if (!control_result) status.problems.push_back(control_result.error().message);
  check_redundancy(plan, status);
  if (plan.has_cells()) check_cell(plan, cell_map_digest, status);
  return status;
}

}  // namespace sigedge::cluster
