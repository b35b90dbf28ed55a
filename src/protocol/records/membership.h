// What the control plane knows about proxies, gateways and revoked phones.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/socket_address.h"
#include "protocol/identifiers.h"
#include "protocol/records/revocations.h"

namespace sigedge {

struct ProxyMember {
  std::string name;
  std::string zone;
  std::vector<SocketAddress> addresses;  // Advertised to phones; at most one per IP version.
  Epoch epoch;
  bool is_draining = false;  // A draining proxy is in no new route list.

  // Returns one of the other IP version if it has none of that one. Requires an address.
  [[nodiscard]] const SocketAddress& select_address(bool is_ipv4) const {
    return addresses.front().ip.is_ipv4() == is_ipv4 ? addresses.front() : addresses.back();
  }

  friend bool operator==(const ProxyMember&, const ProxyMember&) = default;
};

struct GatewayMember {
  std::string name;
  std::vector<SocketAddress> trunk_addresses;  // One per gateway worker.

  friend bool operator==(const GatewayMember&, const GatewayMember&) = default;
};

struct ListenerMember {
  std::string name;
  std::string zone;
  SocketAddress address;  // Of SIP over TLS.
  std::uint32_t worker_count = 1;

  friend bool operator==(const ListenerMember&, const ListenerMember&) = default;
};

}  // namespace sigedge
