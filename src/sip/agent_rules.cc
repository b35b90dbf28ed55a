#include "sip/agent_rules.h"

#include <algorithm>

#include "sip/contact_alias.h"

namespace sigedge::sip {
namespace {

constexpr std::size_t kMaxPhoneSocketCount = 1024;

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

std::vector<HostPort> get_contact_hosts(const Message& message) {
  std::vector<HostPort> hosts;
  for (const std::string_view contact : message.get_elements(HeaderType::kContact)) {
    if (const auto uri = parse_uri(parse_name_address(contact).uri)) {
      hosts.push_back(uri->host_port);
    }
  }
  return hosts;
}

}  // namespace

AgentRules::AgentRules(AgentOptions options)
    : options_(std::move(options)), sent_by_(to_string(options_.listen_address)) {}

bool AgentRules::is_phone_ip(const IpAddress& ip) const {
  return is_loopback(ip) || ip == options_.listen_address.ip ||
         std::ranges::count(options_.phone_ips, ip) > 0;
}

Decision AgentRules::route_uplink(const Peer& source, const Frame& frame) {
  ProxiedMessage proxied(frame);
  if (auto rejection = proxied.validate_message()) return std::move(*rejection);
  const Message& message = proxied.get_message();

  if (message.is_request()) {
    proxied.record_source(source.address);
    remove_own_route(proxied);
    if (proxied.can_create_dialog()) proxied.add_record_route({}, sent_by_, source.transport);
  } else if (!is_listen_address(message.top_via.sent_by) || !proxied.remove_top_via()) {
    return {Outcome::kInvalidRoute};
  }
  remember_socket(source);
  // The Contacts of a redirection or failure name other targets, not this phone.
  if (message.status_code < 300) replace_contact_hosts(proxied);
  return proxied.forward_message();
}

PhoneDecision AgentRules::route_downlink(std::string_view text) const {
  ProxiedMessage message({FrameType::kMessage, text});
  if (auto rejection = message.validate_message()) return {std::move(*rejection)};
  return message.get_message().is_request() ? route_downlink_request(message)
                                            : route_downlink_response(message);
}

void AgentRules::handle_connection_close(const SocketAddress& address) {
  std::erase_if(phone_sockets_, [&](const PhoneSocket& socket) {
    return socket.peer == Peer{address, Transport::kTcp};
  });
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

void AgentRules::replace_contact_hosts(ProxiedMessage& message) {
  for (const HostPort& contact : get_contact_hosts(message.get_message())) {
    phone_sockets_.front().contact_host = contact.host;
    phone_sockets_.front().contact_port = contact.port;
    if (const auto alias = make_host_alias(options_.device_key, contact)) {
      message.get_editor().replace_text(contact.host, {*alias});
    }
  }
}

void AgentRules::remove_own_route(ProxiedMessage& request) const {
  const auto route = request.get_first_route();
  if (route && is_listen_address(route->host_port)) {
    request.get_editor().remove_first_element(HeaderType::kRoute);
  }
}

bool AgentRules::is_listen_address(const HostPort& host_port) const {
  if (host_port.port != options_.listen_address.port) return false;
  if (is_equal_ignoring_case(host_port.host, "localhost")) return true;
  const auto ip = parse_ip_address(host_port.host);
  return ip && *ip == options_.listen_address.ip;
}

PhoneDecision AgentRules::route_downlink_request(ProxiedMessage& request) const {
  Uri target = parse_uri(request.get_message().request_uri).value_or(Uri{});
  const auto original_host = restore_host_alias(options_.device_key, target.host_port);
  std::optional<Peer> contact_peer;
  if (original_host) {
    request.get_editor().replace_text(target.host_port.host, {*original_host});
    target.host_port.host = *original_host;
    contact_peer =
        parse_peer(target.host_port, get_parameter_value(target.parameters, "transport"));
  }

  const auto socket = std::ranges::find_if(phone_sockets_, [&](const PhoneSocket& candidate) {
    return HostPort{candidate.contact_host, candidate.contact_port} == target.host_port;
  });
  const auto phone =
      socket != phone_sockets_.end() ? socket->peer : select_default_destination(contact_peer);
  if (!phone) return {request.answer_message(Outcome::kUnreachable, kUnavailable)};

  remove_own_route(request);
  if (request.can_create_dialog()) request.add_record_route({}, sent_by_, phone->transport);
  request.add_via(phone->transport, sent_by_);
  return {request.forward_message(), *phone};
}

PhoneDecision AgentRules::route_downlink_response(ProxiedMessage& response) const {
  const Message& message = response.get_message();
  const auto phone = find_response_destination(message.top_via);
  if (!phone) return {{Outcome::kUnreachable}};
  if (message.cseq_method == "REGISTER") {
    for (const HostPort& contact : get_contact_hosts(message)) {
      if (const auto original_host = restore_host_alias(options_.device_key, contact)) {
        response.get_editor().replace_text(contact.host, {*original_host});
      }
    }
  }
  return {response.forward_message(), *phone};
}

std::optional<Peer> AgentRules::find_response_destination(const Via& via) const {
  const auto port = parse_decimal(get_parameter_value(via.parameters, "rport"));
  const auto source = parse_peer({get_parameter_value(via.parameters, "received"),
                                  static_cast<std::uint16_t>(port.value_or(via.sent_by.port))},
                                 via.transport);
  if (!source) return select_default_destination(std::nullopt);
  // The transport in a Via is only the phone's claim.
  for (const Transport transport : {source->transport, Transport::kTcp, Transport::kUdp}) {
    const Peer peer{source->address, transport};
    if (std::ranges::find(phone_sockets_, peer, &PhoneSocket::peer) != phone_sockets_.end()) {
      return peer;
    }
  }
  // The source port of a closed connection accepts no new one.
  return select_default_destination(source->transport == Transport::kUdp ? source : std::nullopt);
}

std::optional<Peer> AgentRules::select_default_destination(
    const std::optional<Peer>& named_peer) const {
  if (!phone_sockets_.empty()) return phone_sockets_.front().peer;
  // The phone has not sent since the agent started, or since its connection closed.
  return named_peer && is_phone_ip(named_peer->address.ip) ? named_peer : std::nullopt;
}

}  // namespace sigedge::sip
