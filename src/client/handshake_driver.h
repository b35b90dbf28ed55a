#pragma once

#include <functional>

#include "client/handshake.h"
#include "net/tcp.h"

namespace sigedge::client {

// Runs one Handshake over TCP, with timeouts. The rules in net/event_loop.h apply.
class HandshakeDriver {
 public:
  // Both count from the start. A verdict takes two round trips and no public-key work.
  static constexpr Duration kVerdictTimeout = 3s;
  static constexpr Duration kHandshakeTimeout = 10s;

  using ResultCallback = std::function<void(const HandshakeResult&)>;

  // Invokes `on_result` once, after closing the socket.
  HandshakeDriver(net::EventLoop& loop, const SocketAddress& proxy_address,
                  HandshakeOptions options, const Preamble& preamble, ResultCallback on_result,
                  const std::optional<IpAddress>& source_ip = {});

 private:
  void handle_data(ByteView data);
  void handle_timeout();
  // Reports the Handshake's result, or a failure with `reason` if it has none.
  void report_result(std::string_view reason);

  SocketAddress proxy_address_;
  ResultCallback on_result_;
  MonotonicTime started_at_ = net::read_monotonic_time();
  Handshake handshake_;
  std::optional<HandshakeResult> result_;
  net::Timer timer_;
  std::optional<net::TcpStream> stream_;
};

}  // namespace sigedge::client
