#pragma once

#include <functional>
#include <optional>

#include "client/client_types.h"
#include "net/event_loop.h"
#include "net/udp.h"

namespace sigedge::client {

// Carries a phone's datagrams over one UDP socket per IP version, each opened on first use.
class UdpCarrier {
 public:
  using DatagramCallback = std::function<void(ByteView, IpVersion)>;

  // `on_datagram` must not call or destroy the carrier.
  UdpCarrier(net::EventLoop& loop, DatagramCallback on_datagram);

  // Returns whether the kernel accepted `datagram`.
  bool send_datagram(const SocketAddress& destination, ByteView datagram);
  void close_sockets();
  // Returns whether the latest IPv4 datagram had no route, as on a network with NAT64.
  [[nodiscard]] bool lacks_ipv4_route() const { return lacks_ipv4_route_; }

 private:
  struct WatchedSocket {
    explicit WatchedSocket(net::UdpSocket bound_socket) : socket(std::move(bound_socket)) {}

    net::UdpSocket socket;
    std::optional<net::DescriptorWatcher> watcher;
  };

  net::EventLoop& loop_;
  DatagramCallback on_datagram_;
  bool lacks_ipv4_route_ = false;
  net::UdpReceiver receiver_;
  std::optional<WatchedSocket> ipv4_socket_;
  std::optional<WatchedSocket> ipv6_socket_;
};

}  // namespace sigedge::client
