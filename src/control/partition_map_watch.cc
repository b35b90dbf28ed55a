#include "control/partition_map_watch.h"

#include "control/partition_map_storage.h"
#include "service/log.h"

namespace sigedge::control {
namespace {

constexpr const char* kMapFileName = "partition-map";

}  // namespace

PartitionMapWatch::PartitionMapWatch(EtcdClient& client, PrefixMirror& mirror, StateFiles& files,
                                     const AdminRecords& records, const ValueVerifier& verifier,
                                     std::string key, Callback on_change)
    : mirror_(mirror),
      files_(files),
      records_(records),
      verifier_(verifier),
      key_(std::move(key)),
      on_change_(std::move(on_change)),
      repairer_(client, mirror) {
  NamedValues saved_values = files.read_values(kMapFileName).value_or(NamedValues());
  if (Result<PartitionMap> map = decode_stored_partition_map(ValueVerifier(), saved_values[key_])) {
    saved_map_ = std::make_shared<const PartitionMap>(*std::move(map));
  }
  mirror.subscribe([this] { update_map(); });
}

void PartitionMapWatch::restore_saved_map() {
  if (map_ || !saved_map_) return;
  has_published_ = true;
  on_change_(saved_map_);
}

void PartitionMapWatch::renew_signature() {
  if (!map_ || decode_stored_partition_map(verifier_, value_)) return;
  value_ = sign_partition_map(*verifier_.tls_context, *map_);
  repairer_.set_expected_values("", {{key_, value_}});
}

void PartitionMapWatch::update_map() {
  const std::shared_ptr<const PartitionMap> previous_map = map_;
  const KeyValue* const stored = mirror_.find_entry(key_);
  if (stored != nullptr && stored->value != value_) {
    if (const Result<> result = adopt_value(stored->value); !result) {
      service::log_warning("partition map ignored", {{"error", result.error()}});
    }
  }
  if (!std::exchange(has_published_, true) || map_ != previous_map) on_change_(map_);
  if (map_) repairer_.set_expected_values("", {{key_, value_}});
}

Result<> PartitionMapWatch::adopt_value(const std::string& value) {
  Result<PartitionMap> map = decode_stored_partition_map(verifier_, value);
  if (!map) return map.error();
  if (map_) {
    if (map->version < map_->version) return {};
    if (Result<> result = records_.check_store_changes(*map_, *map); !result) return result;
  }
  value_ = value;
  map_ = std::make_shared<const PartitionMap>(*std::move(map));
  files_.write_values(kMapFileName, {{key_, value_}});
  return {};
}

}  // namespace sigedge::control
