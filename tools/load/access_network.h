#pragma once

#include "load/generator_context.h"
#include "load/nat.h"
#include "load/seeded_random.h"
#include "net/event_loop.h"
#include "net/udp.h"

namespace sigedge::load {

// A datagram between a phone's NAT and the real network.
struct Transit {
  Direction direction = Direction::kUplink;
  std::uint8_t socket_index = 0;
  std::uint16_t proxy_index = 0;
  std::uint32_t phone_index = 0;
  Bytes datagram;
};

// The UDP sockets of one thread's phones, and the simulated delay, duplication and reordering in
// front of them. The rules in net/event_loop.h apply.
class AccessNetwork {
 public:
  // One more socket, which no phone uses.
  static constexpr std::size_t kFloodSocketIndex = Nat::kSocketCount;

  using ReceiveCallback = std::function<void(MonotonicTime now, std::size_t socket_index,
                                             std::uint16_t proxy_index, ByteView datagram)>;

  static Result<std::vector<net::UdpSocket>> bind_sockets(const AddressPool& addresses,
                                                          std::size_t thread_index);

  // `on_receive` gets every datagram from a proxy as it arrives, before any simulated delay.
  AccessNetwork(net::EventLoop& loop, const GeneratorContext& context,
                std::vector<net::UdpSocket> sockets, SeededRandom& random,
                ReceiveCallback on_receive);

  void delay_datagram(MonotonicTime now, Duration delay, Transit transit);
  [[nodiscard]] MonotonicTime get_next_release_time() const;
  // Requires that get_next_release_time() is not kNoDeadline.
  Transit release_datagram();

  // The datagram leaves at the next flush_sockets() or sooner.
  void send_datagram(std::size_t socket_index, std::size_t proxy_index, ByteView datagram);
  void flush_sockets();

  [[nodiscard]] std::uint64_t read_overflow_count() const;

 private:
  struct Socket {
    Socket(AccessNetwork& network, net::EventLoop& loop, net::UdpSocket udp_socket);

    net::UdpSocket socket;
    net::UdpSender sender;
    net::DescriptorWatcher watcher;
  };

  struct DelayedDatagram {
    // The second member keeps datagrams with equal release times in order.
    std::pair<MonotonicTime, std::uint64_t> release_order;
    Transit transit;
  };

  void receive_datagrams(std::size_t socket_index);
  void push_datagram(MonotonicTime release_at, Transit transit);

  const GeneratorContext& context_;
  SeededRandom& random_;
  ReceiveCallback on_receive_;
  net::UdpReceiver receiver_{kMaxDatagramSize};
  std::vector<std::unique_ptr<Socket>> sockets_;
  std::vector<DelayedDatagram> delayed_;  // A min-heap.
  std::uint64_t pushed_count_ = 0;
};

}  // namespace sigedge::load
