#include "cluster/exclusion.h"

#include "cluster/certificates.h"

namespace sigedge::cluster {
namespace {

Result<> write_excluded_certificates(const Plan& plan) {
  if (!std::filesystem::exists(plan.get_credential_path("node-ca.key"))) return {};
  const Result<Authority> authority = Authority::load(plan.get_credential_path("node-ca"));
  if (!authority) return authority.error();
  std::vector<std::string> certificates;
  for (const Node& node : plan.nodes) {
    if (!node.is_excluded) continue;
    Result<std::string> pem =
        net::read_text_file(plan.get_credential_path(node.get_file_stem() + ".crt"));
    if (!pem) return pem.error();
    certificates.push_back(*std::move(pem));
  }
  const Result<std::string> list = authority->sign_revocation_list(certificates);
  if (!list) return list.error();
  return net::write_file_atomically(plan.get_credential_path(kNodeRevocationListFileName), *list,
                                    0644, net::IfExists::kReplace);
}

}  // namespace

Result<> exclude_node(Plan& plan, control::ControlAdmin& control, const std::string& name) {
  return update_plan(plan, [&]() -> Result<> {
    const Result<const Node*> target = plan.find_node(name);
    if (!target) return target.error();
    const Role role = (*target)->role;
    if (!(*target)->is_spare && plan.get_addresses(role).size() == 1) {
      return make_error("cannot exclude {0}: it is the only {1}, expected another {1} in the plan",
                        name, to_string(role));
    }
    if (Result<> written = control.write_exclusion(name); !written) return written;
    for (Node& node : plan.nodes) {
      if (node.name == name) node.is_spare = node.is_excluded = true;
    }
    return write_excluded_certificates(plan);
  });
}

}  // namespace sigedge::cluster
