// The authenticated values that a gateway writes into SIP headers in place of keeping state. They
// name no proxy, epoch or flow (I10), and any gateway that has the key ring can verify them. They
// are base64url text, which is valid in a URI's user part and in a parameter.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "crypto/key_ring.h"
#include "protocol/identifiers.h"
#include "sip/peer.h"

namespace sigedge::sip {

std::string encode_base64url(ByteView bytes);

// An endpoint token selects the phone for a message from the core.
std::string make_endpoint_token(const KeyRing& key_ring, const EndpointId& endpoint);
std::optional<EndpointId> verify_endpoint_token(const KeyRing& key_ring, std::string_view token);
// Does not authenticate `token`.
std::optional<EndpointId> decode_endpoint_token(std::string_view token);

// A return token lets `endpoint`, and no other, send responses along `path`, and only for the
// transaction whose Via has `core_branch`.
std::string make_return_token(const KeyRing& key_ring, const EndpointId& endpoint,
                              std::string_view core_branch, const ReturnPath& path);
std::optional<ReturnPath> verify_return_token(const KeyRing& key_ring, const EndpointId& endpoint,
                                              std::string_view core_branch, std::string_view token);
// Does not authenticate `token`.
std::optional<ReturnPath> decode_return_token(std::string_view token);

}  // namespace sigedge::sip
