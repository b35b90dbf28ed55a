#pragma once

#include "service/node_config.h"
#include "store/disk/disk_options.h"
#include "store/replica/replica_options.h"

namespace sigedge::store {

struct StoreConfig {
  service::NodeConfig node;
  std::string cluster_id;  // Labels the data directory. May be empty.
  SocketAddress listen_address;
  std::optional<SocketAddress> address_alias;  // If `listen_address` is from a host name.
  std::size_t worker_count = 1;                // Threads that serve connections.
  // Threads that read records, and so the queue depth of reads that miss the page cache.
  std::size_t reader_count = 32;
  // Of the workers; see net::EventLoop::set_batch_interval().
  Duration batch_interval = 2ms;
  // What this store accepts from each guest cell.
  std::int64_t guest_records_per_s = 10'000;
  ReplicaOptions replica;
  DiskOptions disk;
};

// Opens no socket and does not touch the data directory.
Result<StoreConfig> load_store_config(const std::string& path);

}  // namespace sigedge::store
