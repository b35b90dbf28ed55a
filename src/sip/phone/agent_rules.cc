#include "sip/phone/agent_rules.h"

#include <algorithm>

#include "sip/gateway/dialog_contact.h"
#include "sip/message/privacy.h"
#include "sip/tokens/contact_alias.h"

namespace sigedge::sip {
namespace {

constexpr std::size_t kMaxPhoneSocketCount = 1024;
// In the agent's Record-Route toward the phone. It returns in the callee's requests.
constexpr std::string_view kProcessParameter = "process";
// In the agent's Via of a PhoneDecision::alternative_message.
constexpr std::string_view kAlternativeParameter = "alternative";
// Stands for the agent in an anonymous call, which its address would link to the phone's others.
constexpr std::string_view kAnonymousHost = "agent.invalid";

bool is_loopback(const IpAddress& ip) {
  return ip.is_ipv4() ? ip.bytes[12] == 127
                      : ip == IpAddress{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}};
}

std::optional<Peer> parse_peer(const HostPort& host_port, std::string_view transport) {
  const auto ip = parse_ip_address(host_port.host);
  if (!ip) return std::nullopt;
  return Peer{{*ip, host_port.port},
              is_equal_ignoring_case(transport, "tcp") ? Transport::kTcp : Transport::kUdp};
}

void replace_host_port(MessageEditor& editor, const Uri& uri, std::string_view host_port) {
  editor.replace_text({uri.host_port.host.data(), uri.parameters.data()}, {host_port});
}

std::vector<HostPort> get_contact_hosts(const Message& message) {
  std::vector<HostPort> hosts;
  for (const std::string_view contact : message.get_elements(HeaderType::kContact)) {
    if (const auto uri = parse_uri(parse_name_address(contact).uri)) {
      hosts.push_back(uri->host_port);
    }
  }
  return hosts;
}

std::string_view get_push_id(const Uri& uri) {
  return get_parameter_value(uri.parameters, "pn-prid");
}

// Returns whether the phone chose the host name and port of the target, and removes its label.
bool consume_target_proof(const SecretKey& device_key, ProxiedMessage& request) {
  std::string text(request.get_routes().get_target());
  const Uri target = parse_uri(text).value_or(Uri{});
  const auto label = find_uri_parameter(target, kDeviceUriParameter);
  if (!label ||
      !is_equal_ignoring_case(label->value, make_device_label(device_key, target.host_port))) {
    return find_parameter(request.get_message().top_via.parameters, kRegisteredViaParameter)
        .has_value();
  }
  return request.get_routes().set_target(
      text.erase(label->text.data() - text.data(), label->text.size()));
}

}  // namespace

AgentRules::AgentRules(AgentOptions options)
    : options_(std::move(options)),
      sent_by_(to_string(options_.listen_address)),
      process_tag_(fmt::format("{:016x}", options_.process_id)) {}

bool AgentRules::is_phone_ip(const IpAddress& ip) const {
  return is_loopback(ip) || ip == options_.listen_address.ip ||
         std::ranges::count(options_.phone_ips, ip) > 0;
}

PhoneDecision AgentRules::route_uplink(const Peer& source, const Frame& frame) {
  ProxiedMessage proxied(frame);
  const Message& message = proxied.get_message();
  const Peer phone =
      message.is_request() ? get_response_destination(source, message.top_via) : source;
  if (auto rejection = proxied.validate_message()) return {std::move(*rejection), phone};
  if (message.is_request()) return {route_uplink_request(phone, proxied), phone};
  if (!is_listen_address(message.top_via.sent_by) || !proxied.remove_top_via()) {
    return {{Outcome::kInvalidRoute}, phone};
  }
  if (is_unconfirmed_response(phone, message) &&
      (message.status_code == 100 || message.status_code >= 300)) {
    return {{Outcome::kLocal}, phone};
  }
  const std::string_view route =
      parse_name_address(message.get_value(HeaderType::kRecordRoute)).uri;
  if (private_calls_.record_sent_message(message) != nullptr || is_privacy_requested(message)) {
    add_identity_privacy(proxied.get_editor());
    conceal_record_route(proxied.get_editor());
  } else if (is_own_uri(route) && names_other_process(*parse_uri(route))) {
    add_presumed_privacy(proxied.get_editor());
    conceal_record_route(proxied.get_editor());
  }
  return {forward_uplink(phone, proxied), phone};
}

PhoneDecision AgentRules::route_downlink(std::string_view text) const {
  ProxiedMessage message({FrameType::kMessage, text});
  if (auto rejection = message.validate_message()) return {std::move(*rejection)};
  return message.get_message().is_request() ? route_downlink_request(message)
                                            : route_downlink_response(message);
}

void AgentRules::record_keepalive(const Peer& source) {
  std::erase(keepalive_sources_, source);
  if (keepalive_sources_.size() == kMaxPhoneSocketCount) keepalive_sources_.pop_back();
  keepalive_sources_.push_front(source);
}

std::optional<Peer> AgentRules::find_fallback_connection() const {
  const auto connection = std::ranges::find(keepalive_sources_, Transport::kTcp, &Peer::transport);
  if (!phone_sockets_.empty() || connection == keepalive_sources_.end()) return std::nullopt;
  return *connection;
}

void AgentRules::forget_socket(const Peer& phone) {
  std::erase_if(phone_sockets_, [&](const PhoneSocket& socket) { return socket.peer == phone; });
  std::erase(keepalive_sources_, phone);
}

Decision AgentRules::route_uplink_request(const Peer& phone, ProxiedMessage& request) {
  RouteSet& routes = request.get_routes();
  const bool predates_process = remove_own_routes(routes);
  const std::string_view method = request.get_message().method;
  if ((method == "OPTIONS" || method == "NOTIFY") && is_own_uri(routes.get_target())) {
    record_keepalive(phone);
    return request.answer_message(
        Outcome::kLocal, is_connected_ ? Status{200, "OK"} : Status{503, "Service Unavailable"});
  }
  PrivateCalls::Call* private_call = private_calls_.record_sent_message(request.get_message());
  if (private_call != nullptr) private_call->phone = phone;
  // Only the earlier process knew whether this callee requested privacy in its response.
  if (private_call != nullptr || predates_process) {
    add_identity_privacy(request.get_editor());
  } else {
    request.record_source(phone.address);
  }
  if (request.can_create_dialog()) {
    request.add_record_route({}, private_call != nullptr ? kAnonymousHost : sent_by_,
                             phone.transport);
  }
  return forward_uplink(phone, request);
}

Decision AgentRules::forward_uplink(const Peer& phone, ProxiedMessage& proxied) {
  const Message& message = proxied.get_message();
  // Only a request's Via shows whether a phone listens on the UDP port from which it sends.
  // A tool may accept an OPTIONS or a MESSAGE, but only a phone rings or answers a call.
  const bool is_listening = message.is_request() || phone.transport == Transport::kTcp ||
                            (has_socket(phone) && (message.cseq_method == "INVITE" ||
                                                   !is_unconfirmed_response(phone, message)));
  if (is_listening) {
    remember_socket(phone);
    if (PhoneSocket& socket = phone_sockets_.front(); socket.has_only_probed) {
      const RequestKey key = make_request_key(message, message.cseq_method);
      socket.has_only_probed = phone.transport == Transport::kUdp && message.method == "OPTIONS" &&
                               get_to_tag(message).empty() && socket.probe_key.value_or(key) == key;
      socket.probe_key = key;
    }
  }
  // The Contacts of a redirection or failure name other targets, not this phone.
  if (message.status_code < 300) {
    for (const HostPort& contact : get_contact_hosts(message)) {
      if (is_listening) {
        phone_sockets_.front().contact_host = contact.host;
        phone_sockets_.front().contact_port = contact.port;
      }
      if (const auto alias = make_host_alias(options_.device_key, contact)) {
        proxied.get_editor().replace_text(contact.host, {*alias});
      }
    }
  }
  if (message.method == "REGISTER") {
    for (const std::string_view contact : message.get_elements(HeaderType::kContact)) {
      const Uri uri = parse_uri(parse_name_address(contact).uri).value_or(Uri{});
      if (!get_push_id(uri).empty()) phone_sockets_.front().push_id = get_push_id(uri);
    }
  }
  const std::string_view dialog_contact = find_dialog_contact(message);
  const auto dialog_uri = parse_uri(parse_name_address(dialog_contact).uri);
  if (dialog_uri && has_host_name(dialog_uri->host_port)) {
    add_contact_parameter(proxied.get_editor(), dialog_contact, kDeviceUriParameter,
                          make_device_label(options_.device_key, dialog_uri->host_port));
  }
  return proxied.forward_message();
}

void AgentRules::remember_socket(const Peer& peer) {
  const auto socket = std::ranges::find(phone_sockets_, peer, &PhoneSocket::peer);
  if (socket != phone_sockets_.end()) {
    std::rotate(phone_sockets_.begin(), socket, socket + 1);
    return;
  }
  if (phone_sockets_.size() == kMaxPhoneSocketCount) phone_sockets_.pop_back();
  phone_sockets_.push_front({peer});
}

void AgentRules::conceal_record_route(MessageEditor& response) const {
  for (const std::string_view entry :
       response.get_message().get_elements(HeaderType::kRecordRoute)) {
    const std::string_view uri = parse_name_address(entry).uri;
    if (!is_own_uri(uri)) continue;
    const Uri own_uri = *parse_uri(uri);
    if (const auto process = find_uri_parameter(own_uri, kProcessParameter)) {
      response.remove_text(process->text);
    }
    return replace_host_port(response, own_uri, kAnonymousHost);
  }
}

bool AgentRules::names_other_process(const Uri& own_uri) const {
  const auto process = find_uri_parameter(own_uri, kProcessParameter);
  return process && !is_equal_ignoring_case(unescape_uri_text(process->value), process_tag_);
}

bool AgentRules::remove_own_routes(RouteSet& routes) const {
  bool predates_process = false;
  if (is_own_uri(routes.get_target())) {
    predates_process = names_other_process(*parse_uri(routes.get_target()));
    routes.restore_target();
  }
  // Some phones put their outbound proxy before a route set that already starts with it.
  std::size_t own_entry_count = 0;
  while (const auto route = routes.get_entry(own_entry_count)) {
    const auto maddr = find_uri_parameter(*route, "maddr");
    if (!is_listen_address({maddr ? maddr->value : route->host_port.host, route->host_port.port})) {
      break;
    }
    predates_process = predates_process || names_other_process(*route);
    ++own_entry_count;
  }
  routes.remove_first_entries(own_entry_count);
  return predates_process;
}

bool AgentRules::is_unconfirmed_response(const Peer& source, const Message& response) const {
  if (!find_parameter(response.top_via.parameters, kAlternativeParameter)) return false;
  const auto socket = std::ranges::find(phone_sockets_, source, &PhoneSocket::peer);
  return socket != phone_sockets_.end() && socket->has_only_probed;
}

bool AgentRules::has_socket(const Peer& peer) const {
  return std::ranges::find(phone_sockets_, peer, &PhoneSocket::peer) != phone_sockets_.end();
}

bool AgentRules::is_own_uri(std::string_view text) const {
  const auto uri = parse_uri(text);
  return uri && uri->user.empty() && is_listen_address(uri->host_port);
}

bool AgentRules::is_listen_address(const HostPort& host_port) const {
  if (is_equal_ignoring_case(host_port.host, kAnonymousHost)) return true;
  if (host_port.port != options_.listen_address.port) return false;
  if (is_equal_ignoring_case(host_port.host, "localhost")) return true;
  const auto ip = parse_ip_address(host_port.host);
  return ip && *ip == options_.listen_address.ip;
}

PhoneDecision AgentRules::route_downlink_request(ProxiedMessage& request) const {
  RouteSet& routes = request.get_routes();
  remove_own_routes(routes);
  const std::string received_target(routes.get_target());
  Uri target = parse_uri(received_target).value_or(Uri{});
  const auto original_host = restore_host_alias(options_.device_key, target.host_port);
  std::optional<Peer> contact_peer;
  if (original_host) {
    const std::string_view alias = target.host_port.host;
    routes.set_target(
        std::string(received_target)
            .replace(alias.data() - received_target.data(), alias.size(), *original_host));
    target.host_port.host = *original_host;
    const std::string host = *original_host == "localhost"
                                 ? std::string(parse_host_port(sent_by_)->host)
                                 : *original_host;
    contact_peer = parse_peer({host, target.host_port.port},
                              get_parameter_value(target.parameters, "transport"));
  } else if (consume_target_proof(options_.device_key, request)) {
    // Without an IP address, select_default_destination() uses only the port and the transport.
    contact_peer = parse_peer({"0.0.0.0", target.host_port.port},
                              get_parameter_value(target.parameters, "transport"));
    if (contact_peer && options_.phone_ips.size() == 1 && keepalive_sources_.empty()) {
      contact_peer->address.ip = options_.phone_ips.front();
    }
  }

  auto socket = std::ranges::find_if(phone_sockets_, [&](const PhoneSocket& candidate) {
    // An app can wake on a new port, and nothing shows that its previous UDP socket has closed.
    if (!candidate.push_id.empty() && candidate.push_id == get_push_id(target)) return true;
    return HostPort{candidate.contact_host, candidate.contact_port} == target.host_port;
  });
  if (socket == phone_sockets_.end()) {
    socket = std::ranges::find(phone_sockets_, false, &PhoneSocket::has_only_probed);
  }
  auto phone =
      socket != phone_sockets_.end() ? socket->peer : select_silent_destination(contact_peer);
  if (!phone && !phone_sockets_.empty()) phone = phone_sockets_.front().peer;
  if (!phone)
    return {request.answer_message(Outcome::kUnreachable, kUnavailable, kPhoneSilentHeader)};

  if (request.can_create_dialog()) {
    // The recipient of a NOTIFY has started the dialog itself.
    const std::string parameter = request.get_message().method == "NOTIFY"
                                      ? ""
                                      : fmt::format(";{}={}", kProcessParameter, process_tag_);
    request.add_record_route({}, sent_by_ + parameter, phone->transport);
  }
  request.add_via(phone->transport, sent_by_);
  PhoneDecision decision{request.forward_message(), *phone};
  // The sender of a single OPTIONS may also be a phone whose Contact has a translated port.
  if (decision.is_forwarded() && socket == phone_sockets_.end() && !phone_sockets_.empty() &&
      phone->transport == Transport::kUdp && phone != phone_sockets_.front().peer) {
    decision.alternative_phone = phone_sockets_.front().peer;
    const Message forwarded_request = parse_message(to_string_view(decision.message));
    MessageEditor editor(forwarded_request);
    editor.insert_after(forwarded_request.top_via.text, {";", kAlternativeParameter});
    decision.alternative_message = editor.apply_edits();
  }
  return decision;
}

PhoneDecision AgentRules::route_downlink_response(ProxiedMessage& response) const {
  const Message& message = response.get_message();
  const auto phone = find_response_destination(message);
  if (!phone) return {{Outcome::kUnreachable}};
  // An earlier entry is the callee's. It could have added that one to have it restored.
  if (const auto entries = message.get_elements(HeaderType::kRecordRoute); !entries.empty()) {
    const auto uri = parse_uri(parse_name_address(entries.back()).uri);
    if (uri && is_equal_ignoring_case(uri->host_port.host, kAnonymousHost)) {
      replace_host_port(response.get_editor(), *uri, sent_by_);
    }
  }
  if (message.cseq_method == "REGISTER") {
    for (const HostPort& contact : get_contact_hosts(message)) {
      if (const auto original_host = restore_host_alias(options_.device_key, contact)) {
        response.get_editor().replace_text(contact.host, {*original_host});
      }
    }
  }
  return {response.forward_message(), *phone};
}

std::optional<Peer> AgentRules::find_response_destination(const Message& response) const {
  const Via& via = response.top_via;
  const auto port = parse_decimal(get_parameter_value(via.parameters, "rport"));
  const auto source = parse_peer({get_parameter_value(via.parameters, "received"),
                                  static_cast<std::uint16_t>(port.value_or(via.sent_by.port))},
                                 via.transport);
  if (!source) {
    const PrivateCalls::Call* call = private_calls_.find_call(response);
    if (call != nullptr && has_socket(call->phone)) return call->phone;
    return select_default_destination(parse_peer(via.sent_by, via.transport));
  }
  // The transport in a Via is only the phone's claim.
  for (const Transport transport : {source->transport, Transport::kTcp, Transport::kUdp}) {
    const Peer peer{source->address, transport};
    if (has_socket(peer)) return peer;
  }
  if (source->transport == Transport::kUdp) return select_default_destination(source);
  // The source port of a closed connection accepts no new one (RFC 3261 section 18.2.2).
  return select_default_destination(Peer{{source->address.ip, via.sent_by.port}, Transport::kTcp});
}

std::optional<Peer> AgentRules::select_default_destination(
    const std::optional<Peer>& named_peer) const {
  if (!phone_sockets_.empty()) return phone_sockets_.front().peer;
  return select_silent_destination(named_peer);
}

std::optional<Peer> AgentRules::select_silent_destination(
    const std::optional<Peer>& named_peer) const {
  if (named_peer && is_phone_ip(named_peer->address.ip)) return named_peer;
  if (named_peer && named_peer->transport == Transport::kTcp) {
    if (const auto connection = find_fallback_connection()) return connection;
  }
  if (!keepalive_sources_.empty()) return keepalive_sources_.front();
  if (!named_peer || !options_.phone_ips.empty()) return std::nullopt;
  // The phone is on this machine, and names another of its addresses or that of a NAT.
  const Peer local_peer{{options_.listen_address.ip, named_peer->address.port},
                        named_peer->transport};
  return local_peer.address == options_.listen_address ? std::nullopt : std::optional(local_peer);
}

}  // namespace sigedge::sip
