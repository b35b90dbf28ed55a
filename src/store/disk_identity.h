// Keeps a store off another cluster's data directory, whose partition map would replace this
// cluster's if its version were higher.
#pragma once

#include <string>

#include "store/map_query.h"

namespace sigedge::store {

// Returns whether `data_directory` is labelled with `cluster_id`, and an error if it has another
// label. An empty `cluster_id` matches no label.
Result<bool> check_cluster_label(const std::string& data_directory, const std::string& cluster_id);
// Does nothing if `cluster_id` is empty.
Result<> write_cluster_label(const std::string& data_directory, const std::string& cluster_id);

// A directory without a label is recognized by its map, with either of these two.
bool has_store(const PartitionMap& map, std::string_view name, const SocketAddress& listen_address);
bool have_common_store(const PartitionMap& first, const PartitionMap& second);
// Tells clusters with equal names and addresses apart. A move finishes only after 2 of the 3
// replicas have saved it, so it returns whether `disk_map` has moved a partition without two of
// them.
bool has_unknown_move(const PartitionMap& disk_map, const StoreMaps& peer_maps);

}  // namespace sigedge::store
