// The header of HAProxy's PROXY protocol, versions 1 and 2, with which a TCP load balancer reports
// the addresses of a connection.
#pragma once

#include <optional>

#include "base/socket_address.h"

namespace sigedge::listener {

inline constexpr std::size_t kMaxProxyHeaderSize = 4096;

struct ProxyHeader {
  struct Addresses {
    SocketAddress source;
    SocketAddress destination;
  };

  std::size_t size = 0;                // 0 if the header is incomplete.
  std::optional<Addresses> addresses;  // Absent for the load balancer's own connection.
};

// Parses the start of `input`.
Result<ProxyHeader> parse_proxy_header(ByteView input);

}  // namespace sigedge::listener
