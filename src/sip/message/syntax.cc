#include "sip/message/syntax.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/socket_address.h"
#include "sip/message/characters.h"

namespace sigedge::sip {
namespace {

constexpr std::size_t kMaxPortDigitCount = 5;

constexpr CharacterSet kHostNameCharacters = {kAlphanumerics, "-._"};
constexpr CharacterSet kAlphanumericCharacters = {kAlphanumerics};
constexpr CharacterSet kUriDelimiters = {"\"<>\\\x7f"};
constexpr CharacterSet kIpv6Characters = {"0123456789abcdefABCDEF:."};

// Removes `separator` and the whitespace around it. Returns whether it was present.
[[gnu::always_inline]] inline bool consume_separator(std::string_view& text, char separator) {
  consume_characters(text, kWhitespace);
  if (!text.starts_with(separator)) return false;
  text.remove_prefix(1);
  consume_characters(text, kWhitespace);
  return true;
}

// Returns the index of the first Delimiter outside quotes and angle brackets, or text.size().
template <char Delimiter>
std::size_t find_delimiter(std::string_view text) {
  for (std::size_t index = 0; index < text.size(); ++index) {
    index = find_any<Delimiter, '<', '"'>(text, index);
    if (index == text.size() || text[index] == Delimiter) return index;
    if (text[index] == '<') {
      index = find_any<'>'>(text, index);
    } else {
      for (++index; index < text.size() && text[index] != '"'; ++index) {
        if (text[index] == '\\') ++index;
      }
    }
  }
  return text.size();
}

}  // namespace

std::string_view trim_whitespace(std::string_view text) {
  return trim_characters(text, kWhitespace);
}

std::string unfold_lines(std::string_view text) {
  std::string output;
  while (!text.empty()) {
    const char* line_end = std::find_if(text.begin(), text.end(), [](char character) {
      return character == '\r' || character == '\n';
    });
    output += trim_whitespace({text.begin(), line_end});
    text = {line_end, text.end()};
    consume_characters(text, kWhitespace);
    if (!text.empty()) output += ' ';
  }
  return output;
}

bool is_token(std::string_view text) { return !consume_token(text).empty() && text.empty(); }

std::string_view consume_token(std::string_view& text) {
  return consume_characters(text, kTokenCharacters);
}

std::string_view consume_element(std::string_view& list) {
  const std::size_t size = find_delimiter<','>(list);
  const std::string_view element = trim_characters(list.substr(0, size), kWhitespace);
  list.remove_prefix(size);
  consume_separator(list, ',');
  return element;
}

std::optional<std::uint32_t> parse_decimal(std::string_view text) {
  if (text.empty()) return std::nullopt;
  std::uint64_t value = 0;
  for (const char digit : text) {
    if (digit < '0' || digit > '9') return std::nullopt;
    value = 10 * value + (digit - '0');
    if (value > UINT32_MAX) return std::nullopt;
  }
  return value;
}

std::optional<Parameter> consume_parameter(std::string_view& parameters) {
  consume_characters(parameters, kWhitespace);
  if (!parameters.starts_with(';')) return std::nullopt;
  Parameter parameter{.text = parameters.substr(0, 1 + find_delimiter<';'>(parameters.substr(1)))};
  parameters.remove_prefix(parameter.text.size());
  const std::string_view content = trim_characters(parameter.text.substr(1), kWhitespace);
  std::string_view remainder = content;
  parameter.name = consume_characters(remainder, kTokenCharacters);
  if (consume_separator(remainder, '=') && !remainder.empty()) {
    parameter.value = remainder;
  } else {
    parameter.name = content;
  }
  return parameter;
}

[[gnu::flatten]] std::optional<Parameter> find_parameter(std::string_view parameters,
                                                         std::string_view name) {
  while (const auto parameter = consume_parameter(parameters)) {
    if (is_equal_ignoring_case(parameter->name, name)) return parameter;
  }
  return std::nullopt;
}

std::string_view get_parameter_value(std::string_view parameters, std::string_view name) {
  return find_parameter(parameters, name).value_or(Parameter{}).value;
}

bool HostPort::operator==(const HostPort& other) const {
  if (port != other.port) return false;
  if (is_equal_ignoring_case(host, other.host)) return true;
  if (!host.starts_with('[')) return false;
  const auto ip = parse_ip_address(host);
  const auto other_ip = parse_ip_address(other.host);
  return ip && other_ip && *ip == *other_ip;
}

bool is_invalid_domain(std::string_view host) {
  return is_equal_ignoring_case(host.substr(host.rfind('.') + 1), "invalid");
}

std::optional<HostPort> parse_host_port(std::string_view text) {
  HostPort host_port;
  if (text.starts_with('[')) {
    std::string_view remainder = text.substr(1);
    const std::size_t literal_size = consume_characters(remainder, kIpv6Characters).size();
    if (literal_size < 2 || !remainder.starts_with(']')) return std::nullopt;
    host_port.host = text.substr(0, literal_size + 2);
    text = remainder.substr(1);
  } else {
    host_port.host = consume_characters(text, kHostNameCharacters);
  }
  if (host_port.host.empty()) return std::nullopt;
  if (consume_separator(text, ':')) {
    const std::string_view digits = trim_whitespace(text);
    const auto port = parse_decimal(digits);
    if (!port || *port > UINT16_MAX || digits.size() > kMaxPortDigitCount) return std::nullopt;
    host_port.port = *port;
  } else if (!text.empty()) {
    return std::nullopt;
  }
  return host_port;
}

[[gnu::flatten]] std::optional<Via> parse_via(std::string_view element) {
  std::string_view remainder = element;
  if (!is_equal_ignoring_case(consume_token(remainder), "SIP") ||
      !consume_separator(remainder, '/') || consume_token(remainder) != "2.0" ||
      !consume_separator(remainder, '/')) {
    return std::nullopt;
  }
  const std::string_view transport = consume_token(remainder);
  if (consume_characters(remainder, kWhitespace).empty()) return std::nullopt;
  const std::size_t sent_by_size = find_any<';'>(remainder);
  const auto sent_by = parse_host_port(remainder.substr(0, sent_by_size));
  if (transport.empty() || !sent_by) return std::nullopt;
  const std::string_view parameters = remainder.substr(sent_by_size);
  return Via{element, transport, *sent_by, parameters, get_parameter_value(parameters, "branch")};
}

std::optional<Uri> parse_uri(std::string_view text) {
  const std::string_view scheme = consume_token(text);
  if ((!is_equal_ignoring_case(scheme, "sip") && !is_equal_ignoring_case(scheme, "sips")) ||
      !consume_separator(text, ':')) {
    return std::nullopt;
  }
  std::string_view user;
  if (const std::size_t at_index = text.find('@'); at_index != std::string_view::npos) {
    user = text.substr(0, at_index);
    text.remove_prefix(at_index + 1);
  }
  text = text.substr(0, text.find('?'));
  const std::size_t host_port_size = std::min(text.find(';'), text.size());
  const auto host_port = parse_host_port(text.substr(0, host_port_size));
  if (!host_port) return std::nullopt;
  return Uri{user, *host_port, text.substr(host_port_size)};
}

std::optional<Parameter> find_uri_parameter(const Uri& uri, std::string_view name) {
  std::string_view parameters = uri.parameters;
  while (const auto parameter = consume_parameter(parameters)) {
    if (is_equal_ignoring_case(unescape_uri_text(parameter->name), name)) return parameter;
  }
  return std::nullopt;
}

bool has_only_uri_characters(std::string_view text) {
  return std::ranges::all_of(text, [](char character) {
    return static_cast<std::uint8_t>(character) > ' ' && !kUriDelimiters.contains(character);
  });
}

bool is_absolute_uri(std::string_view text) {
  return !consume_token(text).empty() && text.starts_with(':') && has_only_uri_characters(text);
}

std::string escape_uri_text(std::string_view text, std::string_view safe_punctuation) {
  std::string output;
  output.reserve(text.size());
  for (const char character : text) {
    if (kAlphanumericCharacters.contains(character) ||
        safe_punctuation.find(character) != std::string_view::npos) {
      output += character;
    } else {
      output += fmt::format("%{:02X}", static_cast<std::uint8_t>(character));
    }
  }
  return output;
}

std::string unescape_uri_text(std::string_view text) {
  std::string output;
  for (std::size_t index = text.find('%'); index != text.npos; index = text.find('%')) {
    output += text.substr(0, index);
    const std::string_view digits = text.substr(index + 1, 2);
    std::uint8_t byte = 0;
    const bool is_escape =
        digits.size() == 2 &&
        std::from_chars(digits.begin(), digits.end(), byte, 16).ptr == digits.end();
    output += is_escape ? static_cast<char>(byte) : '%';
    text.remove_prefix(index + (is_escape ? 3 : 1));
  }
  output += text;
  return output;
}

NameAddress parse_name_address(std::string_view element) {
  const std::size_t open_index = find_delimiter<'<'>(element);
  if (open_index == element.size()) {
    const std::size_t uri_size = std::min(element.find(';'), element.size());
    return {trim_whitespace(element.substr(0, uri_size)), element.substr(uri_size)};
  }
  element.remove_prefix(open_index + 1);
  const std::size_t uri_size = element.find('>');
  if (uri_size == std::string_view::npos) return {};
  return {element.substr(0, uri_size), element.substr(uri_size + 1)};
}

}  // namespace sigedge::sip
