#pragma once

#include "base/result.h"
#include "base/socket_address.h"

namespace sigedge::net {

// Succeeds if `address` belongs to this machine, and no TCP socket listens on it. Nothing shows
// that of another machine, because a firewall can send the same reset as a closed port.
// Thread-safe.
Result<> check_port_closed(const SocketAddress& address);

}  // namespace sigedge::net
