#pragma once

#include "load/delay_line.h"
#include "load/generator_context.h"
#include "load/nat.h"
#include "load/seeded_random.h"
#include "net/event_loop.h"
#include "net/udp.h"

namespace sigedge::load {

// The UDP sockets of one thread's phones, and the simulated delay, duplication and reordering in
// front of them. The rules in net/event_loop.h apply.
class AccessNetwork {
 public:
  // One more socket, which no phone uses.
  static constexpr std::size_t kFloodSocketIndex = Nat::kSocketCount;

  using ReceiveCallback =
      std::function<void(std::size_t socket_index, std::span<const net::ReceivedDatagram>)>;

  static Result<std::vector<net::UdpSocket>> bind_sockets(const AddressPool& addresses,
                                                          std::size_t thread_index);

  // `on_receive` gets datagrams as they arrive, before any simulated delay.
  AccessNetwork(net::EventLoop& loop, const GeneratorContext& context,
                std::vector<net::UdpSocket> sockets, SeededRandom& random,
                ReceiveCallback on_receive);

  void delay_datagram(MonotonicTime now, Duration delay, Transit transit);
  [[nodiscard]] MonotonicTime get_next_release_time() const {
    return delayed_.get_next_release_time();
  }
  // Returns the datagrams that are due at `time`, valid until the next call.
  std::span<const Transit> release_datagrams(MonotonicTime time);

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

  void receive_datagrams(std::size_t socket_index);

  const GeneratorContext& context_;
  SeededRandom& random_;
  ReceiveCallback on_receive_;
  net::UdpReceiver receiver_{kMaxDatagramSize};
  std::vector<std::unique_ptr<Socket>> sockets_;
  DelayLine delayed_{net::read_monotonic_time()};
  std::vector<Transit> released_;
};

}  // namespace sigedge::load
