// Parsers for SIP header values (RFC 3261 section 25). Results are views into the input.
#pragma once

#include <strings.h>

#include <cstdint>
#include <optional>
#include <string_view>

namespace sigedge::sip {

inline constexpr std::string_view kCrlf = "\r\n";
inline constexpr std::uint16_t kDefaultPort = 5060;

inline bool is_equal_ignoring_case(std::string_view left, std::string_view right) {
  return left.size() == right.size() &&
         (left == right || strncasecmp(left.data(), right.data(), left.size()) == 0);
}

// Whitespace includes the line terminators of folded lines.
std::string_view trim_whitespace(std::string_view text);
// Removes the leading token characters from `text` and returns them.
std::string_view consume_token(std::string_view& text);
// Removes the first comma-separated element from `list`, with its comma and whitespace, and
// returns it. A comma inside quotes or angle brackets does not separate.
std::string_view consume_element(std::string_view& list);
// Accepts only decimal digits.
std::optional<std::uint32_t> parse_decimal(std::string_view text);

struct Parameter {
  std::string_view name;
  std::string_view value;  // Empty if the parameter has none.
  std::string_view text;   // Starts with the semicolon.
};

// Removes the first parameter from `parameters`, which has the form ";name=value;name".
std::optional<Parameter> consume_parameter(std::string_view& parameters);
std::optional<Parameter> find_parameter(std::string_view parameters, std::string_view name);
// Returns an empty view if the parameter is absent.
std::string_view get_parameter_value(std::string_view parameters, std::string_view name);

struct HostPort {
  std::string_view host;  // An IPv6 literal keeps its brackets.
  std::uint16_t port = kDefaultPort;

  friend bool operator==(const HostPort& left, const HostPort& right) {
    return left.port == right.port && is_equal_ignoring_case(left.host, right.host);
  }
};

std::optional<HostPort> parse_host_port(std::string_view text);

struct Via {
  std::string_view text;
  std::string_view transport;
  HostPort sent_by;
  std::string_view parameters;
  std::string_view branch;
};

std::optional<Via> parse_via(std::string_view element);

struct Uri {
  std::string_view user;
  HostPort host_port;
  std::string_view parameters;
};

// Accepts the schemes sip and sips.
std::optional<Uri> parse_uri(std::string_view text);

// An element of From, To, Contact, Route, Record-Route or Path.
struct NameAddress {
  std::string_view uri;  // Empty if an angle bracket is not closed.
  std::string_view parameters;
};

NameAddress parse_name_address(std::string_view element);

}  // namespace sigedge::sip
