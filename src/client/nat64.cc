#include "client/nat64.h"

#include <algorithm>

namespace sigedge::client {

IpAddress Nat64Prefix::embed_address(const IpAddress& ipv4) const {
  constexpr std::size_t kReservedByteIndex = 8;
  IpAddress address;
  std::copy(bytes.begin(), bytes.end(), address.bytes.begin());
  std::size_t index = size;
  for (const std::uint8_t octet : ByteView(ipv4.bytes).last(4)) {
    if (index == kReservedByteIndex) ++index;
    address.bytes[index++] = octet;
  }
  return address;
}

std::optional<Nat64Prefix> find_nat64_prefix(const IpAddress& ipv6, const IpAddress& ipv4) {
  constexpr Nat64Prefix kWellKnownPrefix{{0x00, 0x64, 0xff, 0x9b}};
  if (ipv6.is_ipv4() || !ipv4.is_ipv4()) return std::nullopt;
  if (copy_prefix<12>(ipv6.bytes) == kWellKnownPrefix.bytes) return kWellKnownPrefix;
  for (const std::uint8_t size : {12, 8, 7, 6, 5, 4}) {
    Nat64Prefix prefix{.size = size};
    std::copy_n(ipv6.bytes.begin(), size, prefix.bytes.begin());
    if (prefix.embed_address(ipv4) == ipv6) return prefix;
  }
  return std::nullopt;
}

std::optional<Nat64Prefix> find_nat64_prefix(const IpAddress& ipv6) {
  const auto prefix = find_nat64_prefix(ipv6, IpAddress::from_ipv4({192, 0, 0, 170}));
  return prefix ? prefix : find_nat64_prefix(ipv6, IpAddress::from_ipv4({192, 0, 0, 171}));
}

}  // namespace sigedge::client
