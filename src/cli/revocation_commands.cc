#include "cli/revocation_commands.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <set>

#include "cluster/config_edits.h"
#include "cluster/exclusion.h"
#include "protocol/flow_record.h"
#include "sip/gateway_rules.h"

namespace sigedge::cli {
namespace {

Result<> confirm_records(const cluster::Plan& plan, control::ControlAdmin& control,
                         Duration timeout,
                         const std::vector<cluster::Role>& roles = {cluster::Role::kProxy,
                                                                    cluster::Role::kGateway}) {
  const auto stopped_names = cluster::wait_for_confirmation(plan, control, roles, timeout);
  if (!stopped_names) return stopped_names.error();
  if (!stopped_names->empty()) {
    fmt::print("Not running, and applying this when they start: {}\n",
               fmt::join(*stopped_names, ", "));
  }
  return {};
}

// Applies `change` to the record of each of `aliases`, and waits until the nodes confirm it.
Result<> update_revocations(const cluster::Plan& plan, const std::set<std::string>& aliases,
                            Duration timeout,
                            const std::function<void(control::RevocationRecord&)>& change) {
  Result<cluster::AdminConnection> admin = cluster::open_admin_connection(plan);
  if (!admin) return admin.error();
  for (const std::string& alias : aliases) {
    if (Result<> written = admin->control.update_revocation(alias, change); !written)
      return written;
  }
  return confirm_records(plan, admin->control, timeout);
}

Result<> update_certificate_revocation(const cluster::Plan& plan,
                                       const RevocationArguments& arguments, bool is_revoked) {
  const Result<std::string> serial = net::parse_serial_number(*arguments.serial);
  if (!serial) return serial.error();
  const auto aliases = list_identity_aliases(plan, arguments.target);
  if (!aliases) return aliases.error();
  Result<> result =
      update_revocations(plan, *aliases, arguments.timeout, [&](control::RevocationRecord& record) {
        record.serials.erase(*serial);
        if (is_revoked) record.serials.insert(*serial);
      });
  if (result)
    fmt::print("Certificate {} of {} is {}revoked.\n", *serial, arguments.target,
               is_revoked ? "" : "not ");
  return result;
}

void print_steps_after_exclusion(const cluster::Plan& plan, const cluster::Node& node) {
  const std::filesystem::path list_path =
      plan.get_credential_path(cluster::kNodeRevocationListFileName);
  fmt::print("{} is excluded. Next (see credentials.md):\n", node.name);
  if (!std::filesystem::exists(plan.get_credential_path("node-ca.key"))) {
    fmt::print("- Have your authority revoke its certificate, and save the DER list as {}.\n",
               list_path.string());
  }
  fmt::print("- Export the files of the etcd hosts, and restart their members one at a time.\n");
  if (node.role == cluster::Role::kStore) {
    fmt::print("- Add a store, and run `sigedge drain {} --lost`.\n", node.name);
  } else if (node.role == cluster::Role::kControl) {
    fmt::print("- Remove it with `etcdctl member remove`.\n");
  } else {
    fmt::print("- Rotate the cluster keys.\n");
  }
  if (node.role == cluster::Role::kGateway) {
    fmt::print("- Remove its address from the SIP core's configuration.\n");
  } else if (node.role == cluster::Role::kProxy) {
    fmt::print("- Rotate the node authority: phones trust its certificate until then.\n");
  }
}

}  // namespace

Result<std::set<std::string>> list_identity_aliases(const cluster::Plan& plan,
                                                    const std::string& identity) {
  std::set<std::string> aliases = {identity};
  const std::string canonical_identity = canonicalize_identity(identity);
  for (const cluster::Node& node : plan.nodes) {
    if (node.role != cluster::Role::kGateway) continue;
    const Result<std::string> domain = cluster::read_config_string(
        plan, node, "sip.identity_domain", sip::GatewayOptions().identity_domain);
    if (!domain) return domain.error();
    const std::string suffix = "@" + absl::AsciiStrToLower(*domain);
    if (canonical_identity.ends_with(suffix)) {
      aliases.insert(canonical_identity.substr(0, canonical_identity.size() - suffix.size()));
    }
    const std::string uri = sip::make_identity_uri(identity, *domain);
    if (!identity.empty() && canonicalize_identity(uri) != canonical_identity) aliases.insert(uri);
  }
  std::erase_if(aliases, [](const std::string& alias) { return !validate_identity(alias); });
  if (aliases.empty()) return validate_identity(identity).error();
  return aliases;
}

Result<> revoke_phone(const cluster::Plan& plan, const RevocationArguments& arguments) {
  if (arguments.serial) return update_certificate_revocation(plan, arguments, /*is_revoked=*/true);
  const auto aliases = list_identity_aliases(plan, arguments.target);
  if (!aliases) return aliases.error();
  Result<> confirmed = update_revocations(
      plan, *aliases, arguments.timeout,
      [](control::RevocationRecord& record) { record.revoked_until = ClusterTime::max(); });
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
  if (aliases->empty())
    return make_error("identity is {}, expected a revoked identity", arguments.target);
  Result<> confirmed =
      update_revocations(plan, *aliases, arguments.timeout,
                         [&](control::RevocationRecord& record) { record.revoked_until = *now; });
  if (confirmed)
    fmt::print("{} can establish new flows. Its earlier flows stay revoked.\n", arguments.target);
  return confirmed;
}

Result<> exclude_member(cluster::Plan& plan, const RevocationArguments& arguments) {
  Result<cluster::AdminConnection> admin = cluster::open_admin_connection(plan);
  if (!admin) return admin.error();
  if (Result<> excluded = cluster::exclude_node(plan, admin->control, arguments.target); !excluded)
    return excluded;
  // This connection ignores the excluded node's registration.
  Result<cluster::AdminConnection> observer = cluster::open_admin_connection(plan);
  if (!observer) return observer.error();
  Result<> confirmed =
      confirm_records(plan, observer->control, arguments.timeout,
                      {cluster::Role::kProxy, cluster::Role::kGateway, cluster::Role::kStore});
  if (confirmed) print_steps_after_exclusion(plan, **plan.find_node(arguments.target));
  return confirmed;
}

}  // namespace sigedge::cli
