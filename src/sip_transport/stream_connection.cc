#include "sip_transport/stream_connection.h"

#include <algorithm>

#include "service/log.h"
#include "sip/syntax.h"

namespace sigedge::sip_transport {
namespace {

constexpr std::size_t kMaxQueuedByteCount = std::size_t{32} << 20;
constexpr Duration kMinPollInterval = 500us;
constexpr Duration kMaxPollInterval = 20ms;
constexpr Duration kMinConnectInterval = 200ms;
constexpr Duration kCloseTimeout = 2s;
// By then every send has timed out, and a new connection recovers sooner than TCP's backoff.
constexpr Duration kAcknowledgementTimeout = kSendTimeout;

net::TcpStreamOptions make_stream_options(const ConnectOptions& options) {
  // write_bytes() enforces kMaxQueuedByteCount, so that the stream never refuses the held byte.
  return {.max_queued_bytes = SIZE_MAX, .source_ip = options.source_ip};
}

}  // namespace

StreamConnection::StreamConnection(net::EventLoop& loop, const SocketAddress& remote_address,
                                   net::FileDescriptor socket, StreamCallbacks callbacks)
    : loop_(loop),
      remote_address_(remote_address),
      callbacks_(std::move(callbacks)),
      is_open_(true) {
  stream_.emplace(loop_, std::move(socket), make_stream_callbacks(), make_stream_options(options_));
}

StreamConnection::StreamConnection(net::EventLoop& loop, const SocketAddress& remote_address,
                                   const ConnectOptions& options, StreamCallbacks callbacks)
    : loop_(loop),
      remote_address_(remote_address),
      options_(options),
      callbacks_(std::move(callbacks)) {
  start_connect();
}

void StreamConnection::send_message(Bytes message, DeliveryCallback on_complete) {
  const MonotonicTime now = net::read_monotonic_time();
  if (!is_open_ && unsent_byte_count_ + message.size() <= kMaxQueuedByteCount) {
    unsent_byte_count_ += message.size();
    unsent_.push_back({std::move(message), now + kSendTimeout, std::move(on_complete)});
  } else if (is_open_ && write_bytes(message)) {
    unacknowledged_.push_back({stream_->get_written_byte_count() + 1, now, std::move(on_complete)});
    if (!poll_timer_.is_armed()) poll_timer_.start_at(now + kMinPollInterval);
  } else {
    complete_delivery(on_complete, DeliveryOutcome::kQueueFull);
  }
}

void StreamConnection::set_read_paused(bool is_paused) {
  if (is_open_) stream_->set_read_paused(is_paused);
}

Duration StreamConnection::get_stall_duration(MonotonicTime now) const {
  if (!is_open_) return now - stalled_since_;
  if (unacknowledged_.empty()) return {};
  return now - std::max(last_acknowledged_at_, unacknowledged_.front().written_at);
}

net::TcpStreamCallbacks StreamConnection::make_stream_callbacks() {
  return {.on_connect = [this] { handle_connect(); },
          .on_data =
              [this](ByteView data) {
                handle_data(data);
                return data.size();
              },
          .on_drain = [this] { write_held_byte(); },
          .on_close = [this](const Error& reason) { handle_close(reason); }};
}

void StreamConnection::start_connect() {
  connect_started_at_ = net::read_monotonic_time();
  stream_.emplace(loop_, remote_address_, make_stream_callbacks(), make_stream_options(options_));
}

void StreamConnection::handle_connect() {
  service::log_info("SIP connection opened", {{"peer", remote_address_}});
  is_open_ = true;
  fail_unsent_messages(net::read_monotonic_time());
  unsent_byte_count_ = 0;
  for (UnsentMessage& message : std::exchange(unsent_, {})) {
    send_message(std::move(message.content), std::move(message.on_complete));
  }
}

void StreamConnection::handle_data(ByteView data) {
  framer_.append_bytes(to_string_view(data));
  while (const auto frame = framer_.read_frame()) {
    if (frame->type == sip::FrameType::kPing) {
      write_bytes(to_byte_view(sip::kCrlf));
    } else {
      callbacks_.on_frame(*frame);
    }
  }
  if (framer_.has_failed()) {
    is_open_ = false;
    write_held_byte();
    stream_->close_after_flush();
    close_timer_.start_after(kCloseTimeout);
  }
}

void StreamConnection::handle_close(const Error& reason) {
  const MonotonicTime now = net::read_monotonic_time();
  confirm_acknowledged_messages();
  stalled_since_ = now - get_stall_duration(now);
  const bool is_expected = !options_.is_persistent && unsent_.empty() && unacknowledged_.empty();
  (is_expected ? service::log_debug : service::log_warning)(
      "SIP connection closed", {{"peer", remote_address_}, {"error", reason}});
  for (const UnacknowledgedMessage& message : std::exchange(unacknowledged_, {})) {
    complete_delivery(message.on_complete, DeliveryOutcome::kUnconfirmed);
  }
  if (!options_.is_persistent) {
    fail_unsent_messages(kNoDeadline);
    return std::exchange(callbacks_.on_close, {})();
  }
  fail_unsent_messages(now);
  stream_.reset();
  is_open_ = false;
  framer_ = sip::StreamFramer();
  held_byte_.reset();
  poll_timer_.cancel();
  close_timer_.cancel();
  reconnect_timer_.start_at(connect_started_at_ + kMinConnectInterval);
}

// A Linux peer delays the ACK of one small segment by 40 ms or more, but acknowledges two as soon
// as its application has read them. The last byte of each batch is therefore held back, and sent
// as its own segment directly after the rest (journal/0061-confirming-delivery-on-tcp.md).
bool StreamConnection::write_bytes(ByteView bytes) {
  if (stream_->get_queued_byte_count() + bytes.size() > kMaxQueuedByteCount) return false;
  write_held_byte();
  if (!stream_->write(bytes.first(bytes.size() - 1))) return false;
  held_byte_ = bytes.back();
  return true;
}

void StreamConnection::write_held_byte() {
  if (const auto byte = std::exchange(held_byte_, std::nullopt)) stream_->write({&*byte, 1});
}

void StreamConnection::complete_delivery(const DeliveryCallback& on_complete,
                                         DeliveryOutcome outcome, ByteView unsent_message) const {
  callbacks_.on_outcome(outcome);
  if (on_complete) on_complete(outcome, unsent_message);
}

bool StreamConnection::confirm_acknowledged_messages() {
  const std::uint64_t acknowledged_offset = stream_->read_acknowledged_byte_count();
  const std::size_t initial_count = unacknowledged_.size();
  while (!unacknowledged_.empty() && unacknowledged_.front().end_offset <= acknowledged_offset) {
    complete_delivery(unacknowledged_.front().on_complete, DeliveryOutcome::kDelivered);
    unacknowledged_.pop_front();
  }
  return unacknowledged_.size() < initial_count;
}

void StreamConnection::poll_acknowledgements() {
  const MonotonicTime now = net::read_monotonic_time();
  if (confirm_acknowledged_messages()) last_acknowledged_at_ = now;
  if (unacknowledged_.empty()) return;
  const Duration stall = get_stall_duration(now);
  if (stall >= kAcknowledgementTimeout) {
    return handle_close(make_error("no TCP acknowledgement within {} s", stall / 1s));
  }
  poll_timer_.start_at(now + std::clamp(stall / 4, kMinPollInterval, kMaxPollInterval));
}

void StreamConnection::fail_unsent_messages(MonotonicTime max_deadline) {
  while (!unsent_.empty() && unsent_.front().deadline <= max_deadline) {
    unsent_byte_count_ -= unsent_.front().content.size();
    complete_delivery(unsent_.front().on_complete, DeliveryOutcome::kUnreachable,
                      unsent_.front().content);
    unsent_.pop_front();
  }
}

}  // namespace sigedge::sip_transport
