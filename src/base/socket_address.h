#pragma once

#include <compare>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

namespace sigedge {

// An IPv6 address, or an IPv4 address in its mapped form (::ffff:a.b.c.d).
struct IpAddress {
  ByteArray<16> bytes{};

  static IpAddress from_ipv4(const ByteArray<4>& octets);
  [[nodiscard]] bool is_ipv4() const;
  [[nodiscard]] bool is_wildcard() const;

  friend auto operator<=>(const IpAddress&, const IpAddress&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const IpAddress& address) {
    return State::combine(std::move(state), address.bytes);
  }
};

struct SocketAddress {
  IpAddress ip;
  std::uint16_t port = 0;

  friend auto operator<=>(const SocketAddress&, const SocketAddress&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const SocketAddress& address) {
    return State::combine(std::move(state), address.ip, address.port);
  }
};

// Accepts "192.0.2.1", "2001:db8::1" and "[2001:db8::1]". Resolves no names.
Result<IpAddress> parse_ip_address(std::string_view text);
// Accepts "192.0.2.1:5060" and "[2001:db8::1]:5060". Resolves no names.
Result<SocketAddress> parse_socket_address(std::string_view text);

std::string to_string(const IpAddress& address);
std::string to_string(const SocketAddress& address);

}  // namespace sigedge
