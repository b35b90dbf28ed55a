#include "sip/gateway/trusted_headers.h"

#include <algorithm>

#include "base/phone_uri.h"
#include "protocol/records/revocations.h"
#include "sip/message/phone_syntax.h"
#include "sip/transaction/proxied_message.h"

namespace sigedge::sip {
namespace {

bool has_prefix(std::string_view name, std::string_view prefix) {
  return is_equal_ignoring_case(name.substr(0, prefix.size()), prefix);
}

bool is_written_by_gateway(const Header& header) {
  using enum HeaderType;
  return header.type == kAssertedIdentity || header.type == kPreferredIdentity ||
         header.type == kRemotePartyId || header.type == kPath ||
         has_prefix(header.name, "Sigedge-");
}

bool is_written_by_network(std::string_view name) {
  return has_prefix(name, "P-Charging-") || has_prefix(name, "P-DCS-") ||
         is_any_ignoring_case(
             name,
             {"Attestation-Info", "Origination-Id", "P-Asserted-Service", "P-Attestation-Indicator",
              "P-Called-Party-ID", "P-Origination-Id", "P-Private-Network-Indication",
              "P-Profile-Key", "P-Served-User", "P-User-Database", "P-Visited-Network-ID"});
}

// The INVITE that follows a REFER repeats the Referred-By of another user (RFC 3892).
bool names_responsible_user(std::string_view name, std::string_view method) {
  return is_any_ignoring_case(name,
                              {"CC-Diversion", "Diversion", "History-Info", "P-Charge-Info"}) ||
         (method == "REFER" && is_any_ignoring_case(name, {"Referred-By", "b"}));
}

bool names_only_identity(std::string_view list, std::string_view identity_uri) {
  const std::string identity = canonicalize_identity(identity_uri);
  while (!list.empty()) {
    const std::string_view element = consume_element(list);
    if (!is_single_address(element) ||
        canonicalize_identity(parse_name_address(element).uri) != identity) {
      return false;
    }
  }
  return true;
}

}  // namespace

void remove_trusted_headers(MessageEditor& editor, std::string_view identity_uri,
                            std::span<const std::string> unverified_names) {
  const Message& message = editor.get_message();
  const auto is_false_claim = [&](const Header& header) {
    return (is_written_by_network(header.name) ||
            (names_responsible_user(header.name, message.method) &&
             !names_only_identity(header.value, identity_uri))) &&
           !contains_ignoring_case(unverified_names, header.name);
  };
  for (const Header& header : message.headers) {
    if (message.status_code == kUnavailable.code && header.line == kPhoneSilentHeader) continue;
    if (is_written_by_gateway(header) ||
        (header.type == HeaderType::kOther && is_false_claim(header))) {
      editor.remove_text(header.line);
    }
  }
}

std::string make_identity_uri(std::string_view identity, std::string_view default_domain) {
  const std::size_t at_index = identity.rfind('@');
  const std::string_view suffix = identity.substr(at_index + 1);
  if (has_phone_uri_scheme(identity)) {
    // RFC 3261 allows more characters in the user.
    return escape_uri_text(identity.substr(0, at_index + 1), "-_.!~*'()+%:@;=[]&$,/") +
           escape_uri_text(suffix, "-_.!~*'()+%:@;=[]");
  }
  const bool has_host = at_index != std::string_view::npos && at_index > 0 && !suffix.empty() &&
                        parse_host_port(suffix).value_or(HostPort{}).host == suffix;
  return fmt::format(
      "sip:{}@{}",
      escape_uri_text(has_host ? identity.substr(0, at_index) : identity, "-_.!~*'()+"),
      has_host ? suffix : default_domain);
}

}  // namespace sigedge::sip
