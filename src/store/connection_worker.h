#pragma once

#include <atomic>
#include <unordered_map>

#include "control/control_client.h"
#include "net/loop_thread.h"
#include "net/message_channel.h"
#include "store/client/write_batcher.h"
#include "store/copies/guest_pacer.h"
#include "store/disk/disk_storage.h"
#include "store/disk/reader_pool.h"
#include "store/replica/shared_value.h"
#include "store/store_metrics.h"

namespace sigedge::store {

// A thread that serves a share of a store's incoming connections. It answers reads of records in
// memory, and passes other reads to the reader pool, writes to the batcher, and the rest to the
// replica. The public methods are thread-safe.
class ConnectionWorker {
 public:
  // `size` is the total size of the encoded requests.
  using ForwardRequests = std::function<void(std::vector<ReceivedRequest>, std::size_t size)>;

  // The references must outlive the worker. `forward_requests` runs on the worker's thread.
  ConnectionWorker(std::shared_ptr<const net::TlsContext> tls_context,
                   control::RecordServer admin_records, Duration batch_interval,
                   const DiskStorage& storage, const SharedValue<ReplicaSnapshot>& snapshot,
                   const SharedValue<CellMap>& cell_map, GuestPacer& guest_pacer,
                   ReaderPool& readers, WriteBatcher& writes, StoreMetrics& metrics,
                   ForwardRequests forward_requests);
  ~ConnectionWorker();

  void add_connection(ConnectionId connection_id, net::FileDescriptor socket);
  void post_reply(ConnectionId connection_id, Bytes message);
  [[nodiscard]] net::LoopThread& get_thread() { return thread_; }
  [[nodiscard]] std::size_t get_connection_count() const { return connection_count_; }

 private:
  struct Connection {
    std::optional<net::MessageChannel> channel;
    std::optional<net::NodeRole> role;  // Set once the channel is open.
    std::string peer_name;
    CellId cell{};
    std::optional<net::Timer> resume_timer;  // Only for kCopyAlpn.
  };

  void open_channel(ConnectionId connection_id, net::FileDescriptor socket);
  void remove_connection(ConnectionId connection_id);
  void open_guest_connection(ConnectionId connection_id, Connection& connection);
  void handle_guest_message(ConnectionId connection_id, Connection& connection, ByteView message);
  void pace_guest(Connection& connection, std::size_t size, std::size_t record_count);
  void dispatch_request(ConnectionId connection_id, std::optional<Request> request,
                        std::size_t size);
  void handle_reads(ConnectionId connection_id, const Request& request, const ReadRequest& reads);
  void submit_queries(std::vector<ReceivedRequest> queries);
  void flush_reads();
  void flush_requests();
  // Runs on a reader thread.
  void run_query(ConnectionId connection_id, const Request& request, MonotonicTime submitted_at);
  void count_reads(const ReadReply& reply);
  void send_reply(ConnectionId connection_id, ByteView message);

  net::ChannelOptions options_;
  // Its replies run on the thread that destroys the worker, and check that it still exists.
  std::shared_ptr<control::RecordServer> admin_records_;
  const DiskStorage& storage_;
  const SharedValue<ReplicaSnapshot>& snapshot_;
  const SharedValue<CellMap>& cell_map_;
  GuestPacer& guest_pacer_;
  ReaderPool& readers_;
  WriteBatcher& writes_;
  StoreMetrics& metrics_;
  ForwardRequests forward_requests_;
  net::LoopThread thread_{"store-worker"};
  std::unordered_map<ConnectionId, Connection> connections_;
  std::atomic<std::size_t> connection_count_ = 0;  // Includes those that are posted.

  // The requests of the current iteration.
  std::vector<ReceivedRequest> reads_;
  std::size_t read_record_count_ = 0;
  std::vector<ReceivedRequest> replica_requests_;
  std::size_t replica_request_size_ = 0;
  net::DeferredTask flush_task_{thread_.get_loop(), [this] { flush_requests(); }};
};

}  // namespace sigedge::store
