// In etcd, a partition map is a signed JSON object, or in a cluster without `admin_public_key` the
// bare result of encode_partition_map().
#pragma once

#include "control/etcd/etcd_client.h"
#include "control/etcd/signed_values.h"
#include "protocol/records/partition_map.h"

namespace sigedge::control {

std::string sign_partition_map(const net::TlsContext& tls_context, const PartitionMap& map);
// The signer must be a store or an administrator.
Result<PartitionMap> decode_stored_partition_map(const ValueVerifier& verifier,
                                                 std::string_view value);

struct PartitionMapWrite {
  std::string key;
  PartitionMap map;
  std::vector<KeyValue> other_entries;  // Written in the same transaction.
  // The highest version that `map` replaces, if that is not the preceding one.
  std::optional<std::uint64_t> base_version;
  std::string rejected_value;  // It is replaced whatever its version.
};

// Writes the map unless another valid one with a version above the base is stored. `verifier`
// must outlive `client`'s requests.
void swap_partition_map(EtcdClient& client, const ValueVerifier& verifier,
                        const PartitionMapWrite& write,
                        const std::function<void(Result<>)>& callback);

}  // namespace sigedge::control
