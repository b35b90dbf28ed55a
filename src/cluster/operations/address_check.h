#pragma once

#include "cluster/plan/plan.h"
#include "net/tls_context.h"

namespace sigedge::cluster {

enum class AddressOwner : std::uint8_t {
  kProxy,
  kOtherServer,
  kUnknown,  // Nothing answered this machine, or a proxy was too busy to identify itself.
};

// Starts a phone's handshake with `address`, as far as the server's certificate. Blocks.
AddressOwner identify_address_owner(const net::TlsContext& tls_context, const Node& proxy,
                                    const SocketAddress& address);

}  // namespace sigedge::cluster
