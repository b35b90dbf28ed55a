#pragma once

#include <fmt/core.h>

#include <string>

#include "base/bytes.h"

namespace sigedge::sip {

inline constexpr std::string_view kPhoneVia = "SIP/2.0/UDP 127.0.0.1:5070;branch=z9hG4bKphone";

struct RequestParts {
  std::string method = "INVITE";
  std::string uri = "sip:bob@example.net";
  std::string via{kPhoneVia};
  std::string to = "<sip:bob@example.net>";
  std::string headers;  // Whole lines.
  std::string body;
};

inline std::string make_request(const RequestParts& parts = {}) {
  return fmt::format(
      "{0} {1} SIP/2.0\r\nVia: {2}\r\nFrom: <sip:alice@example.net>;tag=1\r\nTo: {3}\r\n"
      "Call-ID: call-1\r\nCSeq: 7 {0}\r\n{4}Content-Length: {5}\r\n\r\n{6}",
      parts.method, parts.uri, parts.via, parts.to, parts.headers, parts.body.size(), parts.body);
}

// Requires that `text` contains `old_text`.
inline std::string replace_once(std::string text, std::string_view old_text,
                                std::string_view new_text) {
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

inline std::string copy_text(ByteView bytes) { return std::string(to_string_view(bytes)); }

}  // namespace sigedge::sip
