#pragma once

#include <absl/strings/escaping.h>

#include <algorithm>
#include <string>

#include "base/result.h"
#include "protocol/wire/handshake_messages.h"

namespace sigedge::client {

// Returns the JWT in `text` without the whitespace around it. An error quotes nothing of it.
inline Result<std::string> parse_token(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  text = text.substr(0, text.find_last_not_of(kWhitespace) + 1);
  if (text.empty() || text.size() > kMaxTokenSize) {
    return make_error("the token has {} bytes, expected 1 to {}", text.size(), kMaxTokenSize);
  }
  if (std::ranges::count(text, '.') != 2 ||
      text.find_first_of(std::string_view(" \t\r\n\"'\0", 7)) != std::string_view::npos) {
    return Error{
        "the token is no signed JWT, expected HEADER.PAYLOAD.SIGNATURE without a prefix, quotes or "
        "line breaks"};
  }
  return std::string(text);
}

// Returns the claim `sub` of a result of parse_token(), unverified and with any JSON escapes. It
// only serves to guess the phone's home until a grant has the identity.
inline std::string guess_token_identity(std::string_view token) {
  const std::size_t start = token.find('.') + 1;
  std::string claims;
  absl::WebSafeBase64Unescape(std::string(token.substr(start, token.rfind('.') - start)), &claims);
  std::erase_if(claims, [](unsigned char character) { return character <= ' '; });
  constexpr std::string_view kPrefix = R"("sub":")";
  const std::size_t offset = claims.find(kPrefix);
  if (offset == std::string::npos) return {};
  claims.erase(0, offset + kPrefix.size());
  return claims.substr(0, claims.find('"'));
}

}  // namespace sigedge::client
