#pragma once

#include <set>
#include <span>
#include <string>
#include <utility>

#include "protocol/records/membership.h"

namespace sigedge::proxy {

// The address of each gateway worker, and its gateway's name. Two registrations can have one
// address, whose certificate then decides between them.
using TrunkAddresses = std::set<std::pair<SocketAddress, std::string>>;

inline TrunkAddresses list_trunk_addresses(std::span<const GatewayMember> gateways) {
  TrunkAddresses addresses;
  for (const GatewayMember& gateway : gateways) {
    for (const SocketAddress& address : gateway.trunk_addresses)
      addresses.emplace(address, gateway.name);
  }
  return addresses;
}

inline std::size_t count_gateway_workers(const TrunkAddresses& addresses) {
  std::set<SocketAddress> distinct_addresses;
  for (const auto& [address, name] : addresses) distinct_addresses.insert(address);
  return distinct_addresses.size();
}

}  // namespace sigedge::proxy
