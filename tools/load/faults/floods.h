// Unwanted traffic towards the scenario's own proxies. `proxies` must not be empty.
#pragma once

#include "load/phones/phone_fleet.h"

namespace sigedge::load {

// Starts a real handshake of a new endpoint, which ignores a retry hint and abandons its flow.
void send_flood_handshake(LaneState& state, HandshakeQueue& handshakes,
                          const std::vector<NodeId>& proxies);

// Sends a captured datagram again, from its original address or from another.
void send_replay(LaneState& state, PhoneFleet& fleet, const std::vector<NodeId>& proxies);

// Sends a corrupted copy of the latest uplink datagram. It skips the access network's delay, so it
// usually arrives before the original and cannot be rejected as a replay.
void send_forgery(LaneState& state, PhoneFleet& fleet, const std::vector<NodeId>& proxies);

// Holds TCP connections that stop before, within or after the handshake's preamble, and reopens
// those that a proxy closes, until `duration` has passed.
class StalledConnections {
 public:
  // `state` must outlive the object. Unless `captured_datagram` is empty, each connection instead
  // opens a datagram stream and replays it.
  StalledConnections(LaneState& state, std::vector<NodeId> proxies, std::size_t count,
                     Duration duration, ByteView captured_datagram = {});

 private:
  void open_connections();
  void write_initial_bytes(net::TcpStream& stream);

  LaneState& state_;
  std::vector<NodeId> proxies_;
  Bytes captured_datagram_;
  MonotonicTime end_time_;
  std::vector<std::unique_ptr<net::TcpStream>> streams_;
  net::Timer timer_;
};

}  // namespace sigedge::load
