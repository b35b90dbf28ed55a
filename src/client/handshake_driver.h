#pragma once

#include <functional>

#include "client/handshake.h"
#include "net/tcp.h"

namespace sigedge::client {

// Runs one Handshake over TCP, with timeouts. The rules in net/event_loop.h apply.
class HandshakeDriver {
 public:
  using ResultCallback = std::function<void(const HandshakeResult&)>;

  // Invokes `on_result` once, after closing the socket.
  HandshakeDriver(net::EventLoop& loop, const SocketAddress& proxy_address,
                  HandshakeOptions options, const Preamble& preamble, ResultCallback on_result,
                  const std::optional<IpAddress>& source_ip = {});

 private:
  void handle_data(ByteView data);
  // Reports the Handshake's result, or `failure` if it has none.
  void report_result(const HandshakeFailure& failure);

  SocketAddress proxy_address_;
  ResultCallback on_result_;
  MonotonicTime started_at_ = net::read_monotonic_time();
  Handshake handshake_;
  std::optional<HandshakeResult> result_;
  net::Timer timer_;
  std::optional<net::TcpStream> stream_;
};

}  // namespace sigedge::client
