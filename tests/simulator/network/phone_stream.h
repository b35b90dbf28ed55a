#pragma once

#include <deque>

#include "simulator/network/packet.h"

namespace sigedge::simulator {

struct World;

// A TCP connection that carries the datagrams of one flow between a phone and a proxy. Its SYN and
// its acknowledgements count towards the limits of the proxy's link.
class PhoneStream {
 public:
  // Starts to connect. `source` is the phone's address, as the proxy sees it.
  PhoneStream(World& world, Host& phone, Host& proxy, const SocketAddress& source);

  void send_packet(const Packet& packet);
  [[nodiscard]] bool is_closed() const { return state_ == State::kClosed; }
  // Returns whether it is open, its downlink has not stalled, and the phone's NAT still has its
  // address.
  [[nodiscard]] bool is_usable() const;
  [[nodiscard]] const SocketAddress& get_source() const { return source_; }

 private:
  enum class State : std::uint8_t { kConnecting, kOpen, kClosed };

  // After a loss, it retransmits only its first packet, with backoff.
  struct Sender {
    std::deque<Packet> packets;
    Duration stall_duration{};  // Zero unless it waits for its retransmission timer.
  };

  void send_syn(Duration elapsed);
  void accept_connection();
  void send_fin(Duration elapsed);
  void transmit_packets(Direction direction);
  // Returns whether one packet gets through now.
  bool try_transmit(Direction direction);
  // The phone learns of it after `delay`.
  void close_stream(Duration delay);

  World& world_;
  Host& phone_;
  Host& proxy_;
  const SocketAddress source_;
  const SocketAddress destination_;
  const Duration one_way_delay_;
  State state_ = State::kConnecting;
  ProcessId proxy_process_;
  std::map<Direction, Sender> senders_;
};

}  // namespace sigedge::simulator
