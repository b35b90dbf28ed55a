#include "client/driver/udp_carrier.h"

#include "protocol/limits.h"

namespace sigedge::client {
namespace {

constexpr std::size_t kUdpBatchSize = 16;
// Holds both copies of 20 messages of the maximum size. It is a limit, and reserves no memory.
constexpr int kUdpBufferSize = 4 << 20;

}  // namespace

// With one spare byte, a truncated datagram is still too large, and is dropped as malformed.
UdpCarrier::UdpCarrier(net::EventLoop& loop, DatagramCallback on_datagram)
    : loop_(loop),
      on_datagram_(std::move(on_datagram)),
      receiver_(kMaxDatagramSize + 1, kUdpBatchSize) {}

bool UdpCarrier::send_datagram(const SocketAddress& destination, ByteView datagram) {
  const bool is_ipv4 = destination.ip.is_ipv4();
  std::optional<WatchedSocket>& entry = is_ipv4 ? ipv4_socket_ : ipv6_socket_;
  if (!entry) {
    Result<net::UdpSocket> socket = net::UdpSocket::bind(
        {.ip = is_ipv4 ? IpAddress::from_ipv4({}) : IpAddress{}},
        {.receive_buffer_size = kUdpBufferSize, .send_buffer_size = kUdpBufferSize});
    if (!socket) return false;
    entry.emplace(*std::move(socket));
    const auto on_readable = [this, &entry](net::IoEvents) {
      for (const auto& received : receiver_.receive_batch(entry->socket)) {
        on_datagram_(received.payload, get_ip_version(received.source));
      }
    };
    entry->watcher.emplace(loop_, entry->socket.get_descriptor(), net::IoEvents{.readable = true},
                           on_readable);
  }
  const int error_number = entry->socket.send_datagram(destination, datagram);
  if (is_ipv4) lacks_ipv4_route_ = error_number == ENETUNREACH || error_number == EHOSTUNREACH;
  return error_number == 0;
}

void UdpCarrier::close_sockets() {
  ipv4_socket_.reset();
  ipv6_socket_.reset();
}

}  // namespace sigedge::client
