// What the control plane knows about proxies, gateways and revoked phones.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/socket_address.h"
#include "base/time.h"
#include "protocol/identifiers.h"

namespace sigedge {

struct ProxyMember {
  std::string name;
  std::string zone;
  std::vector<SocketAddress> addresses;  // Advertised to phones; at most one per IP version.
  Epoch epoch;
  bool is_draining = false;  // A draining proxy is in no new route list.

  friend bool operator==(const ProxyMember&, const ProxyMember&) = default;
};

struct GatewayMember {
  std::string name;
  std::vector<SocketAddress> trunk_addresses;  // One per gateway worker.

  friend bool operator==(const GatewayMember&, const GatewayMember&) = default;
};

struct Revocations {
  // Flows of an identity that were created before its entry's time are invalid. The time is
  // ClusterTime::max() while the identity is revoked, and afterwards when it was restored.
  std::map<std::string, ClusterTime, std::less<>> revoked_until;

  [[nodiscard]] bool is_revoked(std::string_view identity, ClusterTime flow_created_at) const {
    const auto entry = revoked_until.find(identity);
    return entry != revoked_until.end() && flow_created_at < entry->second;
  }
  friend bool operator==(const Revocations&, const Revocations&) = default;
};

}  // namespace sigedge
