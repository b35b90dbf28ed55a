#pragma once

#include "control/admin_records.h"
#include "control/value_repairer.h"

namespace sigedge::control {

// Keeps the newest valid partition map that etcd has had, and writes it back if etcd loses it.
class PartitionMapWatch {
 public:
  using Callback = std::function<void(std::shared_ptr<const PartitionMap>)>;

  PartitionMapWatch(EtcdClient& client, PrefixMirror& mirror, StateFiles& files,
                    const AdminRecords& records, const ValueVerifier& verifier, std::string key,
                    Callback on_change);

  // Reports the map of the previous process, unless etcd has supplied one.
  void restore_saved_map();
  // For stores: signs the map again if its signer has expired, lost its authority or been excluded.
  void renew_signature();

  // Returns the map from etcd, or else the saved one, or else null.
  [[nodiscard]] const PartitionMap* find_latest_map() const {
    return map_ ? map_.get() : saved_map_.get();
  }

 private:
  void update_map();
  Result<> adopt_value(const std::string& value);

  PrefixMirror& mirror_;
  StateFiles& files_;
  const AdminRecords& records_;
  const ValueVerifier& verifier_;
  std::string key_;
  Callback on_change_;
  bool has_published_ = false;
  std::shared_ptr<const PartitionMap> map_;
  std::string value_;  // Of `map_`.
  // Never written to etcd, because nothing shows that the file is from this cluster.
  std::shared_ptr<const PartitionMap> saved_map_;
  ValueRepairer repairer_;
};

}  // namespace sigedge::control
