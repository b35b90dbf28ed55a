#pragma once

#include <optional>

#include "base/socket_address.h"

namespace sigedge::sip {

// Returns the response if `datagram` is a STUN Binding request (RFC 5389), which is the keepalive
// of a phone on UDP (RFC 5626 section 4.4.2).
std::optional<Bytes> answer_stun_request(ByteView datagram, const SocketAddress& source);

}  // namespace sigedge::sip
