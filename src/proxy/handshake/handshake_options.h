#pragma once

#include "protocol/timing.h"
#include "proxy/handshake/admission.h"
#include "proxy/handshake/flow_issuer.h"
#include "proxy/handshake/token_verifier.h"

namespace sigedge::service {
class ConfigValue;
}

namespace sigedge::proxy {

struct HandshakeOptions {
  std::size_t thread_count = 1;
  // A connection in excess of this evicts one of a source that exceeds its share, or else the one
  // that is closest to its timeout.
  std::size_t max_connection_count = 8192;
  // For each round trip of a handshake.
  Duration step_timeout = timing::kHandshakeStepTimeout;
  AdmissionOptions admission;
  IssuerOptions issuer;
  std::shared_ptr<TokenVerifier> token_verifier;  // Null unless phones may log in with a token.
};

// Reads the keys `key_prefix`_rate_per_s and `key_prefix`_burst.
RateLimit read_rate_limit(const service::ConfigValue& table, const std::string& key_prefix,
                          RateLimit default_limit, std::int64_t min_burst = 1);

// Reads the [handshake] table. Of `issuer`, it sets only `identity_limit`.
HandshakeOptions read_handshake_options(const service::ConfigValue& table);

// Reads the [token] table, which may be absent.
std::optional<TokenOptions> read_token_options(const service::ConfigValue& table);

}  // namespace sigedge::proxy
