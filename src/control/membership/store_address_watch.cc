#include "control/membership/store_address_watch.h"

#include "control/etcd/records.h"

namespace sigedge::control {
namespace {

constexpr const char* kStoreAddressFileName = "store-addresses";

const StoreRegistration* find_aliased_store(const Result<NodeRecord>& record) {
  const auto* store = record ? std::get_if<StoreRegistration>(&record->member) : nullptr;
  return store != nullptr && store->alias ? store : nullptr;
}

}  // namespace

StoreAddressWatch::StoreAddressWatch(PrefixMirror& mirror, std::string prefix, StateFiles& files,
                                     const ValueVerifier& verifier,
                                     std::shared_ptr<net::TlsContext> tls_context)
    : mirror_(mirror),
      prefix_(std::move(prefix)),
      files_(files),
      verifier_(verifier),
      tls_context_(std::move(tls_context)),
      records_(files.read_values(kStoreAddressFileName).value_or(NamedValues())) {
  for (const auto& [name, encoded] : records_) apply_record(encoded);
  mirror.subscribe([this] { update_addresses(); });
}

void StoreAddressWatch::update_addresses() {
  bool has_changed = false;
  for (const KeyValue* entry : mirror_.list_entries(prefix_)) {
    const Result<NodeRecord> record = decode_node_record(entry->value);
    if (find_aliased_store(record) == nullptr) continue;
    const std::string name = entry->key.substr(prefix_.size());
    const std::string encoded = encode_node_record({record->member});
    const auto known = records_.find(name);
    if ((known != records_.end() && known->second == encoded) || is_stale_node_record(*entry) ||
        !verify_node_record(verifier_, net::NodeRole::kStore, name, entry->value)) {
      continue;
    }
    apply_record(records_[name] = encoded);
    has_changed = true;
  }
  if (has_changed) files_.write_values(kStoreAddressFileName, records_);
}

void StoreAddressWatch::apply_record(const std::string& encoded) {
  const Result<NodeRecord> record = decode_node_record(encoded);
  if (const StoreRegistration* store = find_aliased_store(record))
    tls_context_->set_peer_address(store->name, *store->alias, store->address);
}

}  // namespace sigedge::control
