#pragma once

#include "crypto/hash.h"
#include "net/tls_context.h"

namespace sigedge::client {

// Identifies the set of authorities that `context` trusts.
Digest compute_authority_digest(const net::TlsContext& context);

}  // namespace sigedge::client
