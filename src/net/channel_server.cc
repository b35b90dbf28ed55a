#include <unordered_map>

#include "net/descriptor_reserve.h"
#include "net/message_channel.h"
#include "net/tcp.h"

namespace sigedge::net {

// Each channel callback holds a reference to the state, because it may destroy the server. The
// server's destructor breaks that cycle.
struct ChannelServer::State : std::enable_shared_from_this<State> {
  // Bounds the memory that unauthenticated peers can hold.
  static constexpr std::size_t kMaxOpeningCount = 4096;

  void accept_channel(EventLoop& loop, FileDescriptor socket, const SocketAddress& peer) {
    if (opening_peers.size() >= kMaxOpeningCount) {
      return report_reject(
          peer, make_error("{} handshakes are in progress, which is the limit", kMaxOpeningCount));
    }
    if (const Result<> result = check_descriptor_reserve(socket); !result) {
      return report_reject(peer, result.error());
    }
    const ChannelId id = next_channel_id++;
    const std::shared_ptr<State> self = shared_from_this();
    ChannelCallbacks channel_callbacks{
        .on_open = [self, id](const CertificateInfo& info) { self->handle_open(id, info); },
        .on_message = [self, id](ByteView message) { self->callbacks.on_message(id, message); },
        .on_close = [self, id](const Error& reason) { self->handle_close(id, reason); },
        .on_batch = callbacks.on_batch};
    if (callbacks.on_drain)
      channel_callbacks.on_drain = [self, id] { self->callbacks.on_drain(id); };
    opening_peers.emplace(id, peer);
    channels.try_emplace(id, loop, std::move(socket), options, std::move(channel_callbacks));
  }

  void handle_open(ChannelId id, const CertificateInfo& peer) {
    opening_peers.erase(id);
    if (callbacks.on_open) callbacks.on_open(id, peer);
  }

  void handle_close(ChannelId id, const Error& reason) {
    channels.erase(id);
    if (const auto opening_peer = opening_peers.extract(id)) {
      report_reject(opening_peer.mapped(), reason);
    } else if (callbacks.on_close) {
      callbacks.on_close(id, reason);
    }
  }

  void report_reject(const SocketAddress& peer, const Error& reason) const {
    if (callbacks.on_reject) callbacks.on_reject(peer, reason);
  }

  ChannelOptions options;
  ChannelServerCallbacks callbacks;
  ChannelId next_channel_id = 1;
  std::unordered_map<ChannelId, MessageChannel> channels;
  std::unordered_map<ChannelId, SocketAddress> opening_peers;
  std::optional<TcpListener> listener;
};

Result<std::unique_ptr<ChannelServer>> ChannelServer::listen(EventLoop& loop,
                                                             const SocketAddress& address,
                                                             ChannelOptions options,
                                                             ChannelServerCallbacks callbacks) {
  Result<FileDescriptor> socket = listen_tcp_socket(address);
  if (!socket) return socket.error();
  return std::make_unique<ChannelServer>(loop, *std::move(socket), std::move(options),
                                         std::move(callbacks));
}

ChannelServer::ChannelServer(ChannelOptions options, ChannelServerCallbacks callbacks)
    : state_(std::make_shared<State>()) {
  state_->options = std::move(options);
  state_->callbacks = std::move(callbacks);
}

ChannelServer::ChannelServer(EventLoop& loop, FileDescriptor socket, ChannelOptions options,
                             ChannelServerCallbacks callbacks)
    : ChannelServer(std::move(options), std::move(callbacks)) {
  state_->listener.emplace(
      loop, std::move(socket),
      [state = state_, &loop](FileDescriptor connection, const SocketAddress& peer) {
        state->accept_channel(loop, std::move(connection), peer);
      });
}

ChannelServer::~ChannelServer() {
  state_->listener.reset();
  state_->channels.clear();
}

void ChannelServer::accept_channel(EventLoop& loop, FileDescriptor socket,
                                   const SocketAddress& peer) {
  state_->accept_channel(loop, std::move(socket), peer);
}

bool ChannelServer::send_message(ChannelId channel_id, ByteView message) {
  const auto entry = state_->channels.find(channel_id);
  return entry != state_->channels.end() && entry->second.send_message(message);
}

MessageChannel& ChannelServer::get_channel(ChannelId channel_id) {
  return state_->channels.at(channel_id);
}

void ChannelServer::close_channel(ChannelId channel_id) {
  state_->channels.erase(channel_id);
  state_->opening_peers.erase(channel_id);
}

SocketAddress ChannelServer::get_local_address() const {
  return state_->listener->get_local_address();
}

}  // namespace sigedge::net
