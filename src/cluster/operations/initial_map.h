// `sigedge cluster init`. The functions block, and need the plan's stores to run.
#pragma once

#include "cluster/operations/admin_connection.h"

namespace sigedge::cluster {

// The error that only the administrator can end.
inline constexpr const char* kLostMapMessage =
    "the cluster has had a partition map, but etcd and the plan's stores have none; start any "
    "store that this plan lacks, or if every store has lost its disk, run `sigedge cluster init "
    "--lost` with the current plan while etcd and the stores are running";

// Makes one attempt to give etcd the cluster's partition map. It computes a map only if the stores
// show that they have none, and the plan has never seen one or is known to list every store.
// `credential_name` is a store's, or the administrator's, which also restores the records that etcd
// has lost and supersedes conflicting maps.
Result<> publish_initial_partition_map(const Plan& plan,
                                       const std::string& credential_name = "admin");

// As publish_initial_partition_map(), but waits up to 30 s for the stores. With `is_map_lost`, the
// operator states that no store outside the plan has a map.
Result<> initialize_cluster(const Plan& plan, bool is_map_lost, bool assumes_current = false);

}  // namespace sigedge::cluster
