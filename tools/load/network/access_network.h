#pragma once

#include "load/network/delay_line.h"
#include "load/network/fallback_streams.h"
#include "load/network/segmenting_sender.h"
#include "net/event_loop.h"

namespace sigedge::load {

// Small types keep a phone small.
struct NatTraits {
  using Destination = std::uint16_t;  // The proxy's index.
  using Port = std::uint8_t;          // The index of a socket that the thread's phones share.
  using Time = std::chrono::duration<std::uint32_t, std::milli>;  // Since the generator's start.
  static constexpr std::size_t kPortCount = kMaxPhoneSocketCount;
  static constexpr std::size_t kMappingCount = 6;
};
using Nat = fault_model::Nat<NatTraits>;
using fault_model::NatDecision;

// The UDP sockets of one thread's phones, and the simulated loss, delay, duplication and reordering
// in front of them. The rules in net/event_loop.h apply.
class AccessNetwork {
 public:
  // One more socket, which no phone uses.
  static constexpr std::size_t kFloodSocketIndex = kMaxPhoneSocketCount;
  // Stands for a phone's own TCP connection, which only delays its datagrams.
  static constexpr std::size_t kStreamSocketIndex = kFloodSocketIndex + 1;

  using ReceiveCallback =
      std::function<void(std::size_t socket_index, std::span<const net::ReceivedDatagram>)>;

  static Transport get_transport(const Transit& transit) {
    return transit.socket_index == kStreamSocketIndex ? Transport::kTcp : Transport::kUdp;
  }
  static Result<std::vector<net::UdpSocket>> bind_sockets(const GeneratorContext& context,
                                                          std::size_t thread_index);

  // `on_receive` gets datagrams as they arrive, before any simulated delay. With a batch interval,
  // it gets them in poll_sockets().
  AccessNetwork(LaneState& state, std::vector<net::UdpSocket> sockets, ReceiveCallback on_receive,
                FallbackStreams::Callbacks stream_callbacks);

  // Returns whether the phone's link loses a datagram that enters it at `now`, and records an
  // outage in the route ledger.
  bool generate_loss(MonotonicTime now, std::uint32_t phone_index);
  void delay_datagram(MonotonicTime now, Duration delay, const Transit& transit);
  [[nodiscard]] MonotonicTime get_next_release_time() const;
  // Sends the uplink datagrams that are due at `time`.
  void release_uplink(MonotonicTime time);
  // Returns the downlink datagrams that are due at `time`, valid until the next call.
  std::span<const Transit> release_downlink(MonotonicTime time) {
    return downlink_.release_datagrams(time);
  }

  // The datagram leaves at the next flush_sockets() or sooner.
  void send_datagram(std::size_t socket_index, std::size_t proxy_index, ByteView datagram);
  void flush_sockets();
  // Receives a bounded number of datagrams, and returns whether that emptied every socket.
  bool poll_sockets();

  [[nodiscard]] IpAddress get_ip(std::size_t socket_index) const {
    return sockets_[socket_index]->ip;
  }
  [[nodiscard]] FallbackStreams& get_streams() { return streams_; }
  // With segmentation offload this is an upper bound, because the kernel counts packets.
  [[nodiscard]] std::uint64_t read_overflow_count() const;

 private:
  struct Socket {
    Socket(AccessNetwork& network, net::EventLoop& loop, net::UdpSocket udp_socket);

    net::UdpSocket socket;
    IpAddress ip = socket.get_local_address().ip;
    SegmentingSender sender;
    net::DescriptorWatcher watcher;
  };

  // Returns whether the socket is now empty.
  bool receive_datagrams(std::size_t socket_index);

  LaneState& state_;
  const GeneratorContext& context_ = state_.context;
  SeededRandom& random_ = state_.random;
  ReceiveCallback on_receive_;
  FallbackStreams streams_;
  net::UdpReceiver receiver_{net::kMaxUdpPayloadSize};
  std::vector<std::unique_ptr<Socket>> sockets_;
  DelayLine uplink_{net::read_monotonic_time()};
  DelayLine downlink_{net::read_monotonic_time()};
};

}  // namespace sigedge::load
