#pragma once

#include "service/node_config.h"
#include "store/disk_options.h"
#include "store/replica_options.h"

namespace sigedge::store {

struct StoreConfig {
  service::NodeConfig node;
  SocketAddress listen_address;
  // Threads that serve connections and reads. Reads that miss the page cache block one each.
  std::size_t worker_count = 4;
  ReplicaOptions replica;
  DiskOptions disk;
};

// Opens no socket and does not touch the data directory.
Result<StoreConfig> load_store_config(const std::string& path);

}  // namespace sigedge::store
