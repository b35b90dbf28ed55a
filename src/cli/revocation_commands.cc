#include "cli/revocation_commands.h"

#include <fmt/format.h>

#include <set>

#include "cli/cluster_commands.h"
#include "cli/flow_commands.h"
#include "cli/revocation_list.h"
#include "cli/supervision.h"
#include "cli/table.h"
#include "cluster/operations/cell_tasks.h"
#include "cluster/operations/exclusion.h"
#include "cluster/operations/record_distribution.h"
#include "net/clock.h"
#include "store/client/rebalance.h"

namespace sigedge::cli {
namespace {

void print_confirmation(const cluster::Plan& plan, const cluster::Confirmation& confirmation) {
  if (!confirmation.etcd_result) {
    fmt::print(stderr, "Warning: {}\n",
               plan.label_text(plan.get_cell_id(), "the nodes were updated without etcd: " +
                                                       confirmation.etcd_result.error().message));
  }
  if (!confirmation.stopped_names.empty()) {
    fmt::print("Not running, and applying this when they start: {}\n",
               fmt::join(confirmation.stopped_names, ", "));
  }
}

// A partner serves a cell's phones when that cell is silent, so it is part of the cell's
// confirmation.
Result<> report_confirmations(const cluster::Plan& plan,
                              const cluster::CellConfirmations& confirmations) {
  if (!plan.has_cells()) return cluster::join_cell_errors(plan, confirmations);
  Table table = {{"CELL", "STATE"}};
  for (const auto& [cell_id, confirmation] : confirmations) {
    const cluster::CellOptions& cell = plan.get_cell(cell_id);
    std::string state = confirmation ? "confirmed" : "not confirmed";
    if (confirmation && cell.partner && !confirmations.at(*cell.partner))
      state = fmt::format("applied, but not confirmed by its partner {}",
                          plan.get_cell(*cell.partner).name);
    table.push_back({cell.name, state});
  }
  print_table(table);
  return cluster::join_cell_errors(plan, confirmations);
}

// Returns a time by which both this machine and the cluster say that certificates have expired.
ClusterTime find_expiry_cutoff(cluster::AdminConnection& admin) {
  constexpr Duration kMargin = 24h;  // For the clocks of proxies, and bindings in the core.
  const ClusterTime cutoff = net::read_wall_time() - kMargin;
  bool has_expired_entry = false;
  for (const Revocations::Bucket& bucket : admin.control.get_records().get_revocations().buckets) {
    for (const auto& batch : bucket)
      has_expired_entry |= ClusterTime(batch->min_expiry_s * 1s) <= cutoff;
  }
  if (!has_expired_entry || !admin.control.is_connected()) return {};
  const Result<ClusterTime> now = cluster::read_cluster_time(admin, /*timeout=*/500ms);
  return now ? std::min(cutoff, *now - kMargin) : ClusterTime();
}

// Applies `changes`, and waits until the nodes confirm them.
Result<> apply_changes(const cluster::Plan& plan,
                       const std::vector<control::RevocationChange>& changes,
                       const cluster::ConfirmationOptions& options) {
  const bool is_revocation = changes.front().revoked_until == ClusterTime::max();
  const auto write_change = [&](cluster::AdminConnection& admin) {
    return admin.control.write_revocations(changes, find_expiry_cutoff(admin));
  };
  const auto finish_cell = [&](const cluster::Plan& cell_plan, cluster::AdminConnection& admin,
                               const cluster::Confirmation& confirmation) -> Result<> {
    print_confirmation(cell_plan, confirmation);
    if (confirmation.etcd_result) std::ignore = admin.control.delete_legacy_records();
    // A starting store can read three of etcd and the zones. If two of those lack a revocation, the
    // third is its only copy. The loss of a restoration admits nobody.
    if (!is_revocation || confirmation.etcd_result || !confirmation.has_stopped_store) return {};
    return Error{
        "every running node enforces the revocation, but it is not confirmed by etcd or the "
        "stopped "
        "stores, so one restored disk could undo it; start either of them, and repeat this "
        "command"};
  };
  return report_confirmations(
      plan, cluster::distribute_records(plan, {!is_revocation, write_change, changes, finish_cell},
                                        options));
}

struct CellState {
  cluster::AdminConnection admin;
  ClusterTime time;
};

Result<CellState> read_cell_state(const cluster::Plan& plan) {
  Result<cluster::AdminConnection> admin = cluster::open_admin_connection(plan);
  if (!admin) return admin.error();
  if (const Result<> result = admin->control.read_records(); !result) return result.error();
  const Result<ClusterTime> time = cluster::read_cluster_time(*admin);
  if (!time) return time.error();
  return CellState{*std::move(admin), *time};
}

// A restoration invalidates every earlier flow, so it applies only to what is revoked. Its date is
// the latest of the cells' times. Returns how far the slowest cell's time is behind that.
Result<Duration> date_restoration(const cluster::Plan& plan, const RevocationArguments& arguments,
                                  std::vector<control::RevocationChange>& changes) {
  auto cells = cluster::run_in_cells(plan, read_cell_state);
  if (const Result<> read = cluster::join_cell_errors(plan, cells); !read) return read.error();
  ClusterTime min_time = ClusterTime::max();
  ClusterTime now;
  for (const auto& [cell_id, cell] : cells) {
    min_time = std::min(min_time, cell->time);
    now = std::max(now, cell->time);
  }
  std::erase_if(changes, [&](const control::RevocationChange& change) {
    return std::ranges::none_of(cells, [&](const auto& cell) {
      return cell.second->admin.control.get_records().get_revocations().is_revoked(change.identity,
                                                                                   now);
    });
  });
  if (changes.empty()) {
    // This completes an earlier restoration that was not confirmed.
    const Result<> confirmed =
        report_confirmations(plan, cluster::distribute_records(plan, {}, arguments.confirmation));
    return make_error("identity is {}, expected a revoked identity; {}", arguments.target,
                      confirmed ? "every running node admits it" : confirmed.error().message);
  }
  std::set<std::string> aliases;
  for (control::RevocationChange& change : changes) {
    change.revoked_until = now;
    aliases.insert(change.identity);
  }
  // Nodes know an earlier flow only by its date.
  const Result<> checked = cluster::join_cell_errors(
      plan, cluster::run_in_cells(plan, [&](const cluster::Plan& cell_plan) {
        return check_flows_precede(cell_plan, cells.at(cell_plan.get_cell_id())->admin, aliases,
                                   now);
      }));
  if (!checked) return checked.error();
  return now - min_time;
}

// A pattern stands for the nodes that share a certificate, which have no entry in the plan.
cluster::Node find_excluded_node(const cluster::Plan& plan, const std::string& name) {
  if (const Result<const cluster::Node*> node = plan.find_node(name)) return **node;
  return {.name = name,
          .role = *cluster::parse_role(name.substr(0, name.find(':'))),
          .cell_id = plan.list_cell_ids().front()};
}

Result<> update_map_after_exclusion(const cluster::Plan& plan, cluster::AdminConnection& admin,
                                    const cluster::Node& store) {
  Result<> result = store::supersede_store_maps(admin.control);
  if (result) result = cluster::remove_excluded_stores(plan, admin.control);
  if (result) return {};
  return make_error("{} is excluded, but the partition map is not updated: {}", store.name,
                    result.error().message);
}

// The list that etcd checks must also have the nodes that another copy of the plan has excluded.
Result<> list_other_exclusions(cluster::Plan& plan, const std::string& excluded_name) {
  const Result<std::set<std::string>> names = cluster::read_excluded_names(plan);
  if (!names) return names.error();
  for (const std::string& name : *names) {
    if (const auto planned = plan.find_node(name); planned && (*planned)->is_excluded) continue;
    if (const Result<> result = cluster::exclude_planned_node(plan, name); !result) {
      return make_error(
          "{} is excluded, but {} lacks {}, which another copy of the plan excluded: {}",
          excluded_name, cluster::kNodeRevocationListFileName, name, result.error().message);
    }
  }
  return {};
}

// Returns an empty string for all cells. The plan does not know the cell of a pattern.
std::string format_exposed_cells(const cluster::Plan& plan, const cluster::Node& node) {
  if (node.role == cluster::Role::kGateway || net::is_name_pattern(node.name)) return "";
  std::vector<std::string_view> names;
  for (const cluster::CellOptions& cell : plan.options.cells) {
    if (cell.id == node.cell_id ||
        (node.role == cluster::Role::kProxy && cell.partner == node.cell_id))
      names.emplace_back(cell.name);
  }
  return names.empty() ? "" : fmt::format(" with --cell {}", fmt::join(names, ","));
}

void print_steps_after_exclusion(const cluster::Plan& plan, const cluster::Node& node,
                                 const cluster::Confirmation& confirmation) {
  const std::filesystem::path list_path =
      plan.get_credential_path(cluster::kNodeRevocationListFileName);
  fmt::print("{} is excluded. Next (see security.md):\n", node.name);
  if (!std::filesystem::exists(plan.get_credential_path("node-ca.key"))) {
    fmt::print("- Have your authority revoke its certificate, and save the DER list as {}.\n",
               list_path.string());
  }
  const bool is_rejected_by_etcd = !confirmation.etcd_result && confirmation.has_etcd_answered;
  fmt::print("- Export the files of the etcd hosts, {}.\n",
             is_rejected_by_etcd ? "rebuild etcd, and repeat this command"
                                 : "and restart their members one at a time");
  if (!confirmation.has_etcd_answered) {
    fmt::print(
        "- Repeat this command once etcd answers. Rebuild it only if it does not answer although "
        "its members are running and reachable.\n");
  }
  if (node.role == cluster::Role::kStore) {
    fmt::print("- Replace it with `sigedge add store`.\n");
  } else if (node.role == cluster::Role::kControl) {
    fmt::print("- Replace it with `sigedge add control`.\n");
  } else {
    fmt::print("- Rotate the cluster keys{}.\n", format_exposed_cells(plan, node));
  }
  if (plan.has_cells()) fmt::print("- Distribute cells.toml to every cell.\n");
  if (node.role == cluster::Role::kGateway) {
    fmt::print("- Remove its address from the SIP core's configuration.\n");
  } else if (node.role == cluster::Role::kProxy || node.role == cluster::Role::kListener) {
    fmt::print("- Rotate the node authority: phones trust its certificate until then.\n");
  }
}

}  // namespace

Result<> revoke_phone(const cluster::Plan& plan, const RevocationArguments& arguments) {
  Result<RevocationList> list = read_revocation_list(plan, arguments);
  if (!list) return list.error();
  Result<> result = apply_changes(plan, list->changes, arguments.confirmation);
  if (result) fmt::print("{} is revoked.\n", list->subject);
  return result;
}

Result<> restore_phone(const cluster::Plan& plan, const RevocationArguments& arguments) {
  Result<RevocationList> list = read_revocation_list(plan, arguments);
  if (!list) return list.error();
  for (control::RevocationChange& change : list->changes) change.revoked_until = ClusterTime();
  const Result<Duration> delay =
      arguments.serial ? Duration() : date_restoration(plan, arguments, list->changes);
  if (!delay) return delay.error();
  if (Result<> result = apply_changes(plan, list->changes, arguments.confirmation); !result)
    return result;
  fmt::print("{} {}.\n", list->subject,
             arguments.serial ? "is not revoked"
                              : "can establish new flows. Its earlier flows stay revoked");
  if (*delay >= 1s)
    fmt::print("The cells' clocks differ, so one of them refuses it for another {} s.\n",
               *delay / 1s + 1);
  return {};
}

Result<> exclude_member(cluster::Plan& plan, const RevocationArguments& arguments) {
  Result<> result = cluster::exclude_planned_node(plan, arguments.target);
  if (!result) return result;
  if (plan.has_cells()) notify_supervisor(plan.directory);
  const cluster::Node node = find_excluded_node(plan, arguments.target);
  const auto write_change = [&](cluster::AdminConnection& admin) {
    return admin.control.write_exclusion(node.name);
  };
  const auto finish_cell = [&](const cluster::Plan& cell_plan, cluster::AdminConnection& admin,
                               const cluster::Confirmation& confirmation) {
    print_confirmation(cell_plan, confirmation);
    const bool changes_map = node.role == cluster::Role::kStore && cell_plan.find_node(node.name) &&
                             confirmation.etcd_result;
    return changes_map ? update_map_after_exclusion(cell_plan, admin, node) : Result<>();
  };
  const cluster::CellConfirmations confirmations = cluster::distribute_records(
      plan, {.write_change = write_change, .finish_cell = finish_cell}, arguments.confirmation);
  result = report_confirmations(plan, confirmations);
  if (result) result = list_other_exclusions(plan, node.name);
  if (!result) return result;
  const auto own_cell = confirmations.find(node.cell_id);
  print_steps_after_exclusion(
      plan, node, *(own_cell != confirmations.end() ? own_cell : confirmations.begin())->second);
  return {};
}

}  // namespace sigedge::cli
