#pragma once

#include <deque>

#include "proxy/sockets/socket_queue_limit.h"
#include "proxy/worker/worker.h"
#include "simulator/network/packet.h"

namespace sigedge::simulator {

struct World;

// The receive queues of one proxy worker, which it reads at a limited rate as proxy::PhoneSocket
// does.
class WorkerSockets {
 public:
  WorkerSockets(World& world, Host& host);

  // `worker` must be the same in every call.
  void receive_packet(proxy::Worker& worker, const Packet& packet);
  void receive_trunk_message(proxy::Worker& worker, TrunkId trunk_id, ByteView message);
  void handle_tick(proxy::Worker& worker);
  // Each datagram that the worker receives or sends counts as one packet.
  Capacity& get_capacity() { return capacity_; }

 private:
  struct Socket {
    proxy::SocketQueueLimit limit;
    std::deque<Packet> packets;
    std::size_t read_count = 0;  // Since the limit was told.
  };

  void read_queues();
  void serve_requests();

  World& world_;
  Host& host_;
  proxy::Worker* worker_ = nullptr;
  Capacity capacity_;
  std::map<TrafficClass, Socket> sockets_;
  std::size_t queued_count_ = 0;
  std::size_t turn_number_ = 0;
  DeadlineTimer timer_{host_, [this] { read_queues(); }};
};

}  // namespace sigedge::simulator
