// Readers for the kinds of value that both the agent's and the gateway's files have.
#pragma once

#include "service/config_reader.h"

namespace sigedge::sip_transport {

// Returns whether a peer can send to `address`: it has neither a wildcard nor port 0.
bool is_concrete_address(const SocketAddress& address);
SocketAddress read_concrete_address(const service::ConfigValue& value);
// Reads an optional array of IP address literals.
std::vector<IpAddress> read_ip_addresses(const service::ConfigValue& value);

}  // namespace sigedge::sip_transport
