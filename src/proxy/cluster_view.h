// What passes between a proxy's main thread and its other threads.
#pragma once

#include <memory>

#include "protocol/records/store_list.h"
#include "proxy/gateways/trunk_addresses.h"
#include "proxy/worker_types.h"

namespace sigedge::proxy {

// All that a proxy's threads know about the cluster.
struct ClusterView {
  WorkerView worker;
  std::shared_ptr<const PartitionMap> partition_map;
  std::shared_ptr<const StoreList> store_list;
  TrunkAddresses trunk_addresses;
  std::shared_ptr<const CellMap> cell_map;
};

// In order of progress.
enum class WorkerState : std::uint8_t { kWaitingForStore, kWaitingForGateway, kServing, kDrained };

struct ThreadStatus {
  WorkerState worker_state = WorkerState::kWaitingForStore;  // Of the least advanced worker.
  Epoch epoch;
  bool has_write_quorum = false;  // Handshakes have cluster time and a quorum of stores.
};

}  // namespace sigedge::proxy
