#pragma once

#include "control/etcd_client.h"
#include "protocol/partition_map.h"

namespace sigedge::control {

Result<PartitionMap> decode_stored_partition_map(std::string_view encoded);

// Writes `map` under `key` unless the stored map has the same or a later version.
void swap_partition_map(EtcdClient& client, const std::string& key, const PartitionMap& map,
                        const std::function<void(Result<>)>& callback);

}  // namespace sigedge::control
