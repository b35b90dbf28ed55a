#include "trunk/trunk_hub.h"

#include <cmath>

#include "net/buffer.h"
#include "service/log.h"
#include "trunk/write_interval.h"

namespace sigedge::trunk {
namespace {

constexpr Duration kSampleInterval = 100ms;
// A worker that is this far behind stops all reading, which moves the backlog to the senders.
constexpr std::size_t kMaxUnreadSize = std::size_t{4} << 20;
// Of a channel, and of its socket. The rest waits in the SendQueue, where it can still expire.
constexpr std::size_t kMaxUnsentSize = std::size_t{32} << 10;

}  // namespace

net::ChannelOptions make_channel_options(std::shared_ptr<const net::TlsContext> tls_context,
                                         std::vector<net::NodeRole> peer_roles) {
  return {.tls_context = std::move(tls_context),
          .peer_roles = std::move(peer_roles),
          .alpn = std::string(kSharedAlpn),
          .fallback_alpns = {std::string(kUnsharedAlpn)},
          .max_message_size = kMaxChannelMessageSize,
          .max_queued_bytes = SIZE_MAX,
          .uses_reno = true};
}

TrunkHub::TrunkHub(net::EventLoop& loop, const HubOptions& options, HubTotals& totals,
                   service::MetricsRegistry& metrics)
    : loop_(loop),
      options_(options),
      totals_(totals),
      workers_(options.worker_count),
      expired_frames_(metrics.add_counter(
          "sigedge_trunk_expired_frames_total",
          "Frames that were dropped because they had waited too long for a trunk's socket.")) {}

std::vector<TrunkHub::ConnectionSample> TrunkHub::list_samples() const {
  const std::scoped_lock lock(samples_mutex_);
  return samples_;
}

ConnectionId TrunkHub::add_connection(net::MessageChannel& channel,
                                      const net::CertificateInfo& peer, std::size_t worker_index,
                                      net::Task close_channel) {
  const ConnectionId id = last_connection_id_ += options_.hub_count;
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
  channel.set_max_unsent_size(kMaxUnsentSize);
  if (!sample_timer_.is_armed())
    sample_timer_.start_periodic(kSampleInterval, options_.tick_origin);
  return id;
}

void TrunkHub::handle_message(ConnectionId id, ByteView bytes) {
  Connection& connection = connections_.at(id);
  connection.has_received = true;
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
  if (connection.is_blocked) write_queue(net::read_monotonic_time(), connection);
}

void TrunkHub::remove_connection(ConnectionId id) {
  const auto entry = connections_.extract(id);
  if (entry.mapped().shared) post_event(entry.mapped(), WorkerTrunks::ClosedConnection{id});
}

void TrunkHub::request_write() {
  if (is_write_scheduled_ || is_write_scheduled_.exchange(true)) return;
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
  workers_.size() > 1 ? loop.post(std::move(task)) : task();
}

void TrunkHub::open_trunks(ConnectionId id, Connection& connection, std::size_t peer_worker_count) {
  connection.shared =
      std::make_shared<SharedConnection>(id, connection.peer, workers_.size(), peer_worker_count);
  connection.queue.emplace(*connection.shared);
  measure_link(net::read_monotonic_time(), connection);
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
    worker.trunks->post_event(net::take_buffer(worker.input));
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
    has_output |= connection.queue->take_outbox(now);
    if (connection.queue->is_empty() || connection.is_blocked) continue;
    const MonotonicTime due_at =
        std::max(connection.next_write_at, connection.queue->get_write_time());
    if (now < due_at) {
      next_write_at = std::min(next_write_at, due_at);
    } else {
      connection.next_write_at =
          now + compute_congested_write_interval(connection.shared->link_delay);
      write_queue(now, connection);
    }
  }
  due_timer_.start_at(next_write_at);
  // A timer expires up to one batch late, so the batches themselves keep a similar interval.
  const Duration delay = write_interval_ - loop_.get_batch_interval();
  if (!has_output || delay <= loop_.get_batch_interval() / 2) return;
  is_write_scheduled_ = true;
  write_timer_.start_at(now + delay);
}

void TrunkHub::write_queue(MonotonicTime now, Connection& connection) {
  SendQueue& queue = *connection.queue;
  while (!queue.is_empty() && connection.channel.get_queued_byte_count() < kMaxUnsentSize) {
    queue.write_batch(now, [&](const EnvelopeBatch::Entry& entry) {
      connection.channel.send_message(connection.is_shared ? entry.encoding
                                                           : entry.envelope.message);
      ++message_count_;
    });
  }
  connection.is_blocked = !queue.is_empty();
}

// While TCP waits for a lost segment, only those behind it show that the peer is alive.
net::SegmentCounts TrunkHub::measure_link(MonotonicTime now, Connection& connection) {
  const net::SegmentCounts counts = connection.channel.read_segment_counts();
  if (std::exchange(connection.out_of_order_count, counts.out_of_order_count) !=
      counts.out_of_order_count) {
    connection.reordering_delay = now - connection.received_at;
  }
  if (std::exchange(connection.has_received, false)) {
    connection.received_at = now;
    connection.reordering_delay = {};
  }
  connection.shared->link_delay = std::max(counts.queue_delay, connection.reordering_delay);
  if (connection.link.add_sample(now, counts)) {
    connection.channel.set_reno_enabled(!connection.link.is_congested());
    connection.channel.set_send_buffer_size(connection.link.get_send_buffer_size());
  }
  return counts;
}

void TrunkHub::sample_connections() {
  const MonotonicTime now = net::read_monotonic_time();
  const double elapsed_s = std::max(now - std::exchange(sampled_at_, now), kSampleInterval) / 1.0s;
  const std::int64_t connection_count = std::ssize(connections_);
  const std::int64_t messages_per_s =
      std::llround(static_cast<double>(std::exchange(message_count_, 0)) / 2 / elapsed_s);
  totals_.connection_count +=
      connection_count - own_totals_.connection_count.exchange(connection_count);
  totals_.messages_per_s += messages_per_s - own_totals_.messages_per_s.exchange(messages_per_s);
  const Duration own_interval =
      compute_write_interval(totals_.connection_count, static_cast<double>(totals_.messages_per_s));
  write_interval_ = own_interval;
  std::vector<ConnectionSample> samples;
  for (auto& [id, connection] : connections_) {
    if (!connection.shared) {
      // Without trunks, no worker would notice its silence.
      if (now - connection.received_at > net::kCongestedHandshakeTimeout) request_close(id);
      continue;
    }
    samples.push_back({id, connection.peer.identity, measure_link(now, connection)});
    expired_frames_.increment(connection.queue->remove_expired(now));
    write_interval_ = std::max(write_interval_, connection.requested_interval);
    const Duration change = std::chrono::abs(own_interval - connection.announced_interval);
    if (connection.is_shared && change > connection.announced_interval / 4) {
      announce_interval(connection, own_interval);
    }
  }
  // Reads are batched too, so that the workers wake less often.
  if (!min_batch_interval_) min_batch_interval_ = loop_.get_batch_interval();
  batch_interval_ = write_interval_ / 2;
  loop_.set_batch_interval(std::max(*min_batch_interval_, get_batch_interval()));
  const std::scoped_lock lock(samples_mutex_);
  samples_ = std::move(samples);
}

void TrunkHub::announce_interval(Connection& connection, Duration interval) {
  connection.announced_interval = interval;
  connection.channel.send_message(encode_settings({workers_.size(), interval}));
}

}  // namespace sigedge::trunk
