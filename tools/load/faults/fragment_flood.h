#pragma once

#include <deque>

#include "load/handshakes/handshake_queue.h"
#include "load/network/access_network.h"

namespace sigedge::load {

// Instances of one certificate that send only the first fragment of messages of the largest size.
// Not thread-safe.
class FragmentFlood {
 public:
  // Starts the handshakes. The references must outlive the flood, and the flood its handshakes.
  FragmentFlood(LaneState& state, HandshakeQueue& handshakes, AccessNetwork& network,
                std::size_t instance_count);

  // Does nothing until an instance has a flow.
  void send_fragment();

 private:
  struct Instance {
    explicit Instance(client::HandshakeSuccess handshake) : flow(std::move(handshake)) {}

    client::HandshakeSuccess flow;
    MonotonicTime granted_at = net::read_monotonic_time();
    DatagramSealer sealer{Direction::kUplink, 1};
  };

  void connect_instances(std::size_t count);

  LaneState& state_;
  HandshakeQueue& handshakes_;
  AccessNetwork& network_;
  std::deque<Instance> instances_;
};

}  // namespace sigedge::load
