#include "simulator/network/worker_sockets.h"

#include "simulator/world.h"

namespace sigedge::simulator {
namespace {

// The size of each buffer, as the time in which a worker could read it without replying.
constexpr Duration kMessageBufferTime = 750ms;
constexpr Duration kControlBufferTime = 50ms;
// A simulated worker reads only a few packets in a period of its SocketQueueLimit.
constexpr std::size_t kMinQueueLength = 8;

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
    sockets_.emplace(queue, Socket{proxy::SocketQueueLimit(queue)});
  }
}

void WorkerSockets::receive_packet(proxy::Worker& worker, const Packet& packet) {
  worker_ = &worker;
  const bool is_udp = packet.path.transport == Transport::kUdp;
  const TrafficClass queue =
      is_udp ? get_traffic_class(packet.datagram->bytes) : TrafficClass::kOrdinary;
  const Duration buffer_time =
      queue == TrafficClass::kOrdinary ? kMessageBufferTime : kControlBufferTime;
  const Socket& socket = sockets_.at(queue);
  if (is_udp && (socket.packets.size() * capacity_.get_service_time() > buffer_time ||
                 socket.packets.size() > std::max(socket.limit.get_max_size(), kMinQueueLength) ||
                 !worker.get_request_filter().passes(packet.datagram->bytes))) {
    worker.record_drop(queue);
    world_.count_event("datagram dropped by a full socket");
    return world_.trace_packet("socket is full", packet);
  }
  sockets_.at(queue).packets.push_back(packet);
  ++queued_count_;
  read_queues();
}

void WorkerSockets::receive_trunk_message(proxy::Worker& worker, TrunkId trunk_id,
                                          ByteView message) {
  worker_ = &worker;
  worker.handle_trunk_message(host_.read_clock(), trunk_id, message);
  read_queues();
}

void WorkerSockets::handle_tick(proxy::Worker& worker) {
  worker_ = &worker;
  read_queues();
}

// At a limited rate, a batch is one packet and one fragment of a new request.
void WorkerSockets::serve_requests() {
  const bool has_time = capacity_.get_wait_time(world_.scheduler.get_time()) == 0s;
  const std::size_t batch_size = capacity_.get_service_time() == 0s ? 64 : 1;
  const Socket& socket = sockets_.at(TrafficClass::kOrdinary);
  worker_->finish_batch(host_.read_clock(), has_time ? batch_size : 0,
                        {socket.limit.predict_delay(socket.packets.size())});
}

void WorkerSockets::read_queues() {
  const Duration now = world_.scheduler.get_time();
  const auto has_work = [&] { return queued_count_ > 0 || worker_->has_queued_requests(); };
  while (has_work() && capacity_.get_wait_time(now) == 0s) {
    Socket& socket = sockets_.at(select_queue_to_read(turn_number_++));
    if (socket.packets.empty() && queued_count_ > 0) continue;
    if (socket.packets.empty()) {
      serve_requests();
      continue;
    }
    const Packet packet = std::move(socket.packets.front());
    socket.packets.pop_front();
    serve_requests();  // As in proxy::WorkerRuntime, a packet that has been read is no backlog.
    ++socket.read_count;
    --queued_count_;
    capacity_.add_packet(now);
    worker_->handle_datagram(host_.read_clock(), packet.path, packet.datagram->bytes);
  }
  for (auto& [queue, socket] : sockets_) {
    socket.limit.record_read(host_.read_clock(), std::exchange(socket.read_count, 0),
                             !socket.packets.empty());
    worker_->set_backlog(host_.read_clock(), queue, !socket.packets.empty());
  }
  serve_requests();
  if (has_work()) {
    timer_.set_deadline(host_.read_clock() +
                        std::min(capacity_.get_wait_time(now), proxy::Worker::kTickInterval));
  }
}

}  // namespace sigedge::simulator
