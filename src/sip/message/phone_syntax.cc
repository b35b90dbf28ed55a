#include "sip/message/phone_syntax.h"

#include <algorithm>

#include "protocol/wire/core_node_header.h"

namespace sigedge::sip {
namespace {

// A core allocates about 150 bytes for each of these items, from a small pool per process.
constexpr std::size_t kMaxHeaderCount = 1024;
constexpr std::size_t kMaxViaCount = 128;
constexpr std::size_t kMaxParameterCount = 32;
// A core uses the method in the keys of its tables.
constexpr std::size_t kMaxMethodSize = 64;

bool contains_any(std::string_view text, std::string_view characters) {
  return std::ranges::any_of(characters,
                             [text](char character) { return text.find(character) != text.npos; });
}

// Kamailio implements no escapes in a quoted parameter value.
bool is_parameter_value(std::string_view value) {
  if (value.size() >= 2 && value.starts_with('"') && value.ends_with('"')) {
    return !contains_any(value.substr(1, value.size() - 2), "\"\\");
  }
  return has_only_uri_characters(value) && !contains_any(value, ",=");
}

bool has_expected_via_value(const Parameter& parameter) {
  // Kamailio ends the header at a comma inside quotes.
  if (contains_any(parameter.value, ",")) return false;
  if (is_any_ignoring_case(parameter.name, {"alias", "hidden"})) return parameter.value.empty();
  return (!parameter.value.empty() && !parameter.value.starts_with('"')) ||
         !is_any_ignoring_case(parameter.name, {"branch", "received", "maddr", "ttl", "comp", "i"});
}

// Of two parameters named `unique_name`, some parsers use the first and others the last.
bool is_parameter_list(std::string_view parameters, std::string_view unique_name,
                       bool (*is_acceptable)(const Parameter&) = nullptr) {
  std::size_t parameter_count = 0;
  std::size_t unique_name_count = 0;
  while (const auto parameter = consume_parameter(parameters)) {
    if (is_equal_ignoring_case(parameter->name, unique_name)) ++unique_name_count;
    if (++parameter_count > kMaxParameterCount || !is_token(parameter->name) ||
        !is_parameter_value(parameter->value) ||
        (is_acceptable != nullptr && !is_acceptable(*parameter))) {
      return false;
    }
  }
  return parameters.empty() && unique_name_count <= 1;
}

// Phones omit the quotes around names that need them, such as those with non-ASCII letters.
bool is_display_name(std::string_view text) {
  if (!text.starts_with('"')) return !contains_any(text, "\"\\;>");
  std::size_t index = 1;
  while (index < text.size() && text[index] != '"') index += text[index] == '\\' ? 2 : 1;
  return index == text.size() - 1;
}

bool has_unescaped_nul(std::string_view text) {
  for (std::size_t index = text.find('\0'); index != text.npos;
       index = text.find('\0', index + 1)) {
    if (!text.substr(0, index).ends_with('\\')) return true;
  }
  return false;
}

std::string_view find_method_error(std::string_view method) {
  // These start another protocol on a connection to Kamailio. KDMQ is its state replication.
  if (is_any_ignoring_case(method, {"KDMQ", "MSRP", "PROXY"}) || method.starts_with("HEP3")) {
    return "Reserved Method";
  }
  // Methods are case-sensitive, but Kamailio executes "register" as REGISTER.
  for (const std::string_view known_method :
       {"ACK", "BYE", "CANCEL", "INFO", "INVITE", "MESSAGE", "NOTIFY", "OPTIONS", "PRACK",
        "PUBLISH", "REFER", "REGISTER", "SUBSCRIBE", "UPDATE"}) {
    if (is_equal_ignoring_case(method, known_method)) {
      return method == known_method ? "" : "Method Is Not In Upper Case";
    }
  }
  return {};
}

}  // namespace

bool is_single_address(std::string_view value) {
  const NameAddress address = parse_name_address(value);
  if (!is_absolute_uri(address.uri) || !is_parameter_list(address.parameters, "tag")) return false;
  // A core that copies a tag drops its quotes.
  if (get_parameter_value(address.parameters, "tag").starts_with('"')) return false;
  if (address.uri.data() == value.data()) return !contains_any(address.uri, ",");
  return is_display_name(trim_whitespace({value.data(), address.uri.data() - 1}));
}

std::string_view find_phone_syntax_error(const Message& message) {
  // A client adds this header to the repetition of an accepted request.
  const bool names_node =
      std::ranges::count(message.headers, kCoreNodeHeaderName, &Header::name) > 0;
  if (message.headers.size() > kMaxHeaderCount + (names_node ? 1 : 0))
    return "More Than 1024 Headers";
  if (has_unescaped_nul(message.text.substr(0, message.text.size() - message.body.size()))) {
    return "NUL In Header Section";
  }
  if (!is_single_address(message.get_value(HeaderType::kTo))) return "Malformed To";
  if (!is_token(message.cseq_method) || message.cseq_method.size() > kMaxMethodSize) {
    return "Malformed CSeq";
  }
  if (!message.is_request()) return {};
  if (!is_single_address(message.get_value(HeaderType::kFrom))) return "Malformed From";
  if (!is_absolute_uri(message.request_uri)) return "Malformed Request-URI";
  const std::string_view method_error = find_method_error(message.method);
  return method_error.empty() ? find_via_syntax_error(message) : method_error;
}

std::string_view find_via_syntax_error(const Message& message) {
  const auto elements = message.get_elements(HeaderType::kVia, kMaxViaCount + 1);
  if (elements.size() > kMaxViaCount) return "More Than 128 Vias";
  const bool are_valid = std::ranges::all_of(elements, [](std::string_view element) {
    const auto via = parse_via(element);
    return via && is_parameter_list(via->parameters, "branch", has_expected_via_value);
  });
  return are_valid ? "" : "Malformed Via";
}

}  // namespace sigedge::sip
