#pragma once

#include <map>
#include <optional>

#include "net/message_channel.h"
#include "service/metrics.h"
#include "trunk/link_condition.h"
#include "trunk/send_queue.h"
#include "trunk/worker_trunks.h"

namespace sigedge::trunk {

// Returns the options of a connection to a peer with one of `peer_roles`.
net::ChannelOptions make_channel_options(std::shared_ptr<const net::TlsContext> tls_context,
                                         std::vector<net::NodeRole> peer_roles);

// The sum of the latest samples of a process's hubs.
struct HubTotals {
  std::atomic<std::int64_t> connection_count = 0;
  std::atomic<std::int64_t> messages_per_s = 0;  // The mean of the two directions.
};

struct HubOptions {
  std::size_t hub_index = 0;
  std::size_t hub_count = 1;
  std::size_t worker_count = 1;  // A single one has the hub's loop.
  MonotonicTime tick_origin;
};

// Reads and writes trunk connections for all workers of a process, so that their messages share
// segments (journal/1200-shared-trunks.md).
class TrunkHub {
 public:
  struct ConnectionSample {
    ConnectionId id = 0;
    std::string peer_name;
    net::SegmentCounts counts;
  };

  TrunkHub(net::EventLoop& loop, const HubOptions& options, HubTotals& totals,
           service::MetricsRegistry& metrics);

  // These are thread-safe.
  [[nodiscard]] net::EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] std::size_t get_worker_count() const { return workers_.size(); }
  // For a loop that handles the trunks' messages.
  [[nodiscard]] Duration get_batch_interval() const { return batch_interval_; }
  // Of the open connections, at most 100 ms old.
  [[nodiscard]] std::vector<ConnectionSample> list_samples() const;

  // These are for the hub's thread. `channel` must be open, and stay valid until the hub calls
  // `close_channel` or the caller remove_connection(). An unshared one belongs to `worker_index`.
  ConnectionId add_connection(net::MessageChannel& channel, const net::CertificateInfo& peer,
                              std::size_t worker_index, net::Task close_channel);
  void handle_message(ConnectionId id, ByteView bytes);
  void handle_drain(ConnectionId id);
  void remove_connection(ConnectionId id);

  // These are for WorkerTrunks.
  void attach_worker(std::size_t index, WorkerTrunks& trunks) { workers_[index].trunks = &trunks; }
  void request_write();
  void request_close(ConnectionId id);
  // Runs `task` on `loop`, which is the hub's or a worker's: at once if those are the same.
  void hand_over(net::EventLoop& loop, net::Task task) const;

 private:
  struct Worker {
    WorkerTrunks* trunks = nullptr;
    Bytes input;  // Not yet posted.
  };
  struct Connection {
    net::MessageChannel& channel;
    net::Task close_channel;
    net::CertificateInfo peer;
    bool is_shared = false;
    std::uint64_t worker_mask = 0;             // The workers that have trunks in it.
    std::shared_ptr<SharedConnection> shared;  // Null until the peer's settings have arrived.
    std::optional<SendQueue> queue;
    bool is_blocked = false;  // The queue waits for the channel to drain.
    MonotonicTime next_write_at;
    // As of the latest sample: whether a message has arrived since, and when one last had.
    bool has_received = false;
    MonotonicTime received_at = net::read_monotonic_time();
    Duration reordering_delay{};  // From then until a segment last arrived behind a gap.
    std::uint32_t out_of_order_count = 0;
    LinkCondition link;
    Duration requested_interval{};  // By the peer.
    Duration announced_interval{};
  };

  void open_trunks(ConnectionId id, Connection& connection, std::size_t peer_worker_count);
  void close_connection(ConnectionId id);
  void queue_input(ConnectionId id, const Envelope& envelope);
  void post_input();
  void post_event(const Connection& connection, const WorkerTrunks::Event& event);
  void update_read_pause();
  void write_connections();
  void write_queue(MonotonicTime now, Connection& connection);
  static net::SegmentCounts measure_link(MonotonicTime now, Connection& connection);
  void sample_connections();
  void announce_interval(Connection& connection, Duration interval);

  net::EventLoop& loop_;
  const HubOptions options_;
  HubTotals& totals_;
  HubTotals own_totals_;                        // Its part of `totals_`.
  std::optional<Duration> min_batch_interval_;  // The one that `loop_` had.
  std::vector<Worker> workers_;
  service::Counter& expired_frames_;
  std::map<ConnectionId, Connection> connections_;
  ConnectionId last_connection_id_ = options_.hub_index;  // Congruent to it.
  bool is_read_paused_ = false;

  std::atomic<bool> is_write_scheduled_ = false;
  Duration write_interval_{};
  std::atomic<Duration> batch_interval_{};
  std::uint64_t message_count_ = 0;  // Of both directions, since the latest sample.
  MonotonicTime sampled_at_ = options_.tick_origin;
  mutable std::mutex samples_mutex_;
  std::vector<ConnectionSample> samples_;

  net::DeferredTask input_task_{loop_, [this] { post_input(); }};
  net::Timer resume_timer_{loop_, [this] { update_read_pause(); }};
  net::Timer write_timer_{loop_, [this] { write_connections(); }};
  net::Timer due_timer_{loop_, [this] { request_write(); }};
  net::Timer sample_timer_{loop_, [this] { sample_connections(); }};
};

}  // namespace sigedge::trunk
