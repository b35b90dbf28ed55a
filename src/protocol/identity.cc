#include "protocol/identity.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/phone_uri.h"

namespace sigedge {
namespace {

std::string decode_uri_escapes(std::string_view text) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const std::optional<Bytes> escape =
        text[index] == '%' ? decode_hex(text.substr(index + 1, 2)) : std::nullopt;
    if (escape && escape->size() == 1) {
      decoded += to_string_view(*escape);
      index += 2;
    } else {
      decoded += text[index];
    }
  }
  return decoded;
}

std::string convert_to_lower_case(std::string_view text) {
  return absl::AsciiStrToLower(std::string(text));
}

std::string remove_visual_separators(std::string number) {
  std::erase_if(number, [](char character) {
    return std::string_view("-.()").find(character) != std::string_view::npos;
  });
  return number;
}

// Returns those of a tel: URI's `parameters` that distinguish two phones, in a fixed order.
std::string select_number_parameters(const std::string& parameters) {
  std::string selection;
  for (const std::string_view prefix : {";ext=", ";isub=", ";phone-context="}) {
    const std::size_t index = parameters.find(prefix);
    if (index == std::string::npos) continue;
    selection += parameters.substr(index, parameters.find(';', index + 1) - index);
  }
  return selection;
}

}  // namespace

std::string canonicalize_identity(std::string_view identity) {
  const bool is_uri = has_phone_uri_scheme(identity);
  const std::string_view address = is_uri ? identity.substr(identity.find(':') + 1) : identity;
  if (is_uri && absl::ascii_tolower(identity.front()) == 't') {
    // RFC 3966 section 4.
    const std::string text = convert_to_lower_case(decode_uri_escapes(address));
    const std::size_t parameter_index = std::min(text.find(';'), text.size());
    return "tel:" + remove_visual_separators(text.substr(0, parameter_index)) +
           select_number_parameters(text.substr(parameter_index));
  }
  const std::size_t host_index = address.rfind('@') + 1;  // 0 without a user.
  const std::string_view user = address.substr(0, host_index);
  const std::string_view host = address.substr(host_index);
  if (!is_uri) {
    return user.empty() ? std::string(identity) : std::string(user) + convert_to_lower_case(host);
  }
  return (user.empty() ? "sip:" : decode_uri_escapes(user)) +
         convert_to_lower_case(host.substr(0, host.find_first_of(";?")));
}

}  // namespace sigedge
