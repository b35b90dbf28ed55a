// Signatures with a node's TLS key, for data that reaches other nodes through a third party.
#pragma once

#include "base/bytes.h"
#include "net/tls_context.h"

namespace sigedge::net {

// Returns the signature of `message` and the signer's certificate chain. `message` must start with
// a fixed label, so that it can never be the input of a TLS signature (RFC 8446 section 4.4.3).
Bytes sign_as_node(const TlsContext& context, ByteView message);

// Accepts the signers that a handshake would accept as peers. An empty `name` accepts any name.
Result<> verify_node_signature(const TlsContext& context, ByteView message, ByteView signature,
                               std::vector<NodeRole> roles, std::string_view name = {});

}  // namespace sigedge::net
