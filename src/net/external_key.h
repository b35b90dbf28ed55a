#pragma once

#include <functional>
#include <optional>

#include "base/bytes.h"
#include "net/tls_context.h"

namespace sigedge::net {

// Returns the DER-encoded ECDSA signature of `digest`, or nothing if the key is unavailable.
using SignFunction = std::function<std::optional<Bytes>(ByteView digest)>;

// Like TlsContext::parse(), for an ECDSA key that stays in a keystore. Ignores `pem.key`.
Result<std::shared_ptr<TlsContext>> create_context_with_external_key(const TlsPem& pem,
                                                                     const SignFunction& sign);

}  // namespace sigedge::net
