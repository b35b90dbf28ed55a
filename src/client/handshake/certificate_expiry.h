#pragma once

#include "net/tls_context.h"

namespace sigedge::client {

// Returns when the application should replace the certificate of `context`: with a third of its
// lifetime left, or 30 days if that is less.
ClusterTime compute_replacement_time(const net::TlsContext& context);

}  // namespace sigedge::client
