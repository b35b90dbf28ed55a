#include "cluster/operations/cell_changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cluster/operations/cell_tasks.h"
#include "cluster/operations/cluster_status.h"
#include "cluster/operations/initial_map.h"
#include "cluster/operations/polling.h"
#include "cluster/operations/record_distribution.h"
#include "cluster/operations/supervisor.h"
#include "cluster/plan/cell_files.h"
#include "cluster/plan/certificates.h"
#include "cluster/plan/config_edits.h"
#include "cluster/plan/core_files.h"
#include "cluster/plan/layout.h"
#include "net/clock.h"
#include "service/cell_map_file.h"
#include "service/key_ring_file.h"

namespace sigedge::cluster {
namespace {

constexpr Duration kFlowCountInterval = 1s;

Result<> check_key_ids(const Plan& plan) {
  const std::string path = plan.get_cell_key_ring_path(CellId{});
  const Result<service::KeyRingFile> ring = service::read_key_ring_file(path);
  if (!ring) return ring.error();
  if (ring->get_highest_key_id() < kKeyIdsPerCell) return {};
  return make_error("{} has had key ID {}, expected IDs below {} for cell 0", path,
                    ring->get_highest_key_id(), kKeyIdsPerCell);
}

// An etcd member that has not restarted since convert_to_cell() admits every certificate of the
// node authority. This offers it one that belongs to no cell.
Result<> check_etcd_constraint(const Plan& plan) {
  if (!std::filesystem::exists(plan.get_credential_path("node-ca.key"))) return {};
  const Result<Authority> authority = Authority::load(plan.get_credential_path("node-ca"));
  if (!authority) return authority.error();
  const Result<Credential> credential = authority->issue_credential(
      {.common_name = "sigedge-check", .uri = "sip:check", .lifetime = 1min});
  if (!credential) return credential.error();
  const auto context =
      net::TlsContext::parse({credential->certificate_pem, credential->private_key_pem,
                              authority->get_credential().certificate_pem});
  if (!context) return context.error();
  for (const Node& node : plan.nodes) {
    if (node.role != Role::kControl || node.is_spare) continue;
    if (!control::ControlAdmin({.endpoints = {node.address}}, *context).has_partition_map())
      continue;
    return make_error(
        "{} would admit the nodes of other cells; export its host's files, and restart it",
        node.name);
  }
  return {};
}

// A node that has not restarted since convert_to_cell() can have a certificate without its cell, or
// a release that ignores those of others.
Result<> check_nodes_converted(const Plan& plan) {
  const Plan cell_plan = plan.select_cell(CellId{});
  const std::uint32_t default_digest = service::compute_cell_map_digest(CellMap());
  for (const NodeStatus& entry : query_cluster(cell_plan).nodes) {
    if (entry.readiness && entry.node->role != Role::kControl &&
        entry.cell_map_digest.value_or(default_digest) == default_digest)
      return make_error("{} has no cell map; export its host's files, and restart it",
                        entry.node->name);
  }
  return check_etcd_constraint(cell_plan);
}

Result<> append_cell(Plan& plan, const NewCell& new_cell) {
  const auto cell_id = static_cast<CellId>(plan.options.cells.size());
  CellOptions& cell = plan.options.cells.emplace_back(new_cell.cell);
  cell.id = cell_id;
  cell.is_joining = true;
  if (cell.core_addresses.empty())
    cell.core_addresses = plan.get_core_addresses(cell.partner.value_or(CellId{}));
  if (new_cell.hosts.empty() != plan.options.hosts.empty()) {
    return Error{plan.options.hosts.empty() ? "--hosts is given, expected none for a local cluster"
                                            : "--hosts is missing, expected the new cell's hosts"};
  }
  for (Host host : new_cell.hosts) {
    host.cell_id = cell_id;
    plan.options.hosts.push_back(std::move(host));
  }
  if (Result<> valid = validate_hosts(plan.options); !valid) return valid;
  PlanOptions counts = plan.options;
  for (const auto& [role, options] :
       {std::pair(Role::kProxy, &counts.proxies), std::pair(Role::kStore, &counts.stores),
        std::pair(Role::kGateway, &counts.gateways),
        std::pair(Role::kListener, &counts.listeners)}) {
    options->spare_count = 0;
    if (new_cell.node_counts.contains(role)) options->count = new_cell.node_counts.at(role);
  }
  if (Result<> added = append_cell_nodes(plan, cell_id, counts); !added) return added;
  merge_core_pools(plan);
  resolve_dns_names(plan);
  // The map must also be valid with the weight and the partner that join_cell() puts in force.
  Plan joined_plan = plan;
  for (CellOptions& other : joined_plan.options.cells) other.is_joining = false;
  const Result<CellMap> map = make_cell_map(joined_plan);
  return map ? Result<>() : map.error();
}

Result<> write_cell_files(const Plan& plan, CellId cell_id,
                          const std::function<void(const std::string&)>& report_differing_key) {
  // An interrupted call leaves a ring that no node has loaded.
  const std::filesystem::path ring_path = plan.get_cell_key_ring_path(cell_id);
  Result<> result =
      std::filesystem::exists(ring_path) ? Result<>() : create_key_ring(ring_path, cell_id);
  if (result) result = write_etcd_authority(plan, cell_id);
  std::set<std::string> differing_keys;
  for (const Node& node : plan.nodes) {
    if (!result || node.cell_id != cell_id) continue;
    result = write_new_node_files(plan, node);
    if (result && node.role == Role::kGateway) result = append_core_gateway(plan, node);
    if (!result || node.role == Role::kControl) continue;
    const auto keys = inherit_config_edits(plan, node);
    if (!keys) return keys.error();
    differing_keys.insert(keys->begin(), keys->end());
  }
  std::ranges::for_each(differing_keys, report_differing_key);
  return result;
}

// Gives `cell_id` the records of every cell that answers.
Result<> confirm_cell_records(const Plan& plan, CellId cell_id) {
  // Another copy of the plan can have revoked a phone that this copy lacks.
  fetch_records(plan);
  return join_cell_errors(plan, distribute_records(plan.select_cell(cell_id), {}, {}));
}

Result<std::uint64_t> count_cell_phones(const Plan& plan, CellId cell_id) {
  const Plan cell_plan = plan.select_cell(cell_id);
  std::uint64_t count = 0;
  for (NodeStatus& entry : query_cluster(cell_plan).nodes) {
    if (entry.node->role != Role::kProxy && entry.node->role != Role::kListener) continue;
    if (!entry.readiness)
      return make_error("{} is not ready: {}", entry.node->name, entry.readiness.error().message);
    count += entry.counts["flows"] + entry.counts["connections"];
  }
  return count;
}

Result<> check_cell_removable(const Plan& plan, CellId cell_id, bool is_lost) {
  const CellOptions& cell = plan.get_cell(cell_id);
  if (plan.list_cell_ids().size() == 1)
    return make_error("cannot remove {}: it is the only cell", cell.name);
  const auto guest = std::ranges::find(plan.options.cells, cell_id, &CellOptions::partner);
  if (guest != plan.options.cells.end()) {
    return make_error(
        "cannot remove {0}: it is the partner of {1}; run `sigedge cell set {1} --partner NAME`",
        cell.name, guest->name);
  }
  if (cell.is_joining) return {};
  if (is_lost) {
    const Plan cell_plan = plan.select_cell(cell_id);
    for (const NodeStatus& entry : query_cluster(cell_plan).nodes) {
      if (entry.readiness) return check_node_lost(*entry.node);
    }
    return {};
  }
  if (cell.weight != 0)
    return make_error("cannot remove {0}: its weight is {1}; run `sigedge cell drain {0}`",
                      cell.name, cell.weight);
  const Result<std::uint64_t> count = count_cell_phones(plan, cell_id);
  if (!count)
    return make_error("cannot remove {}: {}; use --lost if the cell is destroyed", cell.name,
                      count.error().message);
  if (*count == 0) return {};
  return make_error(
      "cannot remove {0}: it still has {1} routes and connections of phones; run `sigedge cell "
      "drain {0}`",
      cell.name, *count);
}

}  // namespace

Result<> convert_to_cell(Plan& plan, const std::string& name, const std::string& region) {
  const Result<> converted = update_plan(plan, [&]() -> Result<> {
    if (plan.options.cells.size() == 1 && plan.get_cell({}).name == name &&
        plan.get_cell({}).region == region)
      return {};
    if (plan.has_cells())
      return Error{"the plan already has cells; run `sigedge cell add` for another"};
    if (!plan.admin_public_key)
      return Error{"the plan has no admin_public_key; run `sigedge cluster upgrade` first"};
    plan.options.cells = {{.name = name,
                           .region = region,
                           .core_addresses = plan.options.core_addresses,
                           .initial_store_count = plan.options.stores.count}};
    Result<> result = check_key_ids(plan);
    if (result) result = assign_cell_addresses(plan);
    // No node's file may name a map that does not exist.
    if (result) result = write_cell_map(plan);
    if (result) result = write_etcd_authority(plan, CellId{});
    for (const Node& node : plan.nodes) {
      if (result && node.role != Role::kControl) result = update_cell_settings(plan, node);
    }
    return result;
  });
  return converted ? certify_node_cells(plan) : converted;
}

Result<CellId> plan_new_cell(Plan& plan, const NewCell& new_cell,
                             const std::function<void(const std::string&)>& report_differing_key) {
  if (!plan.has_cells()) return Error{"the plan has no cells; run `sigedge cell init` first"};
  if (plan.options.cells.size() == 1) {
    if (Result<> checked = check_nodes_converted(plan); !checked) return checked.error();
  }
  // `cluster up` gives the new cell the plan's records as soon as it has started it.
  fetch_records(plan);
  const Result<> result = update_plan(plan, [&] {
    if (Result<> checked = check_plan_has_all_cells(plan); !checked) return checked;
    const std::size_t core_count = plan.options.core_addresses.size();
    Result<> written = append_cell(plan, new_cell);
    if (written && plan.options.core_addresses.size() > core_count)
      written = extend_core_pool(plan, core_count);
    return written ? write_cell_files(plan, plan.options.cells.back().id, report_differing_key)
                   : written;
  });
  if (!result) return result.error();
  return plan.options.cells.back().id;
}

Result<> join_cell(Plan& plan, CellId cell_id, const OperationOptions& options) {
  const Plan cell_plan = plan.select_cell(cell_id);
  options.report_progress("Waiting for the nodes of " + plan.get_cell(cell_id).name);
  Result<> result = poll_until_success([&] { return publish_initial_partition_map(cell_plan); },
                                       options.timeout, options.is_cancelled);
  for (const Node& node : cell_plan.nodes) {
    if (!result || node.is_spare) continue;
    result = poll_until_success([&] { return check_readiness(node); }, options.timeout,
                                options.is_cancelled);
    if (!result) return make_error("{} is not ready: {}", node.name, result.error().message);
  }
  if (result) result = confirm_cell_records(plan, cell_id);
  if (const auto partner = plan.get_cell(cell_id).partner; result && partner)
    result = confirm_cell_records(plan, *partner);
  if (!result) return result;
  return update_plan(plan, [&] {
    plan.get_cell(cell_id).is_joining = false;
    return Result<>();
  });
}

Result<> set_cell_weight(Plan& plan, CellId cell_id, std::uint16_t weight) {
  return update_plan(plan, [&] {
    plan.get_cell(cell_id).weight = weight;
    return Result<>();
  });
}

Result<> set_cell_partner(Plan& plan, CellId cell_id, std::optional<CellId> partner) {
  if (partner && plan.get_cell(*partner).is_joining)
    return make_error("{0} has not joined; run `sigedge cell add {0}`",
                      plan.get_cell(*partner).name);
  if (Result<> confirmed = partner ? confirm_cell_records(plan, *partner) : Result<>(); !confirmed)
    return make_error("the partner must have every revocation: {}", confirmed.error().message);
  return update_plan(plan, [&] {
    plan.get_cell(cell_id).partner = partner;
    return Result<>();
  });
}

Result<> wait_for_empty_cell(const Plan& plan, CellId cell_id, const OperationOptions& options) {
  std::uint64_t min_count = UINT64_MAX;
  MonotonicTime deadline = net::read_monotonic_time() + options.timeout;
  while (true) {
    const Result<std::uint64_t> count = count_cell_phones(plan, cell_id);
    if (count && *count == 0) return {};
    if (count && *count < min_count) {
      min_count = *count;
      deadline = net::read_monotonic_time() + options.timeout;
      options.report_progress(fmt::format("Routes and connections remaining: {}", min_count));
    }
    if (net::read_monotonic_time() >= deadline || options.is_cancelled()) {
      return make_error("{}; the drain continues, so repeat the command to follow it",
                        count ? fmt::format("no phone has left for {} s", options.timeout / 1.0s)
                              : count.error().message);
    }
    std::this_thread::sleep_for(kFlowCountInterval);
  }
}

Result<> remove_cell(Plan& plan, CellId cell_id, bool is_lost) {
  if (Result<> checked = check_cell_removable(plan, cell_id, is_lost); !checked) return checked;
  return update_plan(plan, [&] {
    CellOptions& cell = plan.get_cell(cell_id);
    cell.is_removed = true;
    cell.partner.reset();
    for (Node& node : plan.nodes) node.is_spare = node.is_spare || node.cell_id == cell_id;
    return Result<>();
  });
}

}  // namespace sigedge::cluster
