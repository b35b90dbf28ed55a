// Parsers for SIP header values (RFC 3261 section 25). Results are views into the input.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

namespace sigedge::sip {

inline constexpr std::string_view kCrlf = "\r\n";
inline constexpr std::uint16_t kDefaultPort = 5060;

using TextParts = std::initializer_list<std::string_view>;

inline void append_parts(std::string& output, TextParts parts) {
  for (const std::string_view part : parts) output += part;
}

inline bool is_equal_ignoring_case(std::string_view left, std::string_view right) {
  if (left.size() != right.size()) return false;
  for (std::size_t index = 0; index < left.size(); ++index) {
    if (left[index] == right[index]) continue;
    constexpr char kCaseBit = 'a' - 'A';
    const int letter = left[index] | kCaseBit;
    if (letter != (right[index] | kCaseBit) || letter < 'a' || letter > 'z') return false;
  }
  return true;
}

bool contains_ignoring_case(const auto& candidates, std::string_view text) {
  for (const std::string_view candidate : candidates) {
    if (is_equal_ignoring_case(text, candidate)) return true;
  }
  return false;
}

inline bool is_any_ignoring_case(std::string_view text, TextParts candidates) {
  return contains_ignoring_case(candidates, text);
}

// Whitespace includes the line terminators of folded lines.
std::string_view trim_whitespace(std::string_view text);
// Replaces each run of whitespace that contains a CR or LF with one space.
std::string unfold_lines(std::string_view text);
bool is_token(std::string_view text);
// Removes the leading token characters from `text` and returns them.
std::string_view consume_token(std::string_view& text);
// Removes the first comma-separated element from `list`, with its comma and whitespace, and
// returns it. A comma inside quotes or angle brackets does not separate.
std::string_view consume_element(std::string_view& list);
// Accepts only decimal digits.
std::optional<std::uint32_t> parse_decimal(std::string_view text);

struct Parameter {
  std::string_view name;   // The whole parameter if it is malformed.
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

  // Ignores the letter case of a name, and the notation of an IPv6 address (RFC 5954).
  bool operator==(const HostPort& other) const;
};

std::optional<HostPort> parse_host_port(std::string_view text);
// Returns whether `host` is under the top-level domain .invalid, which never resolves.
bool is_invalid_domain(std::string_view host);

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
// Unlike find_parameter(), also finds a name with escapes (RFC 3261 section 19.1.4).
std::optional<Parameter> find_uri_parameter(const Uri& uri, std::string_view name);

// Returns false for a character that could end a URI or a line: whitespace, a control character,
// a quotation mark, a backslash or an angle bracket.
bool has_only_uri_characters(std::string_view text);
// Accepts any scheme.
bool is_absolute_uri(std::string_view text);

// Percent-encodes every character other than letters, digits and `safe_punctuation`.
std::string escape_uri_text(std::string_view text, std::string_view safe_punctuation);
// Keeps a percent sign that is not followed by two hexadecimal digits.
std::string unescape_uri_text(std::string_view text);

// An element of From, To, Contact, Route, Record-Route or Path.
struct NameAddress {
  std::string_view uri;  // Empty if an angle bracket is not closed.
  std::string_view parameters;
};

NameAddress parse_name_address(std::string_view element);

}  // namespace sigedge::sip
