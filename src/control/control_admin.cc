#include "control/control_admin.h"

#include "control/key_layout.h"
#include "control/partition_map_storage.h"

namespace sigedge::control {

struct ControlAdmin::State {
  State(const service::ControlConfig& config, std::shared_ptr<const net::TlsContext> tls_context)
      : keys{config.prefix}, etcd(loop, config.endpoints, std::move(tls_context)) {}

  // Calls start_operation(client, callback), and returns the argument of `callback`.
  template <typename T>
  Result<T> run_operation(const auto& start_operation) {
    // Notices a connection that closed since the last call: its TLS alert, then its FIN.
    loop.run_once();
    loop.run_once();
    std::optional<Result<T>> outcome;
    start_operation(etcd, [&](Result<T> result) {
      outcome = std::move(result);
      loop.stop();
    });
    loop.run();
    return *std::move(outcome);
  }

  Result<EtcdResponse> send_request(const EtcdRequest& request) {
    return run_operation<EtcdResponse>(
        [&](EtcdClient& client, auto callback) { client.send_request(request, callback); });
  }

  // An absent key has revision 0 and an empty value.
  Result<KeyValue> read_entry(const std::string& key) {
    const Result<EtcdResponse> response = send_request(make_get_request(key));
    if (!response) return response.error();
    return response->entries.empty() ? KeyValue{key} : response->entries.front();
  }

  KeyLayout keys;
  net::EventLoop loop;
  EtcdClient etcd;
};

ControlAdmin::ControlAdmin(const service::ControlConfig& config,
                           std::shared_ptr<const net::TlsContext> tls_context)
    : state_(std::make_unique<State>(config, std::move(tls_context))) {}

ControlAdmin::ControlAdmin(ControlAdmin&&) noexcept = default;
ControlAdmin::~ControlAdmin() = default;

Result<std::vector<NodeRecord>> ControlAdmin::read_nodes() {
  std::vector<NodeRecord> nodes;
  for (const auto role : {net::NodeRole::kProxy, net::NodeRole::kGateway, net::NodeRole::kStore}) {
    const auto response =
        state_->send_request(make_list_request(state_->keys.get_node_prefix(role)));
    if (!response) return response.error();
    for (const KeyValue& entry : response->entries) {
      if (entry.value.empty()) continue;
      Result<NodeRecord> record = decode_node_record(entry.value);
      if (!record) return make_error("etcd key {}: {}", entry.key, record.error().message);
      nodes.push_back(*std::move(record));
    }
  }
  return nodes;
}

Result<> ControlAdmin::request_drain(net::NodeRole role, std::string_view name) {
  const auto registration = state_->read_entry(state_->keys.get_node_prefix(role).append(name));
  if (!registration) return registration.error();
  if (registration->value.empty()) {
    return make_error("no {} named \"{}\" is registered", to_string(role), name);
  }
  const auto response = state_->send_request(
      make_put_request({state_->keys.get_drain_key(role, name), "", registration->lease}));
  return response ? Result<>() : response.error();
}

Result<std::optional<PartitionMap>> ControlAdmin::read_partition_map() {
  const Result<KeyValue> entry = state_->read_entry(state_->keys.get_partition_map_key());
  if (!entry) return entry.error();
  if (entry->mod_revision == 0) return std::optional<PartitionMap>();
  Result<PartitionMap> map = decode_stored_partition_map(entry->value);
  if (!map) return map.error();
  return std::optional(*std::move(map));
}

Result<> ControlAdmin::write_partition_map(const PartitionMap& map) {
  return state_->run_operation<void>([&](EtcdClient& client, auto callback) {
    swap_partition_map(client, state_->keys.get_partition_map_key(), map, callback);
  });
}

Result<Revocations> ControlAdmin::read_revocations() {
  const std::string prefix = state_->keys.get_revocation_prefix();
  const Result<EtcdResponse> response = state_->send_request(make_list_request(prefix));
  if (!response) return response.error();
  Revocations revocations;
  for (const KeyValue& entry : response->entries) {
    const Result<RevocationRecord> record = decode_revocation_record(entry.value);
    if (!record) return make_error("etcd key {}: {}", entry.key, record.error().message);
    revocations.revoked_until[entry.key.substr(prefix.size())] = record->revoked_until;
  }
  return revocations;
}

Result<> ControlAdmin::write_revocation(std::string_view identity, ClusterTime revoked_until) {
  while (true) {
    Result<KeyValue> entry =
        state_->read_entry(state_->keys.get_revocation_prefix().append(identity));
    if (!entry) return entry.error();
    // The time also orders this write after any that a restore removed from etcd.
    std::uint64_t version = net::read_wall_time().time_since_epoch().count();
    if (const auto stored = decode_revocation_record(entry->value)) {
      version = std::max(version, stored->version + 1);
    }
    entry->value = encode_revocation_record({version, revoked_until});
    const auto response = state_->send_request(make_compare_and_swap_request(*entry));
    if (!response) return response.error();
    if (response->has_succeeded) return {};
  }
}

}  // namespace sigedge::control
