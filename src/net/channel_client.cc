#include "net/backoff.h"
#include "net/message_channel.h"

namespace sigedge::net {

// The channel's callbacks hold a reference to the state, because they may destroy the client. The
// client's destructor breaks that cycle.
struct ChannelClient::State : std::enable_shared_from_this<State> {
  explicit State(EventLoop& loop) : retry_timer(loop, [this, &loop] { connect_channel(loop); }) {}

  void connect_channel(EventLoop& loop) {
    const std::shared_ptr<State> self = shared_from_this();
    ChannelCallbacks channel_callbacks = callbacks;
    channel_callbacks.on_open = [self](const CertificateInfo& peer) { self->handle_open(peer); };
    channel_callbacks.on_close = [self](const Error& reason) { self->handle_close(reason); };
    channel.emplace(loop, remote_address, options, std::move(channel_callbacks));
  }

  void handle_open(const CertificateInfo& peer) {
    opened_at = read_monotonic_time();
    if (callbacks.on_open) callbacks.on_open(peer);
  }

  void handle_close(const Error& reason) {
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

  SocketAddress remote_address;
  ChannelOptions options;
  ChannelCallbacks callbacks;
  std::function<void(const Error&)> on_connect_failure;

  Backoff backoff{20ms, 500ms};
  std::optional<MonotonicTime> opened_at;
  std::optional<MessageChannel> channel;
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
  state_->connect_channel(loop);
}

ChannelClient::~ChannelClient() {
  state_->retry_timer.cancel();
  state_->channel.reset();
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

MessageChannel& ChannelClient::get_channel() { return state_->channel.value(); }

std::size_t ChannelClient::get_queued_byte_count() const {
  return state_->channel ? state_->channel->get_queued_byte_count() : 0;
}

}  // namespace sigedge::net
