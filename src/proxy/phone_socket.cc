#include "proxy/phone_socket.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include <algorithm>

#include "net/clock.h"
#include "protocol/datagram.h"
#include "protocol/flow_id.h"

namespace sigedge::proxy {
namespace {

constexpr std::size_t kReceiveBatchSize = 64;
// Bounds how long a flood on the socket can delay trunks and timers.
constexpr std::size_t kMaxDatagramsPerIteration = 12 * kReceiveBatchSize;

// The program is select_worker(get_shard(flow_id), worker_count).
Result<> attach_steering_program(const net::UdpSocket& socket, std::uint32_t worker_count) {
  std::array<sock_filter, 3> instructions = {{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kDatagramFlowIdOffset + kFlowIdShardOffset),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, worker_count),
      BPF_STMT(BPF_RET | BPF_A, 0),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  if (setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                 sizeof(program)) != 0) {
    return make_error("cannot steer datagrams to {} workers: {}", worker_count,
                      net::describe_errno(errno));
  }
  return {};
}

}  // namespace

Result<std::vector<net::UdpSocket>> bind_worker_sockets(const SocketAddress& address,
                                                        std::size_t worker_count,
                                                        net::SocketOptions options) {
  options.reuse_port = worker_count > 1;
  std::vector<net::UdpSocket> sockets;
  while (sockets.size() < worker_count) {
    Result<net::UdpSocket> socket = net::UdpSocket::bind(address, options);
    if (!socket) return socket.error();
    // The kernel ignores reports of a smaller path MTU, which can be forged, but routers may
    // fragment for a phone whose path needs it.
    const int mtu_mode = IP_PMTUDISC_OMIT;
    setsockopt(socket->get_descriptor(), IPPROTO_IP, IP_MTU_DISCOVER, &mtu_mode, sizeof(mtu_mode));
    sockets.push_back(*std::move(socket));
  }
  if (options.reuse_port) {
    const Result<> attached = attach_steering_program(sockets.front(), worker_count);
    if (!attached) return attached.error();
  }
  return sockets;
}

PhoneSocket::PhoneSocket(net::EventLoop& loop, net::UdpSocket socket, BatchObserver observer,
                         DatagramHandler handler)
    : socket_(std::move(socket)),
      observer_(std::move(observer)),
      handler_(std::move(handler)),
      // The extra byte keeps a truncated datagram oversized, so that it is rejected as malformed.
      receiver_(socket_.has_segmentation_offload() ? net::kMaxUdpPayloadSize : kMaxDatagramSize + 1,
                kReceiveBatchSize),
      sender_(socket_),
      flush_task_(loop, [this] { sender_.flush(); }),
      watcher_(loop, socket_.get_descriptor(), {.readable = true},
               [this](net::IoEvents) { receive_datagrams(); }) {}

void PhoneSocket::send_datagram(const PhonePath& path, ByteView datagram) {
  sender_.queue_datagram(path.address, datagram,
                         local_addresses_.get_address(path.local_address_index));
  flush_task_.schedule();
}

void PhoneSocket::receive_datagrams() {
  for (std::size_t datagram_count = 0; datagram_count < kMaxDatagramsPerIteration;) {
    std::span<const net::ReceivedDatagram> datagrams = receiver_.receive_batch(socket_);
    datagram_count += datagrams.size();
    const bool is_full = datagrams.size() >= kReceiveBatchSize;
    for (; datagrams.size() > kReceiveBatchSize; datagrams = datagrams.subspan(kReceiveBatchSize)) {
      handle_batch(datagrams.first(kReceiveBatchSize), is_full);
    }
    handle_batch(datagrams, is_full);
    if (!is_full) return;
  }
  watcher_.report_backlog();
}

void PhoneSocket::handle_batch(std::span<const net::ReceivedDatagram> batch, bool is_full) {
  std::array<ByteView, kReceiveBatchSize> payloads;
  std::ranges::transform(batch, payloads.begin(), &net::ReceivedDatagram::payload);
  observer_(std::span(payloads).first(batch.size()), is_full);

  // Read after the batch, so that a pause during which it queued up is detected before it.
  const MonotonicTime now = net::read_monotonic_time();
  const bool is_wildcard = socket_.get_local_address().ip.is_wildcard();
  for (const net::ReceivedDatagram& datagram : batch) {
    PhonePath source{.address = datagram.source};
    if (is_wildcard) {
      source.local_address_index = local_addresses_.find_or_add_index(datagram.local_ip);
    }
    handler_(now, source, datagram.payload);
  }
}

}  // namespace sigedge::proxy
