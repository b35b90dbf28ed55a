#include "base/socket_address.h"

#ifdef _WIN32
#include <ws2tcpip.h>
#else
#include <arpa/inet.h>
#endif

#include <algorithm>
#include <charconv>

namespace sigedge {
namespace {

constexpr ByteArray<12> kIpv4MappedPrefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

IpAddress IpAddress::from_ipv4(const ByteArray<4>& octets) {
  IpAddress address;
  std::copy(octets.begin(), octets.end(),
            std::copy(kIpv4MappedPrefix.begin(), kIpv4MappedPrefix.end(), address.bytes.begin()));
  return address;
}

bool IpAddress::is_ipv4() const { return copy_prefix<12>(bytes) == kIpv4MappedPrefix; }

bool IpAddress::is_wildcard() const { return *this == IpAddress{} || *this == from_ipv4({}); }

Result<IpAddress> parse_ip_address(std::string_view text) {
  const bool has_brackets = text.starts_with('[') && text.ends_with(']');
  const std::string literal(has_brackets ? text.substr(1, text.size() - 2) : text);
  if (literal.find('\0') == std::string::npos) {
    ByteArray<4> octets;
    if (!has_brackets && inet_pton(AF_INET, literal.c_str(), octets.data()) == 1) {
      return IpAddress::from_ipv4(octets);
    }
    IpAddress address;
    if (inet_pton(AF_INET6, literal.c_str(), address.bytes.data()) == 1) return address;
  }
  return make_error("IP address is \"{}\", expected an IPv4 or IPv6 literal", text);
}

Result<SocketAddress> parse_socket_address(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  if (colon_index != std::string_view::npos) {
    const std::string_view host = text.substr(0, colon_index);
    const bool is_ambiguous = host.find(':') != std::string_view::npos && !host.starts_with('[');
    const Result<IpAddress> ip = parse_ip_address(host);
    std::uint16_t port = 0;
    const auto [end, error] = std::from_chars(text.begin() + colon_index + 1, text.end(), port);
    if (ip && !is_ambiguous && error == std::errc() && end == text.end()) {
      return SocketAddress{*ip, port};
    }
  }
  return make_error("address is \"{}\", expected IPV4:PORT or [IPV6]:PORT", text);
}

std::string to_string(const IpAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (address.is_ipv4()) {
    return inet_ntop(AF_INET, &address.bytes[kIpv4MappedPrefix.size()], text.data(), text.size());
  }
  return inet_ntop(AF_INET6, address.bytes.data(), text.data(), text.size());
}

std::string to_string(const SocketAddress& address) {
  if (address.ip.is_ipv4()) return fmt::format("{}:{}", to_string(address.ip), address.port);
  return fmt::format("[{}]:{}", to_string(address.ip), address.port);
}

}  // namespace sigedge
