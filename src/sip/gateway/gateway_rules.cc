#include "sip/gateway/gateway_rules.h"

#include <algorithm>

#include "protocol/identity.h"
#include "protocol/listener_endpoint.h"
#include "sip/gateway/binding_owner.h"
#include "sip/gateway/dialog_contact.h"
#include "sip/gateway/sender_editor.h"
#include "sip/message/phone_syntax.h"
#include "sip/message/privacy.h"
#include "sip/tokens/call_alias.h"
#include "sip/tokens/contact_alias.h"
#include "sip/transaction/transaction_messages.h"

namespace sigedge::sip {
namespace {

constexpr Status kForbidden = {403, "Invalid Route Token"};
constexpr Status kBadExtension = {420, "Bad Extension"};
constexpr Status kUnknownDialog = {481, "Call/Transaction Does Not Exist"};
// A parameter of the gateway's Via toward the phone, which returns in the phone's responses.
constexpr std::string_view kListTagParameter = "list";
// In that Via, it marks a request for a binding that a revoked flow has registered.
constexpr std::string_view kRevokedPathParameter = "revoked-path";
constexpr std::string_view kContactTagParameter = "ct";  // Of a Path.
// With a longer location, a Path with that parameter could exceed the size that cores store.
constexpr std::size_t kMaxTaggedLocationSize = 128;
constexpr Status kFlowFailed = {430, "Flow Failed"};
constexpr std::size_t kPrivateTokenIdLength = 16;
// How many Route entries may precede the gateway's own, and so the decryptions for one request.
constexpr std::size_t kMaxSkippedRouteCount = 3;

std::string_view get_via_token(const Message& message) {
  return get_parameter_value(message.top_via.parameters, kViaTokenParameter);
}

// Phones and cores may escape any character of a URI (RFC 3261 section 19.1.4).
std::string get_uri_token(const std::optional<Uri>& uri) {
  return uri ? unescape_uri_text(uri->user) : std::string();
}

// For a phone's message. The token may be any endpoint's.
std::optional<TokenContent> read_uri_token(const KeyRing& key_ring, const std::optional<Uri>& uri) {
  const std::string token = get_uri_token(uri);
  if (token.empty()) return std::nullopt;
  // The sender is authenticated, so a token that names it in the clear needs no verification.
  const auto content = decode_endpoint_token(token);
  return content ? content : verify_token(key_ring, token);
}

// Only a core that knows this header removes it, so it never has a private identity. The core
// compares `user-hash` with the user whose password it has checked. Its salt is the credentials,
// which name that user anyway to whoever gets them.
std::string make_registered_identity(const Message& message, std::string_view identity_uri) {
  constexpr std::string_view kAnonymousAddress = "<sip:anonymous@anonymous.invalid>";
  if (message.method == "REGISTER") return std::string(kAnonymousAddress);
  std::string value = is_privacy_requested(message) ? std::string(kAnonymousAddress)
                                                    : fmt::format("<{}>", identity_uri);
  if (const Header* credentials = message.find_header("Proxy-Authorization")) {
    value +=
        ";user-hash=" + encode_hex(compute_sha256({to_byte_view(fmt::format(
                            "{} {}", credentials->value, canonicalize_identity(identity_uri)))}));
  }
  return value;
}

// Lets a registrar order a device's requests, whatever order its nodes execute them in.
std::string make_submission_header(const Submission& submission) {
  const Duration time = submission.time.time_since_epoch();
  return fmt::format("Sigedge-Submission: {}.{:06}.{:x}.{}\r\n", time / 1s, (time % 1s).count(),
                     submission.message_id.sender_instance, submission.message_id.number);
}

// Covers the last Contact with a host name that `request` does not remove.
std::string make_contact_tag_parameter(const KeyRing& key_ring, const EndpointId& endpoint,
                                       const Message& request) {
  std::optional<HostPort> host_port;
  for (const std::string_view contact : request.get_elements(HeaderType::kContact)) {
    const NameAddress address = parse_name_address(contact);
    const auto uri = parse_uri(address.uri);
    if (uri && has_host_name(uri->host_port) &&
        get_parameter_value(address.parameters, "expires") != "0") {
      host_port = uri->host_port;
    }
  }
  if (!host_port) return "";
  return fmt::format(";{}={}", kContactTagParameter,
                     make_contact_tag(key_ring, endpoint, *host_port));
}

// Returns whether the target has a valid token of the endpoint that `route` names in the clear.
bool has_target_of_endpoint(const KeyRing& key_ring, const RouteSet& routes, const Uri& route) {
  const auto target =
      verify_token(key_ring, get_target_token(parse_uri(routes.get_target()).value_or(Uri{})));
  const auto owner = decode_endpoint_token(get_uri_token(route));
  // With a private token, the result would tell its holder whether a suspect owns it.
  return target && !target->is_private && owner && owner->endpoint == target->endpoint;
}

void replace_status_line(MessageEditor& editor, std::string_view line) {
  const std::string_view text = editor.get_message().text;
  editor.replace_text(text.substr(0, text.find(kCrlf)), {line});
}

void replace_misleading_status(MessageEditor& editor) {
  const Message& response = editor.get_message();
  // A core ends a dead phone's dialog only if its ping gets 408 or 481.
  if (response.status_code == kUnavailable.code && response.cseq_method == "OPTIONS" &&
      std::ranges::count(response.headers, kPhoneSilentHeader, &Header::line) > 0) {
    replace_status_line(editor, "SIP/2.0 408 Request Timeout");
  }
  // It takes 503 to mean that the gateway is unavailable to all (RFC 3261 section 16.7, step 6).
  if (response.status_code != 503) return;
  replace_status_line(editor, "SIP/2.0 500 Server Internal Error");
  for (const Header& header : response.headers) {
    if (is_equal_ignoring_case(header.name, "Retry-After")) editor.remove_text(header.line);
  }
}

// Any other reason would let the core send a push. It deletes the binding after 430, which
// therefore requires proof that the endpoint has no valid flow.
Bytes answer_request_for_revoked_path(const Message& request, Status status,
                                      std::string_view reason_header) {
  if (reason_header == make_reason_header(kFlowReturnedReason)) return {};
  if (status.code == kFlowFailed.code && reason_header != make_reason_header("no-flow")) {
    status = kUnavailable;
  }
  return answer_undelivered_request(request, status, make_reason_header("revoked"));
}

}  // namespace

GatewayRules::GatewayRules(GatewayOptions options, std::shared_ptr<const KeyRing> key_ring,
                           std::uint8_t worker_index)
    : options_(std::move(options)),
      key_ring_(std::move(key_ring)),
      worker_index_(worker_index),
      own_location_(options_.advertised_address +
                    std::string(get_transport_parameter(options_.get_named_transport()))) {}

void GatewayRules::advance_time(MonotonicTime now) {
  invite_recipients_.advance_time(now);
  invite_secrets_.advance_time(now);
}

UplinkDecision GatewayRules::route_uplink(const EndpointId& endpoint, std::string_view identity,
                                          const Message& received, const FlowDetails& flow) {
  ProxiedMessage proxied(received, endpoint.bytes);
  const Message& message = proxied.get_message();
  Digest endpoint_secret{};
  if (message.is_request() && has_anonymous_sender(message)) {
    // A callee who knows the endpoint from another call could otherwise recompute the branch.
    endpoint_secret = select_endpoint_secret(endpoint, message);
    proxied.set_sender_id(endpoint_secret);
  }
  const bool is_owner_update =
      message.method == "REGISTER" &&
      contains_ignoring_case(message.get_tokens(HeaderType::kProxyRequire), kOwnerUpdateOption);
  if (is_owner_update) proxied.reset_max_forwards();
  if (auto rejection = proxied.validate_message()) return {std::move(*rejection)};
  if (const std::string_view error = find_phone_syntax_error(message); !error.empty()) {
    return {proxied.answer_message(Outcome::kMalformed, {400, error})};
  }

  MessageEditor& editor = proxied.get_editor();
  const std::string identity_uri = make_identity_uri(identity, options_.identity_domain);
  remove_trusted_headers(editor, identity_uri, options_.unverified_headers);
  const bool has_certificate = get_endpoint_kind(endpoint) != EndpointKind::kPasswordClient;
  if (has_certificate) {
    editor.add_header(HeaderType::kAssertedIdentity, {"<", identity_uri, ">"});
  } else {
    editor.add_header(HeaderType::kRegisteredIdentity,
                      {make_registered_identity(message, identity_uri)});
  }
  if (flow.phone_address && needs_phone_address(received.text)) {
    editor.add_header(HeaderType::kPhoneAddress, {to_string(*flow.phone_address)});
  }
  if (message.method == "REGISTER") {
    // Requests for such a binding would reach another phone, even after this one is revoked.
    if (has_contact_token(message)) {
      return {proxied.answer_message(Outcome::kInvalidRoute, {403, "Contact Has A Token"})};
    }
    // A guest registers the same Path as at its home.
    const CellId home = flow.cells.value_or(TokenCells{}).home;
    const std::string uri = fmt::format(
        "sip:{}@{}{}", make_endpoint_token(*key_ring_, endpoint, {home, home}), own_location_,
        own_location_.size() <= kMaxTaggedLocationSize
            ? make_contact_tag_parameter(*key_ring_, endpoint, message)
            : "");
    editor.add_header(HeaderType::kPath,
                      {make_path(uri, has_certificate ? BindingOwner{identity, flow.created_at,
                                                                     flow.certificate_tag}
                                                      : BindingOwner{})});
    if (is_owner_update) {
      if (!core_supports_owner_updates_ || !has_certificate) {
        return {proxied.answer_message(Outcome::kLocal, kBadExtension,
                                       fmt::format("Unsupported: {}\r\n", kOwnerUpdateOption))};
      }
      static const Revocations kNoRevocations;
      const Revocations& revocations = revocations_ ? *revocations_ : kNoRevocations;
      // The binding may be from before the identity's restoration.
      if (!flow.created_at ||
          revocations.is_revoked(identity, *flow.created_at - kMaxUpdatedBindingLifetime)) {
        return {proxied.answer_message(Outcome::kLocal, {403, "Binding May Be Revoked"})};
      }
      editor.insert_after(message.find_header(HeaderType::kCSeq)->line,
                          {make_revoked_certificates_header(identity, revocations)});
    }
    if (flow.submission) {
      editor.insert_after(message.find_header(HeaderType::kCSeq)->line,
                          {make_submission_header(*flow.submission)});
    }
    if (!contains_ignoring_case(message.get_tokens(HeaderType::kSupported), "path")) {
      editor.prepend_header(HeaderType::kSupported, {"path"});
    }
  }
  return message.is_request() ? route_uplink_request(endpoint, flow, endpoint_secret, proxied)
                              : route_uplink_response(endpoint, flow, proxied);
}

// CANCEL and ACK need their INVITE's branch and Call-ID, also if a key has been removed since.
Digest GatewayRules::select_endpoint_secret(const EndpointId& endpoint, const Message& request) {
  if (const auto secret = invite_secrets_.find_value(request, endpoint)) return *secret;
  const Digest secret = derive_endpoint_secret(*key_ring_, endpoint);
  if (request.method == "INVITE") invite_secrets_.add_invite(request, secret, endpoint);
  return secret;
}

bool GatewayRules::needs_phone_address(std::string_view text) const {
  text = trim_whitespace(text);
  const std::string_view method = consume_token(text);
  const bool is_request = text.starts_with(' ');
  return is_request && (options_.reports_address_in_all_requests || method == "REGISTER");
}

DownlinkDecision GatewayRules::route_downlink(const Peer& source, ProxiedMessage& proxied) {
  const Message& message = proxied.get_message();
  const ReturnPath return_path{get_response_destination(source, message.top_via),
                               message.top_via.sent_by.port, worker_index_, cell_};
  DownlinkDecision decision;
  if (auto rejection = proxied.validate_message()) {
    decision = {std::move(*rejection)};
  } else {
    // A phone is outside the trust domain (RFC 3325 section 7).
    MessageEditor& editor = proxied.get_editor();
    editor.remove_headers(HeaderType::kPhoneAddress);
    editor.remove_headers(HeaderType::kRegisteredIdentity);
    if (is_privacy_requested(message)) {
      editor.remove_headers(HeaderType::kAssertedIdentity);
      editor.remove_headers(HeaderType::kPreferredIdentity);
      editor.remove_headers(HeaderType::kRemotePartyId);
    }
    decision = message.is_request() ? route_downlink_request(return_path, proxied)
                                    : route_downlink_response(proxied);
  }
  decision.return_path = return_path;
  return decision;
}

std::optional<UplinkDecision> GatewayRules::answer_undelivered_downlink(
    ByteView forwarded_message, Status status, std::string_view header_lines) {
  const Message request = parse_message(to_string_view(forwarded_message));
  Bytes response = find_parameter(request.top_via.parameters, kRevokedPathParameter)
                       ? answer_request_for_revoked_path(request, status, header_lines)
                       : answer_undelivered_request(request, status, header_lines);
  if (response.empty()) return std::nullopt;
  if (find_parameter(request.top_via.parameters, kPrivateParameter)) {
    const Message message = parse_message(to_string_view(response));
    MessageEditor editor(message);
    if (const auto call_id = find_core_call_id(message)) translate_for_core(editor, *call_id);
    response = editor.apply_edits();
  }
  return UplinkDecision{{Outcome::kForwarded, std::move(response)},
                        decode_return_token(get_via_token(request))};
}

// RFC 3261 section 16.3, step 5.
std::optional<Decision> GatewayRules::check_proxy_require(const ProxiedMessage& request) const {
  const Message& message = request.get_message();
  if (message.method == "ACK" || message.method == "CANCEL") return std::nullopt;
  std::string unsupported_options;
  for (const std::string_view option : message.get_tokens(HeaderType::kProxyRequire)) {
    if (!is_equal_ignoring_case(option, "privacy") &&
        (message.method != "REGISTER" || option != kOwnerUpdateOption) &&
        !contains_ignoring_case(options_.proxy_require_options, option)) {
      append_parts(unsupported_options, {unsupported_options.empty() ? "" : ",", option});
    }
  }
  if (unsupported_options.empty()) return std::nullopt;
  return request.answer_message(Outcome::kUnsupported, kBadExtension,
                                fmt::format("Unsupported: {}\r\n", unsupported_options));
}

UplinkDecision GatewayRules::route_uplink_request(const EndpointId& endpoint,
                                                  const FlowDetails& flow, ByteView endpoint_secret,
                                                  ProxiedMessage& request) const {
  if (auto rejection = check_proxy_require(request)) return {std::move(*rejection)};
  RouteSet& routes = request.get_routes();
  const Message& message = request.get_message();
  const bool requests_privacy = is_privacy_requested(message) || find_core_call_id(message);
  // A subscription can outlast the key of its route set. After 481, the phone starts a new one.
  const std::string route_token = message.method == "SUBSCRIBE" && is_in_dialog(message)
                                      ? get_uri_token(routes.get_entry(0))
                                      : "";
  const bool has_expired_route = !route_token.empty() && decode_endpoint_token(route_token) &&
                                 !verify_token(*key_ring_, route_token);
  // The callee writes an anonymous caller's route set. If the token's owner mattered, it could
  // insert a suspect's token, and see whether the ACK arrives.
  const auto dialog =
      consume_dialog_route(requests_privacy ? std::nullopt : std::optional(endpoint), routes);
  if (dialog && has_expired_route)
    return {request.answer_message(Outcome::kInvalidRoute, kUnknownDialog)};
  if (!dialog) {
    const auto route = routes.get_entry(0);
    if (route && is_advertised_address(route->host_port)) {
      if (!route->user.empty()) return {request.answer_message(Outcome::kInvalidRoute, kForbidden)};
      routes.remove_first_entries(1);
    }
    direct_target_to_gateway(routes, own_location_);
  }
  std::string next_hop;
  if (const auto route = routes.get_entry(0)) {
    append_parts(next_hop, {route->host_port.host, ":", std::to_string(route->host_port.port)});
  }

  const bool is_private = requests_privacy || (dialog && dialog->is_private);
  SenderEditor sender(*key_ring_, endpoint, flow.cells, request.get_editor(), is_private,
                      endpoint_secret);
  sender.edit_headers();
  translate_references_for_core(request.get_editor());
  if (request.can_create_dialog()) {
    request.add_record_route(sender.conceal_request_routes(), options_.advertised_address,
                             options_.get_named_transport());
  }
  // Gateways share the advertised address, so only the source port identifies this one.
  const bool needs_rport = options_.core_transport == Transport::kUdp;
  request.add_via(options_.get_named_transport(), options_.advertised_address,
                  {needs_rport ? ";rport;" : ";", kViaTokenParameter, "=", sender.conceal_vias()});
  return {request.forward_message(options_.max_core_message_size), std::nullopt,
          std::move(next_hop), dialog ? std::optional(dialog->get_cells().origin) : std::nullopt};
}

UplinkDecision GatewayRules::route_uplink_response(const EndpointId& endpoint,
                                                   const FlowDetails& flow,
                                                   ProxiedMessage& response) const {
  const Message& message = response.get_message();
  const auto return_path =
      response.remove_top_via() ? authenticate_response(endpoint, message) : std::nullopt;
  if (!return_path) return {{Outcome::kInvalidRoute}};

  MessageEditor& editor = response.get_editor();
  replace_misleading_status(editor);
  // The core sends OPTIONS to learn whether a binding may get a push.
  if (message.cseq_method == "OPTIONS" &&
      find_parameter(message.top_via.parameters, kRevokedPathParameter)) {
    editor.insert_after(message.find_header(HeaderType::kCSeq)->line,
                        {make_reason_header("revoked")});
  }
  const bool is_private = is_private_response(message);
  SenderEditor sender(*key_ring_, endpoint, flow.cells, editor, is_private);
  sender.edit_headers();
  if (is_private) {
    // A callee's Record-Route has the token of its registration (RFC 3261 section 16.7, step 8).
    // This gateway's entry is the first with a token. As in a request, its owner must not matter.
    const auto entries = message.get_elements(HeaderType::kRecordRoute, kMaxSkippedRouteCount + 1);
    const auto* own_entry = std::ranges::find_if(entries, [this](std::string_view entry) {
      return read_uri_token(*key_ring_, parse_uri(parse_name_address(entry).uri)).has_value();
    });
    if (own_entry != entries.end()) sender.conceal_response_routes(own_entry - entries.begin());
  }
  Decision decision = response.forward_message(options_.max_core_message_size);
  return {std::move(decision), return_path, {}, return_path->cell};
}

std::optional<TokenContent> GatewayRules::consume_dialog_route(
    const std::optional<EndpointId>& owner, RouteSet& routes) const {
  const auto find_token = [&](const std::optional<Uri>& uri) {
    auto content = read_uri_token(*key_ring_, uri);
    if (content && owner && content->endpoint != owner) content.reset();
    return content;
  };
  auto content = find_token(parse_uri(routes.get_target()));
  if (content && routes.restore_target()) return content;
  // Earlier entries are on the phone's side, such as a host name for the agent.
  for (std::size_t index = 0; index <= kMaxSkippedRouteCount; ++index) {
    content = find_token(routes.get_entry(index));
    if (!content) continue;
    routes.remove_first_entries(index + 1);
    break;
  }
  return content;
}

std::optional<ReturnPath> GatewayRules::authenticate_response(const EndpointId& endpoint,
                                                              const Message& response) const {
  const auto vias = response.get_elements(HeaderType::kVia);
  const auto alias = is_private_response(response) ? find_core_call_id(response) : std::nullopt;
  const RequestBinding request{endpoint, std::span(vias).subspan(1),
                               alias ? *alias : response.get_value(HeaderType::kCallId),
                               response.cseq_number};
  return verify_return_token(*key_ring_, request, get_via_token(response),
                             get_parameter_value(response.top_via.parameters, kListTagParameter));
}

DownlinkDecision GatewayRules::route_downlink_request(const ReturnPath& return_path,
                                                      ProxiedMessage& request) {
  if (auto rejection = check_proxy_require(request)) return {std::move(*rejection)};
  const Message& message = request.get_message();
  auto recipient = consume_recipient(request.get_routes());
  if (!recipient && (message.method == "CANCEL" || message.method == "ACK")) {
    if (const auto entry = invite_recipients_.find_value(message)) {
      recipient = Recipient{.content = {.endpoint = entry->first, .cells = {{entry->second}}}};
    }
  }
  if (!recipient) {
    const bool is_probe = message.method == "OPTIONS" &&
                          get_uri_token(request.get_routes().get_entry(0)).empty() &&
                          get_uri_token(parse_uri(message.request_uri)).empty();
    return {is_probe ? request.answer_message(Outcome::kLocal, probe_status_)
                     : request.answer_message(Outcome::kInvalidRoute, kForbidden)};
  }
  std::optional<std::string> scope_parameter = make_scope_parameter(*recipient, message);
  if (!scope_parameter) return {request.answer_message(Outcome::kInvalidRoute, kUnknownDialog)};
  const CellId home = recipient->content.get_cells().home;
  if (recipient->binding_route) {
    if (revocations_ && has_blocked_owner(*recipient->binding_route, *revocations_)) {
      return {request.answer_message(Outcome::kUnreachable, kFlowFailed,
                                     make_reason_header("revoked"))};
    }
    // The device may have restarted with a new certificate. Only a valid flow gets the request.
    if (revocations_ && has_revoked_owner(*recipient->binding_route, *revocations_)) {
      append_parts(*scope_parameter, {";", kRevokedPathParameter});
    }
    const auto target = parse_uri(request.get_routes().get_target());
    if (target && verify_contact_tag(*key_ring_, recipient->content.endpoint, target->host_port,
                                     get_parameter_value(recipient->binding_route->parameters,
                                                         kContactTagParameter))) {
      append_parts(*scope_parameter, {";", kRegisteredViaParameter});
    }
    if (message.method == "INVITE")
      invite_recipients_.add_invite(message, {recipient->content.endpoint, home});
  }

  if (!recipient->content.call_id.empty()) {
    translate_for_phone(request.get_editor(), recipient->content,
                        get_parameter_value(*scope_parameter, kPrivateParameter).empty());
    request.get_routes().append_entries(recipient->routes);
  }
  if (request.can_create_dialog()) {
    request.add_record_route(make_dialog_token(*recipient), options_.advertised_address,
                             options_.get_named_transport());
  }
  if (find_parameter(message.top_via.parameters, "rport")) {
    request.record_source(return_path.source.address);
  }
  const EndpointId& endpoint = recipient->content.endpoint;
  const auto vias = request.get_vias();
  const ReturnToken token = make_return_token(
      *key_ring_, {endpoint, vias, message.get_value(HeaderType::kCallId), message.cseq_number},
      return_path);
  request.add_via(Transport::kUdp, options_.advertised_address,
                  {*scope_parameter, ";", kViaTokenParameter, "=", token.token, ";",
                   kListTagParameter, "=", token.list_tag});
  DownlinkDecision decision{request.forward_message(), endpoint};
  decision.cells = {home, std::nullopt, !recipient->binding_route && is_in_dialog(message)};
  return decision;
}

DownlinkDecision GatewayRules::route_downlink_response(ProxiedMessage& response) const {
  const Message& message = response.get_message();
  const auto content = verify_token(*key_ring_, get_via_token(message));
  if (!content || (!response.remove_top_via() && content->vias.empty())) {
    return {{Outcome::kInvalidRoute}};
  }
  if (!content->vias.empty()) restore_concealed_headers(response.get_editor(), *content);
  DownlinkDecision decision{response.forward_message(), content->endpoint};
  decision.cells = {content->get_cells().home, content->get_cells().origin, /*is_in_dialog=*/true};
  if (message.cseq_method == "INVITE") {
    decision.invite_branch = message.top_via.branch;
    decision.status_code = message.status_code;
  }
  return decision;
}

void GatewayRules::restore_concealed_headers(MessageEditor& response,
                                             const TokenContent& via_token) const {
  response.prepend_header(HeaderType::kVia, {via_token.vias});
  translate_for_phone(response, via_token, /*is_in_token_dialog=*/true);
  const auto entries = response.get_message().get_elements(HeaderType::kRecordRoute);
  if (entries.empty()) return;
  const auto route_token =
      verify_token(*key_ring_, get_uri_token(parse_uri(parse_name_address(entries.back()).uri)));
  if (route_token && route_token->has_same_call(via_token) && !route_token->routes.empty()) {
    response.insert_after(entries.back(), {", ", route_token->routes});
  }
}

std::optional<GatewayRules::Recipient> GatewayRules::consume_recipient(RouteSet& routes) const {
  const auto verify_recipient = [this](std::string token) -> std::optional<Recipient> {
    auto content = verify_token(*key_ring_, token);
    if (!content) return std::nullopt;
    return Recipient{std::move(token), content->routes, *std::move(content)};
  };
  auto route = routes.get_entry(0);
  if (route && route->user.empty() && is_advertised_address(route->host_port)) {
    routes.remove_first_entries(1);
    route = routes.get_entry(0);
  }
  auto recipient = verify_recipient(get_uri_token(route));
  if (recipient) {
    routes.remove_first_entries(1);
    if (is_binding_route(*route) && !recipient->content.is_private) {
      // The phone wrote this target, so a token in it selects nothing.
      recipient->binding_route = route;
      return recipient;
    }
  } else if (route && !is_binding_route(*route) &&
             has_target_of_endpoint(*key_ring_, routes, *route)) {
    // The key of a dialog's route set has been removed, but the phone has refreshed its Contact.
    routes.remove_first_entries(1);
  } else {
    // A strict router puts the gateway's Record-Route URI in the request line.
    recipient = verify_recipient(get_uri_token(parse_uri(routes.get_target())));
    const bool has_forged_route = !recipient && route && !route->user.empty();
    if (has_forged_route || (recipient && !routes.restore_target())) return std::nullopt;
  }

  std::string contact_token = get_target_token(parse_uri(routes.get_target()).value_or(Uri{}));
  if (contact_token.empty()) return recipient;
  auto contact_owner = verify_recipient(std::move(contact_token));
  // Whatever the Route names, only its owner may receive a concealed Contact.
  if (contact_owner && routes.set_target(contact_owner->content.contact_uri)) {
    if (recipient && recipient->content.has_same_call(contact_owner->content)) {
      contact_owner->routes = recipient->routes;
    }
    return contact_owner;
  }
  remove_target_token(routes);
  return recipient ? recipient : contact_owner;
}

// The phone's response would show the holder of a private token whether it has another dialog.
std::optional<std::string> GatewayRules::make_scope_parameter(const Recipient& recipient,
                                                              const Message& request) const {
  const std::string_view to_tag = get_to_tag(request);
  if (!recipient.content.is_private) {
    if (to_tag.empty()) return fmt::format(";{}", kPublicParameter);
    return fmt::format(";{}={}", kPublicParameter, kPublicDialogValue);
  }
  const auto is_own_dialog = [&](const DialogReference& dialog) {
    return is_token_of_dialog(*key_ring_, recipient.token, recipient.content, dialog);
  };
  if (!std::ranges::all_of(list_dialog_references(request), is_own_dialog)) return std::nullopt;
  if (!to_tag.empty()) {
    if (is_own_dialog({request.get_value(HeaderType::kCallId), to_tag})) {
      return fmt::format(";{}", kPrivateParameter);
    }
    // The ACK of a failure has a To tag, but the token of its INVITE.
    if (request.method != "ACK") return std::nullopt;
  }
  return fmt::format(";{}={}", kPrivateParameter, recipient.token.substr(0, kPrivateTokenIdLength));
}

// The phone's requests in the dialog return to this cell's pool. Only its own dialog's messages can
// make a private token.
std::string GatewayRules::make_dialog_token(const Recipient& recipient) const {
  const TokenCells cells = recipient.content.get_cells();
  if (recipient.content.is_private || cells.origin == cell_) return recipient.token;
  return make_endpoint_token(*key_ring_, recipient.content.endpoint, {cells.home, cell_});
}

bool GatewayRules::is_advertised_address(const HostPort& host_port) const {
  return parse_host_port(options_.advertised_address) == host_port;
}

}  // namespace sigedge::sip
