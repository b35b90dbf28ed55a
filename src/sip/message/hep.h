// HEPv3, the capture format that Homer and sngrep receive.
#pragma once

#include <optional>

#include "base/socket_address.h"
#include "base/time.h"
#include "protocol/transport.h"

namespace sigedge::sip {

struct CapturedMessage {
  SocketAddress source;
  SocketAddress destination;
  Transport transport = Transport::kUdp;
  ClusterTime time;
  std::uint32_t capture_id = 0;
  ByteView content;
};

// Returns nothing if the packet would not fit a UDP datagram.
std::optional<Bytes> encode_hep_packet(const CapturedMessage& message);

}  // namespace sigedge::sip
