#include "cluster/operations/exclusion.h"

#include <algorithm>
#include <set>

#include "base/quote.h"
#include "cluster/operations/running_nodes.h"
#include "cluster/plan/certificates.h"
#include "control/etcd/value_file.h"
#include "service/directory_lock.h"
#include "store/client/rebalance.h"

namespace sigedge::cluster {
namespace {

// Returns the whole list: the node's name for each serial number.
Result<control::NamedValues> update_issued_list(
    const std::filesystem::path& authority_prefix,
    const std::vector<std::filesystem::path>& certificate_paths) {
  const std::filesystem::path path =
      std::filesystem::absolute(authority_prefix.string() + ".issued");
  const Result<net::FileDescriptor> lock = service::lock_directory(path.parent_path());
  if (!lock) return lock.error();
  const auto saved_list = control::read_value_file(path);
  if (!saved_list) return saved_list.error();
  control::NamedValues names_by_serial = saved_list->value_or(control::NamedValues());
  for (const std::filesystem::path& certificate_path : certificate_paths) {
    if (!std::filesystem::exists(certificate_path)) continue;
    const Result<net::CertificateInfo> certificate = read_certificate_file(certificate_path);
    if (!certificate) return certificate.error();
    if (std::ranges::count(list_node_serials(certificate->identity), certificate->serial) == 0)
      names_by_serial[certificate->serial] = certificate->identity;
  }
  if (Result<> written = control::write_value_file(path, names_by_serial); !written)
    return written.error();
  return names_by_serial;
}

Result<> write_excluded_certificates(const Plan& plan, const std::string& added_name) {
  if (!std::filesystem::exists(plan.get_credential_path("node-ca.key"))) return {};
  const Result<Authority> authority = Authority::load(plan.get_credential_path("node-ca"));
  if (!authority) return authority.error();
  Result<std::set<std::string>> known_names = read_excluded_names(plan);
  if (!known_names) return known_names.error();
  std::set<std::string>& excluded_names = *known_names;
  excluded_names.insert(added_name);
  std::vector<std::filesystem::path> paths;
  for (const Node& node : plan.nodes) {
    if (!node.is_excluded) continue;
    paths.push_back(plan.get_credential_path(node.get_file_stem() + ".crt"));
  }
  const auto names_by_serial = update_issued_list(plan.get_credential_path("node-ca"), paths);
  if (!names_by_serial) return names_by_serial.error();
  std::set<std::string> serials;
  for (const std::string& name : excluded_names)
    std::ranges::move(list_node_serials(name), std::inserter(serials, serials.end()));
  for (const auto& [serial, name] : *names_by_serial) {
    if (excluded_names.contains(name)) serials.insert(serial);
  }
  const Result<std::string> list =
      authority->sign_revocation_list({serials.begin(), serials.end()});
  if (!list) return list.error();
  return net::write_file_atomically(plan.get_credential_path(kNodeRevocationListFileName), *list,
                                    0644, net::IfExists::kReplace);
}

// A pattern has no entry in the plan, and must spare every planned node, present or future.
Result<> check_excluded_pattern(const Plan& plan, const std::string& pattern) {
  const std::string prefix = pattern.substr(0, pattern.size() - 1);
  const std::size_t index = prefix.find(':');
  if (plan.admin_public_key && index != std::string::npos && parse_role(prefix.substr(0, index)) &&
      !is_planned_name(prefix))
    return {};
  return make_error("pattern is {}, expected ROLE:PREFIX* that matches no ROLE:INDEX",
                    quote_text(pattern));
}

Result<> mark_node_excluded(Plan& plan, const std::string& name) {
  if (net::is_name_pattern(name)) return check_excluded_pattern(plan, name);
  const Result<const Node*> target = plan.find_node(name);
  if (!target) return target.error();
  const Role role = (*target)->role;
  if (!(*target)->is_spare &&
      plan.select_cell((*target)->cell_id).get_addresses(role).size() == 1) {
    return make_error("cannot exclude {0}: it is the only {1}, expected another {1} in the plan",
                      name, to_string(role));
  }
  if (!plan.admin_public_key) {
    return Error{"the plan has no admin_public_key; run `sigedge cluster upgrade` first"};
  }
  for (Node& node : plan.nodes) {
    if (node.name == name) node.is_spare = node.is_excluded = true;
  }
  return {};
}

}  // namespace

Result<> record_issued_certificates(const std::filesystem::path& authority_prefix,
                                    const std::vector<std::filesystem::path>& certificate_paths) {
  const auto list = update_issued_list(authority_prefix, certificate_paths);
  return list ? Result<>() : list.error();
}

Result<> exclude_planned_node(Plan& plan, const std::string& name) {
  return update_plan(plan, [&]() -> Result<> {
    const Result<> marked = mark_node_excluded(plan, name);
    return marked ? write_excluded_certificates(plan, name) : marked;
  });
}

Result<> adopt_exclusion(Plan& plan, const std::string& name) {
  return update_plan(plan, [&] { return mark_node_excluded(plan, name); });
}

Result<std::set<std::string>> read_excluded_names(const Plan& plan) {
  const auto records = control::read_value_file(plan.get_credential_path(kAdminRecordFileName));
  if (!records) return records.error();
  std::set<std::string> names;
  for (const auto& [name, value] : records->value_or(control::NamedValues())) {
    if (name.starts_with(control::kExclusionPrefix))
      names.insert(name.substr(control::kExclusionPrefix.size()));
  }
  for (const Node& node : plan.nodes) {
    if (node.is_excluded) names.insert(node.name);
  }
  return names;
}

std::vector<std::string> list_unsigned_exclusions(const Plan& plan) {
  const auto records = control::read_value_file(plan.get_credential_path(kAdminRecordFileName));
  std::vector<std::string> names;
  for (const Node& node : plan.nodes) {
    const bool is_signed = records && *records &&
                           (*records)->contains(std::string(control::kExclusionPrefix) + node.name);
    if (node.is_excluded && !is_signed) names.push_back(node.name);
  }
  return names;
}

Result<> remove_excluded_stores(const Plan& plan, control::ControlAdmin& control) {
  const Result<std::optional<PartitionMap>> stored_map = control.read_partition_map();
  if (!stored_map) return stored_map.error();
  const PartitionMap map = stored_map->value_or(PartitionMap());
  std::size_t active_count = std::ranges::count(map.nodes, StoreState::kActive, &StoreNode::state);
  for (const StoreNode& store : map.nodes) {
    const Result<const Node*> node = plan.find_node(store.name);
    if (!node || !(*node)->is_excluded || store.state == StoreState::kLost) continue;
    if (store.state == StoreState::kActive) {
      if (active_count == kReplicaCount) continue;
      --active_count;
    }
    if (Result<> result = store::remove_store(control, store.name, StoreState::kLost); !result)
      return result;
  }
  return {};
}

}  // namespace sigedge::cluster
