#include "sip_transport/config_values.h"

namespace sigedge::sip_transport {

bool is_concrete_address(const SocketAddress& address) {
  return !address.ip.is_wildcard() && address.port != 0;
}

SocketAddress read_concrete_address(const service::ConfigValue& value) {
  const SocketAddress address = value.read_address();
  if (!is_concrete_address(address)) value.reject("a non-wildcard host and a nonzero port");
  return address;
}

std::vector<IpAddress> read_ip_addresses(const service::ConfigValue& value) {
  std::vector<IpAddress> addresses;
  for (const service::ConfigValue& element : value.read_array()) {
    const auto address = parse_ip_address(element.read_string());
    if (address && !address->is_wildcard()) {
      addresses.push_back(*address);
    } else {
      element.reject("one IPv4 or IPv6 address, without a port or prefix length");
    }
  }
  return addresses;
}

}  // namespace sigedge::sip_transport
