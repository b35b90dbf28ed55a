#include "listener/client_rules.h"

#include <absl/strings/ascii.h>

#include "protocol/identity.h"
#include "protocol/listener_endpoint.h"
#include "sip/tokens/contact_alias.h"

namespace sigedge::listener {
namespace {

using sip::HeaderType;

// Parameters of the listener's entries, which return in the client's messages.
constexpr std::string_view kInstanceParameter = "edge-instance";
constexpr std::string_view kConnectionParameter = "edge-connection";

Digest hash_instance(std::string_view label, const Credential& credential,
                     const InstanceTag& instance) {
  return compute_sha256(
      {to_byte_view(label), credential.device_secret.get_bytes(), instance.bytes});
}

SecretKey derive_alias_key(const Credential& credential, const InstanceTag& instance) {
  return SecretKey(hash_instance("sigedge listener alias", credential, instance));
}

std::optional<InstanceTag> parse_instance(std::string_view parameters) {
  const auto bytes = decode_hex(sip::get_parameter_value(parameters, kInstanceParameter));
  if (!bytes || bytes->size() != InstanceTag::kSize) return std::nullopt;
  return InstanceTag{copy_prefix<InstanceTag::kSize>(*bytes)};
}

std::string format_connection_tag(const ClientAddresses& client) {
  return fmt::format("{:x}", client.connection_tag);
}

// Returns whether `uri` is from the listener's Record-Route.
bool read_own_uri(const ClientAddresses& client, const sip::Uri& uri, OwnEntries& entries) {
  const std::optional<InstanceTag> instance = parse_instance(uri.parameters);
  if (!instance) return false;
  const std::string_view tag = sip::get_parameter_value(uri.parameters, kConnectionParameter);
  entries = {instance,
             !tag.empty() && !sip::is_equal_ignoring_case(tag, format_connection_tag(client))};
  return true;
}

std::string make_record_route(const ClientAddresses& client, const InstanceTag& instance,
                              bool has_connection_tag) {
  std::string entry = fmt::format("<sip:{};transport={};lr;{}={}", client.own_address,
                                  client.transport == ClientTransport::kTls ? "tls" : "ws",
                                  kInstanceParameter, to_string(instance));
  if (has_connection_tag) {
    sip::append_parts(entry, {";", kConnectionParameter, "=", format_connection_tag(client)});
  }
  return entry + ">";
}

// Replaces each Contact host for which `convert_host` returns another.
void convert_contact_hosts(sip::ProxiedMessage& message, const SecretKey& alias_key,
                           auto convert_host) {
  for (const std::string_view contact : message.get_message().get_elements(HeaderType::kContact)) {
    const auto uri = sip::parse_uri(sip::parse_name_address(contact).uri);
    if (const auto host = uri ? convert_host(alias_key, uri->host_port) : std::nullopt) {
      message.get_editor().replace_text(uri->host_port.host, {*host});
    }
  }
}

void edit_downlink_request(const Credential& credential, const InstanceTag& instance,
                           const ClientAddresses& client, sip::ProxiedMessage& request) {
  const sip::Message& message = request.get_message();
  std::string target(request.get_routes().get_target());
  const sip::HostPort alias = sip::parse_uri(target).value_or(sip::Uri{}).host_port;
  if (const auto host = sip::restore_host_alias(derive_alias_key(credential, instance), alias)) {
    request.get_routes().set_target(
        target.replace(alias.host.data() - target.data(), alias.host.size(), *host));
  }
  if (request.can_create_dialog()) {
    // The recipient of a NOTIFY has started the dialog itself.
    request.get_editor().prepend_header(
        HeaderType::kRecordRoute,
        {make_record_route(client, instance, message.method != "NOTIFY")});
  }
  // The gateway's branch is the same in all copies of a request, and in its CANCEL.
  request.get_editor().prepend_header(
      HeaderType::kVia,
      {client.transport == ClientTransport::kTls ? "SIP/2.0/TLS " : "SIP/2.0/WSS ",
       client.own_address, ";branch=", message.top_via.branch, ".0;", kInstanceParameter, "=",
       to_string(instance)});
}

void edit_downlink_response(const Credential& credential, const InstanceTag& instance,
                            const ClientAddresses& client, sip::ProxiedMessage& response) {
  const sip::Message& message = response.get_message();
  response.record_source(client.source);
  if (message.cseq_method == "REGISTER") {
    return convert_contact_hosts(response, derive_alias_key(credential, instance),
                                 sip::restore_host_alias);
  }
  const auto last_header = std::find_if(
      message.headers.rbegin(), message.headers.rend(),
      [](const sip::Header& header) { return header.type == HeaderType::kRecordRoute; });
  if (last_header == message.headers.rend()) return;
  // Without a certificate or a ticket, a caller's next connection has another endpoint. The gateway
  // accepts its requests in the dialog only as private ones.
  response.get_editor().insert_after(
      last_header->line,
      {"Record-Route: ", make_record_route(client, instance, !credential.has_certificate()),
       sip::kCrlf});
}

}  // namespace

EndpointId make_client_endpoint(const Credential& credential, const InstanceTag& instance) {
  return make_listener_endpoint(credential.has_certificate() ? EndpointKind::kCertificateClient
                                                             : EndpointKind::kPasswordClient,
                                hash_instance("sigedge listener endpoint", credential, instance));
}

std::string get_address_of_record(const sip::Message& message, HeaderType type) {
  const auto uri = sip::parse_uri(sip::parse_name_address(message.get_value(type)).uri);
  if (!uri || uri->user.empty() || uri->user.find_first_of(":;") != std::string_view::npos) {
    return {};
  }
  return fmt::format("sip:{}@{}", uri->user,
                     absl::AsciiStrToLower(std::string(uri->host_port.host)));
}

bool has_credentials_of(const sip::Message& message, std::string_view address_of_record) {
  const sip::Header* const header = message.find_header("Proxy-Authorization");
  if (header == nullptr) return false;
  const std::string identity = canonicalize_identity(address_of_record);
  const auto has_parameter = [&](std::string_view name, std::string_view value) {
    return header->value.find(fmt::format("{}=\"{}\"", name, value)) != std::string_view::npos;
  };
  const std::size_t at_index = identity.rfind('@');
  return has_parameter("username", identity) ||
         (has_parameter("username", identity.substr(0, at_index)) &&
          has_parameter("realm", identity.substr(at_index + 1)));
}

InstanceTag derive_registered_instance(const Credential& credential, const sip::Message& request) {
  std::string name;
  for (const std::string_view contact : request.get_elements(HeaderType::kContact)) {
    const std::string_view parameters = sip::parse_name_address(contact).parameters;
    const std::string_view instance = sip::get_parameter_value(parameters, "+sip.instance");
    if (instance.empty()) continue;
    name = fmt::format("{}\n{}\n", instance, sip::get_parameter_value(parameters, "reg-id"));
    if (sip::get_parameter_value(parameters, "expires") != "0") break;
  }
  // The tabs of a browser share their session tickets.
  if (!credential.has_certificate()) name += get_address_of_record(request, HeaderType::kTo);
  if (name.empty()) return InstanceTag{};
  return InstanceTag{copy_prefix<InstanceTag::kSize>(compute_sha256({to_byte_view(name)}))};
}

Duration read_granted_lifetime(const sip::Message& response) {
  const sip::Header* const header = response.find_header("Expires");
  std::uint32_t seconds = header != nullptr ? sip::parse_decimal(header->value).value_or(0) : 0;
  for (const std::string_view contact : response.get_elements(HeaderType::kContact)) {
    const std::string_view parameters = sip::parse_name_address(contact).parameters;
    seconds = std::max(
        seconds, sip::parse_decimal(sip::get_parameter_value(parameters, "expires")).value_or(0));
  }
  return std::chrono::seconds(seconds);
}

OwnEntries remove_own_entries(const ClientAddresses& client, sip::ProxiedMessage& proxied) {
  const sip::Message& message = proxied.get_message();
  OwnEntries entries;
  if (!message.is_request()) {
    const auto record_route =
        sip::parse_uri(sip::parse_name_address(message.get_value(HeaderType::kRecordRoute)).uri);
    if (record_route && read_own_uri(client, *record_route, entries)) {
      proxied.get_editor().remove_first_element(HeaderType::kRecordRoute);
    }
    entries.instance =
        proxied.remove_top_via() ? parse_instance(message.top_via.parameters) : std::nullopt;
    return entries;
  }
  sip::RouteSet& routes = proxied.get_routes();
  const auto target = sip::parse_uri(routes.get_target());
  if (target && read_own_uri(client, *target, entries)) routes.restore_target();
  // The first entry may name the listener as the outbound proxy, by any name. The gateway's entry,
  // which follows the listener's, has a user part.
  std::size_t count = 0;
  while (const auto route = routes.get_entry(count)) {
    if (!read_own_uri(client, *route, entries) && (count != 0 || !route->user.empty())) break;
    ++count;
  }
  routes.remove_first_entries(count);
  return entries;
}

bool is_local_probe(const ClientAddresses& client, const sip::Message& request) {
  if (request.method != "OPTIONS" && request.method != "NOTIFY") return false;
  const auto target = sip::parse_uri(request.request_uri);
  return target && target->user.empty() &&
         target->host_port == sip::parse_host_port(client.own_address);
}

sip::Decision forward_uplink(const Credential& credential, const InstanceTag& instance,
                             sip::ProxiedMessage& message) {
  // The Contacts of a redirection or failure name other targets, not this client.
  if (message.get_message().status_code < 300) {
    convert_contact_hosts(message, derive_alias_key(credential, instance), sip::make_host_alias);
  }
  return message.forward_message();
}

sip::Decision forward_downlink(const Credential& credential, const InstanceTag& instance,
                               const ClientAddresses& client, sip::ProxiedMessage& message) {
  if (message.get_message().is_request()) {
    edit_downlink_request(credential, instance, client, message);
  } else {
    edit_downlink_response(credential, instance, client, message);
  }
  return message.forward_message();
}

}  // namespace sigedge::listener
