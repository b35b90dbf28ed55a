#include "control/control_admin.h"

#include <algorithm>
#include <filesystem>

#include "base/quote.h"
#include "control/etcd/key_layout.h"
#include "control/membership/partition_map_storage.h"
#include "control/revocations/record_exchange.h"
#include "service/directory_lock.h"
#include "service/key_ring_file.h"

namespace sigedge::control {
namespace {

constexpr std::array kRegisteredRoles = {net::NodeRole::kProxy, net::NodeRole::kGateway,
                                         net::NodeRole::kStore, net::NodeRole::kListener};
// Any node's key can make every write conflict.
constexpr int kMaxRecordWriteAttempts = 10;

// A node that is silent for this long does not delay a change. Until there are batches, the answers
// decide its format.
constexpr Duration kNodeTimeout = 300ms;
constexpr Duration kFirstBatchNodeTimeout = 2s;
constexpr Duration kStoreTimeout = 5s;
// A message of 4 MiB has a page of other records, and then one batch.
constexpr std::size_t kMaxBatchSize = 2900 << 10;

std::uint32_t convert_to_seconds(ClusterTime time) {
  return std::clamp<std::int64_t>(time.time_since_epoch() / 1s, 0, UINT32_MAX);
}

}  // namespace

struct ControlAdmin::State {
  State(const service::ControlConfig& config, std::shared_ptr<net::TlsContext> tls_context,
        AdminFiles admin_files, CellId cell_id)
      : keys{config.prefix},
        files(std::move(admin_files)),
        shared_tls_context(tls_context),
        verifier{config.admin_public_key, tls_context},
        replica("", config.admin_public_key, cell_id),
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

  [[nodiscard]] Result<SecretKey> read_signing_key() const {
    Result<SecretKey> key = service::read_secret_key_file(files.signing_key_path);
    if (!key || derive_public_key(*key) == verifier.admin_public_key) return key;
    return make_error("{} does not match admin_public_key", files.signing_key_path);
  }

  [[nodiscard]] Result<std::string> sign_value(std::string_view name,
                                               const std::string& object) const {
    if (!verifier.requires_signatures()) return object;
    const Result<SecretKey> key = read_signing_key();
    if (!key) return key.error();
    return sign_admin_value(*key, name, object);
  }

  // Makes the addresses in the partition map reach the stores that have moved.
  Result<> read_store_addresses() {
    const auto entries = list_entries(keys.get_node_prefix(net::NodeRole::kStore));
    if (!entries) return entries.error();
    for (const auto& [name, entry] : *entries) {
      const Result<NodeRecord> record = verify_registration(net::NodeRole::kStore, name, entry);
      const auto* store = record ? std::get_if<StoreRegistration>(&record->member) : nullptr;
      if (store != nullptr && store->alias)
        shared_tls_context->set_peer_address(name, *store->alias, store->address);
    }
    return {};
  }

  Result<> read_store_list() {
    const std::string& name = records.get_store_list_name();
    const Result<KeyValue> entry = read_entry(keys.get_shared_prefix() + name);
    if (!entry) return entry.error();
    std::ignore = records.merge_value(name, entry->value);
    if (files.record_path.empty()) return {};
    auto values = read_value_file(files.record_path);
    if (!values) return values.error();
    if (*values) std::ignore = records.merge_value(name, (**values)[name]);
    return {};
  }

  // Merges etcd into `target`, and returns the entries that etcd lacks.
  Result<std::vector<KeyValue>> read_etcd_records(AdminRecords& target) {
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
    return missing_entries;
  }

  Result<> write_missing_records() {
    for (int attempt = 0; attempt < kMaxRecordWriteAttempts; ++attempt) {
      const Result<std::vector<KeyValue>> missing_entries = read_etcd_records(records);
      if (!missing_entries) return missing_entries.error();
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

  Result<> add_batches(const std::vector<RevocationEntry>& entries, ClusterTime now) {
    const Result<SecretKey> key = read_signing_key();
    if (!key) return key.error();
    for (std::string& batch :
         make_revocation_batches(records.get_revocations(), entries, convert_to_seconds(now))) {
      if (batch.size() > kMaxBatchSize) {
        return make_error(
            "a batch of revocations has {} bytes, expected at most {}; list so many certificates "
            "in tls.phone_crl",
            batch.size(), kMaxBatchSize);
      }
      SIGEDGE_CHECK(records.merge_value("", sign_admin_bytes(*key, std::move(batch))));
    }
    return add_record(std::string(kRevocationVersionName),
                      encode_revocation_record({.version = entries.front().version,
                                                .bucket_count = records.count_buckets()}));
  }

  // Runs `update` between loading and saving the durable copy. Other commands that use it wait.
  Result<> update_durable_copy(const std::function<Result<>()>& update) {
    if (files.record_path.empty()) return update();
    const auto lock =
        service::lock_directory(std::filesystem::path(files.record_path).parent_path());
    if (!lock) return lock.error();
    const bool is_saved = saved_digest == records.get_digest();
    const auto saved_values = load_records(files.record_path, records);
    if (!saved_values) return saved_values.error();
    if (is_saved) saved_digest = records.get_digest();
    Result<> result = update();
    if (!result || saved_digest == records.get_digest()) return result;
    result = save_records(files.record_path, records.get_values(), records.get_revocations());
    if (result) saved_digest = records.get_digest();
    return result;
  }

  // Runs until no exchange is in progress, or none has changed this copy for `timeout`.
  void exchange_records(Duration timeout) {
    update_record_links(links, nodes, loop, verifier.tls_context, replica, [](const auto&) {});
    const auto is_idle = [&] {
      return std::ranges::none_of(links, [](const auto& link) { return link.second.is_busy(); });
    };
    for (std::optional<std::uint64_t> digest; digest != records.get_digest();) {
      digest = records.get_digest();
      loop.run_until(is_idle, timeout);
    }
  }

  // Returns whether one has answered.
  bool wait_for_node(bool needs_store, Duration timeout) {
    const MonotonicTime deadline = net::read_monotonic_time() + timeout;
    const auto has_answer = [&] {
      return std::ranges::any_of(nodes, [&](const RecordPeer& node) {
        return (!needs_store || node.role == net::NodeRole::kStore) &&
               replica.has_answer(node.name);
      });
    };
    do {
      exchange_records(records.has_batches() ? kNodeTimeout : kFirstBatchNodeTimeout);
    } while (net::read_monotonic_time() < deadline && !loop.run_until(has_answer, kNodeTimeout));
    return has_answer();
  }

  Result<> write_records(const std::function<Result<>()>& add_records) {
    if (Result<> result = update_durable_copy(add_records); !result) return result;
    return files.record_path.empty() ? write_missing_records() : Result<>();
  }

  KeyLayout keys;
  AdminFiles files;
  std::shared_ptr<net::TlsContext> shared_tls_context;
  ValueVerifier verifier;
  RecordReplica replica;
  AdminRecords& records = replica.get_records();
  std::uint64_t saved_digest = 0;  // Of `records`, when the durable copy last had them all.
  NamedValues written_values;
  std::vector<RevocationChange> written_changes;
  std::vector<RecordPeer> nodes;
  net::EventLoop loop;
  EtcdClient etcd;
  std::map<std::string, RecordLink> links;
};

ControlAdmin::ControlAdmin(const service::ControlConfig& config,
                           std::shared_ptr<net::TlsContext> tls_context, AdminFiles files,
                           std::vector<RecordPeer> nodes, CellId cell_id)
    : state_(std::make_unique<State>(config, std::move(tls_context), std::move(files), cell_id)) {
  state_->nodes = std::move(nodes);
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
  if (const Result<> read = state_->read_store_addresses(); !read) return read.error();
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
    const std::string& name = state_->records.get_store_list_name();
    const Result<std::string> store_list =
        state_->sign_value(name, encode_store_list_record({map.version, map.nodes}));
    if (!store_list) return store_list.error();
    write.other_entries = {{state_->keys.get_shared_prefix() + name, *store_list}};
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

Result<> ControlAdmin::read_records(bool needs_store) {
  if (Result<> loaded = state_->update_durable_copy([] { return Result<>(); }); !loaded)
    return loaded;
  const auto etcd_entries = state_->read_etcd_records(state_->records);
  if (state_->wait_for_node(needs_store, etcd_entries ? 0s : kStoreTimeout) || etcd_entries)
    return {};
  return make_error("cannot read the records from etcd or a store: {}",
                    etcd_entries.error().message);
}

Result<> ControlAdmin::check_revocations_complete() const {
  if (!state_->replica.has_lost_revocation()) return {};
  return Error{
      "neither this plan nor a node that answers has the latest revocations; start the other "
      "nodes, "
      "or run `sigedge cluster init` with the current plan, or with --assume-current"};
}

Result<> ControlAdmin::write_revocations(std::vector<RevocationChange> changes, ClusterTime now) {
  constexpr std::size_t kMaxLegacyChangeCount = 100;
  // A later version would hide the loss from the nodes.
  if (Result<> checked = check_revocations_complete(); !checked) return checked;
  const bool needs_legacy_records =
      !state_->verifier.requires_signatures() ||
      std::ranges::any_of(state_->links, [](const auto& link) { return link.second.is_legacy(); });
  if (needs_legacy_records && changes.size() > kMaxLegacyChangeCount) {
    return make_error(
        "the change has {} entries, expected at most {} until every node runs this release and "
        "`sigedge cluster upgrade` has run",
        changes.size(), kMaxLegacyChangeCount);
  }
  state_->written_changes = std::move(changes);
  return state_->write_records([&]() -> Result<> {
    // The time also orders a change after any that every reachable copy has lost.
    const auto version = std::max<std::uint64_t>(net::read_wall_time().time_since_epoch().count(),
                                                 state_->records.get_revocation_version() + 1);
    std::vector<RevocationEntry> entries;
    for (const RevocationChange& change : state_->written_changes) {
      entries.push_back({make_identity_digest(change.identity), change.serial, version,
                         change.revoked_until, convert_to_seconds(change.expires_at)});
      if (!needs_legacy_records) continue;
      for (const auto& [name, object] :
           make_legacy_objects(state_->records, change.identity, entries.back())) {
        if (Result<> added = state_->add_record(name, object); !added) return added;
      }
    }
    return needs_legacy_records || entries.empty() ? Result<>() : state_->add_batches(entries, now);
  });
}

Result<> ControlAdmin::write_exclusion(std::string_view node_name) {
  SIGEDGE_CHECK(state_->verifier.requires_signatures());
  return state_->write_records([&] {
    return state_->add_record(std::string(kExclusionPrefix).append(node_name),
                              R"({"excluded":true})");
  });
}

Result<> ControlAdmin::adopt_changes(std::vector<RevocationChange> changes) {
  state_->written_changes = std::move(changes);
  return state_->update_durable_copy([] { return Result<>(); });
}

Result<> ControlAdmin::synchronize_records() {
  return state_->update_durable_copy([&] { return state_->write_missing_records(); });
}

Result<> ControlAdmin::exchange_records(std::vector<RecordPeer> nodes) {
  state_->nodes = std::move(nodes);
  state_->exchange_records(kNodeTimeout);
  return state_->update_durable_copy([] { return Result<>(); });
}

Result<> ControlAdmin::publish_records(bool is_current) {
  if (!state_->wait_for_node(/*needs_store=*/true, kStoreTimeout))
    return Error{"no store has exchanged records"};
  if (is_current) state_->replica.set_current();
  return exchange_records(state_->nodes);
}

Result<> ControlAdmin::push_legacy_records(const std::string& node_name) const {
  const auto link = state_->links.find(node_name);
  if (link == state_->links.end() || !link->second.is_legacy()) return {};
  return control::push_legacy_records(state_->verifier.tls_context, link->second.get_peer(),
                                      state_->written_values, state_->records);
}

Result<> ControlAdmin::delete_legacy_records() {
  const NamedValues& values = state_->records.get_values();
  const auto value = values.lower_bound(kLegacyRevocationPrefix);
  if (!state_->records.has_batches() ||
      (value != values.end() && value->first.starts_with(kLegacyRevocationPrefix))) {
    return {};
  }
  return state_->send_write_request(
      make_delete_prefix_request(state_->keys.get_shared_prefix().append(kLegacyRevocationPrefix)));
}

Result<> ControlAdmin::check_written_changes() const {
  for (const auto& [identity, serial, revoked_until, expires_at] : state_->written_changes) {
    const Revocations& known = state_->records.get_revocations();
    const bool is_revoked = serial.empty() ? known.is_blocked(identity)
                                           : known.is_certificate_revoked(identity, serial);
    if (is_revoked == (revoked_until == ClusterTime::max())) continue;
    return make_error("a concurrent command has {} {}; repeat this command to override it",
                      is_revoked ? "revoked" : "restored", quote_text(identity));
  }
  return {};
}

const AdminRecords& ControlAdmin::get_records() const { return state_->records; }

Result<> ControlAdmin::sign_existing_records() {
  AdminRecords unverified_records(std::nullopt);
  if (const auto result = load_records(state_->files.record_path, unverified_records); !result)
    return result.error();
  if (const auto result = state_->read_etcd_records(unverified_records); !result)
    return result.error();
  Result<> updated = state_->update_durable_copy([&]() -> Result<> {
    for (const auto& [name, value] : unverified_records.get_values()) {
      if (!name.starts_with(kLegacyRevocationPrefix)) continue;
      const std::string object = encode_revocation_record(*decode_revocation_record(value));
      if (Result<> added = state_->add_record(name, object); !added) return added;
    }
    return state_->write_missing_records();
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
