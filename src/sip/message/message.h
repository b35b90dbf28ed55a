// A zero-copy parser for SIP messages (RFC 3261 section 7).
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string_view>

#include "sip/message/syntax.h"

namespace sigedge::sip {

// The headers that a stateless proxy reads or changes.
enum class HeaderType : std::uint8_t {
  kOther,
  kVia,
  kFrom,
  kTo,
  kCallId,
  kCSeq,
  kMaxForwards,
  kContentLength,
  kRoute,
  kRecordRoute,
  kPath,
  kContact,
  kSupported,
  kPrivacy,
  kAssertedIdentity,
  kPreferredIdentity,
  kRemotePartyId,
  kProxyRequire,
  kPhoneAddress,
  kRegisteredIdentity,
};

// Ignores letter case and accepts compact forms.
HeaderType get_header_type(std::string_view name);
std::string_view get_header_name(HeaderType type);

struct Header {
  HeaderType type = HeaderType::kOther;
  std::string_view name;
  std::string_view value;  // In `line`, without surrounding whitespace. May be folded.
  std::string_view line;   // From the name to the final line terminator, inclusive.
};

// Every view points into the parsed input.
struct Message {
  // Why the message is malformed, usable as a reason phrase; empty if it is well-formed. A
  // malformed message keeps the fields that could be parsed, so that it can be answered.
  std::string_view syntax_error;

  std::string_view text;    // From the start line to the end of the body.
  std::string_view method;  // Empty in a response.
  std::string_view request_uri;
  std::uint32_t status_code = 0;
  absl::InlinedVector<Header, 24> headers;
  std::string_view body;

  Via top_via;
  std::uint32_t cseq_number = 0;
  std::string_view cseq_method;
  std::optional<std::uint32_t> max_forwards;

  [[nodiscard]] bool is_valid() const { return syntax_error.empty(); }
  [[nodiscard]] bool is_request() const { return !method.empty(); }

  // Both return the first matching header, or nullptr.
  [[nodiscard]] const Header* find_header(HeaderType type) const;
  [[nodiscard]] const Header* find_header(std::string_view name) const;
  // Returns the value of the first header of `type`, or an empty view.
  [[nodiscard]] std::string_view get_value(HeaderType type) const;
  // Returns the comma-separated elements of all headers of `type`, in order.
  [[nodiscard]] absl::InlinedVector<std::string_view, 8> get_elements(
      HeaderType type, std::size_t max_element_count = SIZE_MAX) const;
  // Returns the tokens of all headers of `type`, whatever separates them.
  [[nodiscard]] absl::InlinedVector<std::string_view, 8> get_tokens(HeaderType type) const;
};

// Parses one datagram or one frame of a stream, in linear time. Ignores leading empty lines and
// bytes beyond Content-Length. A bare CR or LF before the body is a syntax error, because parsers
// disagree on its meaning and it could hide a header from this one.
Message parse_message(std::string_view input);

}  // namespace sigedge::sip
