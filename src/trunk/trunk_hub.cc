#include "trunk/trunk_hub.h"

#include <bit>

#include "net/buffer.h"
#include "service/log.h"
#include "trunk/write_interval.h"

namespace sigedge::trunk {
namespace {

constexpr Duration kSampleInterval = 100ms;
// A worker that is this far behind stops all reading, which moves the backlog to the senders.
constexpr std::size_t kMaxUnreadSize = std::size_t{4} << 20;
// The rest waits in the hub's queue, where it counts against its trunk.
constexpr std::size_t kMaxChannelQueueSize = std::size_t{128} << 10;

void for_each_index(std::uint64_t mask, const auto& function) {
  for (; mask != 0; mask &= mask - 1) function(std::countr_zero(mask));
}

}  // namespace

net::ChannelOptions make_channel_options(std::shared_ptr<const net::TlsContext> tls_context,
                                         std::vector<net::NodeRole> peer_roles) {
  return {.tls_context = std::move(tls_context),
          .peer_roles = std::move(peer_roles),
          .alpn = std::string(kSharedAlpn),
          .fallback_alpns = {std::string(kUnsharedAlpn)},
          .max_message_size = kMaxChannelMessageSize,
          .max_queued_bytes = SIZE_MAX};
}

TrunkHub::TrunkHub(std::size_t worker_count, net::EventLoop& first_worker_loop)
    : thread_(worker_count > 1 ? std::make_unique<net::LoopThread>("trunks") : nullptr),
      loop_(thread_ ? thread_->get_loop() : first_worker_loop),
      workers_(worker_count) {
  SIGEDGE_CHECK(worker_count <= kMaxWorkerCount);
  if (thread_) thread_->enable_monitoring();
}

void TrunkHub::stop_thread() {
  if (thread_) thread_->stop();
}

std::vector<TrunkHub::ConnectionSample> TrunkHub::list_samples() const {
  const std::scoped_lock lock(samples_mutex_);
  return samples_;
}

ConnectionId TrunkHub::add_connection(net::MessageChannel& channel,
                                      const net::CertificateInfo& peer, std::size_t worker_index,
                                      net::Task close_channel) {
  const ConnectionId id = ++last_connection_id_;
  Connection& connection =
      connections_.emplace(id, Connection{channel, std::move(close_channel), peer}).first->second;
  connection.is_shared = channel.get_alpn() == kSharedAlpn;
  service::log_info("trunk opened", {{"peer", peer.identity}, {"connection", id}});
  if (connection.is_shared) {
    connection.worker_mask = UINT64_MAX >> (kMaxWorkerCount - workers_.size());
    announce_interval(connection, {});
  } else {
    connection.worker_mask = std::uint64_t{1} << worker_index;
    open_trunks(id, connection, 1);
  }
  channel.set_read_paused(is_read_paused_);
  if (!sample_timer_.is_armed()) sample_timer_.start_periodic(kSampleInterval, tick_origin_);
  return id;
}

void TrunkHub::handle_message(ConnectionId id, ByteView bytes) {
  Connection& connection = connections_.at(id);
  if (!connection.is_shared) return queue_input(id, {0, connection.worker_mask, bytes});
  const std::size_t peer_worker_count =
      connection.shared ? connection.shared->peer_worker_count : 0;
  const auto decoded = decode_channel_message(bytes, peer_worker_count, workers_.size());
  if (!decoded) return close_connection(id);
  if (const auto* envelope = std::get_if<Envelope>(&*decoded)) return queue_input(id, *envelope);
  const auto& settings = std::get<ConnectionSettings>(*decoded);
  connection.requested_interval = std::min(settings.write_interval, kMaxWriteInterval);
  if (!connection.shared) open_trunks(id, connection, settings.worker_count);
}

void TrunkHub::handle_drain(ConnectionId id) {
  Connection& connection = connections_.at(id);
  if (connection.is_blocked) write_queue(connection);
}

void TrunkHub::remove_connection(ConnectionId id) {
  const auto entry = connections_.extract(id);
  if (entry.mapped().shared) post_event(entry.mapped(), WorkerTrunks::ClosedConnection{id});
}

void TrunkHub::request_write() {
  if (is_write_scheduled_.exchange(true)) return;
  hand_over(loop_, [this] {
    if (!write_timer_.is_armed()) write_connections();
  });
}

void TrunkHub::request_close(ConnectionId id) {
  loop_.post([this, id] {
    if (connections_.contains(id)) close_connection(id);
  });
}

void TrunkHub::hand_over(net::EventLoop& loop, net::Task task) const {
  thread_ ? loop.post(std::move(task)) : task();
}

void TrunkHub::open_trunks(ConnectionId id, Connection& connection, std::size_t peer_worker_count) {
  connection.shared =
      std::make_shared<SharedConnection>(id, connection.peer, workers_.size(), peer_worker_count);
  post_event(connection, connection.shared);
}

void TrunkHub::close_connection(ConnectionId id) {
  Connection& connection = connections_.at(id);
  service::log_warning("closed a silent or invalid trunk",
                       {{"peer", connection.peer.identity}, {"connection", id}});
  const net::Task close_channel = std::move(connection.close_channel);
  remove_connection(id);
  close_channel();
}

void TrunkHub::queue_input(ConnectionId id, const Envelope& envelope) {
  ++message_count_;
  for_each_index(envelope.receiver_mask, [&](std::size_t index) {
    WorkerTrunks::append_input(workers_[index].input, make_trunk_id(id, envelope.sender_index),
                               envelope.message);
  });
  input_task_.schedule();
}

void TrunkHub::post_input() {
  for (Worker& worker : workers_) {
    if (worker.input.empty()) continue;
    worker.trunks->post_event(worker.input);
    net::reset_buffer(worker.input);
  }
  update_read_pause();
}

void TrunkHub::post_event(const Connection& connection, const WorkerTrunks::Event& event) {
  post_input();
  for_each_index(connection.worker_mask,
                 [&](std::size_t index) { workers_[index].trunks->post_event(event); });
}

void TrunkHub::update_read_pause() {
  const bool is_paused = std::ranges::any_of(workers_, [](const Worker& worker) {
    return worker.trunks->get_unread_byte_count() > kMaxUnreadSize;
  });
  if (is_paused) resume_timer_.start_after(1ms);
  if (std::exchange(is_read_paused_, is_paused) == is_paused) return;
  for (auto& [id, connection] : connections_) connection.channel.set_read_paused(is_paused);
}

// The first message after an idle interval is written at once.
void TrunkHub::write_connections() {
  is_write_scheduled_ = false;
  const MonotonicTime now = net::read_monotonic_time();
  MonotonicTime next_write_at = kNoDeadline;
  bool has_output = false;
  for (auto& [id, connection] : connections_) {
    if (!connection.shared) continue;
    SharedConnection& shared = *connection.shared;
    if (const std::scoped_lock lock(shared.outbox_mutex); !shared.outbox.empty()) {
      connection.queue.push_back(shared.outbox);
      net::reset_buffer(shared.outbox);
      has_output = true;
    }
    if (connection.queue.empty() || connection.is_blocked) continue;
    if (now < connection.next_write_at) {
      next_write_at = std::min(next_write_at, connection.next_write_at);
    } else {
      connection.next_write_at = now + compute_congested_write_interval(shared.queue_delay);
      write_queue(connection);
    }
  }
  congestion_timer_.start_at(next_write_at);
  if (!has_output || write_interval_ == 0s) return;
  is_write_scheduled_ = true;
  write_timer_.start_at(now + write_interval_);
}

void TrunkHub::write_queue(Connection& connection) {
  SharedConnection& shared = *connection.shared;
  std::deque<Bytes>& queue = connection.queue;
  for (; !queue.empty() && connection.channel.get_queued_byte_count() < kMaxChannelQueueSize;
       queue.pop_front()) {
    for (ByteView entries = queue.front(); !entries.empty(); ++message_count_) {
      const auto [envelope, encoding] =
          EnvelopeBatch::take_entry(entries, shared.peer_worker_count);
      connection.channel.send_message(connection.is_shared ? encoding : envelope.message);
      for_each_index(envelope.receiver_mask, [&shared, &envelope = envelope](std::size_t index) {
        auto& count = shared.get_dequeued_byte_count(envelope.sender_index, index);
        count.store(count.load(std::memory_order_relaxed) + envelope.message.size(),
                    std::memory_order_relaxed);
      });
    }
  }
  connection.is_blocked = !queue.empty();
}

void TrunkHub::sample_connections() {
  const MonotonicTime now = net::read_monotonic_time();
  const double elapsed_s = std::max(now - std::exchange(sampled_at_, now), kSampleInterval) / 1.0s;
  const Duration own_interval = compute_write_interval(
      connections_.size(), static_cast<double>(std::exchange(message_count_, 0)) / 2 / elapsed_s);
  write_interval_ = own_interval;
  std::vector<ConnectionSample> samples;
  for (auto& [id, connection] : connections_) {
    if (!connection.shared) continue;
    samples.push_back({id, connection.peer.identity, connection.channel.read_segment_counts()});
    connection.shared->queue_delay = samples.back().counts.queue_delay;
    write_interval_ = std::max(write_interval_, connection.requested_interval);
    const Duration change = std::chrono::abs(own_interval - connection.announced_interval);
    if (connection.is_shared && change > connection.announced_interval / 4) {
      announce_interval(connection, own_interval);
    }
  }
  // Reads are batched too, so that the workers wake less often.
  if (thread_) loop_.set_batch_interval(write_interval_ / 4);
  const std::scoped_lock lock(samples_mutex_);
  samples_ = std::move(samples);
}

void TrunkHub::announce_interval(Connection& connection, Duration interval) {
  connection.announced_interval = interval;
  connection.channel.send_message(encode_settings({workers_.size(), interval}));
}

}  // namespace sigedge::trunk
