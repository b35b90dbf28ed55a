#pragma once

#include "base/socket_address.h"
#include "protocol/transport.h"

namespace sigedge::proxy {

// Where a datagram came from, and therefore how to reply to it.
struct PhonePath {
  SocketAddress address;
  Transport transport = Transport::kUdp;
  std::uint8_t local_address_index = 0;  // Which address of a wildcard socket was contacted.

  friend bool operator==(const PhonePath&, const PhonePath&) = default;
};

}  // namespace sigedge::proxy
