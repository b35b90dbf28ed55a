#pragma once

#include <unordered_map>

#include "net/loop_thread.h"
#include "net/message_channel.h"
#include "store/reader_pool.h"
#include "store/replica.h"
#include "store/shared_value.h"
#include "store/store_metrics.h"

namespace sigedge::store {

// A thread that serves a share of a store's incoming connections. It passes reads to the reader
// pool and writes to the replica. The public methods are thread-safe.
class ConnectionWorker {
 public:
  using ForwardRequest = std::function<void(ConnectionId, Request request, std::size_t size)>;

  // The references must outlive the worker. `forward_request` runs on the worker's thread.
  ConnectionWorker(std::shared_ptr<const net::TlsContext> tls_context, const Storage& storage,
                   const SharedValue<ReplicaSnapshot>& snapshot, ReaderPool& readers,
                   StoreMetrics& metrics, ForwardRequest forward_request);
  ~ConnectionWorker();

  void add_connection(ConnectionId connection_id, net::FileDescriptor socket);
  void post_reply(ConnectionId connection_id, Bytes message);

 private:
  struct Connection {
    std::optional<net::MessageChannel> channel;
    std::optional<Requester> requester;  // Set once the channel is open.
  };

  void open_channel(ConnectionId connection_id, net::FileDescriptor socket);
  void handle_message(ConnectionId connection_id, Requester requester, ByteView message);
  void split_reads(ConnectionId connection_id, const Request& request, const ReadRequest& reads);
  void submit_query(ConnectionId connection_id, Request request);
  // Runs on a reader thread.
  void run_query(ConnectionId connection_id, const Request& request, MonotonicTime submitted_at);
  void count_reads(const ReadReply& reply);
  void send_reply(ConnectionId connection_id, ByteView message);

  net::ChannelOptions options_;
  const Storage& storage_;
  const SharedValue<ReplicaSnapshot>& snapshot_;
  ReaderPool& readers_;
  StoreMetrics& metrics_;
  ForwardRequest forward_request_;
  net::LoopThread thread_{"store-worker"};
  std::unordered_map<ConnectionId, Connection> connections_;
};

}  // namespace sigedge::store
