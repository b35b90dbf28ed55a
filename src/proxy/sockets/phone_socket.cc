#include "proxy/sockets/phone_socket.h"

#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "net/clock.h"
#include "protocol/wire/datagram.h"
#include "proxy/sockets/socket_programs.h"
#include "service/log.h"

namespace sigedge::proxy {
namespace {

constexpr std::size_t kReceiveBatchSize = 64;
// These bound how long a flood on one socket can delay the others, trunks and timers.
constexpr std::size_t kMaxMessagesPerIteration = 4 * kReceiveBatchSize;
// Unless the worker admits new routes, one batch of them is read in this many iterations.
constexpr std::size_t kIterationsPerNewRouteBatch = 16;
// What the kernel charges to a buffer for a datagram, besides its payload.
constexpr std::size_t kBufferBytesPerDatagram = 768;
// It holds several batches, so a full buffer is always seen as a backlog.
constexpr std::size_t kMinBufferSize = 512 << 10;
// Of the sockets other than that for messages.
constexpr int kMaxControlBufferSize = 4 << 20;
// Keepalives are read when this many are expected to be waiting, but after at most this delay,
// which phones see as a part of their round-trip time.
constexpr std::size_t kTargetKeepaliveBatchSize = 48;
constexpr Duration kMaxKeepaliveDelay = 8ms;

Result<net::UdpSocket> bind_phone_socket(const SocketAddress& address,
                                         const net::SocketOptions& options) {
  Result<net::UdpSocket> socket = net::UdpSocket::bind(address, options);
  if (!socket) return socket.error();
  // The kernel ignores reports of a smaller path MTU, which can be forged, but routers may
  // fragment for a phone whose path needs it.
  const int mtu_mode = IP_PMTUDISC_OMIT;
  setsockopt(socket->get_descriptor(), IPPROTO_IP, IP_MTU_DISCOVER, &mtu_mode, sizeof(mtu_mode));
  // The programs would steer merged datagrams by the header of the first, and count them as one.
  const int merges_datagrams = 0;
  setsockopt(socket->get_descriptor(), SOL_UDP, UDP_GRO, &merges_datagrams, sizeof(int));
  return socket;
}

}  // namespace

Result<std::vector<WorkerSockets>> bind_worker_sockets(const SocketAddress& address,
                                                       std::size_t worker_count,
                                                       net::SocketOptions options) {
  options.reuse_port = true;
  std::vector<WorkerSockets> workers(worker_count);
  for (std::size_t queue_index = 0; queue_index < kTrafficClassCount; ++queue_index) {
    for (WorkerSockets& sockets : workers) {
      Result<net::UdpSocket> socket = bind_phone_socket(address, options);
      if (!socket) return socket.error();
      sockets.push_back(*std::move(socket));
    }
    options.receive_buffer_size = std::min(options.receive_buffer_size, kMaxControlBufferSize);
  }
  Result<net::UdpSocket> malformed_socket = bind_phone_socket(address, options);
  if (!malformed_socket) return malformed_socket.error();
  Result<> attached = attach_drop_program(*malformed_socket);
  if (attached) attached = attach_steering_program(workers.front().front(), worker_count);
  workers.front().push_back(*std::move(malformed_socket));
  if (!attached) return attached.error();
  return workers;
}

PhoneSocket::Input::Input(net::EventLoop& loop, PhoneSocket& owner, TrafficClass input_queue)
    : queue(input_queue),
      socket(owner.sockets_[static_cast<std::size_t>(queue)]),
      watcher(loop, socket.get_descriptor(), {.readable = true},
              [this, &owner](net::IoEvents) { owner.read_input(*this); }),
      timer(loop, [this, &owner] { owner.read_input(*this); }) {}

PhoneSocket::PhoneSocket(net::EventLoop& loop, WorkerSockets sockets,
                         PhoneSocketCallbacks callbacks)
    : sockets_(std::move(sockets)),
      callbacks_(std::move(callbacks)),
      // The extra byte keeps a truncated datagram oversized, so that it is rejected as malformed.
      receiver_(kMaxResumedDatagramSize + 1, kReceiveBatchSize),
      // Each sent packet wakes its socket's watchers, and under load this one has none.
      sender_(sockets_[static_cast<std::size_t>(TrafficClass::kKeepalive)]),
      flush_task_(loop, [this] { sender_.flush(); }) {
  while (inputs_.size() < kTrafficClassCount) {
    inputs_.emplace_back(loop, *this, static_cast<TrafficClass>(inputs_.size()));
  }
}

void PhoneSocket::send_datagram(const PhonePath& path, ByteView datagram) {
  sender_.queue_datagram(path.address, datagram,
                         local_addresses_.get_address(path.local_address_index));
  flush_task_.schedule();
}

void PhoneSocket::set_request_filter(const RequestFilter& filter) {
  if (filter == request_filter_) return;
  if (const Result<> attached = attach_request_filter(sockets_.front(), filter); !attached) {
    return service::log_warning("cannot filter new requests", {{"error", attached.error()}});
  }
  request_filter_ = filter;
}

std::uint64_t PhoneSocket::read_drop_count(TrafficClass queue) const {
  return sockets_[static_cast<std::size_t>(queue)].read_kernel_drop_count();
}

Duration PhoneSocket::read_message_delay() const {
  const Input& input = inputs_.front();
  return input.limit.has_backlog()
             ? input.limit.predict_delay(input.socket.read_queued_byte_count())
             : 0s;
}

std::uint64_t PhoneSocket::read_malformed_count() const {
  return sockets_.size() > kTrafficClassCount ? sockets_.back().read_kernel_drop_count() : 0;
}

void PhoneSocket::read_input(Input& input) {
  const MonotonicTime now = net::read_monotonic_time();
  if (input.queue == TrafficClass::kNewRoute && !callbacks_.admits_new_routes() &&
      ++contended_iteration_count_ % kIterationsPerNewRouteBatch != 0) {
    // A backlog that is left on purpose must not delay the loads.
    return callbacks_.on_read(now, input.queue, /*has_backlog=*/false);
  }
  const std::size_t max_count =
      input.queue == TrafficClass::kOrdinary ? kMaxMessagesPerIteration : kReceiveBatchSize;
  std::size_t count = 0;
  std::size_t byte_count = 0;
  bool has_backlog = true;
  while (has_backlog && count < max_count) {
    const std::span<const net::ReceivedDatagram> batch = receiver_.receive_batch(input.socket);
    count += batch.size();
    for (const net::ReceivedDatagram& datagram : batch) {
      byte_count += datagram.payload.size() + kBufferBytesPerDatagram;
    }
    has_backlog = batch.size() == kReceiveBatchSize;
    handle_batch(batch);
  }
  input.limit.record_read(now, byte_count, has_backlog);
  const std::size_t buffer_size =
      std::min(std::max(input.limit.get_max_size(), kMinBufferSize), input.max_buffer_size);
  if (std::exchange(input.buffer_size, buffer_size) != buffer_size) {
    input.socket.set_receive_buffer_size(buffer_size);
  }
  callbacks_.on_read(now, input.queue, has_backlog);

  // At a low rate, polling would cost more wake-ups than it saves.
  const Duration elapsed = now - std::exchange(input.read_at, now);
  const bool should_poll = input.queue == TrafficClass::kKeepalive && !has_backlog &&
                           elapsed < kMaxKeepaliveDelay * count / 2;
  input.watcher.set_interest({.readable = !should_poll});
  if (should_poll) {
    const Duration delay = elapsed * kTargetKeepaliveBatchSize / count;
    input.timer.start_at(now + std::min(delay, kMaxKeepaliveDelay));
  } else if (has_backlog) {
    input.watcher.report_backlog();
    input.timer.start_after(kMaxKeepaliveDelay / 2);  // Ends the backlog if it was just emptied.
  }
}

void PhoneSocket::handle_batch(std::span<const net::ReceivedDatagram> batch) {
  std::array<ByteView, kReceiveBatchSize> payloads;
  std::ranges::transform(batch, payloads.begin(), &net::ReceivedDatagram::payload);
  callbacks_.on_batch(std::span(payloads).first(batch.size()));

  // Read after the batch, so that a pause during which it queued up is detected before it.
  const MonotonicTime now = net::read_monotonic_time();
  const bool is_wildcard = sockets_.front().get_local_address().ip.is_wildcard();
  for (const net::ReceivedDatagram& datagram : batch) {
    PhonePath source{.address = datagram.source};
    if (is_wildcard) {
      source.local_address_index = local_addresses_.find_or_add_index(datagram.local_ip);
    }
    callbacks_.on_datagram(now, source, datagram.payload);
  }
}

}  // namespace sigedge::proxy
