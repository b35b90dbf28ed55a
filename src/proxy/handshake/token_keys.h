#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace sigedge::proxy {

// The public keys of a token issuer (RFC 7517). Immutable and thread-safe.
class TokenKeys {
 public:
  // Skips keys of other types or uses, and fails unless one remains.
  static Result<std::shared_ptr<const TokenKeys>> parse(std::string_view jwks);
  static Result<std::shared_ptr<const TokenKeys>> load(const std::string& path);
  ~TokenKeys();

  // Returns the payload of `token`, a JWS in compact form. It checks at most three keys, and its
  // errors quote nothing of the token but `alg` and `kid`.
  [[nodiscard]] Result<std::string> verify_signature(std::string_view token) const;

 private:
  struct Key;
  TokenKeys();

  std::vector<Key> keys_;
};

}  // namespace sigedge::proxy
