#include "cli/credential_commands.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/quote.h"
#include "protocol/flow_record.h"
#include "service/directory_lock.h"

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

Result<> update_key_ring(const std::string& path,
                         const std::function<Result<>(service::KeyRingFile&)>& change) {
  const auto lock = service::lock_directory(std::filesystem::absolute(path).parent_path());
  if (!lock) return lock.error();
  Result<service::KeyRingFile> ring = service::read_key_ring_file(path);
  if (!ring) return ring.error();
  Result<> result = change(*ring);
  if (result) result = service::write_key_ring_file(path, *ring, net::IfExists::kReplace);
  return result ? list_keys(path) : result;
}

Result<> check_key_is_inactive(const service::KeyRingFile& ring, KeyId key_id,
                               const std::string& path) {
  if (key_id != ring.active_key_id && std::ranges::count(ring.keys, key_id, &ClusterKey::id) != 0)
    return {};
  return make_error("key ID is {}, expected that of an inactive key in {}", key_id, path);
}

// A retired key may have been stolen, so it never returns to the proxies.
Result<> change_key_phase(service::KeyRingFile& ring, KeyId key_id, service::KeyPhase phase) {
  if (std::exchange(ring.phases[key_id], phase) == service::KeyPhase::kRetired &&
      phase != service::KeyPhase::kRetired) {
    return make_error("key ID is {}, expected that of a key that is not retired", key_id);
  }
  return {};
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
  if (arguments.hosts.empty() &&
      (role == net::NodeRole::kProxy || role == net::NodeRole::kControl)) {
    return Error{"--host is missing, expected a proxy's service name or an etcd member's address"};
  }
  return issue_certificate(arguments, cluster::make_node_profile(*role, name, arguments.hosts));
}

Result<> issue_phone_certificate(const CertificateArguments& arguments) {
  if (Result<> valid = validate_identity(arguments.subject); !valid) return valid;
  return issue_certificate(arguments, cluster::make_phone_profile(arguments.subject));
}

Result<> list_keys(const std::string& path) {
  const Result<service::KeyRingFile> ring = service::read_key_ring_file(path);
  if (!ring) return ring.error();
  for (const ClusterKey& key : ring->keys) {
    const std::string_view state = service::get_phase_name(ring->get_phase(key.id));
    fmt::print("key {}: {}\n", key.id, key.id == ring->active_key_id ? "active" : state);
  }
  return {};
}

Result<> add_key(const std::string& path) {
  return update_key_ring(path, [](service::KeyRingFile& ring) -> Result<> {
    const KeyId highest_id = ring.get_highest_key_id();
    if (highest_id == std::numeric_limits<KeyId>::max())
      return make_error("highest key ID is {}, expected a lower one", highest_id);
    ring.keys.push_back(service::generate_cluster_key(highest_id + 1));
    return {};
  });
}

Result<> activate_key(const std::string& path, KeyId key_id) {
  return update_key_ring(path, [&](service::KeyRingFile& ring) -> Result<> {
    ring.active_key_id = key_id;
    return change_key_phase(ring, key_id, service::KeyPhase::kAccepted);
  });
}

Result<> set_key_phase(const std::string& path, KeyId key_id, service::KeyPhase phase) {
  return update_key_ring(path, [&](service::KeyRingFile& ring) {
    Result<> result = check_key_is_inactive(ring, key_id, path);
    if (result) result = change_key_phase(ring, key_id, phase);
    return result;
  });
}

Result<> remove_key(const std::string& path, KeyId key_id) {
  return update_key_ring(path, [&](service::KeyRingFile& ring) {
    Result<> result = check_key_is_inactive(ring, key_id, path);
    if (result) ring.remove_key(key_id);
    return result;
  });
}

}  // namespace sigedge::cli
