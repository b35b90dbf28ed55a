#pragma once

#include <functional>
#include <optional>

#include "net/event_loop.h"
#include "net/udp.h"

namespace sigedge::client {

// Carries a phone's datagrams over one UDP socket per IP version, each opened on first use.
class UdpCarrier {
 public:
  // `on_datagram` must not call or destroy the carrier.
  UdpCarrier(net::EventLoop& loop, std::function<void(ByteView)> on_datagram);

  // Returns whether the kernel accepted `datagram`.
  bool send_datagram(const SocketAddress& destination, ByteView datagram);
  void close_sockets();

 private:
  struct WatchedSocket {
    explicit WatchedSocket(net::UdpSocket bound_socket) : socket(std::move(bound_socket)) {}

    net::UdpSocket socket;
    std::optional<net::DescriptorWatcher> watcher;
  };

  net::EventLoop& loop_;
  std::function<void(ByteView)> on_datagram_;
  net::UdpReceiver receiver_;
  std::optional<WatchedSocket> ipv4_socket_;
  std::optional<WatchedSocket> ipv6_socket_;
};

}  // namespace sigedge::client
