#pragma once

#include "base/result.h"
#include "base/socket_address.h"

namespace sigedge::net {

// Succeeds if a TCP connection to `address` is answered with a reset. A firewall's ICMP error,
// which also gives ECONNREFUSED, says nothing about the port. Blocks for up to 2 s, and is
// thread-safe.
Result<> check_port_closed(const SocketAddress& address);

}  // namespace sigedge::net
