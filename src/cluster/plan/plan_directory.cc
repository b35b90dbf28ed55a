// Creates and changes the files of a plan.
#include <algorithm>
#include <functional>
#include <set>

#include "base/quote.h"
#include "cluster/operations/exclusion.h"
#include "cluster/operations/supervisor.h"
#include "cluster/plan/cell_files.h"
#include "cluster/plan/certificates.h"
#include "cluster/plan/config_edits.h"
#include "cluster/plan/core_files.h"
#include "cluster/plan/layout.h"
#include "cluster/plan/plan_file.h"
#include "control/control_client.h"
#include "net/socket.h"
#include "protocol/records/partition_map.h"
#include "service/directory_lock.h"
#include "service/key_ring_file.h"

namespace sigedge::cluster {
namespace {

namespace fs = std::filesystem;

Result<> assign_nodes(Plan& plan) {
  const PlanOptions& options = plan.options;
  if (options.zone_count == 0) return Error{"zone count is 0, expected at least 1"};
  if (options.cells.size() > kMaxCellCount)
    return make_error("cell count is {}, expected at most {}", options.cells.size(), kMaxCellCount);
  if (Result<> valid = validate_hosts(options); !valid) return valid;
  for (std::size_t id = 0; id < std::max<std::size_t>(options.cells.size(), 1); ++id) {
    if (Result<> added = append_cell_nodes(plan, static_cast<CellId>(id), options); !added)
      return added;
  }
  for (const Host& host : options.hosts) {
    for (const std::string& name : host.node_names) {
      if (const auto node = plan.find_node(name); !node) return node.error();
    }
  }
  merge_core_pools(plan);
  resolve_dns_names(plan);
  if (plan.has_cells()) {
    if (const Result<CellMap> map = make_cell_map(plan); !map) return map.error();
  }
  return validate_overrides(plan);
}

Result<Authority> create_authority(const Plan& plan, std::string_view name) {
  Result<Authority> authority = Authority::create(fmt::format("sigedge {}", name));
  if (!authority) return authority;
  const Result<> saved =
      save_credential(authority->get_credential(), plan.get_credential_path(name));
  return saved ? authority : saved.error();
}

CertificateProfile make_planned_profile(const Plan& plan, const Node& node) {
  std::vector<std::string> hosts = {node.dns_name.empty() ? to_string(node.address.ip)
                                                          : node.dns_name};
  if (node.role == Role::kProxy || node.role == Role::kListener)
    hosts.push_back(plan.options.service_name);
  // etcd checks a peer's certificate against the source address of its connection.
  if (node.role == Role::kControl && hosts.front().starts_with("127.")) {
    hosts.emplace_back("127.0.0.1");
  }
  return make_node_profile(node.role, node.name, hosts,
                           plan.has_cells() ? std::optional(node.cell_id) : std::nullopt);
}

Result<> write_node_files(const Plan& plan, const Node& node, const Authority& authority) {
  // A plan of release 0.4.0 has no keys for listeners.
  if (const fs::path path = plan.get_credential_path(kKeyRingFileName);
      node.role == Role::kListener && fs::exists(path) &&
      !fs::exists(plan.get_key_ring_path(node.role)) && node.cell_id == CellId{}) {
    const Result<service::KeyRingFile> keys = service::read_key_ring_file(path);
    Result<> written =
        keys ? service::write_key_ring_file(path, *keys, net::IfExists::kReplace) : keys.error();
    if (!written) return written;
  }
  // An interrupted `add` leaves files of a node that the plan lacks.
  Result<> issued;
  if (const fs::path path = plan.get_credential_path(node.get_file_stem() + ".crt");
      fs::exists(path))
    issued = record_issued_certificates(plan.get_credential_path("node-ca"), {path});
  if (issued) {
    issued = authority.issue_files(make_planned_profile(plan, node),
                                   plan.get_credential_path(node.get_file_stem()),
                                   net::IfExists::kReplace);
  }
  return issued && node.role != Role::kControl ? write_node_config(plan, node) : issued;
}

Result<> write_plan_files(Plan& plan) {
  std::error_code error;
  fs::create_directories(plan.directory / "config", error);
  if (!error) fs::create_directory(plan.get_credential_path(""), error);
  if (!error) fs::permissions(plan.get_credential_path(""), fs::perms::owner_all, error);
  if (error) return make_error("cannot create {}: {}", plan.directory.string(), error.message());

  if (Result<> created = create_cluster_identity(plan); !created) return created;
  const Result<Authority> node_authority = create_authority(plan, "node-ca");
  if (!node_authority) return node_authority.error();
  const Result<Authority> phone_authority = create_authority(plan, "phone-ca");
  if (!phone_authority) return phone_authority.error();
  if (plan.options.core_uses_tls) {
    if (const auto authority = create_authority(plan, "core-ca"); !authority)
      return authority.error();
  }
  for (const Node& node : plan.nodes) {
    if (Result<> written = write_node_files(plan, node, *node_authority); !written) return written;
  }
  Result<> result = node_authority->issue_files(make_node_profile(Role::kAdmin, "admin", {}),
                                                plan.get_credential_path("admin"));
  if (!result) return result;
  result =
      phone_authority->issue_files(make_phone_profile("sip:phone@" + plan.options.service_name),
                                   plan.get_credential_path("phone"));
  if (!result) return result;
  for (const CellId cell_id : plan.list_cell_ids()) {
    if (result) result = create_key_ring(plan.get_cell_key_ring_path(cell_id), cell_id);
    if (result) result = write_etcd_authority(plan, cell_id);
  }
  if (result) result = write_cell_map(plan);
  // Supervisor::start_cluster() writes a local cluster's agent.toml once its nodes are ready.
  if (result && !plan.options.hosts.empty()) {
    result = write_agent_config(plan, plan.directory / kAgentConfigFileName);
  }
  if (result) result = write_core_files(plan);
  if (result) result = write_core_credentials(plan);
  return result ? save_plan(plan) : result;
}

// Appends `host`, or gives the planned host of that name its public addresses.
Result<> merge_host(Plan& plan, const Host& host) {
  std::vector<Host>& hosts = plan.options.hosts;
  if (hosts.empty()) return make_error("host is {}, expected none for a local cluster", host.name);
  if (host.zone_index >= plan.options.zone_count) {
    return make_error("zone is {}, expected 0 to {}", *host.zone_index,
                      plan.options.zone_count - 1);
  }
  auto entry = std::ranges::find(hosts, host.name, &Host::name);
  if (entry == hosts.end()) entry = hosts.insert(entry, host);
  if (entry->cell_id != host.cell_id) {
    return make_error("host {} is in {}, expected a host of {}", host.name,
                      plan.get_cell(entry->cell_id).name, plan.get_cell(host.cell_id).name);
  }
  const std::size_t zone_index = get_host_zone(plan, host.name);
  if (entry->ip != host.ip || host.zone_index.value_or(zone_index) != zone_index) {
    return make_error("host {} is planned at {} in zone {}, expected those values or a new name",
                      host.name, entry->format_address(), zone_index);
  }
  if (host.zone_index) entry->zone_index = zone_index;
  if (!host.public_ips.empty()) entry->public_ips = host.public_ips;
  return validate_hosts(plan.options);
}

Result<> check_supplied_credential(const Plan& plan, const Node& node) {
  const std::string prefix = plan.get_credential_path(node.get_file_stem());
  const auto context =
      net::TlsContext::load({.certificate = prefix + ".crt",
                             .key = prefix + ".key",
                             .authority = plan.get_credential_path("node-ca.crt")});
  if (!context) {
    return make_error(
        "the plan has no node-ca.key, so {} needs a certificate and key from your authority: {}",
        node.name, context.error().message);
  }
  const net::CertificateInfo certificate = (*context)->get_certificate_info();
  if (certificate.role != node.role || !net::matches_node_name(certificate.identity, node.name)) {
    return make_error("{}.crt is for {}, expected the URI SAN {}", prefix, certificate.identity,
                      net::make_node_uri(node.role, node.name));
  }
  const auto cell_id = static_cast<std::uint8_t>(node.cell_id);
  if (!plan.has_cells() || (certificate.has_cell_uri && certificate.cell_id == cell_id)) return {};
  return make_error("{}.crt lacks the URI SAN {}", prefix, net::make_cell_uri(cell_id));
}

Result<> append_new_node(Plan& plan, Role role, CellId cell_id, std::string_view target,
                         const std::optional<Host>& host,
                         const std::function<Result<>(const Node&)>& check_new_node) {
  const std::string name = make_node_name(role, std::ranges::count(plan.nodes, role, &Node::role));
  if (target != name && target != to_string(role)) {
    return make_error("node is {}, expected a planned node or {}", quote_text(target), name);
  }
  const Host* required_host =
      host ? &*std::ranges::find(plan.options.hosts, host->name, &Host::name) : nullptr;
  // An invalid file must fail the command before the new node has files.
  for (const Node& peer : plan.nodes) {
    if (peer.role != role || peer.is_spare || role == Role::kControl) continue;
    if (const auto parsed = read_config_string(plan, peer, "name", ""); !parsed)
      return parsed.error();
  }
  Result<> result = append_node(plan, role, cell_id, /*is_spare=*/false, required_host);
  resolve_dns_names(plan);
  if (result && role == Role::kProxy) result = check_public_address(plan, plan.nodes.back());
  if (result) result = check_new_node(plan.nodes.back());
  return result ? write_new_node_files(plan, plan.nodes.back()) : result;
}

// The certificate is the file of a node that `add` never replaces.
Result<net::FileDescriptor> try_lock_node(const Plan& plan, const Node& node) {
  return service::try_lock_path(plan.get_credential_path(node.get_file_stem() + ".crt"));
}

std::vector<Node>::iterator select_planned_node(Plan& plan, std::string_view target, CellId cell_id,
                                                const std::optional<Host>& host) {
  const auto matches_target = [&](const Node& node) {
    return !node.is_excluded && node.cell_id == cell_id && to_string(node.role) == target &&
           (!host || host->name == node.host_name);
  };
  // etcd admits one member at a time, so concurrent commands follow the same one.
  const auto unfinished = std::ranges::find_if(plan.nodes, [&](const Node& node) {
    return node.name == target || (matches_target(node) && node.is_joining && !node.is_spare &&
                                   (node.role == Role::kControl || try_lock_node(plan, node)));
  });
  if (unfinished != plan.nodes.end()) return unfinished;
  // A drained etcd member cannot rejoin with its old data, so only its name selects it.
  return std::ranges::find_if(plan.nodes, [&](const Node& node) {
    return matches_target(node) && node.is_spare && node.role != Role::kControl;
  });
}

// Gives the public addresses of the host of `added_node` to it and to the host's spare proxies.
Result<> apply_public_addresses(const Plan& plan, const Node& added_node) {
  for (const Node& node : plan.nodes) {
    if (node.role != Role::kProxy || node.host_name != added_node.host_name) continue;
    if (!node.is_spare && node.name != added_node.name) continue;
    if (Result<> updated = update_advertised_addresses(plan, node); !updated) return updated;
  }
  return {};
}

// A new etcd member starts only if etcd has admitted exactly the plan's members, and etcd admits no
// further one before that.
Result<> check_etcd_members_joined(const Plan& plan) {
  for (const Node& node : plan.nodes) {
    if (node.role != Role::kControl || node.is_spare || !node.is_joining || check_readiness(node))
      continue;
    return make_error(
        "cannot add another etcd member: {0} has not joined; start it and run `sigedge add {0}`, "
        "or drain it",
        node.name);
  }
  return {};
}

fs::path get_drained_path(const Plan& plan, const Node& node) {
  return plan.get_state_directory(node) / control::kDrainedFileName;
}

}  // namespace

Result<> create_key_ring(const std::string& path, CellId cell_id) {
  const auto key_id = static_cast<KeyId>(static_cast<int>(cell_id) * kKeyIdsPerCell + 1);
  return service::write_key_ring_file(
      path, {.keys = {service::generate_cluster_key(key_id)}, .active_key_id = key_id},
      net::IfExists::kFail);
}

Result<> create_cluster_identity(Plan& plan) {
  constexpr std::size_t kClusterIdSize = 16;
  const fs::path path = plan.get_credential_path(kSigningKeyFileName);
  if (!fs::exists(path)) {
    if (Result<> created = service::create_secret_key_file(path); !created) return created;
  }
  const Result<SecretKey> signing_key = service::read_secret_key_file(path);
  if (!signing_key) return signing_key.error();
  plan.admin_public_key = derive_public_key(*signing_key);
  // An interrupted upgrade that is repeated therefore keeps the ID.
  plan.cluster_id = encode_hex(ByteView(*plan.admin_public_key).first(kClusterIdSize));
  return {};
}

Result<> update_plan(Plan& plan, const std::function<Result<>()>& change) {
  const Result<net::FileDescriptor> lock = service::lock_directory(plan.directory);
  if (!lock) return lock.error();
  Result<Plan> stored = load_plan(plan.directory);
  if (!stored) return stored.error();
  stored->port_reservation = plan.port_reservation;
  plan = *std::move(stored);
  const Plan previous_plan = plan;
  Result<> result = change();
  if (result) result = write_cell_map(plan);
  if (result) result = save_plan(plan);
  return result ? update_agent_proxies(previous_plan, plan) : result;
}

Result<> write_new_node_files(const Plan& plan, const Node& node) {
  if (!fs::exists(plan.get_credential_path("node-ca.key"))) {
    const Result<> checked = check_supplied_credential(plan, node);
    return checked && node.role != Role::kControl ? write_node_config(plan, node) : checked;
  }
  const Result<Authority> authority = Authority::load(plan.get_credential_path("node-ca"));
  return authority ? write_node_files(plan, node, *authority) : authority.error();
}

Result<> certify_node_cells(const Plan& plan) {
  if (fs::exists(plan.get_credential_path("node-ca.key"))) return renew_node_credentials(plan);
  for (const Node& node : plan.nodes) {
    if (Result<> checked = node.is_excluded ? Result<>() : check_supplied_credential(plan, node);
        !checked)
      return checked;
  }
  return {};
}

Result<> renew_node_credentials(const Plan& plan) {
  // A certificate and its key are two files, which an export or another renewal must not mix.
  const Result<net::FileDescriptor> lock = service::lock_directory(plan.directory);
  if (!lock) return lock.error();
  const Result<Authority> authority = Authority::load(plan.get_credential_path("node-ca"));
  if (!authority) return authority.error();
  const Result<std::set<std::string>> excluded_names = read_excluded_names(plan);
  if (!excluded_names) return excluded_names.error();
  std::vector<fs::path> replaced_paths(plan.nodes.size());
  std::ranges::transform(plan.nodes, replaced_paths.begin(), [&](const Node& node) {
    return plan.get_credential_path(node.get_file_stem() + ".crt");
  });
  Result<> result = record_issued_certificates(plan.get_credential_path("node-ca"), replaced_paths);
  if (!result) return result;
  result = authority->issue_files(make_node_profile(Role::kAdmin, "admin", {}),
                                  plan.get_credential_path("admin"), net::IfExists::kReplace);
  for (const Node& node : plan.nodes) {
    if (!result) break;
    if (excluded_names->contains(node.name) || plan.is_cell_removed(node.cell_id)) continue;
    result = authority->issue_files(make_planned_profile(plan, node),
                                    plan.get_credential_path(node.get_file_stem()),
                                    net::IfExists::kReplace);
  }
  return result ? write_core_credentials(plan) : result;
}

std::vector<fs::path> list_plan_entries(const fs::path& directory) {
  std::vector<fs::path> entries;
  for (const std::string_view name : std::initializer_list<std::string_view>{
           kPlanFileName, kProcessListFileName, kCellMapFileName, kAgentConfigFileName, "config",
           "credentials", "data", "logs", kCoreDirectoryName}) {
    std::error_code error;
    if (fs::exists(directory / name, error)) entries.push_back(directory / name);
  }
  for (std::size_t id = 0; id < kMaxCellCount; ++id) {
    const fs::path path = get_initialized_path({.directory = directory}, static_cast<CellId>(id));
    if (std::error_code error; fs::exists(path, error)) entries.push_back(path);
  }
  return entries;
}

Result<Plan> create_plan(const PlanOptions& options, const fs::path& directory) {
  if (const std::vector<fs::path> entries = list_plan_entries(directory); !entries.empty()) {
    return make_error("cannot create a plan: {} exists, expected a new directory",
                      entries.front().string());
  }
  Plan plan{.directory = fs::absolute(directory).lexically_normal(), .options = options};
  Result<> result = assign_nodes(plan);
  if (result) result = write_plan_files(plan);
  if (result) return plan;
  // None of these entries existed before, so a corrected command can reuse the directory.
  std::error_code ignored_error;
  for (const fs::path& entry : list_plan_entries(directory)) fs::remove_all(entry, ignored_error);
  return result.error();
}

Result<ActivatedNode> activate_node(
    Plan& plan, std::string_view target, CellId cell_id, const std::optional<Host>& host,
    const std::function<void(const std::string&)>& report_differing_key,
    const std::function<Result<>(const Node&)>& check_new_node) {
  const Result<Role> role = parse_role(target.substr(0, target.find(':')));
  if (!role)
    return make_error("node is {}, expected a proxy, store, gateway, listener or control",
                      quote_text(target));
  auto node = plan.nodes.end();
  net::FileDescriptor lock;
  const Result<> updated = update_plan(plan, [&]() -> Result<> {
    if (Result<> merged = host ? merge_host(plan, *host) : Result<>(); !merged) return merged;
    node = select_planned_node(plan, target, cell_id, host);
    const bool was_active = node != plan.nodes.end() && !node->is_spare;
    if (!was_active && *role == Role::kControl &&
        fs::exists(plan.get_credential_path("admin.key"))) {
      if (Result<> joined = check_etcd_members_joined(plan.select_cell(cell_id)); !joined)
        return joined;
    }
    if (node == plan.nodes.end()) {
      if (Result<> added = append_new_node(plan, *role, cell_id, target, host, check_new_node);
          !added)
        return added;
      node = std::prev(plan.nodes.end());
    }
    if (node->is_excluded) {
      return make_error("node is {}, expected one that has not been excluded", node->name);
    }
    if (host && host->name != node->host_name) {
      return make_error("host is {}, expected {} for {}", host->name, node->host_name, node->name);
    }
    if (node->is_spare && *role == Role::kProxy) {
      if (Result<> checked = check_public_address(plan, *node); !checked) return checked;
    }
    if (host && !host->public_ips.empty()) {
      if (Result<> applied = apply_public_addresses(plan, *node); !applied) return applied;
    }
    if (*role == Role::kGateway) {
      if (Result<> listed = append_core_gateway(plan, *node); !listed) return listed;
    }
    // A command that names the node may share it with the holder of the lock.
    if (auto locked = try_lock_node(plan, *node)) lock = *std::move(locked);
    node->is_joining = node->is_joining || !was_active;
    node->has_entered_map = node->has_entered_map && was_active;
    // A host's export lacks the files of the role's other nodes.
    if (!was_active && *role != Role::kControl &&
        fs::exists(plan.get_credential_path("admin.key"))) {
      const auto differing_keys = inherit_config_edits(plan, *node);
      if (!differing_keys) return differing_keys.error();
      std::ranges::for_each(*differing_keys, report_differing_key);
    }
    node->is_spare = false;
    node->activation_count = node->make_next_activation_count();
    std::error_code ignored_error;
    fs::remove(get_drained_path(plan, *node), ignored_error);
    return {};
  });
  if (!updated) return updated.error();
  return ActivatedNode{*node, std::move(lock)};
}

Result<> finish_join(Plan& plan, const std::string& name) {
  return update_plan(plan, [&]() -> Result<> {
    for (Node& node : plan.nodes) node.is_joining = node.is_joining && node.name != name;
    return {};
  });
}

Result<> deactivate_node(Plan& plan, std::string_view name, std::size_t activation_count) {
  return update_plan(plan, [&, name = std::string(name)]() -> Result<> {
    for (Node& node : plan.nodes) {
      if (node.name != name || node.activation_count >= activation_count) continue;
      node.is_spare = true;
      node.activation_count = activation_count;
    }
    return {};
  });
}

Result<> deactivate_drained_nodes(Plan& plan) {
  std::error_code error;
  const auto is_drained = [&](const Node& node) {
    return fs::exists(get_drained_path(plan, node), error);
  };
  if (std::ranges::none_of(plan.nodes, is_drained)) return {};
  const Result<> updated = update_plan(plan, [&]() -> Result<> {
    for (Node& node : plan.nodes) node.is_spare = node.is_spare || is_drained(node);
    return {};
  });
  if (!updated) return updated.error();
  // A later export can then activate the node again.
  for (const Node& node : plan.nodes) {
    if (node.is_spare) fs::remove(get_drained_path(plan, node), error);
  }
  return {};
}

}  // namespace sigedge::cluster
