// IPv4-embedded IPv6 addresses (RFC 6052), through which an IPv6-only phone reaches IPv4 proxies.
#pragma once

#include <optional>
#include <string_view>

#include "base/socket_address.h"

namespace sigedge::client {

// Its IPv6 addresses, which only DNS64 returns, reveal the prefix (RFC 7050).
inline constexpr std::string_view kNat64DiscoveryName = "ipv4only.arpa";

struct Nat64Prefix {
  ByteArray<12> bytes{};  // Zero after `size`.
  std::uint8_t size = 12;

  [[nodiscard]] IpAddress embed_address(const IpAddress& ipv4) const;
  // Returns an IPv6 `address` unchanged.
  [[nodiscard]] SocketAddress translate_address(const SocketAddress& address) const {
    return {address.ip.is_ipv4() ? embed_address(address.ip) : address.ip, address.port};
  }

  friend bool operator==(const Nat64Prefix&, const Nat64Prefix&) = default;
};

// Returns the prefix under which `ipv6` embeds `ipv4`, or the well-known prefix if `ipv6` has it.
std::optional<Nat64Prefix> find_nat64_prefix(const IpAddress& ipv6, const IpAddress& ipv4);
// `ipv6` is an address of kNat64DiscoveryName.
std::optional<Nat64Prefix> find_nat64_prefix(const IpAddress& ipv6);

}  // namespace sigedge::client
