#include "net/backoff.h"
#include "net/message_channel.h"

namespace sigedge::net {

// The channel's callbacks hold a reference to the state, because they may destroy the client. The
// client's destructor breaks that cycle.
struct ChannelClient::State : std::enable_shared_from_this<State> {
  explicit State(EventLoop& event_loop)
      : loop(event_loop), retry_timer(loop, [this] { connect_channel(); }) {}

  void connect_channel() {
    started_at = read_monotonic_time();
    channel = create_channel(options, ++attempt_count);
  }

  // Short timeouts find the end of an outage soon, but no handshake finishes within them while the
  // link has a long queue.
  void connect_slow_channel() {
    ChannelOptions slow_options = options;
    slow_options.connect_timeout = slow_options.handshake_timeout = kCongestedHandshakeTimeout;
    slow_channel = create_channel(slow_options, slow_attempt_number = ++attempt_count);
  }

  std::unique_ptr<MessageChannel> create_channel(const ChannelOptions& channel_options,
                                                 std::uint64_t attempt_number) {
    const std::shared_ptr<State> self = shared_from_this();
    ChannelCallbacks channel_callbacks = callbacks;
    channel_callbacks.on_open = [self, attempt_number](const CertificateInfo& peer) {
      self->handle_open(attempt_number, peer);
    };
    channel_callbacks.on_close = [self, attempt_number](const Error& reason) {
      self->handle_close(attempt_number, reason);
    };
    return std::make_unique<MessageChannel>(loop, remote_address, channel_options,
                                            std::move(channel_callbacks));
  }

  void handle_open(std::uint64_t attempt_number, const CertificateInfo& peer) {
    if (attempt_number == slow_attempt_number) channel.swap(slow_channel);
    slow_channel.reset();
    retry_timer.cancel();
    opened_at = read_monotonic_time();
    if (callbacks.on_open) callbacks.on_open(peer);
  }

  void handle_close(std::uint64_t attempt_number, const Error& reason) {
    if (!opened_at && attempt_number == slow_attempt_number) return slow_channel.reset();
    if (!opened_at && !slow_channel &&
        read_monotonic_time() - started_at >= options.connect_timeout) {
      connect_slow_channel();
    }
    const auto& callback = opened_at ? callbacks.on_close : on_connect_failure;
    schedule_retry();
    if (callback) callback(reason);
  }

  void schedule_retry() {
    // A peer that closes each connection at once must not cause a tight loop of handshakes.
    if (opened_at && read_monotonic_time() - *opened_at > 1s) backoff.reset();
    opened_at.reset();
    channel.reset();
    retry_timer.start_after(backoff.get_next_delay());
  }

  EventLoop& loop;
  SocketAddress remote_address;
  ChannelOptions options;
  ChannelCallbacks callbacks;
  std::function<void(const Error&)> on_connect_failure;

  Backoff backoff{20ms, 500ms};
  std::optional<MonotonicTime> opened_at;
  MonotonicTime started_at;  // Of the attempt in `channel`.
  std::uint64_t attempt_count = 0;
  std::uint64_t slow_attempt_number = 0;
  std::unique_ptr<MessageChannel> channel;
  std::unique_ptr<MessageChannel> slow_channel;  // Null once a channel is open.
  Timer retry_timer;
};

ChannelClient::ChannelClient(EventLoop& loop, const SocketAddress& remote_address,
                             ChannelOptions options, ChannelCallbacks callbacks,
                             std::function<void(const Error&)> on_connect_failure)
    : state_(std::make_shared<State>(loop)) {
  state_->remote_address = remote_address;
  state_->options = std::move(options);
  state_->callbacks = std::move(callbacks);
  state_->on_connect_failure = std::move(on_connect_failure);
  state_->connect_channel();
}

ChannelClient::~ChannelClient() {
  state_->retry_timer.cancel();
  state_->channel.reset();
  state_->slow_channel.reset();
}

bool ChannelClient::send_message(ByteView message) {
  return state_->channel && state_->channel->send_message(message);
}

void ChannelClient::reconnect() {
  if (state_->channel) state_->schedule_retry();
}

bool ChannelClient::is_open() const { return state_->channel && state_->channel->is_open(); }

std::string_view ChannelClient::get_alpn() const {
  return state_->channel ? state_->channel->get_alpn() : std::string_view();
}

MessageChannel& ChannelClient::get_channel() { return *state_->channel; }

}  // namespace sigedge::net
