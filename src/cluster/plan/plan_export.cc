// Copies one host's share of a plan.
#include <set>

#include "cluster/operations/exclusion.h"
#include "cluster/plan/cell_files.h"
#include "cluster/plan/certificates.h"
#include "cluster/plan/config_edits.h"
#include "cluster/plan/firewall_rules.h"
#include "cluster/plan/plan_file.h"
#include "service/directory_lock.h"

namespace sigedge::cluster {
namespace {

namespace fs = std::filesystem;

Result<> check_export_directory(const Plan& plan, std::string_view host_name,
                                const fs::path& output_directory) {
  // A copy of the whole plan has every key on purpose.
  if (fs::exists(output_directory / "credentials" / "admin.key")) return {};
  for (const Node& node : plan.nodes) {
    const fs::path key_path = output_directory / "credentials" / (node.get_file_stem() + ".key");
    if (node.host_name != host_name && fs::exists(key_path)) {
      return make_error("{} is a key of host {}, expected a separate --out for host {}",
                        key_path.string(), node.host_name, host_name);
    }
  }
  return {};
}

// Returns the public files that an operator has put into the plan, and named in the file of `node`.
Result<std::set<fs::path>> list_operator_files(const Plan& plan, const Node& node) {
  std::set<fs::path> paths;
  for (const char* key : {"token.jwks_file", "tls.phone_crl", "core.tls.authority"}) {
    const Result<std::string> value = read_config_string(plan, node, key, "");
    if (!value) return value.error();
    const fs::path path = (plan.get_config_path(node).parent_path() / *value).lexically_normal();
    const fs::path relative_path = path.lexically_relative(plan.directory);
    if (fs::path(*value).is_relative() && fs::is_regular_file(path) &&
        !relative_path.string().starts_with("../")) {
      paths.insert(path);
    }
  }
  return paths;
}

}  // namespace

Result<> export_plan(const Plan& plan, std::string_view host_name,
                     const fs::path& output_directory) {
  const Result<net::FileDescriptor> lock = service::lock_directory(plan.directory);
  if (!lock) return lock.error();
  const Result<std::vector<const Node*>> nodes = plan.find_host_nodes(host_name);
  if (!nodes) return nodes.error();
  if (Result<> checked = check_export_directory(plan, host_name, output_directory); !checked)
    return checked;
  const Result<std::set<std::string>> excluded_names = read_excluded_names(plan);
  if (!excluded_names) return excluded_names.error();
  std::set<fs::path> paths = {plan.directory / kPlanFileName,
                              plan.get_credential_path("node-ca.crt")};
  if (plan.has_cells()) paths.insert(plan.directory / kCellMapFileName);
  // It follows edits of the nodes' files, and their DNS names.
  if (Result<> written = write_cell_map(plan); !written) return written;
  for (const Node* node : *nodes) {
    if (const fs::path path = get_initialized_path(plan, node->cell_id); fs::exists(path))
      paths.insert(path);
    if (excluded_names->contains(node->name) || plan.is_cell_removed(node->cell_id)) continue;
    paths.insert(plan.get_credential_path(node->get_file_stem() + ".crt"));
    paths.insert(plan.get_credential_path(node->get_file_stem() + ".key"));
    if (node->role != Role::kControl) {
      paths.insert(plan.get_config_path(*node));
      Result<std::set<fs::path>> operator_paths = list_operator_files(plan, *node);
      if (!operator_paths) return operator_paths.error();
      paths.merge(*operator_paths);
    }
    if (const fs::path path = plan.get_credential_path(kNodeRevocationListFileName);
        node->role == Role::kControl && fs::exists(path)) {
      paths.insert(path);
    }
    if (node->role == Role::kControl) {
      if (Result<> written = write_etcd_authority(plan, node->cell_id); !written) return written;
      paths.insert(get_etcd_authority_path(plan, node->cell_id));
    }
    const bool faces_phones = node->role == Role::kProxy || node->role == Role::kListener;
    if (faces_phones) paths.insert(plan.get_credential_path("phone-ca.crt"));
    if (node->role == Role::kGateway && plan.options.core_uses_tls) {
      paths.insert(plan.get_credential_path("core-ca.crt"));
    }
    if (faces_phones || node->role == Role::kGateway) {
      paths.insert(plan.get_key_ring_path(node->role, node->cell_id));
    }
    for (const CellOptions& guest : plan.options.cells) {
      if (node->role == Role::kProxy && guest.partner == node->cell_id)
        paths.insert(plan.get_key_ring_path(node->role, guest.id));
    }
  }
  for (const fs::path& path : paths) {
    const fs::path copy_path = output_directory / path.lexically_relative(plan.directory);
    std::error_code error;
    fs::create_directories(copy_path.parent_path(), error);
    // rsync applies these modes on the host, where running nodes open their files by these paths.
    if (!error) {
      fs::permissions(copy_path.parent_path(), fs::perms::group_exec | fs::perms::others_exec,
                      fs::perm_options::add, error);
    }
    if (!error) fs::copy_file(path, copy_path, fs::copy_options::overwrite_existing, error);
    if (error) {
      return make_error("cannot copy {} to {}: {}", path.string(), copy_path.string(),
                        error.message());
    }
    if (path.extension() != ".crt" && path.extension() != ".key") continue;
    if (Result<> normalized = normalize_pem_file(copy_path); !normalized) return normalized;
  }
  // An export from before the plan's upgrade has the keys of every role.
  if (plan.admin_public_key && !fs::exists(output_directory / "credentials" / "admin.key")) {
    fs::remove(output_directory / "credentials" / kKeyRingFileName);
  }
  // A host must not keep the keys of a former guest.
  for (const CellOptions& cell : plan.options.cells) {
    const fs::path path = plan.get_key_ring_path(Role::kProxy, cell.id);
    if (!paths.contains(path) && !fs::exists(output_directory / "credentials" / "admin.key"))
      fs::remove(output_directory / path.lexically_relative(plan.directory));
  }
  return write_firewall_rules(plan, *nodes, output_directory);
}

}  // namespace sigedge::cluster
