// Checks of a context's own certificate, which otherwise only its peers would make.
#pragma once

#include "net/tls_context.h"

namespace sigedge::net {

// Fails if a certificate of the chain has expired, or starts more than 5 minutes from now.
Result<> check_own_validity_period(const TlsContext& context);
// Fails unless the chain leads to an authority of `context`. It ignores validity periods.
Result<> check_own_issuer(const TlsContext& context);
// Fails unless a client that expects `server_name` would accept the certificate's names.
Result<> check_own_server_name(const TlsContext& context, const std::string& server_name);

}  // namespace sigedge::net
