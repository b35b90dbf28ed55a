#pragma once

#include <array>
#include <map>

#include "net/udp.h"
#include "service/metrics.h"
#include "sip/peer.h"
#include "sip_transport/stream_connection.h"

namespace sigedge::sip_transport {

// Binds a socket with buffers that absorb a burst of SIP messages.
Result<net::UdpSocket> bind_sip_socket(const SocketAddress& address, bool reuse_port = false);

struct TransportCallbacks {
  // Datagrams and connections from other sources are counted and get no response.
  std::function<bool(const sip::Peer& source)> is_trusted_source;
  std::function<void(const sip::Peer& source, const sip::Frame& frame)> on_frame;
  std::function<void(const SocketAddress& remote_address)> on_connection_close;  // Optional.
};

// SIP's transport layer (RFC 3261 section 18) for one thread: a UDP socket, TCP connections and
// their keepalives.
class TransportLayer {
 public:
  TransportLayer(net::EventLoop& loop, net::UdpSocket socket, service::MetricsRegistry& metrics,
                 TransportCallbacks callbacks);

  void accept_connection(net::FileDescriptor socket, const SocketAddress& remote_address);
  // Keeps a connection to `remote_address` open from now on.
  void maintain_connection(const SocketAddress& remote_address);
  [[nodiscard]] bool is_connected(const SocketAddress& remote_address) const;
  // As in StreamConnection. Requires maintain_connection(remote_address).
  [[nodiscard]] Duration get_stall_duration(MonotonicTime now,
                                            const SocketAddress& remote_address) const {
    return connections_.at(remote_address).get_stall_duration(now);
  }

  // Applies to the TCP connections that are open now.
  void set_read_paused(bool is_paused);

  // Uses TCP for a message that is too large for UDP, and opens a connection if there is none.
  void send_message(const sip::Peer& destination, Bytes message, DeliveryCallback on_complete = {});
  // send_message() calls it. Others call it for a message that they drop before sending.
  void count_delivery(DeliveryOutcome outcome);

 private:
  void receive_datagrams();
  void handle_datagram(const sip::Peer& source, ByteView datagram);
  bool admit_source(const sip::Peer& source);
  StreamCallbacks make_stream_callbacks(const SocketAddress& remote_address);
  StreamConnection& open_connection(const SocketAddress& remote_address, bool is_persistent);

  net::EventLoop& loop_;
  TransportCallbacks callbacks_;
  service::Counter& untrusted_source_count_;
  service::Counter& refused_connection_count_;
  std::array<service::Counter*, 4> delivery_counts_{};  // Indexed by DeliveryOutcome.

  net::UdpSocket socket_;
  net::UdpReceiver receiver_;
  net::DescriptorWatcher socket_watcher_;
  std::map<SocketAddress, StreamConnection> connections_;
};

}  // namespace sigedge::sip_transport
