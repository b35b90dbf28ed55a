#include "cluster/operations/operations.h"

#include "cluster/operations/exclusion.h"
#include "cluster/operations/polling.h"
#include "cluster/operations/running_nodes.h"
#include "cluster/operations/supervisor.h"
#include "cluster/plan/plan_file.h"
#include "net/clock.h"
#include "net/closed_port.h"
#include "service/admin_client.h"
#include "store/client/map_query.h"
#include "store/client/rebalance.h"

namespace sigedge::cluster {
namespace {

// A process removes its registration shortly before it exits.
constexpr Duration kProcessExitTimeout = 15s;

// Empty for a node that is not registered.
using OptionalLease = std::optional<control::LeaseId>;

Result<service::HttpResponse> fetch_readiness(const Node& node) {
  return service::fetch_http(node.admin_address, "/ready", 2s, node.name);
}

Result<> wait_for_lease_change(control::ControlAdmin& control, const Node& node,
                               OptionalLease previous_lease, const OperationOptions& options) {
  return poll_until_success(
      [&]() -> Result<> {
        const Result<OptionalLease> lease = control.find_node_lease(node.role, node.name);
        if (!lease) return lease.error();
        if (*lease != previous_lease) return {};
        return make_error("{} is {} registered", node.name, previous_lease ? "still" : "not");
      },
      options.timeout, options.is_cancelled);
}

// A node that cannot reach etcd has no registration either, so only its host or the operator can
// show this.
Result<> check_process_stopped(const Node& node, const OperationOptions& options) {
  if (fetch_readiness(node))
    return make_error(
        "{} is running, but is not registered in etcd; restore its connection to etcd or stop it",
        node.name);
  if (options.is_stopped) return {};
  const Result<> closed = net::check_port_closed(node.admin_address);
  if (closed) return {};
  return make_error(
      "{} may be running: {}; use --stopped if you know that it is not, or --lost if its host is "
      "gone",
      node.name, closed.error().message);
}

// A container's address ends with its process, and another machine's reset proves nothing.
Result<> check_drained_process_stopped(control::ControlAdmin& control, const Node& node,
                                       const OperationOptions& options) {
  const Result<bool> has_marker = control.has_exit_marker(node.role, node.name);
  if (!has_marker || !*has_marker) return check_process_stopped(node, options);
  if (!fetch_readiness(node)) return {};
  return make_error("{} has drained, but its process is still running", node.name);
}

// add_store() would take a new store with a known name for a change of that store's address.
Result<> check_store_name_unused(control::ControlAdmin& control, const Node& node) {
  const Result<std::optional<PartitionMap>> map = control.read_partition_map();
  if (!map) return map.error();
  const std::optional<NodeIndex> index = *map ? (*map)->find_node(node.name) : std::nullopt;
  if (!index || (*map)->nodes[*index].address == make_store_node(node).address) return {};
  return make_error(
      "the cluster has another {} at {}, so this plan is outdated; stop the new process", node.name,
      to_string((*map)->nodes[*index].address));
}

Result<> record_map_entry(Plan plan, const std::string& name) {
  return update_plan(plan, [&]() -> Result<> {
    for (Node& node : plan.nodes) node.has_entered_map = node.has_entered_map || node.name == name;
    return {};
  });
}

Result<> wait_for_moves(control::ControlAdmin& control, const OperationOptions& options) {
  return store::wait_for_rebalance(
      control, options.timeout,
      [&](std::size_t move_count) {
        options.report_progress(fmt::format("Partition moves remaining: {}", move_count));
      },
      options.is_cancelled);
}

Result<> remove_partitions(control::ControlAdmin& control, const Plan& plan, const Node& node,
                           const OperationOptions& options) {
  const Result<bool> has_map = control.has_partition_map();
  if (!has_map) return has_map.error();
  if (!*has_map && options.is_lost) {
    // `sigedge cluster init` then computes a map without the store.
    const store::StoreMaps maps =
        store::fetch_store_maps(control.get_tls_context(), list_active_stores(plan));
    const auto lacks_map = [](const auto& entry) { return entry.second == nullptr; };
    if (maps.size() >= kQuorumSize && std::ranges::all_of(maps, lacks_map)) return {};
  }
  const Result<> removed = store::remove_store(
      control, node.name, options.is_lost ? StoreState::kLost : StoreState::kDraining);
  if (Result<> moved = removed ? wait_for_moves(control, options) : removed; !moved) return moved;
  const Result<std::optional<PartitionMap>> map = control.read_partition_map();
  if (!map) return map.error();
  if (!*map || !(*map)->find_node(node.name)) return {};
  return make_error(
      "{} is still in the partition map, as after `sigedge add` has cancelled its drain",
      node.name);
}

// A registration outlives a crash by its lease, so only a node's own answer counts. Of concurrent
// drains, each sees the claims of the earlier ones.
Result<> claim_node_unless_last(control::ControlAdmin& control, const Plan& plan,
                                const Node& node) {
  const Result<std::vector<std::string>> claimed_names = control.claim_drain(node.role, node.name);
  if (!claimed_names) return claimed_names.error();
  const auto will_serve = [&](const Node& other) {
    return other.role == node.role && other.name != node.name && !other.is_spare &&
           std::ranges::count(*claimed_names, other.name) == 0 && check_readiness(other);
  };
  if (std::ranges::any_of(plan.nodes, will_serve)) return {};
  const Result<std::vector<control::NodeRecord>> records = control.read_nodes();
  if (records && std::ranges::any_of(*records, [&](const control::NodeRecord& record) {
        return !plan.find_node(record.get_name()) &&
               will_serve(make_running_node(record, node.cell_id));
      }))
    return {};
  if (Result<> released = control.release_drain_claim(node.role, node.name); !released)
    return released;
  return make_error("cannot drain {0}: it is the only {1} that is ready and not draining",
                    node.name, to_string(node.role));
}

// Returns the lease of `node`, or nothing if its process has stopped.
Result<OptionalLease> wait_for_lease_or_exit(control::ControlAdmin& control, const Node& node,
                                             bool is_drain_requested,
                                             const OperationOptions& options) {
  Result<OptionalLease> lease = OptionalLease();
  const Result<> result = poll_until_success(
      [&]() -> Result<> {
        lease = control.find_node_lease(node.role, node.name);
        if (!lease) return lease.error();
        if (*lease || options.is_lost) return {};
        return is_drain_requested ? check_drained_process_stopped(control, node, options)
                                  : check_process_stopped(node, options);
      },
      std::min(options.timeout, kProcessExitTimeout), options.is_cancelled);
  return result ? lease : result.error();
}

// Requests the drain of the process with `lease`, and waits until that registration has ended.
Result<> drain_process(control::ControlAdmin& control, const Plan& plan, const Node& node,
                       control::LeaseId lease, const OperationOptions& options) {
  Result<> result = claim_node_unless_last(control, plan, node);
  if (result) {
    options.report_progress("Draining " + node.name);
    result = control.request_drain(node.role, node.name);
  }
  if (result) return wait_for_lease_change(control, node, lease, options);
  // Both writes fail if the registration ends before them.
  const Result<OptionalLease> current_lease = control.find_node_lease(node.role, node.name);
  return current_lease && *current_lease != lease ? Result<>() : result;
}

}  // namespace

Result<> check_node_name_unused(const Plan& plan, const Node& node) {
  if (node.role == Role::kControl ||
      !std::filesystem::exists(get_initialized_path(plan, node.cell_id)))
    return {};
  Result<AdminConnection> admin = open_admin_connection(plan.select_cell(node.cell_id));
  if (!admin) return {};
  const Result<std::vector<control::NodeRecord>> records = admin->control.read_nodes();
  if (!records) return {};
  for (const control::NodeRecord& record : *records) {
    const SocketAddress& address = record.admin_address;
    const bool has_same_ip = address.ip.is_wildcard() || address.ip == node.admin_address.ip;
    if (record.get_name() != node.name || (has_same_ip && address.port == node.admin_address.port))
      continue;
    return make_error(
        "the cluster has another {} with admin address {}, so this plan is outdated; use the "
        "current plan, repeat that node's `add` command, or stop that node",
        node.name, to_string(address));
  }
  return {};
}

Result<> join_node(const Plan& plan, const Node& node, const OperationOptions& options) {
  options.report_progress(fmt::format("Waiting for {} on host {}", node.name, node.host_name));
  Result<> result;
  if (node.role == Role::kStore) {
    Result<AdminConnection> admin = open_admin_connection(plan.select_cell(node.cell_id));
    if (!admin) return admin.error();
    result = wait_for_lease_change(admin->control, node, /*previous_lease=*/{}, options);
    const bool is_new = node.is_joining && !node.has_entered_map;
    if (result && is_new) result = check_store_name_unused(admin->control, node);
    if (result) result = store::add_store(admin->control, make_store_node(node));
    if (result && is_new) result = record_map_entry(plan, node.name);
    if (result) result = remove_excluded_stores(plan, admin->control);
    if (result) result = wait_for_moves(admin->control, options);
  }
  if (result)
    result = poll_until_success([&] { return check_readiness(node); }, options.timeout,
                                options.is_cancelled);
  if (result) options.report_progress(node.name + " is ready");
  return result;
}

Result<> check_node_lost(const Node& node) {
  if (node.is_excluded || !fetch_readiness(node)) return {};
  return make_error("cannot declare {} lost: it is running, expected a destroyed node", node.name);
}

Result<> drain_node(const Plan& whole_plan, const Node& node, const OperationOptions& options) {
  const Plan plan = whole_plan.select_cell(node.cell_id);
  if (node.role == Role::kControl) {
    return make_error("node is {}, expected a proxy, store, gateway or listener", node.name);
  }
  if (Result<> lost = options.is_lost ? check_node_lost(node) : Result<>(); !lost) return lost;
  Result<AdminConnection> admin = open_admin_connection(plan);
  if (!admin) return admin.error();
  control::ControlAdmin& control = admin->control;
  if (node.role == Role::kStore) {
    if (Result<> removed = remove_partitions(control, plan, node, options); !removed)
      return removed;
  }

  if (node.is_excluded) {
    options.report_progress(node.name + " is excluded");
    return {};
  }
  const MonotonicTime deadline = net::read_monotonic_time() + options.timeout;
  // A process that restarts, or registers again, ignores the request for the previous lease.
  for (std::size_t request_count = 0;; ++request_count) {
    const Result<OptionalLease> lease =
        wait_for_lease_or_exit(control, node, request_count != 0, options);
    if (!lease) return lease.error();
    if (!*lease || options.is_lost) {
      options.report_progress(node.name +
                              (request_count != 0 ? " has drained" : " is not running"));
      return {};
    }
    if (request_count != 0 && (net::read_monotonic_time() >= deadline || options.is_cancelled()))
      return make_error("{} is still registered after {} drain requests", node.name, request_count);
    if (Result<> drained = drain_process(control, plan, node, **lease, options); !drained)
      return drained;
  }
}

}  // namespace sigedge::cluster
