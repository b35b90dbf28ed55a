#pragma once

#include "control/revocations/admin_record_watch.h"

namespace sigedge::control {

// Keeps the newest valid partition map that etcd has had, and writes it back if etcd loses it.
class PartitionMapWatch {
 public:
  using Callback = std::function<void(std::shared_ptr<const PartitionMap>)>;

  // `record_watch` must have subscribed to `mirror`, so that it sees a store list before its map.
  PartitionMapWatch(EtcdClient& client, PrefixMirror& mirror, StateFiles& files,
                    AdminRecordWatch& record_watch, const ValueVerifier& verifier, std::string key);

  // `on_change` runs once etcd has answered, and after each change of the map or the store list.
  void subscribe(Callback on_change) { on_change_ = std::move(on_change); }
  // Reports the map of the previous process, unless etcd has supplied one.
  void restore_saved_map();
  // For stores: signs the map again if its signer has expired, lost its authority or been excluded.
  void renew_signature();

  // Returns the map from etcd, or else the saved one, or else null.
  [[nodiscard]] const PartitionMap* find_latest_map() const {
    return map_ ? map_.get() : saved_map_.get();
  }
  // Null without `admin_public_key`.
  [[nodiscard]] const std::shared_ptr<const StoreList>& get_store_list() const {
    return store_list_;
  }
  Result<> check_map(const PartitionMap& map) const;
  // Returns etcd's value if it is invalid, and otherwise an empty string.
  [[nodiscard]] const std::string& get_rejected_value() const { return rejected_value_; }

 private:
  void update_store_list();
  void update_map();
  Result<> adopt_value(const std::string& value);
  void approve_first_stores(const PartitionMap& map);
  void publish_map(std::shared_ptr<const PartitionMap> map);

  PrefixMirror& mirror_;
  StateFiles& files_;
  const AdminRecords& records_;
  const ValueVerifier& verifier_;
  std::string key_;
  Callback on_change_ = [](const std::shared_ptr<const PartitionMap>&) {};
  std::shared_ptr<const StoreList> store_list_;
  std::optional<std::shared_ptr<const PartitionMap>> published_map_;
  std::shared_ptr<const PartitionMap> map_;
  std::string value_;  // Of `map_`.
  std::string rejected_value_;
  // Never written to etcd, because nothing shows that the file is from this cluster.
  std::shared_ptr<const PartitionMap> saved_map_;
  ValueRepairer repairer_;
};

}  // namespace sigedge::control
