#pragma once

#include <memory>

#include "protocol/wire/datagram.h"
#include "protocol/wire/frames.h"
#include "proxy/sockets/phone_path.h"
#include "simulator/nodes/host.h"

namespace sigedge::simulator {

// A datagram and its decrypted content. All copies of it on the network share one object.
struct Datagram {
  Bytes bytes;
  bool is_authentic = false;  // If not, the members below are empty.

  DatagramHeader header;  // With the client epoch of its key, also in a downlink datagram.
  const Host* phone = nullptr;
  Bytes plaintext;
  std::uint64_t echo = 0;
  FrameList frames;  // Refers to `plaintext`.

  bool is_absence_notice = false;  // Its key derives from the renewal key.
  bool has_reached_proxy = false;
  bool is_accepted_by_phone = false;
};

// One copy of a datagram in transit.
struct Packet {
  std::shared_ptr<Datagram> datagram;
  Direction direction{};
  Host* proxy = nullptr;
  proxy::PhonePath path;  // The other end, as the proxy sees it.
};

inline bool is_relayed_frame(const Frame& frame) {
  return std::holds_alternative<FragmentFrame>(frame) || std::holds_alternative<AckFrame>(frame);
}

std::string describe_packet(const Packet& packet);

}  // namespace sigedge::simulator
