#pragma once

#include <functional>

#include "client/handshake/connection_race.h"
#include "client/handshake/handshake.h"
#include "net/tcp.h"

namespace sigedge::client {

// The access network that a HandshakeDriver emulates.
struct EmulatedAccess {
  std::optional<IpAddress> source_ip;
  std::function<Duration(const SocketAddress& proxy_address)> get_one_way_delay =
      [](const SocketAddress&) { return Duration(); };
  // The phone counts as having started so early that no delay precedes its ClientHello, not even
  // that of a redirect. A race keeps the differences of its attempts.
  bool is_started_early = false;
  // Optional. Invoked whenever the handshake starts or stops waiting for a proxy. The delays before
  // its first flight and after a redirect count as that, because no proxy has admitted it yet. A
  // wait counts for at most 500 ms.
  std::function<void(bool waits_for_proxy)> on_wait_change;
};

// Runs one Handshake over TCP, with timeouts. The rules in net/event_loop.h apply.
class HandshakeDriver {
 public:
  using ResultCallback = std::function<void(const HandshakeResult&)>;

  // Invokes `on_result` once, after closing the socket.
  HandshakeDriver(net::EventLoop& loop, const SocketAddress& proxy_address,
                  HandshakeOptions options, const Preamble& preamble, ResultCallback on_result,
                  EmulatedAccess access = {}, std::vector<ConnectionAttempt> other_attempts = {});

 private:
  void open_due_streams();
  void finish_race(std::size_t winner_index);
  void handle_data(ByteView data);
  void send_output();
  void finish_handshake(HandshakeResult result);
  // Runs `step` after that many one-way delays.
  void delay_step(int delay_count, net::Task step);
  [[nodiscard]] const SocketAddress& get_proxy_address() const {
    return race_->get_address(winner_index_.value_or(0));
  }
  void set_waiting(bool waits_for_proxy);

  net::EventLoop& loop_;
  ResultCallback on_result_;
  EmulatedAccess access_;
  bool waits_for_proxy_ = false;
  MonotonicTime started_at_ = net::read_monotonic_time();
  Handshake handshake_;
  net::Timer timeout_timer_;
  net::Task delayed_step_;
  net::Timer delay_timer_;
  std::optional<ConnectionRace> race_;
  std::optional<std::size_t> winner_index_;
  net::Timer race_timer_;
  net::Timer wait_timer_;
  std::vector<std::unique_ptr<net::TcpStream>> streams_;  // By attempt. Null unless it is open.
};

}  // namespace sigedge::client
