// A handshake proves that the phone receives at its IP address. The grant's token carries that
// proof to the flow's routes, where it takes the place of the first path challenge (I7). As in RFC
// 9000 section 8.1.3, it is bound to the IP address and not to a port.
#pragma once

#include "base/socket_address.h"
#include "base/time.h"
#include "crypto/key_ring.h"
#include "protocol/identifiers.h"

namespace sigedge {

// Bounds how long a phone can claim an address that it once had. An address token's counts from
// the creation of its flow.
inline constexpr Duration kPathTokenLifetime = 10min;

std::uint64_t make_address_token(const KeyRing& key_ring, const FlowId& flow_id,
                                 const IpAddress& ip);
// Does not check the token's age.
bool verify_address_token(const KeyRing& key_ring, const FlowId& flow_id, const IpAddress& ip,
                          std::uint64_t token);

}  // namespace sigedge
