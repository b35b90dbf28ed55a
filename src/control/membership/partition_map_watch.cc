#include "control/membership/partition_map_watch.h"

#include "control/membership/partition_map_storage.h"
#include "service/log.h"

namespace sigedge::control {
namespace {

constexpr const char* kMapFileName = "partition-map";

}  // namespace

PartitionMapWatch::PartitionMapWatch(EtcdClient& client, PrefixMirror& mirror, StateFiles& files,
                                     AdminRecordWatch& record_watch, const ValueVerifier& verifier,
                                     std::string key)
    : mirror_(mirror),
      files_(files),
      records_(record_watch.get_records()),
      verifier_(verifier),
      key_(std::move(key)),
      store_list_(verifier.requires_signatures() ? std::make_shared<StoreList>() : nullptr),
      repairer_(client, mirror) {
  update_store_list();
  const std::string saved_value = files.read_values(kMapFileName).value_or(NamedValues())[key_];
  if (auto map = decode_stored_partition_map(ValueVerifier(), saved_value);
      map && check_map(*map)) {
    saved_map_ = std::make_shared<const PartitionMap>(*std::move(map));
    if (decode_stored_partition_map(verifier, saved_value)) approve_first_stores(*saved_map_);
  }
  record_watch.subscribe([this] { update_store_list(); });
  mirror.subscribe([this] { update_map(); });
}

void PartitionMapWatch::restore_saved_map() {
  if (!map_ && saved_map_) publish_map(saved_map_);
}

void PartitionMapWatch::renew_signature() {
  if (!map_ || decode_stored_partition_map(verifier_, value_)) return;
  value_ = sign_partition_map(*verifier_.tls_context, *map_);
  repairer_.set_expected_values("", {{key_, value_}});
}

Result<> PartitionMapWatch::check_map(const PartitionMap& map) const {
  return store_list_ ? store_list_->check_map(map) : Result<>();
}

void PartitionMapWatch::update_store_list() {
  const std::optional<StoreList>& signed_list = records_.get_store_list();
  if (!store_list_ || !signed_list || *store_list_ == *signed_list) return;
  store_list_ = std::make_shared<const StoreList>(*signed_list);
  // A node without saved state can have accepted a forged map while etcd lacked the list.
  if (map_ && !check_map(*map_)) {
    map_.reset();
    value_.clear();
    repairer_.set_expected_values("", {});
  }
  if (published_map_) publish_map(*published_map_);
}

void PartitionMapWatch::update_map() {
  const KeyValue* const stored = mirror_.find_entry(key_);
  rejected_value_.clear();
  if (stored != nullptr && stored->value != value_) {
    if (const Result<> result = adopt_value(stored->value); !result) {
      rejected_value_ = stored->value;
      service::log_warning("partition map ignored", {{"error", result.error()}});
    }
  }
  if (!published_map_ || (map_ && map_ != *published_map_)) publish_map(map_);
  if (map_) repairer_.set_expected_values("", {{key_, value_}});
}

Result<> PartitionMapWatch::adopt_value(const std::string& value) {
  Result<PartitionMap> map = decode_stored_partition_map(verifier_, value);
  if (!map) return map.error();
  if (Result<> result = check_map(*map); !result) return result;
  if (map_ && map->version < map_->version) return {};
  if (map_ && map->version == map_->version && *map != *map_) {
    return make_error("map {} differs from this node's map of that version", map->version);
  }
  approve_first_stores(*map);
  value_ = value;
  map_ = std::make_shared<const PartitionMap>(*std::move(map));
  files_.write_values(kMapFileName, {{key_, value_}});
  return {};
}

// A cluster whose first map a store has signed has no list until the administrator changes the map.
void PartitionMapWatch::approve_first_stores(const PartitionMap& map) {
  if (store_list_ && store_list_->stores.empty()) {
    store_list_ = std::make_shared<const StoreList>(StoreList{.stores = map.nodes});
  }
}

void PartitionMapWatch::publish_map(std::shared_ptr<const PartitionMap> map) {
  on_change_(published_map_.emplace(std::move(map)));
}

}  // namespace sigedge::control
