#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <variant>

#include "net/event_loop.h"
#include "trunk/multiplexing.h"
#include "trunk/shared_connection.h"

namespace sigedge::trunk {

class TrunkHubs;

struct TrunkCallbacks {
  std::function<void(TrunkId, const net::CertificateInfo& peer)> on_open;
  // Optional. Previews the next 1 to 64 messages before their on_message calls, for prefetching.
  std::function<void(std::span<const ByteView> messages)> on_batch;
  std::function<void(TrunkId, ByteView message)> on_message;
  std::function<void(TrunkId)> on_close;
};

// One worker's ends of the trunks in its process's connections. Use it on the worker's thread.
class WorkerTrunks {
 public:
  struct ClosedConnection {
    ConnectionId id = 0;
  };
  // An opened or closed connection, or messages from append_input().
  using Event = std::variant<std::shared_ptr<SharedConnection>, ClosedConnection, Bytes>;

  // Each worker must have its object before any hub gets a connection.
  WorkerTrunks(net::EventLoop& loop, TrunkHubs& hubs, std::size_t worker_index,
               TrunkCallbacks callbacks);

  // These are as in TrunkOutput.
  bool send_message(TrunkId trunk_id, ByteView message);
  // Closes the trunk's connection, so on_close follows for its other trunks, at every worker.
  void close_trunk(TrunkId trunk_id);
  [[nodiscard]] TrunkLoad get_load(TrunkId trunk_id) const;
  // Thread-safe.
  [[nodiscard]] std::size_t get_unread_byte_count() const { return unread_byte_count_; }

  // The rest is for the hubs' threads.
  static void append_input(Bytes& input, TrunkId trunk_id, ByteView message);
  void post_event(Event event);

 private:
  struct Trunk {
    std::uint64_t written_byte_count = 0;
    bool is_open = true;
  };
  struct Connection {
    [[nodiscard]] std::size_t count_queued_bytes(std::size_t worker_index, TrunkId trunk_id) const;

    std::shared_ptr<SharedConnection> shared;
    EnvelopeBatch batch;
    std::vector<Trunk> trunks;  // By the index of the peer's worker.
    bool is_batch_urgent = false;
  };

  // Returns null unless the trunk is open.
  [[nodiscard]] const Connection* find_connection(TrunkId trunk_id) const;
  void handle_events();
  void open_connection(const std::shared_ptr<SharedConnection>& shared);
  void close_connection(ConnectionId id);
  void deliver_messages(ByteView input);
  void publish_output();

  net::EventLoop& loop_;
  TrunkHubs& hubs_;
  std::size_t worker_index_;
  TrunkCallbacks callbacks_;
  absl::flat_hash_map<ConnectionId, Connection> connections_;
  std::vector<ConnectionId> written_ids_;  // Of the connections whose batches are not empty.
  std::deque<Event> events_;
  std::atomic<std::size_t> unread_byte_count_ = 0;
  net::DeferredTask event_task_{loop_, [this] { handle_events(); }};
  net::DeferredTask output_task_{loop_, [this] { publish_output(); }};
};

}  // namespace sigedge::trunk
