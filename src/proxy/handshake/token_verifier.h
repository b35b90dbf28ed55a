#pragma once

#include <mutex>

#include "protocol/wire/handshake_messages.h"
#include "proxy/handshake/token_keys.h"

namespace sigedge::proxy {

// The [token] table.
struct TokenOptions {
  std::string jwks_path;
  std::string issuer;
  std::string audience;
  std::string identity_claim;        // If empty, "sub", which must then be a SIP or tel URI.
  std::vector<std::string> domains;  // If not empty, the identity's host must be one of them.
};

struct VerifiedToken {
  std::string identity;
  ClusterTime
      issued_at;  // The end of the second that `iat` names. Zero if it is absent or implausible.
};

struct TokenError {
  FlowDenial denial{};
  std::string message;  // For the log.
};

// Decides which identity a JWT (RFC 7519) proves. Thread-safe.
class TokenVerifier {
 public:
  TokenVerifier(TokenOptions options, std::shared_ptr<const TokenKeys> keys)
      : options_(std::move(options)), keys_(std::move(keys)) {}

  [[nodiscard]] const TokenOptions& get_options() const { return options_; }
  void set_keys(std::shared_ptr<const TokenKeys> keys);

  [[nodiscard]] Result<VerifiedToken, TokenError> verify_token(std::string_view token,
                                                               ClusterTime now) const;

 private:
  [[nodiscard]] std::shared_ptr<const TokenKeys> get_keys() const;

  const TokenOptions options_;
  mutable std::mutex mutex_;
  std::shared_ptr<const TokenKeys> keys_;
};

}  // namespace sigedge::proxy
