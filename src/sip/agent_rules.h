#pragma once

#include <deque>
#include <string>
#include <vector>

#include "crypto/hash.h"
#include "sip/proxied_message.h"

namespace sigedge::sip {

struct AgentOptions {
  SocketAddress listen_address;
  // Unique to the device and stable across restarts; see contact_alias.h.
  SecretKey device_key;
  // Where a phone may be, in addition to loopback and the IP address of `listen_address`.
  std::vector<IpAddress> phone_ips;
};

struct PhoneDecision : Decision {
  Peer phone;  // The destination of a forwarded message.
};

// The phone-facing half of the stateless proxy; docs/sip.md lists its rules. Its only state is a
// cache of the addresses from which the phone has sent.
class AgentRules {
 public:
  explicit AgentRules(AgentOptions options);

  [[nodiscard]] bool is_phone_ip(const IpAddress& ip) const;

  // Requires is_phone_ip(source.address.ip).
  Decision route_uplink(const Peer& source, const Frame& frame);
  [[nodiscard]] PhoneDecision route_downlink(std::string_view text) const;

  void handle_connection_close(const SocketAddress& address);

 private:
  struct PhoneSocket {
    Peer peer;
    std::string contact_host;  // Of the latest Contact from `peer`; empty if it has sent none.
    std::uint16_t contact_port = 0;
  };

  // Moves or adds `peer` to the front of phone_sockets_.
  void remember_socket(const Peer& peer);
  void replace_contact_hosts(ProxiedMessage& message);
  void remove_own_route(ProxiedMessage& request) const;
  [[nodiscard]] bool is_listen_address(const HostPort& host_port) const;

  PhoneDecision route_downlink_request(ProxiedMessage& request) const;
  PhoneDecision route_downlink_response(ProxiedMessage& response) const;
  [[nodiscard]] std::optional<Peer> find_response_destination(const Via& via) const;
  // For a message that matches no known socket. `named_peer` is the destination that it names.
  [[nodiscard]] std::optional<Peer> select_default_destination(
      const std::optional<Peer>& named_peer) const;

  AgentOptions options_;
  std::string sent_by_;
  std::deque<PhoneSocket> phone_sockets_;  // The most recently used is first.
};

}  // namespace sigedge::sip
