#pragma once

#include "proxy/admission.h"
#include "proxy/flow_issuer.h"

namespace sigedge::service {
class ConfigValue;
}

namespace sigedge::proxy {

struct HandshakeOptions {
  std::size_t thread_count = 1;
  // A connection in excess of this evicts the one that is closest to its timeout.
  std::size_t max_connection_count = 8192;
  // For each round trip of a handshake.
  Duration step_timeout = 5s;
  AdmissionOptions admission;
  IssuerOptions issuer;
};

// Reads the [handshake] table. Of `issuer`, it sets only `identity_limit`.
HandshakeOptions read_handshake_options(const service::ConfigValue& table);

}  // namespace sigedge::proxy
