#include "sip/gateway_rules.h"

#include <absl/strings/ascii.h>

#include "base/phone_uri.h"
#include "sip/tokens.h"

namespace sigedge::sip {
namespace {

constexpr Status kForbidden = {403, "Invalid Route Token"};

std::string_view get_via_token(const Message& message) {
  return get_parameter_value(message.top_via.parameters, kViaTokenParameter);
}

// Returns whether a header of `type` lists `token`, with any separator.
bool has_header_token(const Message& message, HeaderType type, std::string_view token) {
  for (const Header& header : message.headers) {
    if (header.type != type) continue;
    for (std::string_view list = header.value; !list.empty();) {
      if (is_equal_ignoring_case(consume_token(list), token)) return true;
      if (!list.empty()) list.remove_prefix(1);
    }
  }
  return false;
}

void append_escaped(std::string& output, std::string_view text, std::string_view safe_punctuation) {
  for (const char character : text) {
    if (absl::ascii_isalnum(character) ||
        safe_punctuation.find(character) != std::string_view::npos) {
      output += character;
    } else {
      output += fmt::format("%{:02X}", static_cast<std::uint8_t>(character));
    }
  }
}

}  // namespace

GatewayRules::GatewayRules(GatewayOptions options, std::shared_ptr<const KeyRing> key_ring,
                           std::uint8_t worker_index)
    : options_(std::move(options)), key_ring_(std::move(key_ring)), worker_index_(worker_index) {}

UplinkDecision GatewayRules::route_uplink(const EndpointId& endpoint, std::string_view identity,
                                          std::string_view text) const {
  ProxiedMessage message({FrameType::kMessage, text}, endpoint.bytes);
  if (auto rejection = message.validate_message()) return {std::move(*rejection)};

  MessageEditor& editor = message.get_editor();
  editor.remove_headers(HeaderType::kAssertedIdentity);
  editor.remove_headers(HeaderType::kPreferredIdentity);
  editor.remove_headers(HeaderType::kRemotePartyId);
  editor.prepend_header(HeaderType::kAssertedIdentity,
                        {"<", make_identity_uri(identity, options_.identity_domain), ">"});
  if (message.get_message().is_request()) return {route_uplink_request(endpoint, message)};
  return route_uplink_response(endpoint, message);
}

DownlinkDecision GatewayRules::route_downlink(const Peer& source, const Frame& frame) const {
  ProxiedMessage message(frame);
  if (auto rejection = message.validate_message()) return {std::move(*rejection)};

  // A phone is outside the trust domain (RFC 3325 section 7).
  if (has_header_token(message.get_message(), HeaderType::kPrivacy, "id")) {
    message.get_editor().remove_headers(HeaderType::kAssertedIdentity);
  }
  return message.get_message().is_request() ? route_downlink_request(source, message)
                                            : route_downlink_response(message);
}

std::optional<UplinkDecision> GatewayRules::answer_undelivered_downlink(
    ByteView forwarded_message) {
  const Message request = parse_message(to_string_view(forwarded_message));
  Bytes response = answer_undelivered_request(request, kUnavailable);
  if (response.empty()) return std::nullopt;
  return UplinkDecision{{Outcome::kForwarded, std::move(response)},
                        decode_return_token(get_via_token(request))};
}

Decision GatewayRules::route_uplink_request(const EndpointId& endpoint,
                                            ProxiedMessage& request) const {
  MessageEditor& editor = request.get_editor();
  if (const auto route = request.get_first_route()) {
    // The sender is authenticated, so a token that names it needs no verification.
    const bool has_own_token = decode_endpoint_token(route->user) == endpoint;
    if (has_own_token || is_advertised_address(route->host_port)) {
      if (!has_own_token && !route->user.empty()) {
        return request.answer_message(Outcome::kInvalidRoute, kForbidden);
      }
      editor.remove_first_element(HeaderType::kRoute);
    }
  }

  const std::string token = make_endpoint_token(*key_ring_, endpoint);
  if (request.get_message().method == "REGISTER") {
    // This is the first hop, so a Path from the phone could only name another endpoint's token.
    editor.remove_headers(HeaderType::kPath);
    editor.prepend_header(HeaderType::kPath,
                          {"<sip:", token, "@", options_.advertised_address,
                           get_transport_parameter(options_.core_transport), ";lr;ob>"});
    if (!has_header_token(request.get_message(), HeaderType::kSupported, "path")) {
      editor.prepend_header(HeaderType::kSupported, {"path"});
    }
  } else if (request.can_create_dialog()) {
    request.add_record_route(token, options_.advertised_address, options_.core_transport);
  }
  request.add_via(options_.core_transport, options_.advertised_address, token);
  return request.forward_message();
}

UplinkDecision GatewayRules::route_uplink_response(const EndpointId& endpoint,
                                                   ProxiedMessage& response) const {
  const auto core_via = response.remove_top_via();
  if (!core_via) return {{Outcome::kInvalidRoute}};
  const auto return_path = verify_return_token(*key_ring_, endpoint, core_via->branch,
                                               get_via_token(response.get_message()));
  if (!return_path) return {{Outcome::kInvalidRoute}};
  return {response.forward_message(), return_path};
}

DownlinkDecision GatewayRules::route_downlink_request(const Peer& source,
                                                      ProxiedMessage& request) const {
  const Message& message = request.get_message();
  const std::string_view token = request.get_first_route().value_or(Uri{}).user;
  const auto endpoint = verify_endpoint_token(*key_ring_, token);
  if (!endpoint) {
    const bool is_probe = message.method == "OPTIONS" && token.empty() &&
                          parse_uri(message.request_uri).value_or(Uri{}).user.empty();
    return {is_probe ? request.answer_message(Outcome::kLocal, probe_status_)
                     : request.answer_message(Outcome::kInvalidRoute, kForbidden)};
  }

  request.get_editor().remove_first_element(HeaderType::kRoute);
  if (request.can_create_dialog()) {
    request.add_record_route(token, options_.advertised_address, options_.core_transport);
  }
  if (find_parameter(message.top_via.parameters, "rport")) request.record_source(source.address);
  const ReturnPath return_path{source, message.top_via.sent_by.port, worker_index_};
  request.add_via(Transport::kUdp, options_.advertised_address,
                  make_return_token(*key_ring_, *endpoint, message.top_via.branch, return_path));
  return {request.forward_message(), *endpoint};
}

DownlinkDecision GatewayRules::route_downlink_response(ProxiedMessage& response) const {
  const Message& message = response.get_message();
  const auto endpoint = verify_endpoint_token(*key_ring_, get_via_token(message));
  if (!endpoint || !response.remove_top_via()) return {{Outcome::kInvalidRoute}};
  if (message.cseq_method != "INVITE") return {response.forward_message(), *endpoint};
  return {response.forward_message(), *endpoint, message.top_via.branch, message.status_code};
}

bool GatewayRules::is_advertised_address(const HostPort& host_port) const {
  return parse_host_port(options_.advertised_address) == host_port;
}

std::string make_identity_uri(std::string_view identity, std::string_view default_domain) {
  std::string uri;
  uri.reserve(identity.size() + default_domain.size() + sizeof("sip:@"));
  if (has_phone_uri_scheme(identity)) {
    append_escaped(uri, identity, "-_.!~*'()+%:@;=[]");
    return uri;
  }
  const std::size_t at_index = identity.rfind('@');
  const std::string_view suffix = identity.substr(at_index + 1);
  const bool has_host = at_index != std::string_view::npos && at_index > 0 && !suffix.empty() &&
                        parse_host_port(suffix).value_or(HostPort{}).host == suffix;
  uri += "sip:";
  append_escaped(uri, has_host ? identity.substr(0, at_index) : identity, "-_.!~*'()+");
  uri += '@';
  uri += has_host ? suffix : default_domain;
  return uri;
}

}  // namespace sigedge::sip
