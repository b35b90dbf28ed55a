#include "load/network/access_network.h"

#include <absl/hash/hash.h>
#include <poll.h>

#include <algorithm>

namespace sigedge::load {
namespace {

constexpr int kSocketBufferSize = 64 << 20;
constexpr std::size_t kMaxDatagramsPerWakeup = 4096;
constexpr std::size_t kFullBatchSize = 64;

}  // namespace

Result<std::vector<net::UdpSocket>> AccessNetwork::bind_sockets(const GeneratorContext& context,
                                                                std::size_t thread_index) {
  constexpr std::size_t kCount = kFloodSocketIndex + 1;
  std::vector<net::UdpSocket> sockets;
  for (std::size_t index = 0; index < kCount; ++index) {
    Result<net::UdpSocket> socket = net::UdpSocket::bind(
        {context.shard.phone_addresses.get_address(thread_index * kCount + index)},
        {.receive_buffer_size = kSocketBufferSize,
         .send_buffer_size = kSocketBufferSize,
         .has_segmentation_offload = context.scenario.cluster.has_segmentation_offload});
    if (!socket) return socket.error();
    sockets.push_back(*std::move(socket));
  }
  return sockets;
}

AccessNetwork::Socket::Socket(AccessNetwork& network, net::EventLoop& loop,
                              net::UdpSocket udp_socket)
    : socket(std::move(udp_socket)),
      sender(socket, network.context_.proxy_addresses,
             network.context_.scenario.cluster.proxy_worker_count,
             network.context_.scenario.generator.is_batching() ? net::kMaxUdpSegmentCount : 1),
      // A socket in an epoll set costs its senders a contended lock for each datagram.
      watcher(loop, socket.get_descriptor(),
              {.readable = !network.context_.scenario.generator.is_batching()},
              [&network, index = network.sockets_.size()](net::IoEvents) {
                network.receive_datagrams(index);
              }) {}

AccessNetwork::AccessNetwork(LaneState& state, std::vector<net::UdpSocket> sockets,
                             ReceiveCallback on_receive,
                             FallbackStreams::Callbacks stream_callbacks)
    : state_(state),
      on_receive_(std::move(on_receive)),
      streams_(state, std::move(stream_callbacks)) {
  for (net::UdpSocket& socket : sockets) {
    sockets_.push_back(std::make_unique<Socket>(*this, state.loop, std::move(socket)));
  }
}

bool AccessNetwork::generate_loss(MonotonicTime now, std::uint32_t phone_index) {
  const PhoneSettings& settings = context_.scenario.phones;
  if (settings.loss_burst_duration == 0s) {
    return random_.generate_bernoulli(settings.loss_probability);
  }
  // Each phone has its own period boundaries, and needs no state.
  const Duration phase(absl::HashOf(this, phone_index) % settings.loss_burst_duration.count());
  const auto period_index = (now.time_since_epoch() + phase) / settings.loss_burst_duration;
  if (static_cast<std::uint32_t>(absl::HashOf(this, phone_index, period_index)) >=
      settings.loss_probability * 0x1p32)
    return false;
  const RunTime start =
      MonotonicTime(period_index * settings.loss_burst_duration - phase) - state_.origin;
  state_.routes.record_link_outage(phone_index, {start, start + settings.loss_burst_duration});
  return true;
}

void AccessNetwork::delay_datagram(MonotonicTime now, Duration delay, const Transit& transit) {
  const PhoneSettings& settings = context_.scenario.phones;
  DelayLine& line = transit.direction == Direction::kUplink ? uplink_ : downlink_;
  if (transit.socket_index == kStreamSocketIndex) return line.push_datagram(now + delay, transit);
  const auto generate_extra_delay = [&] { return random_.generate_duration(1ms, 10ms + delay); };
  if (random_.generate_bernoulli(settings.duplicate_probability)) {
    line.push_datagram(now + delay + generate_extra_delay(), transit);
  }
  if (random_.generate_bernoulli(settings.reorder_probability)) delay += generate_extra_delay();
  line.push_datagram(now + delay, transit);
}

MonotonicTime AccessNetwork::get_next_release_time() const {
  return std::min(uplink_.get_next_release_time(), downlink_.get_next_release_time());
}

void AccessNetwork::release_uplink(MonotonicTime time) {
  for (const Transit& transit : uplink_.release_datagrams(time)) {
    if (transit.socket_index == kStreamSocketIndex) {
      streams_.send_datagram(transit);
    } else {
      send_datagram(transit.socket_index, transit.proxy_index, transit.datagram);
    }
  }
  flush_sockets();
}

void AccessNetwork::send_datagram(std::size_t socket_index, std::size_t proxy_index,
                                  ByteView datagram) {
  sockets_[socket_index]->sender.queue_datagram(proxy_index, datagram);
}

void AccessNetwork::flush_sockets() {
  for (const auto& socket : sockets_) socket->sender.flush();
}

bool AccessNetwork::poll_sockets() {
  std::array<pollfd, kFloodSocketIndex + 1> requests{};
  for (std::size_t index = 0; index < requests.size(); ++index) {
    requests[index] = {.fd = sockets_[index]->socket.get_descriptor(), .events = POLLIN};
  }
  poll(requests.data(), requests.size(), 0);
  bool are_all_empty = true;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (requests[index].revents != 0) are_all_empty &= receive_datagrams(index);
  }
  return are_all_empty;
}

std::uint64_t AccessNetwork::read_overflow_count() const {
  std::uint64_t count = 0;
  for (const auto& entry : sockets_) {
    const net::UdpSocket& socket = entry->socket;
    count += socket.read_kernel_drop_count() *
             (socket.has_segmentation_offload() ? net::kMaxUdpSegmentCount : 1);
  }
  return count;
}

bool AccessNetwork::receive_datagrams(std::size_t socket_index) {
  for (std::size_t datagram_count = 0; datagram_count < kMaxDatagramsPerWakeup;) {
    const auto batch = receiver_.receive_batch(sockets_[socket_index]->socket);
    datagram_count += batch.size();
    for (std::size_t offset = 0; offset < batch.size(); offset += kFullBatchSize) {
      on_receive_(socket_index,
                  batch.subspan(offset, std::min(kFullBatchSize, batch.size() - offset)));
    }
    if (batch.size() < kFullBatchSize) return true;
  }
  return false;
}

}  // namespace sigedge::load
