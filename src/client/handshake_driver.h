#pragma once

#include <functional>

#include "client/handshake.h"
#include "net/tcp.h"

namespace sigedge::client {

// The access network that a HandshakeDriver emulates.
struct EmulatedAccess {
  std::optional<IpAddress> source_ip;
  Duration one_way_delay{};
  bool has_connected =
      false;  // The delays of the SYN, its answer and the first flight have passed.
  // Optional. Invoked whenever the handshake starts or stops waiting for the proxy.
  std::function<void(bool waits_for_proxy)> on_wait_change;
};

// Runs one Handshake over TCP, with timeouts. The rules in net/event_loop.h apply.
class HandshakeDriver {
 public:
  using ResultCallback = std::function<void(const HandshakeResult&)>;

  // Invokes `on_result` once, after closing the socket.
  HandshakeDriver(net::EventLoop& loop, const SocketAddress& proxy_address,
                  HandshakeOptions options, const Preamble& preamble, ResultCallback on_result,
                  EmulatedAccess access = {});

 private:
  void open_stream();
  void handle_data(ByteView data);
  void send_output();
  void finish_handshake(HandshakeResult result);
  // Runs `step` after that many one-way delays.
  void delay_step(int delay_count, net::Task step);
  void set_waiting(bool waits_for_proxy);

  net::EventLoop& loop_;
  SocketAddress proxy_address_;
  ResultCallback on_result_;
  EmulatedAccess access_;
  bool waits_for_proxy_ = false;
  MonotonicTime started_at_ = net::read_monotonic_time();
  Handshake handshake_;
  net::Timer timeout_timer_;
  net::Task delayed_step_;
  net::Timer delay_timer_;
  std::optional<net::TcpStream> stream_;
};

}  // namespace sigedge::client
