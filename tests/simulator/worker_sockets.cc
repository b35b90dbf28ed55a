#include "simulator/worker_sockets.h"

#include "simulator/world.h"

namespace sigedge::simulator {
namespace {

// The size of each buffer, as the time in which a worker could read it without replying.
constexpr Duration kMessageBufferTime = 750ms;
constexpr Duration kControlBufferTime = 50ms;

// While all queues have a backlog. One batch of loads would take a simulated worker a second, so
// new routes wait for spare capacity here.
TrafficClass select_queue_to_read(std::size_t turn_number) {
  constexpr std::array kOrder = {TrafficClass::kOrdinary, TrafficClass::kPathCheck,
                                 TrafficClass::kOrdinary, TrafficClass::kKeepalive};
  const std::size_t index = turn_number % (16 * kOrder.size() + 1);
  return index == 0 ? TrafficClass::kNewRoute : kOrder[index % kOrder.size()];
}

}  // namespace

WorkerSockets::WorkerSockets(World& world, Host& host) : world_(world), host_(host) {
  for (std::size_t index = 0; index < kTrafficClassCount; ++index) {
    const auto queue = static_cast<TrafficClass>(index);
    sockets_.emplace(queue, Socket{proxy::QueueDelayLimiter(queue)});
  }
}

void WorkerSockets::receive_packet(proxy::Worker& worker, const Packet& packet) {
  worker_ = &worker;
  const bool is_udp = packet.path.transport == Transport::kUdp;
  const TrafficClass queue =
      is_udp ? get_traffic_class(packet.datagram->bytes) : TrafficClass::kOrdinary;
  const Duration buffer_time =
      queue == TrafficClass::kOrdinary ? kMessageBufferTime : kControlBufferTime;
  if (is_udp && sockets_.at(queue).packets.size() * capacity_.get_service_time() > buffer_time) {
    worker.record_drop(queue);
    world_.count_event("datagram dropped by a full socket");
    return world_.trace_packet("socket is full", packet);
  }
  sockets_.at(queue).packets.push_back(packet);
  ++queued_count_;
  read_queues();
}

// Only frames for phones wait. A gateway drops them when its queue is full.
void WorkerSockets::receive_trunk_message(proxy::Worker& worker, TrunkId trunk_id,
                                          ByteView message) {
  if (queued_count_ == 0 || find_relayed_frame(*decode_trunk_message(message)) == nullptr) {
    worker.handle_trunk_message(host_.read_clock(), trunk_id, message);
  } else if (trunk_frames_.size() * capacity_.get_service_time() <= kMessageBufferTime) {
    trunk_frames_.emplace_back(trunk_id, copy_bytes(message));
  }
}

void WorkerSockets::read_trunk_frame() {
  const auto [trunk_id, message] = std::move(trunk_frames_.front());
  trunk_frames_.pop_front();
  worker_->handle_trunk_message(host_.read_clock(), trunk_id, message);
}

void WorkerSockets::discard_stale_packets() {
  for (auto& [queue, socket] : sockets_) {
    if (!socket.delay_limiter.should_discard(host_.read_clock())) continue;
    worker_->record_drop(queue);
    queued_count_ -= std::erase_if(socket.packets, [this](const Packet& packet) {
      if (packet.path.transport == Transport::kTcp) return false;
      world_.count_event("datagram discarded from a standing queue");
      world_.trace_packet("discarded", packet);
      return true;
    });
  }
}

void WorkerSockets::read_queues() {
  discard_stale_packets();
  const Duration now = world_.scheduler.get_time();
  while (queued_count_ > 0 && capacity_.get_wait_time(now) == 0s) {
    std::deque<Packet>& packets = sockets_.at(select_queue_to_read(turn_number_++)).packets;
    if (packets.empty()) continue;
    const Packet packet = std::move(packets.front());
    packets.pop_front();
    --queued_count_;
    capacity_.add_packet(now);
    worker_->handle_datagram(host_.read_clock(), packet.path, packet.datagram->bytes);
    if (!trunk_frames_.empty()) read_trunk_frame();
  }
  while (queued_count_ == 0 && !trunk_frames_.empty()) read_trunk_frame();
  for (auto& [queue, socket] : sockets_) {
    socket.delay_limiter.record_read(host_.read_clock(), socket.packets.size());
    worker_->set_backlog(host_.read_clock(), queue, !socket.packets.empty());
  }
  if (queued_count_ > 0)
    timer_.set_deadline(host_.read_clock() +
                        std::min(capacity_.get_wait_time(now), proxy::Worker::kTickInterval));
}

}  // namespace sigedge::simulator
