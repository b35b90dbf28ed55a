#include "cli/revocation_commands.h"

#include <fmt/format.h>

#include <set>

#include "cli/flow_commands.h"
#include "cli/revocation_list.h"
#include "cluster/exclusion.h"
#include "net/clock.h"
#include "store/rebalance.h"

namespace sigedge::cli {
namespace {

Result<cluster::Confirmation> confirm_records(const cluster::Plan& plan,
                                              cluster::AdminConnection& admin,
                                              const cluster::ConfirmationOptions& options) {
  Result<cluster::Confirmation> confirmation = cluster::wait_for_confirmation(plan, admin, options);
  if (!confirmation) return confirmation;
  if (!confirmation->etcd_result) {
    fmt::print(stderr, "Warning: the nodes were updated without etcd: {}\n",
               confirmation->etcd_result.error().message);
  }
  if (!confirmation->stopped_names.empty()) {
    fmt::print("Not running, and applying this when they start: {}\n",
               fmt::join(confirmation->stopped_names, ", "));
  }
  return confirmation;
}

Result<cluster::AdminConnection> read_admin_records(const cluster::Plan& plan,
                                                    bool needs_store = true) {
  Result<cluster::AdminConnection> admin = cluster::open_admin_connection(plan);
  if (!admin) return admin;
  if (const Result<> result = admin->control.read_records(needs_store); !result)
    return result.error();
  return admin;
}

// Returns a time by which both this machine and the cluster say that certificates have expired.
ClusterTime find_expiry_horizon(cluster::AdminConnection& admin) {
  constexpr Duration kMargin = 24h;  // For the clocks of proxies, and bindings in the core.
  const ClusterTime horizon = net::read_wall_time() - kMargin;
  bool has_expired_entry = false;
  for (const Revocations::Bucket& bucket : admin.control.get_records().get_revocations().buckets) {
    for (const auto& batch : bucket)
      has_expired_entry |= ClusterTime(batch->min_expiry_s * 1s) <= horizon;
  }
  if (!has_expired_entry || !admin.control.is_connected()) return {};
  const Result<ClusterTime> now = cluster::read_cluster_time(admin, /*timeout=*/500ms);
  return now ? std::min(horizon, *now - kMargin) : ClusterTime();
}

// Applies `changes`, and waits until the nodes confirm them.
Result<> apply_changes(const cluster::Plan& plan, cluster::AdminConnection& admin,
                       std::vector<control::RevocationChange> changes,
                       const cluster::ConfirmationOptions& options) {
  const bool is_revocation = changes.front().revoked_until == ClusterTime::max();
  Result<> written =
      admin.control.write_revocations(std::move(changes), find_expiry_horizon(admin));
  if (!written) return written;
  const auto confirmation = confirm_records(plan, admin, options);
  if (!confirmation) return confirmation.error();
  if (confirmation->etcd_result) std::ignore = admin.control.delete_legacy_records();
  // A starting store can read three of etcd and the zones. If two of those lack a revocation, the
  // third is its only copy. The loss of a restoration admits nobody.
  if (!is_revocation || confirmation->etcd_result || !confirmation->has_stopped_store) return {};
  return Error{
      "every running node enforces the revocation, but it is not confirmed by etcd or the stopped "
      "stores, so one restored disk could undo it; start either of them, and repeat this command"};
}

// A restoration invalidates every earlier flow, so it applies only to what is revoked.
Result<> date_restoration(const cluster::Plan& plan, cluster::AdminConnection& admin,
                          const RevocationArguments& arguments,
                          std::vector<control::RevocationChange>& changes) {
  const Result<ClusterTime> now = cluster::read_cluster_time(admin);
  if (!now) return now.error();
  std::erase_if(changes, [&](const control::RevocationChange& change) {
    return !admin.control.get_records().get_revocations().is_revoked(change.identity, *now);
  });
  if (changes.empty()) {
    // This completes an earlier restoration that was not confirmed.
    const auto confirmation = confirm_records(plan, admin, arguments.confirmation);
    return make_error("identity is {}, expected a revoked identity; {}", arguments.target,
                      confirmation ? "every running node admits it" : confirmation.error().message);
  }
  std::set<std::string> aliases;
  for (control::RevocationChange& change : changes) {
    change.revoked_until = *now;
    aliases.insert(change.identity);
  }
  // Nodes know an earlier flow only by its date.
  return check_flows_precede(plan, admin, aliases, *now);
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
    fmt::print("- Rotate the cluster keys.\n");
  }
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
  Result<cluster::AdminConnection> admin = read_admin_records(plan, /*needs_store=*/false);
  if (!admin) return admin.error();
  Result<> result = apply_changes(plan, *admin, std::move(list->changes), arguments.confirmation);
  if (result) fmt::print("{} is revoked.\n", list->subject);
  return result;
}

Result<> restore_phone(const cluster::Plan& plan, const RevocationArguments& arguments) {
  Result<RevocationList> list = read_revocation_list(plan, arguments);
  if (!list) return list.error();
  Result<cluster::AdminConnection> admin = read_admin_records(plan);
  if (!admin) return admin.error();
  for (control::RevocationChange& change : list->changes) change.revoked_until = ClusterTime();
  Result<> result;
  if (!arguments.serial) result = date_restoration(plan, *admin, arguments, list->changes);
  if (result)
    result = apply_changes(plan, *admin, std::move(list->changes), arguments.confirmation);
  if (!result) return result;
  fmt::print("{} {}.\n", list->subject,
             arguments.serial ? "is not revoked"
                              : "can establish new flows. Its earlier flows stay revoked");
  return {};
}

Result<> exclude_member(cluster::Plan& plan, const RevocationArguments& arguments) {
  if (Result<> result = cluster::exclude_planned_node(plan, arguments.target); !result)
    return result;
  // update_plan() replaces the plan's nodes.
  const cluster::Node node = **plan.find_node(arguments.target);
  Result<cluster::AdminConnection> admin = read_admin_records(plan);
  if (!admin) return admin.error();
  if (Result<> written = admin->control.write_exclusion(node.name); !written) return written;
  const auto confirmation = confirm_records(plan, *admin, arguments.confirmation);
  if (!confirmation) return confirmation.error();
  // The list that etcd checks must also have the nodes that another copy of the plan has excluded.
  for (const std::string& name : admin->control.get_records().get_excluded_names()) {
    if (const auto planned = plan.find_node(name); planned && (*planned)->is_excluded) continue;
    if (const Result<> result = cluster::exclude_planned_node(plan, name); !result) {
      return make_error(
          "{} is excluded, but {} lacks {}, which another copy of the plan excluded: {}", node.name,
          cluster::kNodeRevocationListFileName, name, result.error().message);
    }
  }
  const bool is_etcd_usable = static_cast<bool>(confirmation->etcd_result);
  if (node.role == cluster::Role::kStore && is_etcd_usable) {
    Result<> result = store::supersede_store_maps(admin->control);
    if (result) result = cluster::remove_excluded_stores(plan, admin->control);
    if (!result) {
      return make_error("{} is excluded, but the partition map is not updated: {}", node.name,
                        result.error().message);
    }
  }
  print_steps_after_exclusion(plan, node, *confirmation);
  return {};
}

}  // namespace sigedge::cli
