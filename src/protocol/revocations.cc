#include "protocol/revocations.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/byte_io.h"
#include "base/phone_uri.h"
#include "crypto/hash.h"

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

std::uint32_t make_certificate_tag(std::string_view serial) {
  const Digest digest = compute_sha256({to_byte_view(serial)});
  return ByteReader(digest).read_u32() | 1;
}

bool Revocations::is_revoked(std::string_view identity, std::optional<ClusterTime> flow_created_at,
                             std::optional<std::uint32_t> certificate_tag) const {
  if (revoked_until.empty() && revoked_serials.empty()) return false;
  const std::string canonical_identity = canonicalize_identity(identity);
  if (const auto entry = revoked_until.find(canonical_identity);
      entry != revoked_until.end() &&
      flow_created_at.value_or(ClusterTime::max() - Duration(1)) < entry->second) {
    return true;
  }
  const auto entry = revoked_serials.find(canonical_identity);
  return entry != revoked_serials.end() &&
         std::ranges::any_of(entry->second, [&](const std::string& serial) {
           return certificate_tag == 0U || certificate_tag == make_certificate_tag(serial);
         });
}

bool Revocations::is_blocked(std::string_view identity) const {
  return is_revoked(identity, std::nullopt);
}

bool Revocations::is_certificate_revoked(std::string_view identity,
                                         const std::string& serial) const {
  const auto entry = revoked_serials.find(canonicalize_identity(identity));
  return entry != revoked_serials.end() && entry->second.contains(serial);
}

}  // namespace sigedge
