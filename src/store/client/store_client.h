#pragma once

#include "store/client/quorum_client.h"
#include "store/protocol/store_channels.h"

namespace sigedge::store {

// A QuorumClient on an event loop, with one connection to each store. Operations that start in one
// loop iteration share a request. It follows the rules in net/event_loop.h, except that a callback
// must not destroy it. Destroying it discards the callbacks of unfinished operations.
class StoreClient {
 public:
  // The certificate of `tls_context` must have the role of a proxy or an administrator.
  // `after_change` runs in each iteration in which has_write_quorum() may have changed.
  StoreClient(
      net::EventLoop& loop, std::shared_ptr<const net::TlsContext> tls_context,
      net::Task after_change = [] {});

  // Pass each view of ControlClient::watch_partition_map(), with its get_store_list(). All methods
  // are as in QuorumClient.
  void set_map(std::shared_ptr<const PartitionMap> map,
               std::shared_ptr<const StoreList> store_list = {});

  void set_time_callback(TimeCallback callback) { client_.set_time_callback(std::move(callback)); }

  void write_record(SealedRecord record, WriteCallback callback);
  void read_record(const FlowId& flow_id, ReadCallback callback);

  [[nodiscard]] bool has_write_quorum() const;
  [[nodiscard]] StoreAccess get_store_access() const;
  // The reference is valid for the client's lifetime. Wait for is_set() before using it.
  [[nodiscard]] const ClusterClock& get_clock() const { return client_.get_clock(); }

 private:
  void handle_timeout();

  net::Task after_change_;
  StoreChannels channels_;
  QuorumClient client_;
  net::DeferredTask flush_task_;
  net::Timer timer_;
  MonotonicTime timer_deadline_ = kNoDeadline;
};

}  // namespace sigedge::store
