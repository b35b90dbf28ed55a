#include "cli/credential_commands.h"

#include "base/quote.h"
#include "protocol/records/flow_record.h"

namespace sigedge::cli {
namespace {

Result<> issue_certificate(const CertificateArguments& arguments,
                           cluster::CertificateProfile profile) {
  const Result<cluster::Authority> authority = cluster::Authority::load(arguments.authority_prefix);
  if (!authority) return authority.error();
  profile.lifetime = arguments.lifetime.value_or(profile.lifetime);
  if (arguments.request_path.empty()) {
    return authority->issue_files(profile, arguments.output_prefix);
  }

  const Result<std::string> request = net::read_text_file(arguments.request_path);
  if (!request) return request.error();
  const Result<std::string> pem = authority->sign_request(*request, profile);
  if (!pem) return make_error("{}: {}", arguments.request_path, pem.error().message);
  return cluster::save_certificate(*pem, arguments.output_prefix);
}

}  // namespace

Result<> create_authority(const CertificateArguments& arguments) {
  const Result<cluster::Authority> authority = cluster::Authority::create(
      arguments.subject, arguments.lifetime.value_or(cluster::kDefaultAuthorityLifetime));
  if (!authority) return authority.error();
  return cluster::save_credential(authority->get_credential(), arguments.output_prefix);
}

Result<> issue_node_certificate(const CertificateArguments& arguments) {
  const std::string& name = arguments.subject;
  const std::optional<net::NodeRole> role = net::parse_node_role(name.substr(0, name.find(':')));
  if (!role) {
    return make_error(
        "node is {}, expected ROLE:INDEX with role proxy, store, gateway, listener, control or "
        "admin",
        quote_text(name));
  }
  if (name.find('*') < name.size() - 1)
    return make_error("node is {}, expected \"*\" only at the end", quote_text(name));
  if (arguments.hosts.empty() &&
      (role == net::NodeRole::kProxy || role == net::NodeRole::kControl)) {
    return Error{"--host is missing, expected a proxy's service name or an etcd member's address"};
  }
  return issue_certificate(
      arguments, cluster::make_node_profile(*role, name, arguments.hosts, arguments.cell_id));
}

Result<> issue_phone_certificate(const CertificateArguments& arguments) {
  if (Result<> valid = validate_identity(arguments.subject); !valid) return valid;
  return issue_certificate(arguments, cluster::make_phone_profile(arguments.subject));
}

}  // namespace sigedge::cli
