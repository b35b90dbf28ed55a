#pragma once

#include "protocol/records/partition_map.h"
#include "store/config.h"

namespace sigedge::store {

// The address under which the partition map lists this store, wherever it listens now. The store
// registers it as its alias. It is saved with the records, so a process that has only the store's
// name, as one from a restored plan does, cannot claim it.
class MapAddress {
 public:
  // `config` must outlive the object.
  explicit MapAddress(const StoreConfig& config);

  // Adopts the address in `map` if that is the configured one. Returns whether get_alias() changed.
  bool update_alias(const PartitionMap& map);
  [[nodiscard]] const std::optional<SocketAddress>& get_alias() const { return alias_; }

 private:
  const StoreConfig& config_;
  std::string path_;
  std::optional<SocketAddress> alias_;
  std::optional<SocketAddress> saved_alias_;
};

}  // namespace sigedge::store
