#include "control/control_admin.h"

#include <algorithm>
#include <filesystem>

#include "control/key_layout.h"
#include "control/partition_map_storage.h"
#include "control/record_exchange.h"
#include "service/directory_lock.h"
#include "service/key_ring_file.h"

namespace sigedge::control {
namespace {

constexpr std::array kRegisteredRoles = {net::NodeRole::kProxy, net::NodeRole::kGateway,
                                         net::NodeRole::kStore, net::NodeRole::kListener};
// Any node's key can make every write conflict.
constexpr int kMaxRecordWriteAttempts = 10;

NamedValues encode_revocation_objects(const RevocationRecords& records) {
  NamedValues objects;
  for (const auto& [key, record] : records)
    objects[std::string(kRevocationPrefix) + key] = encode_revocation_record(record);
  return objects;
}

}  // namespace

struct ControlAdmin::State {
  State(const service::ControlConfig& config, std::shared_ptr<const net::TlsContext> tls_context,
        AdminFiles admin_files)
      : keys{config.prefix},
        files(std::move(admin_files)),
        verifier{config.admin_public_key, tls_context},
        records(config.admin_public_key),
        etcd(loop, config.endpoints, std::move(tls_context)) {}

  // Calls start_operation(callback), and returns the argument of `callback`.
  template <typename T>
  Result<T> run_operation(const auto& start_operation) {
    // Notices a connection that closed since the last call: its TLS alert, then its FIN.
    loop.run_once();
    loop.run_once();
    std::optional<Result<T>> outcome;
    start_operation([&](Result<T> result) {
      outcome = std::move(result);
      loop.stop();
    });
    loop.run();
    return *std::move(outcome);
  }

  Result<EtcdResponse> send_request(const EtcdRequest& request) {
    return run_operation<EtcdResponse>(
        [&](auto callback) { etcd.send_request(request, callback); });
  }

  Result<> send_write_request(const EtcdRequest& request) {
    const Result<EtcdResponse> response = send_request(request);
    return response ? Result<>() : response.error();
  }

  // Returns the entries by the rest of their keys.
  Result<std::map<std::string, KeyValue>> list_entries(const std::string& prefix) {
    const auto response =
        run_operation<EtcdResponse>([&](auto callback) { etcd.list_prefix(prefix, callback); });
    if (!response) return response.error();
    std::map<std::string, KeyValue> entries;
    for (const KeyValue& entry : response->entries)
      entries[entry.key.substr(prefix.size())] = entry;
    return entries;
  }

  // An absent key has revision 0 and an empty value.
  Result<KeyValue> read_entry(const std::string& key) {
    const Result<EtcdResponse> response = send_request(make_get_request(key));
    if (!response) return response.error();
    return response->entries.empty() ? KeyValue{key} : response->entries.front();
  }

  [[nodiscard]] Result<NodeRecord> verify_registration(net::NodeRole role, std::string_view name,
                                                       const KeyValue& entry) const {
    if (is_stale_node_record(entry))
      return make_error("record of {} is signed for another write", name);
    return verify_node_record(verifier, role, name, entry.value);
  }

  Result<std::optional<LeaseId>> find_node_lease(net::NodeRole role, std::string_view name) {
    const Result<KeyValue> entry = read_entry(keys.get_node_prefix(role).append(name));
    if (!entry) return entry.error();
    const Result<NodeRecord> record = verify_registration(role, name, *entry);
    return record && !record->has_exited ? std::optional(entry->lease) : std::nullopt;
  }

  Result<LeaseId> read_node_lease(net::NodeRole role, std::string_view name) {
    const Result<std::optional<LeaseId>> lease = find_node_lease(role, name);
    if (!lease) return lease.error();
    if (!*lease) return make_error("no {} named \"{}\" is registered", to_string(role), name);
    return **lease;
  }

  [[nodiscard]] Result<std::string> sign_value(std::string_view name,
                                               const std::string& object) const {
    if (!verifier.requires_signatures()) return object;
    const Result<SecretKey> key = service::read_secret_key_file(files.signing_key_path);
    if (!key) return key.error();
    if (derive_public_key(*key) != verifier.admin_public_key) {
      return make_error("{} does not match admin_public_key", files.signing_key_path);
    }
    return sign_admin_value(*key, name, object);
  }

  // Merges the records of the durable copy whose names start with `prefix` into `target`.
  Result<> load_records(AdminRecords& target, std::string_view prefix = {}) {
    if (files.record_path.empty()) return {};
    const auto file_values = read_value_file(files.record_path);
    if (!file_values) return file_values.error();
    saved_values = file_values->value_or(NamedValues());
    for (const auto& [name, value] : saved_values) {
      // Nodes ignore invalid values too.
      if (name.starts_with(prefix)) std::ignore = target.merge_value(name, value);
    }
    return {};
  }

  // Returns whether a store has supplied all of its records. One that is not up to date suffices
  // only if the others are silent.
  bool fetch_records(const std::vector<StoreNode>& sources,
                     Duration timeout = RecordFetcher::kTimeout) {
    constexpr Duration kOtherStoreTimeout = 2s;
    RecordFetcher fetcher(loop, verifier.tls_context, sources, records.get_digest(),
                          [&](const NamedValues& values, bool /*is_last*/) {
                            for (const auto& [name, value] : values)
                              std::ignore = records.merge_value(name, value);
                            return true;
                          });
    const std::map<std::string, bool>& answers = fetcher.get_answers();
    const auto is_complete = [&] {
      return answers.size() == sources.size() ||
             std::ranges::any_of(answers, [](const auto& answer) { return answer.second; }) ||
             (!answers.empty() && fetcher.get_age() >= kOtherStoreTimeout);
    };
    while (!fetcher.has_timed_out(timeout) && !loop.run_until(is_complete, 500ms))
      fetcher.request_records();
    return !answers.empty();
  }

  Result<> read_store_list() {
    const Result<KeyValue> entry = read_entry(keys.get_shared_prefix().append(kStoreListName));
    if (!entry) return entry.error();
    std::ignore = records.merge_value(kStoreListName, entry->value);
    return load_records(records, kStoreListName);
  }

  // Merges etcd into `target`, and returns the entries that etcd lacks.
  Result<std::vector<KeyValue>> read_records(AdminRecords& target) {
    auto entries = list_entries(keys.get_shared_prefix());
    if (!entries) return entries.error();
    for (const auto& [name, entry] : *entries) std::ignore = target.merge_value(name, entry.value);

    std::vector<KeyValue> missing_entries;
    for (const auto& [name, value] : target.get_values()) {
      const KeyValue& stored = (*entries)[name];
      if (stored.value == value) continue;
      missing_entries.push_back({.key = keys.get_shared_prefix() + name,
                                 .value = value,
                                 .mod_revision = stored.mod_revision});
    }
    // After a loss of etcd's data, a new change must not wait for all earlier records.
    std::stable_partition(
        missing_entries.begin(), missing_entries.end(), [&](const KeyValue& entry) {
          return written_values.contains(entry.key.substr(keys.get_shared_prefix().size()));
        });
    return missing_entries;
  }

  Result<> write_missing_records() {
    for (int attempt = 0; attempt < kMaxRecordWriteAttempts; ++attempt) {
      const Result<std::vector<KeyValue>> missing_entries = read_records(records);
      if (!missing_entries) return missing_entries.error();
      const Result<bool> has_corrections = correct_summaries();
      if (!has_corrections) return has_corrections.error();
      if (*has_corrections) continue;
      bool has_conflict = false;
      for (const KeyValue& entry : *missing_entries) {
        const Result<EtcdResponse> response = send_request(make_compare_and_swap_request(entry));
        if (!response) return response.error();
        has_conflict |= !response->has_succeeded;
      }
      if (!has_conflict) return {};
    }
    return make_error("another etcd client changed the records during {} attempts",
                      kMaxRecordWriteAttempts);
  }

  Result<> add_record(const std::string& name, const std::string& object) {
    const Result<std::string> value = sign_value(name, object);
    if (!value) return value.error();
    if (const Result<bool> merged = records.merge_value(name, *value); !merged)
      return merged.error();
    written_values[name] = *value;
    if (records.get_values().at(name) == *value) return {};
    return make_error("cannot supersede the stored {}; run `sigedge cluster upgrade`", name);
  }

  Result<> add_records(const NamedValues& objects) {
    for (const auto& [name, object] : objects) {
      if (Result<> result = add_record(name, object); !result) return result;
    }
    return {};
  }

  // Adds the decisions of concurrent commands to the summaries of `revocation_change`. Returns
  // whether any lacked one.
  Result<bool> correct_summaries() {
    const RevocationRecords corrections =
        make_corrected_summaries(records.get_revocation_records(), revocation_change);
    if (const Result<> added = add_records(encode_revocation_objects(corrections)); !added)
      return added.error();
    return !corrections.empty();
  }

  // Runs `update` between loading and saving the durable copy. Other commands that use it wait.
  Result<> update_durable_copy(const std::function<Result<>()>& update) {
    if (files.record_path.empty()) return update();
    const auto lock =
        service::lock_directory(std::filesystem::path(files.record_path).parent_path());
    if (!lock) return lock.error();
    Result<> result = load_records(records);
    if (result) result = update();
    if (!result || records.get_values() == saved_values) return result;
    return write_value_file(files.record_path, records.get_values());
  }

  Result<> merge_records(const std::vector<StoreNode>& sources, Duration timeout) {
    return update_durable_copy([&]() -> Result<> {
      if (!fetch_records(sources, timeout)) return Error{"no node has supplied its records"};
      const Result<bool> corrected = correct_summaries();
      return corrected ? Result<>() : corrected.error();
    });
  }

  // Signs and publishes the objects that `make_objects` derives from the current `records`.
  Result<> update_records(const std::function<NamedValues()>& make_objects) {
    return update_durable_copy([&]() -> Result<> {
      const auto etcd_entries = read_records(records);
      // etcd can lack records after an outage. A plan without signatures can have stores of release
      // 0.1.0, which serve none.
      const bool has_fetched =
          (!etcd_entries || verifier.requires_signatures()) && fetch_records(stores);
      if (!etcd_entries && !has_fetched) {
        return make_error("cannot read the records from etcd or a store: {}",
                          etcd_entries.error().message);
      }
      if (Result<> added = add_records(make_objects()); !added) return added;
      const Result<> written = etcd_entries ? write_missing_records() : etcd_entries.error();
      return files.record_path.empty() ? written : Result<>();
    });
  }

  KeyLayout keys;
  AdminFiles files;
  ValueVerifier verifier;
  AdminRecords records;
  NamedValues saved_values;  // Of the durable copy, as of load_records().
  NamedValues written_values;
  RevocationChange revocation_change;  // The latest that this object has written.
  std::vector<StoreNode> stores;
  net::EventLoop loop;
  EtcdClient etcd;
};

ControlAdmin::ControlAdmin(const service::ControlConfig& config,
                           std::shared_ptr<const net::TlsContext> tls_context, AdminFiles files,
                           std::vector<StoreNode> stores)
    : state_(std::make_unique<State>(config, std::move(tls_context), std::move(files))) {
  state_->stores = std::move(stores);
}

ControlAdmin::ControlAdmin(ControlAdmin&&) noexcept = default;
ControlAdmin::~ControlAdmin() = default;

bool ControlAdmin::is_connected() const { return state_->etcd.is_answering(); }

Result<std::vector<NodeRecord>> ControlAdmin::read_nodes() {
  std::vector<NodeRecord> nodes;
  for (const net::NodeRole role : kRegisteredRoles) {
    const auto entries = state_->list_entries(state_->keys.get_node_prefix(role));
    if (!entries) return entries.error();
    for (const auto& [name, entry] : *entries) {
      Result<NodeRecord> record = state_->verify_registration(role, name, entry);
      if (record && !record->has_exited) nodes.push_back(*std::move(record));
    }
  }
  return nodes;
}

Result<bool> ControlAdmin::has_exit_marker(net::NodeRole role, const std::string& name) {
  const auto entries = state_->list_entries(state_->keys.get_node_prefix(role));
  if (!entries) return entries.error();
  const auto entry = entries->find(name);
  if (entry == entries->end()) return false;
  const std::string& value = entry->second.value;
  if (value.empty()) return !state_->verifier.requires_signatures();
  const Result<NodeRecord> record = state_->verify_registration(role, name, entry->second);
  return record && record->has_exited;
}

Result<std::optional<LeaseId>> ControlAdmin::find_node_lease(net::NodeRole role,
                                                             std::string_view name) {
  return state_->find_node_lease(role, name);
}

Result<> ControlAdmin::request_drain(net::NodeRole role, std::string_view name) {
  const Result<LeaseId> lease = state_->read_node_lease(role, name);
  if (!lease) return lease.error();
  const std::string key = state_->keys.get_drain_key(role, name);
  const Result<std::string> value = state_->sign_value(key, encode_drain_request(*lease));
  if (!value) return value.error();
  return state_->send_write_request(make_put_request({key, *value, *lease}));
}

Result<std::vector<std::string>> ControlAdmin::claim_drain(net::NodeRole role,
                                                           std::string_view name) {
  const Result<LeaseId> lease = state_->read_node_lease(role, name);
  if (!lease) return lease.error();
  const std::string prefix = state_->keys.get_drain_claim_prefix(role);
  // A repeated claim keeps its revision.
  const Result<> written = state_->send_write_request(
      make_put_if_different_request({prefix + std::string(name), "claimed", *lease}));
  if (!written) return written.error();
  auto claims = state_->list_entries(prefix);
  if (!claims) return claims.error();
  auto registrations = state_->list_entries(state_->keys.get_node_prefix(role));
  if (!registrations) return registrations.error();

  const Revision own_revision = (*claims)[std::string(name)].mod_revision;
  if (own_revision == 0) return make_error("the claim to drain {} was removed", name);
  std::vector<std::string> earlier_names;
  for (const auto& [claimed_name, claim] : *claims) {
    if (claim.mod_revision < own_revision && claim.lease == (*registrations)[claimed_name].lease) {
      earlier_names.push_back(claimed_name);
    }
  }
  return earlier_names;
}

Result<> ControlAdmin::release_drain_claim(net::NodeRole role, std::string_view name) {
  return state_->send_write_request(
      make_delete_request(state_->keys.get_drain_claim_prefix(role).append(name)));
}

Result<> ControlAdmin::write_deactivation(std::string_view name, std::uint64_t activation_count) {
  const std::string key = state_->keys.get_deactivation_prefix().append(name);
  const Result<std::string> value = state_->sign_value(key, encode_deactivation(activation_count));
  return value ? state_->send_write_request(make_put_request({key, *value})) : value.error();
}

Result<std::map<std::string, std::uint64_t>> ControlAdmin::read_deactivations() {
  const auto entries = state_->list_entries(state_->keys.get_deactivation_prefix());
  if (!entries) return entries.error();
  std::map<std::string, std::uint64_t> counts;
  for (const auto& [name, entry] : *entries) {
    const Result<std::string> object = state_->verifier.verify_admin_value(entry.key, entry.value);
    if (!object) continue;
    if (const Result<std::uint64_t> count = decode_deactivation(*object)) counts[name] = *count;
  }
  return counts;
}

Result<bool> ControlAdmin::has_partition_map() {
  const Result<KeyValue> entry = state_->read_entry(state_->keys.get_partition_map_key());
  if (!entry) return entry.error();
  return entry->mod_revision != 0;
}

Result<std::optional<PartitionMap>> ControlAdmin::read_partition_map() {
  const Result<KeyValue> entry = state_->read_entry(state_->keys.get_partition_map_key());
  if (!entry) return entry.error();
  if (entry->mod_revision == 0) return std::optional<PartitionMap>();
  Result<PartitionMap> map = decode_stored_partition_map(state_->verifier, entry->value);
  // A list that is read after the map is at least as new.
  Result<> result = map ? state_->read_store_list() : map.error();
  if (const auto list = get_store_list(); result && list) result = list->check_map(*map);
  if (!result) return make_error("etcd key {}: {}", entry->key, result.error().message);
  return std::optional(*std::move(map));
}

Result<> ControlAdmin::write_partition_map(const PartitionMap& map,
                                           std::optional<std::uint64_t> base_version) {
  PartitionMapWrite write{
      .key = state_->keys.get_partition_map_key(), .map = map, .base_version = base_version};
  const auto swap_map = [&] {
    return state_->run_operation<void>([&](auto callback) {
      swap_partition_map(state_->etcd, state_->verifier, write, callback);
    });
  };
  if (!state_->verifier.requires_signatures() || state_->files.signing_key_path.empty())
    return swap_map();
  return state_->update_durable_copy([&]() -> Result<> {
    if (const auto known = state_->records.get_store_list();
        known && map.version <= known->version && *known != StoreList{map.version, map.nodes}) {
      return make_error("cannot sign partition map {}: the store list has version {}", map.version,
                        known->version);
    }
    const Result<std::string> store_list =
        state_->sign_value(kStoreListName, encode_store_list_record({map.version, map.nodes}));
    if (!store_list) return store_list.error();
    write.other_entries = {{state_->keys.get_shared_prefix().append(kStoreListName), *store_list}};
    const Result<> swapped = swap_map();
    return swapped ? state_->read_store_list() : swapped;
  });
}

std::shared_ptr<const StoreList> ControlAdmin::get_store_list() const {
  if (!state_->verifier.requires_signatures()) return nullptr;
  return std::make_shared<const StoreList>(state_->records.get_store_list().value_or(StoreList()));
}

std::shared_ptr<const net::TlsContext> ControlAdmin::get_tls_context() const {
  return state_->verifier.tls_context;
}

Result<Revocations> ControlAdmin::read_revocations() {
  if (const Result<> result = state_->load_records(state_->records); !result) return result.error();
  if (const auto result = state_->read_records(state_->records); !result) return result.error();
  return state_->records.make_revocations();
}

Result<> ControlAdmin::update_revocation(const RevocationChange& change) {
  state_->revocation_change = change;
  return state_->update_records([&] {
    return encode_revocation_objects(
        make_change_records(state_->records.get_revocation_records(), change));
  });
}

Result<> ControlAdmin::write_revocation(const std::string& identity, ClusterTime revoked_until) {
  return update_revocation({.identities = {identity}, .revoked_until = revoked_until});
}

Result<> ControlAdmin::write_exclusion(std::string_view node_name) {
  SIGEDGE_CHECK(state_->verifier.requires_signatures());
  return state_->update_records([&] {
    return NamedValues{{std::string(kExclusionPrefix).append(node_name), R"({"excluded":true})"}};
  });
}

Result<> ControlAdmin::synchronize_records() {
  return state_->update_durable_copy([&] { return state_->write_missing_records(); });
}

Result<> ControlAdmin::merge_store_records() {
  return state_->merge_records(state_->stores, RecordFetcher::kTimeout);
}

Result<> ControlAdmin::merge_node_records(const std::string& name,
                                          const SocketAddress& admin_address) {
  constexpr Duration kNodeTimeout = 1s;
  return state_->merge_records({{.name = name, .address = admin_address}}, kNodeTimeout);
}

Result<> ControlAdmin::check_written_change() const {
  return check_change_applied(state_->records.make_revocations(), state_->revocation_change);
}

const AdminRecords& ControlAdmin::get_records() const { return state_->records; }

const NamedValues& ControlAdmin::get_written_values() const { return state_->written_values; }

Result<> ControlAdmin::sign_existing_records() {
  for (const net::NodeRole role : kRegisteredRoles) {
    const auto entries = state_->list_entries(state_->keys.get_node_prefix(role));
    if (!entries) return entries.error();
    for (const auto& [name, entry] : *entries) {
      if (!entry.value.empty() && !has_signature(entry.value)) {
        return make_error(
            "{} does not sign its registration, expected every node to run this release", name);
      }
    }
  }
  AdminRecords unverified_records(std::nullopt);
  if (Result<> result = state_->load_records(unverified_records); !result) return result;
  if (const auto result = state_->read_records(unverified_records); !result) return result.error();
  Result<> updated = state_->update_records([&] {
    return encode_revocation_objects(
        renew_record_versions(unverified_records.get_revocation_records()));
  });
  if (!updated) return updated;

  // This follows the revocations, because it drops the unsigned records of the durable copy.
  const Result<KeyValue> map_entry = state_->read_entry(state_->keys.get_partition_map_key());
  if (!map_entry) return map_entry.error();
  if (const auto map = decode_stored_partition_map(ValueVerifier(), map_entry->value)) {
    if (Result<> written = write_partition_map(*map); !written) return written;
  }
  return {};
}

}  // namespace sigedge::control
