#include "net/message_channel.h"

#include "base/byte_io.h"
#include "crypto/system_random.h"
#include "net/buffer.h"
#include "net/tcp.h"
#include "net/tls_session.h"

namespace sigedge::net {
namespace {

constexpr std::size_t kLengthPrefixSize = 4;
constexpr Duration kPeerVerificationInterval = 1s;

}  // namespace

// In TLS 1.3 a client finishes before the server has verified it. The server therefore starts with
// an empty message, which opens the channel at the client.
struct MessageChannel::State : std::enable_shared_from_this<State> {
  enum class Phase : std::uint8_t { kOpening, kOpen, kClosed };

  // `endpoint` is an accepted socket or a remote address.
  State(EventLoop& loop, auto endpoint, TlsSide tls_side, const ChannelOptions& options,
        ChannelCallbacks channel_callbacks)
      : callbacks(std::move(channel_callbacks)),
        tls_context(options.tls_context),
        side(tls_side),
        max_message_size(options.max_message_size),
        max_queued_bytes(options.max_queued_bytes),
        stream(
            loop, std::move(endpoint),
            {.on_connect = [this, options] { start_session(options); },
             .on_data =
                 [this](ByteView data) {
                   shared_from_this()->handle_ciphertext(data);
                   return data.size();
                 },
             .on_drain = [this] { shared_from_this()->handle_drain(); },
             .on_close = [this](const Error& reason) { shared_from_this()->handle_close(reason); }},
            // send_message() bounds the queue: a TLS record cannot be dropped.
            {.max_queued_bytes = SIZE_MAX,
             .connect_timeout = options.connect_timeout,
             .source_ip = options.source_ip,
             .uses_reno = options.uses_reno}),
        encrypt_task(loop, [this] { encrypt_messages(); }),
        verification_timer(loop, [this] { shared_from_this()->verify_peer(); }),
        close_timer(loop, [this, timeout = options.handshake_timeout] {
          shared_from_this()->handle_close(
              make_error("TLS handshake did not finish within {} ms", timeout / 1ms));
        }) {
    SIGEDGE_CHECK(options.tls_context != nullptr && !options.peer_roles.empty());
    close_timer.start_after(options.handshake_timeout);
    // A client waits for TCP, so that retrying an unreachable peer generates no key share.
    if (side == TlsSide::kServer) start_session(options);
  }

  void start_session(const ChannelOptions& options) {
    session.emplace(*options.tls_context, side,
                    TlsSessionOptions{.peer_roles = options.peer_roles,
                                      .peer_name = options.peer_name,
                                      .alpn = options.alpn,
                                      .fallback_alpns = options.fallback_alpns,
                                      .extra_roles_by_alpn = options.extra_roles_by_alpn,
                                      .cross_cell_alpns = options.cross_cell_alpns});
    write_session_output();
  }

  void write_session_output() {
    if (session->get_output().empty()) return;
    stream.write(session->get_output());
    session->clear_output();
  }

  void queue_message(ByteView message) {
    ByteArray<kLengthPrefixSize> prefix;
    ByteWriter(prefix).write_u32(message.size());
    append_bytes(outgoing, prefix);
    append_bytes(outgoing, message);
    encrypt_task.schedule();
  }

  void encrypt_messages() {
    session->write_plaintext(outgoing);
    reset_buffer(outgoing);
    write_session_output();
  }

  void handle_ciphertext(ByteView ciphertext) {
    const Result<> result = session->process_input(ciphertext, incoming);
    write_session_output();
    if (!result) return close_after_flush(result.error());
    if (phase == Phase::kOpening && side == TlsSide::kServer && session->is_established()) {
      queue_message({});
      report_open();
    }
    deliver_messages();
  }

  // Removes the first message from `input` if it is complete. An oversized one closes the channel.
  std::optional<ByteView> take_message(ByteView& input) {
    ByteReader reader(input);
    const std::size_t size = reader.read_u32();
    if (size > max_message_size) {
      close_after_flush(
          make_error("message size is {}, expected at most {}", size, max_message_size));
      return std::nullopt;
    }
    const ByteView message = reader.read_bytes(size);
    if (!reader.is_valid()) return std::nullopt;
    input = reader.peek_remaining();
    return message;
  }

  // Returns whether more messages may follow in `input`.
  bool deliver_batch(ByteView& input) {
    std::array<ByteView, 64> messages;
    std::size_t count = 0;
    while (count < messages.size()) {
      const std::optional<ByteView> message = take_message(input);
      if (!message) break;
      messages[count++] = *message;
    }
    if (count > 0 && callbacks.on_batch) callbacks.on_batch(std::span(messages).first(count));
    for (std::size_t index = 0; index < count && phase == Phase::kOpen; ++index) {
      callbacks.on_message(messages[index]);
    }
    return count == messages.size();
  }

  void deliver_messages() {
    ByteView remaining = incoming;
    if (phase == Phase::kOpening && take_message(remaining)) report_open();
    while (phase == Phase::kOpen) {
      if (!deliver_batch(remaining)) break;
    }
    incoming.erase(incoming.begin(), incoming.end() - std::ssize(remaining));
    if (incoming.empty()) reset_buffer(incoming);
  }

  void report_open() {
    phase = Phase::kOpen;
    close_timer.cancel();
    // The random phase keeps channels that one reload invalidates from all closing at once.
    verification_timer.start_after(
        get_system_random().generate_duration(0s, kPeerVerificationInterval));
    if (callbacks.on_open) callbacks.on_open(session->get_peer());
  }

  void verify_peer() {
    const Result<> result = session->verify_peer_again(*tls_context, read_wall_time());
    if (result) return verification_timer.start_after(kPeerVerificationInterval);
    handle_close(make_error("peer certificate rejected: {}", result.error().message));
  }

  void handle_drain() const {
    if (phase == Phase::kOpen && outgoing.empty() && callbacks.on_drain) callbacks.on_drain();
  }

  // Reports `reason` in the next iteration, so that the peer is sent the TLS alert first.
  void close_after_flush(const Error& reason) {
    failure = reason;
    stream.close_after_flush();
    close_timer.start_after(1ms);
  }

  void handle_close(const Error& reason) {
    if (std::exchange(phase, Phase::kClosed) == Phase::kClosed) return;
    stream.close_after_flush();
    if (callbacks.on_close) callbacks.on_close(failure.value_or(reason));
  }

  ChannelCallbacks callbacks;
  std::shared_ptr<const TlsContext> tls_context;
  TlsSide side;
  std::size_t max_message_size;
  std::size_t max_queued_bytes;
  Phase phase = Phase::kOpening;
  std::optional<Error> failure;

  Bytes incoming;  // Plaintext that does not yet form a whole message.
  Bytes outgoing;  // The messages of this iteration.
  std::optional<TlsSession> session;
  TcpStream stream;
  DeferredTask encrypt_task;
  Timer verification_timer;
  Timer close_timer;
};

MessageChannel::MessageChannel(EventLoop& loop, FileDescriptor socket,
                               const ChannelOptions& options, ChannelCallbacks callbacks)
    : state_(std::make_shared<State>(loop, std::move(socket), TlsSide::kServer, options,
                                     std::move(callbacks))) {}

MessageChannel::MessageChannel(EventLoop& loop, const SocketAddress& remote_address,
                               const ChannelOptions& options, ChannelCallbacks callbacks)
    : state_(std::make_shared<State>(
          loop, options.tls_context->resolve_peer_address(options.peer_name, remote_address),
          TlsSide::kClient, options, std::move(callbacks))) {}

MessageChannel::~MessageChannel() { state_->phase = State::Phase::kClosed; }

bool MessageChannel::send_message(ByteView message) {
  if (!is_open() || message.size() > state_->max_message_size ||
      get_queued_byte_count() + kLengthPrefixSize + message.size() > state_->max_queued_bytes) {
    return false;
  }
  state_->queue_message(message);
  return true;
}

void MessageChannel::set_max_unsent_size(int size) { state_->stream.set_max_unsent_size(size); }

void MessageChannel::set_send_buffer_size(int size) { state_->stream.set_send_buffer_size(size); }

void MessageChannel::set_reno_enabled(bool is_enabled) {
  state_->stream.set_reno_enabled(is_enabled);
}

void MessageChannel::set_read_paused(bool is_paused) { state_->stream.set_read_paused(is_paused); }

bool MessageChannel::is_open() const {
  return state_->phase == State::Phase::kOpen && !state_->failure;
}

std::string_view MessageChannel::get_alpn() const {
  return state_->phase == State::Phase::kOpen ? state_->session->get_alpn() : std::string_view();
}

SegmentCounts MessageChannel::read_segment_counts() const {
  return state_->stream.read_segment_counts();
}

std::size_t MessageChannel::get_queued_byte_count() const {
  return state_->outgoing.size() + state_->stream.get_queued_byte_count();
}

}  // namespace sigedge::net
