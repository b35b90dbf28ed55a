// Keeps a store off another cluster's data directory, whose partition map would replace this
// cluster's if its version were higher, and off another store's, which has other partitions.
#pragma once

#include <string>

#include "store/client/map_query.h"

namespace sigedge::store {

// A file in the data directory with the value of one configuration key.
struct DiskLabel {
  std::string_view file_name;
  std::string_view owner_kind;
  std::string_view config_key;
};
inline constexpr DiskLabel kClusterLabel{"cluster-id", "cluster", "cluster_id"};
inline constexpr DiskLabel kStoreLabel{"store-name", "store", "name"};

// Returns whether `label` exists with `value`, and an error if it has another value. An empty
// `value` matches no label.
Result<bool> check_disk_label(const std::string& data_directory, const DiskLabel& label,
                              const std::string& value);
// Does nothing if `value` is empty.
Result<> write_disk_label(const std::string& data_directory, const DiskLabel& label,
                          const std::string& value);

// A directory without a label is recognized by its map, with either of these two.
bool has_store(const PartitionMap& map, std::string_view name, const SocketAddress& listen_address);
bool have_common_store(const PartitionMap& first, const PartitionMap& second);
// Tells clusters with equal names and addresses apart. A move finishes only after 2 of the 3
// replicas have saved it, so it returns whether `disk_map` has moved a partition without two of
// them.
bool has_unknown_move(const PartitionMap& disk_map, const StoreMaps& peer_maps);
// Returns whether `disk_map` can do no harm to a cluster that has `peer_map`: it is an earlier
// version, or a later one that adds no store and has finished only moves that `peer_map` has begun.
bool is_map_corroborated(const PartitionMap& disk_map, const PartitionMap& peer_map);

}  // namespace sigedge::store
