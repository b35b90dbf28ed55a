#include "cli/revocation_commands.h"

#include <fmt/format.h>

#include <set>

#include "cli/flow_commands.h"
#include "cli/identity_aliases.h"
#include "cluster/exclusion.h"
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

// Applies `change`, and waits until the nodes confirm it.
Result<> update_revocations(const cluster::Plan& plan, const control::RevocationChange& change,
                            const cluster::ConfirmationOptions& options) {
  Result<cluster::AdminConnection> admin = cluster::open_admin_connection(plan);
  if (!admin) return admin.error();
  if (Result<> written = admin->control.update_revocation(change); !written) return written;
  const auto confirmation = confirm_records(plan, *admin, options);
  if (!confirmation) return confirmation.error();
  // A starting store reads three of etcd and the zones. If two of those lack a revocation, the
  // third is its only copy. The loss of a restoration admits nobody.
  if (change.revoked_until != ClusterTime::max() || confirmation->etcd_result ||
      !confirmation->has_stopped_store) {
    return {};
  }
  return Error{
      "every running node enforces the revocation, but it is not confirmed by etcd or the stopped "
      "stores, so one lost or restored state_directory could undo it; start either of them, and "
      "repeat this command"};
}

Result<> update_certificate_revocation(const cluster::Plan& plan,
                                       const RevocationArguments& arguments, bool is_revoked) {
  const Result<std::string> serial = net::parse_serial_number(*arguments.serial);
  if (!serial) return serial.error();
  const auto aliases = list_identity_aliases(plan, arguments.target);
  if (!aliases) return aliases.error();
  Result<> result =
      update_revocations(plan, {*aliases, *serial, is_revoked ? ClusterTime::max() : ClusterTime()},
                         arguments.confirmation);
  if (result)
    fmt::print("Certificate {} of {} is {}revoked.\n", *serial, arguments.target,
               is_revoked ? "" : "not ");
  return result;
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
  if (arguments.serial) return update_certificate_revocation(plan, arguments, /*is_revoked=*/true);
  const auto aliases = list_identity_aliases(plan, arguments.target);
  if (!aliases) return aliases.error();
  Result<> confirmed = update_revocations(
      plan, {.identities = *aliases, .revoked_until = ClusterTime::max()}, arguments.confirmation);
  if (confirmed) fmt::print("{} is revoked.\n", arguments.target);
  return confirmed;
}

Result<> restore_phone(const cluster::Plan& plan, const RevocationArguments& arguments) {
  if (arguments.serial) return update_certificate_revocation(plan, arguments, /*is_revoked=*/false);
  auto aliases = list_identity_aliases(plan, arguments.target);
  if (!aliases) return aliases.error();
  Result<cluster::AdminConnection> admin = cluster::open_admin_connection(plan);
  if (!admin) return admin.error();
  const Result<Revocations> revocations = admin->control.read_revocations();
  if (!revocations) return revocations.error();
  const Result<ClusterTime> now = cluster::read_cluster_time(*admin);
  if (!now) return now.error();

  // A restoration invalidates every earlier flow, so repeating it would end valid ones.
  std::erase_if(*aliases,
                [&](const std::string& alias) { return !revocations->is_revoked(alias, *now); });
  if (aliases->empty()) {
    // This completes an earlier restoration that was not confirmed.
    const auto confirmation = confirm_records(plan, *admin, arguments.confirmation);
    return make_error("identity is {}, expected a revoked identity; {}", arguments.target,
                      confirmation ? "every running node admits it" : confirmation.error().message);
  }
  // Nodes know an earlier flow only by its date.
  if (Result<> checked = check_flows_precede(plan, *admin, *aliases, *now); !checked)
    return checked;
  Result<> confirmed = update_revocations(plan, {.identities = *aliases, .revoked_until = *now},
                                          arguments.confirmation);
  if (confirmed)
    fmt::print("{} can establish new flows. Its earlier flows stay revoked.\n", arguments.target);
  return confirmed;
}

Result<> exclude_member(cluster::Plan& plan, const RevocationArguments& arguments) {
  if (Result<> result = cluster::exclude_planned_node(plan, arguments.target); !result)
    return result;
  // update_plan() replaces the plan's nodes.
  const cluster::Node node = **plan.find_node(arguments.target);
  Result<cluster::AdminConnection> admin = cluster::open_admin_connection(plan);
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
