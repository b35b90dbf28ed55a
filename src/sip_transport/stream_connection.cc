#include "sip_transport/stream_connection.h"

#include <algorithm>
#include <utility>

#include "protocol/timing.h"
#include "service/log.h"
#include "sip/message/syntax.h"

namespace sigedge::sip_transport {
namespace {

// What the kernel holds can be neither overtaken nor withdrawn. This much still carries 4 MB/s per
// connection at a round-trip time of 30 ms.
constexpr std::size_t kSendWindowSize = std::size_t{128} << 10;
constexpr Duration kMinTimeLeftForClosedWindow = timing::kSendTimeout - timing::kCoreStallTimeout;
constexpr Duration kMinTimeLeftForOpenWindow = timing::kSendTimeout / 2;
constexpr std::size_t kMinOpenWindowSize = 4096;
// Linux sends a segment that exceeds the peer's window only when its persist timer expires, which
// takes seconds after a stall. On loopback, a segment could otherwise have 64 KiB.
constexpr int kMaxSegmentSize = kMinOpenWindowSize;
// It ends before the loop's next batch. Until then, a failure makes the phone repeat the message.
constexpr Duration kFirstPollDelay = 200us;
constexpr Duration kMinPollInterval = 500us;
constexpr Duration kMaxPollInterval = 20ms;
// After this long without an acknowledgement, the host's congestion control replaces Reno
// (journal/1461-pacing-timers.md).
constexpr Duration kMaxRenoStall = 200ms;
constexpr Duration kMinConnectInterval = 200ms;
constexpr Duration kKeepaliveTime = 4s;
constexpr Duration kCloseTimeout = 2s;
// In TLS 1.3, a client finishes before the server has verified it, and the server's TCP would
// acknowledge messages that it never reads (P5). So a client waits for a further record, which is
// usually a ticket, or else this long for an alert.
constexpr Duration kRejectionTimeout = 500ms;
// The header, type and tag of each record of the largest message.
constexpr std::size_t kMaxTlsOverhead = 5 * 22;

net::TcpStreamOptions make_stream_options(const ConnectOptions& options) {
  // kSendWindowSize is the limit, so that the stream never refuses the held byte.
  return {.max_queued_bytes = SIZE_MAX,
          .source_ip = options.source_ip,
          .max_segment_size = kMaxSegmentSize,
          .uses_reno = true};
}

// Ends a connection after timing::kSendTimeout without contact, even while this process is paused.
// Either kernel would otherwise deliver its old messages when a long partition heals. The
// keepalives also reveal a connection that the peer has closed during an outage.
void set_contact_timeouts(net::TcpStream& stream) {
  stream.set_user_timeout(timing::kSendTimeout);
  stream.set_keepalive_time(kKeepaliveTime);
}

}  // namespace

StreamConnection::StreamConnection(net::EventLoop& loop, const SocketAddress& remote_address,
                                   net::FileDescriptor socket, StreamCallbacks callbacks,
                                   const StreamTls& tls)
    : loop_(loop),
      remote_address_(remote_address),
      options_{.tls = tls},
      callbacks_(std::move(callbacks)) {
  stream_.emplace(loop_, std::move(socket), make_stream_callbacks(), make_stream_options(options_));
  start_handshake(net::TlsSide::kServer);
}

StreamConnection::StreamConnection(net::EventLoop& loop, const SocketAddress& remote_address,
                                   const ConnectOptions& options, StreamCallbacks callbacks)
    : loop_(loop),
      remote_address_(remote_address),
      options_(options),
      callbacks_(std::move(callbacks)) {
  start_connect();
}

void StreamConnection::send_message(OutgoingMessage message) {
  const MonotonicTime now = net::read_monotonic_time();
  message.deadline = std::min(message.deadline, now + timing::kSendTimeout);
  if (!has_unsent_messages() && try_write_message(now, message)) return;
  queue_message(std::move(message));
  if (!poll_timer_.is_armed()) poll_timer_.start_at(now + kMaxPollInterval);
}

void StreamConnection::fail_unsent_messages() {
  while (!unsent_.is_empty()) complete_delivery(unsent_.pop_front(), DeliveryOutcome::kUnreachable);
}

void StreamConnection::reset_connection(const Error& reason) {
  if (is_open_) handle_close(reason);
}

bool StreamConnection::is_usable(MonotonicTime now) const {
  return is_open_ &&
         (get_stall_duration(now) < timing::kCoreStallTimeout || !stream_->is_retransmitting());
}

Duration StreamConnection::get_stall_duration(MonotonicTime now) const {
  if (unacknowledged_.empty()) return {};
  return now - std::max(last_acknowledged_at_, unacknowledged_.front().written_at);
}

Duration StreamConnection::measure_peer_backlog(MonotonicTime now) {
  constexpr std::size_t kMinSampleSize = 4096;
  // TCP options shorten some segments, and a retransmitted one can arrive twice.
  constexpr double kMinFullRatio = 0.9;
  if (is_open_ && unsampled_size_ >= kMinSampleSize) {
    const net::SegmentCounts counts = stream_->read_segment_counts();
    const std::uint32_t segment_count =
        counts.data_count - std::exchange(sampled_segment_count_, counts.data_count);
    const bool are_full = static_cast<double>(std::exchange(unsampled_size_, 0)) >=
                          kMinFullRatio * segment_count * counts.max_data_size;
    if (peer_backlog_.record_segments(now, are_full)) write_bytes(to_byte_view("\r\n\r\n"));
  }
  return peer_backlog_.get_delay(now);
}

net::TcpStreamCallbacks StreamConnection::make_stream_callbacks() {
  return {.on_connect = [this] { start_handshake(net::TlsSide::kClient); },
          .on_data =
              [this](ByteView data) {
                unsampled_size_ += data.size();
                session_ ? handle_ciphertext(data) : handle_data(data);
                return data.size();
              },
          .on_drain = [this] { write_held_byte(); },
          .on_close = [this](const Error& reason) { handle_close(reason); }};
}

void StreamConnection::start_connect() {
  connect_started_at_ = net::read_monotonic_time();
  stream_.emplace(loop_, remote_address_, make_stream_callbacks(), make_stream_options(options_));
}

void StreamConnection::start_handshake(net::TlsSide side) {
  set_contact_timeouts(*stream_);
  const StreamTls& tls = options_.tls;
  if (!tls.context) return open_connection();
  session_.emplace(
      *tls.context, tls_side_ = side,
      net::TlsSessionOptions{.server_name = tls.peer_name.empty() ? to_string(remote_address_.ip)
                                                                  : tls.peer_name});
  flush_session();
  handshake_timer_.start_after(timing::kHandshakeStepTimeout);
}

void StreamConnection::handle_ciphertext(ByteView ciphertext) {
  const bool was_established = session_->is_established();
  Bytes plaintext;
  const Result<> result = session_->process_input(ciphertext, plaintext);
  flush_session();
  if (!result) {
    service::log_warning("TLS with a SIP peer failed",
                         {{"peer", remote_address_}, {"error", result.error()}});
    return handle_close(result.error());
  }
  if (!is_open_ && session_->is_established()) {
    if (was_established || tls_side_ == net::TlsSide::kServer || !plaintext.empty()) {
      open_connection();
    } else {
      handshake_timer_.start_after(kRejectionTimeout);
    }
  }
  if (!plaintext.empty()) handle_data(plaintext);
}

void StreamConnection::handle_handshake_timeout() {
  if (session_->is_established()) return open_connection();
  handle_close({"the TLS handshake timed out"});
}

void StreamConnection::open_connection() {
  handshake_timer_.cancel();
  service::log_debug("SIP connection opened", {{"peer", remote_address_}});
  is_open_ = true;
  uses_reno_ = true;
  has_failed_to_connect_ = false;
  max_peer_window_size_ = 0;
  update_peer_window(net::read_monotonic_time());
  write_unsent_messages(net::read_monotonic_time());
}

void StreamConnection::handle_data(ByteView data) {
  framer_.append_bytes(to_string_view(data));
  while (const auto frame = framer_.read_frame()) {
    if (frame->type != sip::FrameType::kPing) {
      callbacks_.on_frame(*frame);
    } else if (stream_->get_queued_byte_count() < kSendWindowSize) {
      write_bytes(to_byte_view(sip::kCrlf));
    }
  }
  if (framer_.take_pong()) peer_backlog_.record_pong(net::read_monotonic_time());
  if (framer_.has_failed()) {
    is_open_ = false;
    write_held_byte();
    stream_->close_after_flush();
    close_timer_.start_after(kCloseTimeout);
  }
}

void StreamConnection::handle_close(const Error& reason) {
  const bool was_open = std::exchange(is_open_, false) || close_timer_.is_armed();
  confirm_acknowledged_messages(net::read_monotonic_time());
  const bool is_expected =
      !options_.is_persistent && !has_unsent_messages() && unacknowledged_.empty();
  const bool is_repeated = std::exchange(has_failed_to_connect_, !was_open);
  (is_expected || is_repeated ? service::log_debug : service::log_warning)(
      "SIP connection closed", {{"peer", remote_address_}, {"error", reason}});
  for (const UnacknowledgedMessage& entry : std::exchange(unacknowledged_, {})) {
    complete_delivery(entry.message, DeliveryOutcome::kUnconfirmed);
  }
  if (!options_.is_persistent) {
    fail_unsent_messages();
    return std::exchange(callbacks_.on_close, {})(was_open);
  }
  stream_.reset();
  session_.reset();
  handshake_timer_.cancel();
  framer_ = sip::StreamFramer();
  held_byte_.reset();
  peer_backlog_ = {};
  unsampled_size_ = sampled_segment_count_ = 0;
  acknowledged_offset_ = 0;
  close_timer_.cancel();
  reconnect_timer_.start_at(connect_started_at_ + kMinConnectInterval);
  callbacks_.on_close(was_open);
}

bool StreamConnection::try_write_message(MonotonicTime now, OutgoingMessage& message) {
  // Under a lasting backlog, the oldest message would otherwise always expire in the window.
  const Duration window_delay =
      unacknowledged_.empty() ? 0us : now - unacknowledged_.front().written_at;
  if (message.deadline <= now + window_delay) {
    complete_delivery(message, DeliveryOutcome::kUnreachable);
    return true;
  }
  if (!is_usable(now)) return false;
  const bool is_window_full =
      !unacknowledged_.empty() &&
      stream_->get_written_byte_count() - acknowledged_offset_ >= kSendWindowSize;
  if (is_window_full) return false;
  if (!message.is_probe && should_await_peer_window(now, message)) return false;
  if (!write_bytes(message.content)) return false;
  if (unacknowledged_.empty()) {
    poll_timer_.start_at(now + kFirstPollDelay);
    stream_->reset_on_destruction();
  }
  message.content = Bytes();
  unacknowledged_.push_back({std::move(message), stream_->get_written_byte_count() + 1, now});
  return true;
}

// A slow reader opens its TCP window in bursts that are seconds apart, and a message that expires
// in the kernel resets the connection. At most one message may therefore exceed that window.
bool StreamConnection::should_await_peer_window(MonotonicTime now, const OutgoingMessage& message) {
  const Duration time_left = message.deadline - now;
  // TCP then probes a closed window, and the connection of a peer that reads nothing times out.
  if (unacknowledged_.empty() && time_left >= kMinTimeLeftForClosedWindow) return false;
  const std::uint64_t end_offset = stream_->get_written_byte_count() + (held_byte_ ? 1 : 0) +
                                   message.content.size() + (session_ ? kMaxTlsOverhead : 0);
  if (end_offset <= peer_window_end_offset_) return false;
  const std::size_t window_size = update_peer_window(now);
  if (end_offset <= peer_window_end_offset_) return false;
  if (!unacknowledged_.empty()) return true;
  // The peer's buffer may have shrunk below the size of the message.
  if (window_size >= kMinOpenWindowSize && time_left >= kMinTimeLeftForOpenWindow) return false;
  // A peer need not announce more space while half of its largest window is open (RFC 9293
  // section 3.8.6.2).
  return 2 * window_size < max_peer_window_size_;
}

std::size_t StreamConnection::update_peer_window(MonotonicTime now) {
  // In this order, an acknowledgement between the two reads can only lower the offset.
  const std::uint64_t start_offset = stream_->read_acknowledged_byte_count();
  const std::size_t window_size = stream_->read_peer_window_size();
  peer_window_end_offset_ = start_offset + window_size;
  if (now - large_peer_window_seen_at_ >= timing::kSendTimeout) max_peer_window_size_ = 0;
  if (2 * window_size >= max_peer_window_size_) large_peer_window_seen_at_ = now;
  max_peer_window_size_ = std::max(max_peer_window_size_, window_size);
  return window_size;
}

void StreamConnection::write_unsent_messages(MonotonicTime now) {
  while (!unsent_.is_empty() && try_write_message(now, unsent_.get_front())) unsent_.pop_front();
}

bool StreamConnection::write_bytes(ByteView bytes) {
  if (!session_) return write_stream_bytes(bytes);
  session_->write_plaintext(bytes);
  return flush_session();
}

bool StreamConnection::flush_session() {
  const ByteView output = session_->get_output();
  const bool is_written = !output.empty() && write_stream_bytes(output);
  session_->clear_output();
  return is_written;
}

// A Linux peer delays the ACK of one small segment by 40 ms or more, but acknowledges two as soon
// as its application has read them. The last byte of each batch is therefore held back, and sent
// as its own segment directly after the rest (journal/0061-confirming-delivery-on-tcp.md).
bool StreamConnection::write_stream_bytes(ByteView bytes) {
  write_held_byte();
  if (!stream_->write(bytes.first(bytes.size() - 1))) return false;
  held_byte_ = bytes.back();
  return true;
}

void StreamConnection::write_held_byte() {
  if (const auto byte = std::exchange(held_byte_, std::nullopt)) stream_->write({&*byte, 1});
}

void StreamConnection::complete_delivery(const OutgoingMessage& message,
                                         DeliveryOutcome outcome) const {
  if (!message.is_probe) callbacks_.on_outcome(outcome);
  if (message.on_complete) message.on_complete(outcome, message.content);
}

void StreamConnection::confirm_acknowledged_messages(MonotonicTime now) {
  if (unacknowledged_.empty()) return;
  const std::uint64_t offset = stream_->read_acknowledged_byte_count();
  if (offset <= acknowledged_offset_) return;
  acknowledged_offset_ = offset;
  last_acknowledged_at_ = now;
  while (!unacknowledged_.empty() && unacknowledged_.front().end_offset <= offset) {
    complete_delivery(unacknowledged_.front().message, DeliveryOutcome::kDelivered);
    unacknowledged_.pop_front();
  }
  // After a reset, the peer might discard acknowledged messages that it has not read.
  if (unacknowledged_.empty()) stream_->reset_on_destruction(false);
}

void StreamConnection::queue_message(OutgoingMessage message) {
  const IdentityHash identity = message.identity;
  const std::size_t size = message.content.size();
  if (!unsent_.try_push(identity, size, std::move(message))) {
    // NOLINTNEXTLINE(bugprone-use-after-move): try_push() moves only on success.
    complete_delivery(message, DeliveryOutcome::kQueueFull);
  }
}

void StreamConnection::poll_connection() {
  const MonotonicTime now = net::read_monotonic_time();
  confirm_acknowledged_messages(now);
  write_unsent_messages(now);
  if (unacknowledged_.empty()) {
    if (has_unsent_messages()) poll_timer_.start_at(now + kMaxPollInterval);
    return;
  }
  const Duration stall = get_stall_duration(now);
  poll_timer_.start_at(now + std::clamp(stall / 4, kMinPollInterval, kMaxPollInterval));
  if (stall >= kMaxRenoStall && std::exchange(uses_reno_, false)) stream_->set_reno_enabled(false);
  // Only a reset withdraws an expired message from the kernel. A new connection also recovers
  // sooner than TCP's backoff.
  const auto has_expired = [now](const UnacknowledgedMessage& entry) {
    return !entry.message.is_probe && entry.message.deadline <= now;
  };
  if (stall >= timing::kSendTimeout ||
      (stall >= timing::kCoreStallTimeout && std::ranges::any_of(unacknowledged_, has_expired))) {
    handle_close(make_error("no TCP acknowledgement within {} ms", stall / 1ms));
  }
}

}  // namespace sigedge::sip_transport
