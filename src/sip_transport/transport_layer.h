#pragma once

#include <array>
#include <deque>
#include <map>

#include "net/udp.h"
#include "service/metrics.h"
#include "sip/transaction/peer.h"
#include "sip_transport/stream_connection.h"

namespace sigedge::sip_transport {

inline constexpr int kSocketBufferSize = 8 << 20;

// Binds a socket with buffers that absorb a burst of SIP messages.
Result<net::UdpSocket> bind_sip_socket(const SocketAddress& address, bool reuse_port = false);

struct TransportCallbacks {
  // Datagrams and connections from other sources are counted and get no response.
  std::function<bool(const sip::Peer& source)> is_trusted_source;
  std::function<void(const sip::Peer& source, const sip::Frame& frame)> on_frame;
  // Optional. The last connection with the peer, other than a maintained one, has closed.
  std::function<void(const SocketAddress& remote_address)> on_connection_close;
  // Optional. An attempt to connect has failed, and the peer has no open maintained connection.
  std::function<void(const SocketAddress& remote_address)> on_connect_failure;
  // Optional. A datagram was a keepalive or a STUN request, or a connection was accepted.
  std::function<void(const sip::Peer& source)> on_keepalive;
};

// SIP's transport layer (RFC 3261 section 18) for one thread: a UDP socket, TCP connections and
// their keepalives.
class TransportLayer {
 public:
  // With `tls`, every connection uses it, and no datagram is sent or accepted.
  TransportLayer(net::EventLoop& loop, net::UdpSocket socket, service::MetricsRegistry& metrics,
                 TransportCallbacks callbacks, StreamTls tls = {});

  void accept_connection(net::FileDescriptor socket, const SocketAddress& remote_address);
  // Keeps `count` connections to `remote_address` open, until release_connections().
  void maintain_connections(const SocketAddress& remote_address, std::size_t count);
  void release_connections(const SocketAddress& remote_address);
  // A connection that is not maintained counts only while it is usable.
  [[nodiscard]] bool is_connected(const SocketAddress& remote_address) const;
  [[nodiscard]] std::size_t count_open_maintained_connections() const;
  // Returns how many maintained connections to `remote_address` have been lost. If it has none,
  // counts those that were opened on demand, to any address.
  [[nodiscard]] std::uint32_t count_lost_connections(const SocketAddress& remote_address) const;

  // As in StreamConnection. Returns the delay that all peers' IP addresses have on some connection,
  // because that of only a few is no sign of a full link here.
  [[nodiscard]] Duration measure_peer_backlog(MonotonicTime now);

  // These two are as in StreamConnection, and must not be called from a callback. The first applies
  // to maintained connections, and the second to all that are stalled for `min_stall_duration`.
  void fail_unsent_messages(const SocketAddress& remote_address);
  void reset_connections(Duration min_stall_duration, const Error& reason);
  // Empties the UDP socket. Must not be called from a callback.
  void discard_datagrams();

  // Uses TCP for a message that is too large for UDP, and opens a connection if there is none.
  // Messages with equal `connection_hash` use the same maintained connection while it is usable.
  void send_message(const sip::Peer& destination, OutgoingMessage message,
                    std::size_t connection_hash);
  void send_message(const sip::Peer& destination, Bytes message,
                    DeliveryCallback on_complete = {}) {
    send_message(destination, OutgoingMessage{std::move(message), std::move(on_complete)}, 0);
  }
  // send_message() calls it. Others call it for a message that they drop before sending.
  void count_delivery(DeliveryOutcome outcome);

 private:
  // A peer that connects from its listening port can have a connection in each direction.
  enum class Direction : std::uint8_t { kAccepted, kOpened };
  using ConnectionKey = std::pair<SocketAddress, Direction>;

  struct MaintainedPeer {
    std::deque<StreamConnection> connections;
    std::uint32_t lost_connection_count = 0;
  };

  void visit_connections(const std::function<void(StreamConnection&)>& visitor);
  void receive_datagrams();
  void handle_datagram(const sip::Peer& source, ByteView datagram);
  bool admit_source(const sip::Peer& source);
  StreamCallbacks make_stream_callbacks(const SocketAddress& remote_address, Direction direction);
  [[nodiscard]] ConnectOptions make_connect_options(bool is_persistent) const;
  // Returns nullptr if a new connection would exceed the limit.
  StreamConnection* select_connection(const SocketAddress& remote_address, std::size_t hash);

  net::EventLoop& loop_;
  TransportCallbacks callbacks_;
  StreamTls tls_;
  service::Counter& untrusted_source_count_;
  service::Counter& refused_connection_count_;
  std::array<service::Counter*, 4> delivery_counts_{};  // Indexed by DeliveryOutcome.

  net::UdpSocket socket_;
  net::UdpReceiver receiver_;
  net::DescriptorWatcher socket_watcher_;
  std::map<ConnectionKey, StreamConnection> connections_;  // Accepted, or opened on demand.
  std::map<SocketAddress, MaintainedPeer> maintained_peers_;
  std::uint32_t lost_on_demand_connection_count_ = 0;
};

}  // namespace sigedge::sip_transport
