#include "proxy/phone_socket.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "net/clock.h"
#include "protocol/datagram.h"
#include "protocol/flow_id.h"
#include "proxy/keepalive_size.h"

namespace sigedge::proxy {
namespace {

constexpr std::size_t kReceiveBatchSize = 64;
// These bound how long a flood on one socket can delay the other one, trunks and timers.
constexpr std::size_t kMaxMessagesPerIteration = 4 * kReceiveBatchSize;
constexpr std::size_t kMaxKeepalivesPerIteration = 2 * kReceiveBatchSize;
// Keepalives are read when this many are expected to be waiting, but after at most this delay,
// which phones see as a part of their round-trip time.
constexpr std::size_t kTargetKeepaliveBatchSize = 48;
constexpr Duration kMaxKeepaliveDelay = 8ms;

// The program is select_worker(get_shard(flow_id), worker_count), plus `worker_count` for a
// datagram that is no larger than a keepalive.
Result<> attach_steering_program(const net::UdpSocket& socket, std::uint32_t worker_count) {
  std::array<sock_filter, 8> instructions = {{
      BPF_STMT(BPF_LDX | BPF_IMM, 0),
      BPF_STMT(BPF_LD | BPF_LEN, 0),
      BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, kMaxKeepaliveSize, 1, 0),
      BPF_STMT(BPF_LDX | BPF_IMM, worker_count),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kDatagramFlowIdOffset + kFlowIdShardOffset),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, worker_count),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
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
  options.reuse_port = true;
  std::vector<net::UdpSocket> sockets;
  while (sockets.size() < 2 * worker_count) {
    Result<net::UdpSocket> socket = net::UdpSocket::bind(address, options);
    if (!socket) return socket.error();
    // The kernel ignores reports of a smaller path MTU, which can be forged, but routers may
    // fragment for a phone whose path needs it.
    const int mtu_mode = IP_PMTUDISC_OMIT;
    setsockopt(socket->get_descriptor(), IPPROTO_IP, IP_MTU_DISCOVER, &mtu_mode, sizeof(mtu_mode));
    sockets.push_back(*std::move(socket));
  }
  const Result<> attached = attach_steering_program(sockets.front(), worker_count);
  if (!attached) return attached.error();
  return sockets;
}

PhoneSocket::PhoneSocket(net::EventLoop& loop, WorkerSockets sockets, BatchObserver observer,
                         DatagramHandler handler)
    : sockets_(std::move(sockets)),
      observer_(std::move(observer)),
      handler_(std::move(handler)),
      // The extra byte keeps a truncated datagram oversized, so that it is rejected as malformed.
      receiver_(sockets_.messages.has_segmentation_offload() ? net::kMaxUdpPayloadSize
                                                             : kMaxDatagramSize + 1,
                kReceiveBatchSize),
      sender_(sockets_.messages),
      flush_task_(loop, [this] { sender_.flush(); }),
      message_watcher_(loop, sockets_.messages.get_descriptor(), {.readable = true},
                       [this](net::IoEvents) { receive_messages(); }),
      keepalive_watcher_(loop, sockets_.keepalives.get_descriptor(), {.readable = true},
                         [this](net::IoEvents) { receive_keepalives(); }),
      message_timer_(loop, [this] { receive_messages(); }),
      keepalive_timer_(loop, [this] { receive_keepalives(); }) {}

void PhoneSocket::send_datagram(const PhonePath& path, ByteView datagram) {
  sender_.queue_datagram(path.address, datagram,
                         local_addresses_.get_address(path.local_address_index));
  flush_task_.schedule();
}

void PhoneSocket::receive_messages() {
  has_message_backlog_ =
      receive_datagrams(sockets_.messages, kMaxMessagesPerIteration) >= kMaxMessagesPerIteration;
  observer_({}, has_backlog());
  if (!has_message_backlog_) return;
  message_watcher_.report_backlog();
  message_timer_.start_after(kMaxKeepaliveDelay);  // Ends the backlog if the socket was just empty.
}

void PhoneSocket::receive_keepalives() {
  const MonotonicTime now = net::read_monotonic_time();
  const Duration elapsed = now - std::exchange(keepalives_read_at_, now);
  const std::size_t count = receive_datagrams(sockets_.keepalives, kMaxKeepalivesPerIteration);
  has_keepalive_backlog_ = count >= kMaxKeepalivesPerIteration;
  observer_({}, has_backlog());

  // At a low rate, polling would cost more wake-ups than it saves.
  const bool should_poll = !has_keepalive_backlog_ && elapsed < kMaxKeepaliveDelay * count / 2;
  keepalive_watcher_.set_interest({.readable = !should_poll});
  if (should_poll) {
    const Duration delay = elapsed * kTargetKeepaliveBatchSize / count;
    keepalive_timer_.start_at(now + std::min(delay, kMaxKeepaliveDelay));
  } else if (has_keepalive_backlog_) {
    keepalive_watcher_.report_backlog();
    keepalive_timer_.start_after(kMaxKeepaliveDelay);
  }
}

std::size_t PhoneSocket::receive_datagrams(const net::UdpSocket& socket, std::size_t max_count) {
  std::size_t count = 0;
  for (bool is_full = true; is_full && count < max_count;) {
    std::span<const net::ReceivedDatagram> datagrams = receiver_.receive_batch(socket);
    count += datagrams.size();
    is_full = datagrams.size() >= kReceiveBatchSize;
    for (; datagrams.size() > kReceiveBatchSize; datagrams = datagrams.subspan(kReceiveBatchSize)) {
      handle_batch(datagrams.first(kReceiveBatchSize));
    }
    handle_batch(datagrams);
  }
  return count;
}

void PhoneSocket::handle_batch(std::span<const net::ReceivedDatagram> batch) {
  std::array<ByteView, kReceiveBatchSize> payloads;
  std::ranges::transform(batch, payloads.begin(), &net::ReceivedDatagram::payload);
  observer_(std::span(payloads).first(batch.size()), has_backlog());

  // Read after the batch, so that a pause during which it queued up is detected before it.
  const MonotonicTime now = net::read_monotonic_time();
  const bool is_wildcard = sockets_.messages.get_local_address().ip.is_wildcard();
  for (const net::ReceivedDatagram& datagram : batch) {
    PhonePath source{.address = datagram.source};
    if (is_wildcard) {
      source.local_address_index = local_addresses_.find_or_add_index(datagram.local_ip);
    }
    handler_(now, source, datagram.payload);
  }
}

}  // namespace sigedge::proxy
