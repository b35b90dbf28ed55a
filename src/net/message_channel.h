// Messages between nodes: a 32-bit big-endian length and a payload, over mutual TLS.
//
// A channel closes within 1 s after its peer's certificate expires, loses its authority or is
// excluded. Nothing here detects a silent peer quickly: the protocols above have heartbeats or
// timeouts.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "net/event_loop.h"
#include "net/socket.h"
#include "net/tcp.h"
#include "net/tls_context.h"

namespace sigedge::net {

// Lets a handshake finish through a link that queues each packet for 3 s.
inline constexpr Duration kCongestedHandshakeTimeout = 30s;

struct ChannelOptions {
  std::shared_ptr<const TlsContext> tls_context;
  std::vector<NodeRole> peer_roles;  // The roles that the peer may have. Must not be empty.
  std::string peer_name;             // If not empty, the name in the peer's certificate.
  std::string alpn;                  // Names the protocol and version, as in "sigedge-trunk/3".
  // Older versions, in order of preference. The server's order decides; see get_alpn().
  std::vector<std::string> fallback_alpns;
  std::multimap<std::string, NodeRole, std::less<>>
      extra_roles_by_alpn;                    // As in TlsSessionOptions.
  std::vector<std::string> cross_cell_alpns;  // As in TlsSessionOptions.
  std::size_t max_message_size = std::size_t{4} << 20;
  std::size_t max_queued_bytes = std::size_t{16} << 20;
  Duration connect_timeout = 1s;    // For TCP.
  Duration handshake_timeout = 5s;  // For TCP and TLS together.
  std::optional<IpAddress> source_ip;
  bool uses_reno = false;  // As in TcpConnectOptions.
};

struct ChannelCallbacks {
  // Optional. Both sides have accepted each other's certificate.
  std::function<void(const CertificateInfo& peer)> on_open;
  // `message` is valid during the call.
  std::function<void(ByteView message)> on_message;
  // Optional. The send queue became empty.
  Task on_drain;
  std::function<void(const Error& reason)> on_close;
  // Optional. Previews the next 1 to 64 messages before their on_message calls, for prefetching.
  std::function<void(std::span<const ByteView> messages)> on_batch;
};

// One connection. on_close is its last callback, and is also invoked if it never opened.
class MessageChannel {
 public:
  // Serves an accepted `socket`.
  MessageChannel(EventLoop& loop, FileDescriptor socket, const ChannelOptions& options,
                 ChannelCallbacks callbacks);
  MessageChannel(EventLoop& loop, const SocketAddress& remote_address,
                 const ChannelOptions& options, ChannelCallbacks callbacks);
  MessageChannel(const MessageChannel&) = delete;
  MessageChannel& operator=(const MessageChannel&) = delete;
  ~MessageChannel();

  // Queues a copy of `message`; all messages of one loop iteration share one write. Returns false
  // and queues nothing if the channel is not open or a limit in ChannelOptions would be exceeded.
  bool send_message(ByteView message);
  // These four are as in TcpStream.
  void set_max_unsent_size(int size);
  void set_send_buffer_size(int size);
  void set_reno_enabled(bool is_enabled);
  void set_read_paused(bool is_paused);

  [[nodiscard]] bool is_open() const;
  // Returns the negotiated protocol in and after on_open, and an empty string before.
  [[nodiscard]] std::string_view get_alpn() const;
  [[nodiscard]] std::size_t get_queued_byte_count() const;
  [[nodiscard]] SegmentCounts read_segment_counts() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Starts at 1, and is never reused by one ChannelServer.
using ChannelId = std::uint64_t;

struct ChannelServerCallbacks {
  std::function<void(ChannelId, const CertificateInfo& peer)> on_open;  // Optional.
  std::function<void(ChannelId, ByteView message)> on_message;
  std::function<void(ChannelId)> on_drain;                       // Optional.
  std::function<void(ChannelId, const Error& reason)> on_close;  // Optional. Only after on_open.
  // Optional. A connection failed before it opened.
  std::function<void(const SocketAddress& peer, const Error& reason)> on_reject;
  std::function<void(std::span<const ByteView> messages)> on_batch;  // As in ChannelCallbacks.
};

// Accepts and owns channels.
class ChannelServer {
 public:
  static Result<std::unique_ptr<ChannelServer>> listen(EventLoop& loop,
                                                       const SocketAddress& address,
                                                       ChannelOptions options,
                                                       ChannelServerCallbacks callbacks);
  // Takes a socket from listen_tcp_socket().
  ChannelServer(EventLoop& loop, FileDescriptor socket, ChannelOptions options,
                ChannelServerCallbacks callbacks);
  // Serves only the sockets that accept_channel() gets.
  ChannelServer(ChannelOptions options, ChannelServerCallbacks callbacks);
  ChannelServer(const ChannelServer&) = delete;
  ChannelServer& operator=(const ChannelServer&) = delete;
  ~ChannelServer();

  // All calls must have the same `loop`.
  void accept_channel(EventLoop& loop, FileDescriptor socket, const SocketAddress& peer);
  // As in MessageChannel. Returns false for an unknown `channel_id`.
  bool send_message(ChannelId channel_id, ByteView message);
  // Requires that the channel is open.
  [[nodiscard]] MessageChannel& get_channel(ChannelId channel_id);
  // Does not invoke on_close.
  void close_channel(ChannelId channel_id);

  [[nodiscard]] SocketAddress get_local_address() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Keeps a channel to one address open, with a jittered backoff of at most 500 ms between attempts.
// After a timeout, one attempt with kCongestedHandshakeTimeout runs beside the usual ones.
// on_open and on_close alternate. A failed attempt invokes only the optional `on_connect_failure`.
class ChannelClient {
 public:
  ChannelClient(EventLoop& loop, const SocketAddress& remote_address, ChannelOptions options,
                ChannelCallbacks callbacks,
                std::function<void(const Error& reason)> on_connect_failure = {});
  ChannelClient(const ChannelClient&) = delete;
  ChannelClient& operator=(const ChannelClient&) = delete;
  ~ChannelClient();

  // As in MessageChannel. Messages are not kept across connections.
  bool send_message(ByteView message);
  // Closes the current connection without invoking on_close, and connects again.
  void reconnect();
  // Requires is_open(). The result is valid until the connection closes.
  [[nodiscard]] MessageChannel& get_channel();

  [[nodiscard]] bool is_open() const;
  // As in MessageChannel. Each connection negotiates again.
  [[nodiscard]] std::string_view get_alpn() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace sigedge::net
