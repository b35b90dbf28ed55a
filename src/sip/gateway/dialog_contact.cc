#include "sip/gateway/dialog_contact.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sip/tokens/tokens.h"

namespace sigedge::sip {
namespace {

constexpr std::string_view kTokenUriParameter = "edge";
constexpr std::string_view kTargetUriParameter = "edge-target";

struct TokenTarget {
  std::string_view scheme_and_user;
  std::string_view token_parameter;
  std::string location;  // From the host to the end, without the token.
  Uri uri;
};

std::optional<TokenTarget> parse_token_target(std::string_view text) {
  const auto uri = parse_uri(text);
  const auto token = uri ? find_uri_parameter(*uri, kTokenUriParameter) : std::nullopt;
  if (!token) return std::nullopt;
  const char* host = uri->host_port.host.data();
  std::string location(host, token->text.data());
  location.append(token->text.end(), text.end());
  return TokenTarget{{text.data(), host}, token->text, std::move(location), *uri};
}

bool is_gruu(const Uri& uri) {
  return find_uri_parameter(uri, "gr") && !is_invalid_domain(uri.host_port.host);
}

// Another service can use the same parameter name.
bool is_dialog_contact(const Uri& target) {
  return is_invalid_domain(target.host_port.host) ||
         decode_endpoint_token(get_target_token(target));
}

}  // namespace

std::string_view find_dialog_contact(const Message& message) {
  // The Contacts of a redirection or failure name other targets.
  if (message.cseq_method == "REGISTER" || message.status_code >= 300) return {};
  std::string_view contacts = message.get_value(HeaderType::kContact);
  return consume_element(contacts);
}

// It searches the text, because the core may find a URI in a Contact that is malformed.
bool has_contact_token(const Message& message) {
  const std::string parameter = fmt::format(";{}=", kTokenUriParameter);
  return std::ranges::any_of(message.headers, [&](const Header& header) {
    return header.type == HeaderType::kContact &&
           absl::AsciiStrToLower(unescape_uri_text(header.value)).find(parameter) !=
               std::string::npos;
  });
}

void add_contact_parameter(MessageEditor& editor, std::string_view contact, std::string_view name,
                           std::string_view value) {
  const std::string_view text = parse_name_address(contact).uri;
  const auto uri = parse_uri(text);
  if (!uri || is_gruu(*uri) || find_uri_parameter(*uri, name)) return;
  const bool has_brackets = text.data() != contact.data();
  const std::string_view address(text.begin(), uri->parameters.end());
  editor.replace_text(text, {has_brackets ? "" : "<", address, ";", name, "=", value,
                             text.substr(address.size()), has_brackets ? "" : ">"});
}

void add_contact_token(MessageEditor& editor, std::string_view contact, std::string_view token) {
  add_contact_parameter(editor, contact, kTokenUriParameter, token);
}

void conceal_contact(MessageEditor& editor, std::string_view contact, std::string_view token) {
  NameAddress address = parse_name_address(contact);
  std::string parameters;
  while (const auto parameter = consume_parameter(address.parameters)) {
    if (!is_any_ignoring_case(parameter->name, {"+sip.instance", "pub-gruu", "temp-gruu"})) {
      parameters += parameter->text;
    }
  }
  editor.replace_text(contact, {"<sip:anonymous@anonymous.invalid;", kTokenUriParameter, "=", token,
                                ">", parameters});
}

std::string get_target_token(const Uri& target) {
  return unescape_uri_text(
      find_uri_parameter(target, kTokenUriParameter).value_or(Parameter{}).value);
}

void direct_target_to_gateway(RouteSet& routes, std::string_view gateway) {
  const auto target = parse_token_target(routes.get_target());
  if (!target || !is_dialog_contact(target->uri)) return;
  routes.set_target(fmt::format("{}{}{};{}={}", target->scheme_and_user, gateway,
                                target->token_parameter, kTargetUriParameter,
                                escape_uri_text(target->location, "-_.:")));
}

void remove_target_token(RouteSet& routes) {
  const auto target = parse_token_target(routes.get_target());
  if (!target) return;
  const auto original = find_uri_parameter(target->uri, kTargetUriParameter);
  routes.set_target(std::string(target->scheme_and_user) +
                    (original ? unescape_uri_text(original->value) : target->location));
}

}  // namespace sigedge::sip
