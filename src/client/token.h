#pragma once

#include <algorithm>
#include <string>

#include "base/result.h"
#include "protocol/handshake_messages.h"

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
      text.find_first_of(" \t\r\n\"'") != std::string_view::npos) {
    return Error{
        "the token is no signed JWT, expected HEADER.PAYLOAD.SIGNATURE without a prefix, quotes or "
        "line breaks"};
  }
  return std::string(text);
}

}  // namespace sigedge::client
