#pragma once

#include <future>
#include <list>

#include "net/message_channel.h"
#include "store/client/map_query.h"
#include "store/config.h"

namespace sigedge::store {

// Decides whether the map of a data directory without a label is this cluster's. Until then, only
// the verifiers of other stores can read that map. It follows the rules in net/event_loop.h.
class DiskVerifier {
 public:
  DiskVerifier(net::EventLoop& loop, const StoreConfig& config,
               std::shared_ptr<const net::TlsContext> tls_context,
               std::shared_ptr<const PartitionMap> disk_map);

  // Call it periodically, until it returns true, or an error for another cluster's disk.
  // `control_map` is empty until etcd has answered, and null if etcd has no map.
  Result<bool> verify_map(const std::optional<std::shared_ptr<const PartitionMap>>& control_map);
  // Serves kUnverifiedMapAlpn, so that stores that start together can verify each other.
  void add_connection(net::FileDescriptor socket);

 private:
  Result<bool> check_peer_maps(const StoreReports& reports, const PartitionMap* etcd_map,
                               bool is_etcd_empty) const;

  net::EventLoop& loop_;
  const StoreConfig& config_;
  std::shared_ptr<const net::TlsContext> tls_context_;
  std::shared_ptr<const PartitionMap> disk_map_;
  std::list<std::optional<net::MessageChannel>> channels_;
  std::future<StoreReports> peer_maps_;  // Its destructor waits for the query, at most 3 s.
};

}  // namespace sigedge::store
