#pragma once

#include <deque>
#include <string>
#include <vector>

#include "crypto/hash.h"
#include "sip/phone/private_calls.h"
#include "sip/transaction/proxied_message.h"
#include "sip/transaction/request_key.h"

namespace sigedge::sip {

struct AgentOptions {
  SocketAddress listen_address;
  // Unique to the device and stable across restarts; see contact_alias.h.
  SecretKey device_key;
  // Where a phone may be, in addition to loopback and the IP address of `listen_address`.
  std::vector<IpAddress> phone_ips;
  std::uint64_t process_id = 0;  // Random, so that it differs after a restart.
};

struct PhoneDecision : Decision {
  Peer phone;  // Where the phone receives: this message, or else the responses to it.
  // Also gets the retransmissions of a request, because only a response shows which of the two UDP
  // sockets is the phone's.
  std::optional<Peer> alternative_phone;
  Bytes alternative_message;  // Its Via has a parameter that identifies the responses.
};

// The phone-facing half of the stateless proxy; docs/sip.md lists its rules. It remembers only the
// phone's addresses and its latest anonymous calls, and routes correctly without either.
class AgentRules {
 public:
  explicit AgentRules(AgentOptions options);

  [[nodiscard]] bool is_phone_ip(const IpAddress& ip) const;

  // Requires is_phone_ip(source.address.ip).
  PhoneDecision route_uplink(const Peer& source, const Frame& frame);
  [[nodiscard]] PhoneDecision route_downlink(std::string_view text) const;

  // Requires is_phone_ip(source.address.ip). Any local program may send keepalives, so `source`
  // ranks below every socket that has sent a message to the core.
  void record_keepalive(const Peer& source);
  // Returns the latest accepted connection, unless a socket has sent a message. It is for a phone
  // whose Contact accepts no connection, such as the source port of a closed one.
  [[nodiscard]] std::optional<Peer> find_fallback_connection() const;
  void forget_socket(const Peer& phone);
  // Selects the response to a keepalive request that is addressed to the agent.
  void set_connected(bool is_connected) { is_connected_ = is_connected; }

 private:
  struct PhoneSocket {
    Peer peer;
    std::string contact_host;  // Of the latest Contact from `peer`; empty if it has sent none.
    std::uint16_t contact_port = 0;
    // It has sent only one OPTIONS outside a dialog, on UDP. It may be a tool that has exited.
    bool has_only_probed = true;
    std::optional<RequestKey> probe_key;
    std::string push_id;  // The latest pn-prid that it has registered (RFC 8599).
  };

  Decision route_uplink_request(const Peer& phone, ProxiedMessage& request);
  Decision forward_uplink(const Peer& phone, ProxiedMessage& proxied);
  // Moves or adds `peer` to the front of phone_sockets_.
  void remember_socket(const Peer& peer);
  void conceal_record_route(MessageEditor& response) const;
  [[nodiscard]] bool names_other_process(const Uri& own_uri) const;
  // Returns whether one of them is the Record-Route that an earlier process gave to a callee.
  bool remove_own_routes(RouteSet& routes) const;
  // Whether `response` may be a tool's, to a request that the phone has also received.
  [[nodiscard]] bool is_unconfirmed_response(const Peer& source, const Message& response) const;
  [[nodiscard]] bool has_socket(const Peer& peer) const;
  [[nodiscard]] bool is_own_uri(std::string_view text) const;
  [[nodiscard]] bool is_listen_address(const HostPort& host_port) const;

  PhoneDecision route_downlink_request(ProxiedMessage& request) const;
  PhoneDecision route_downlink_response(ProxiedMessage& response) const;
  [[nodiscard]] std::optional<Peer> find_response_destination(const Message& response) const;
  // For a message that matches no known socket. `named_peer` is the destination that it names.
  [[nodiscard]] std::optional<Peer> select_default_destination(
      const std::optional<Peer>& named_peer) const;
  // For a phone that has not sent since the agent started, or since its connection closed.
  [[nodiscard]] std::optional<Peer> select_silent_destination(
      const std::optional<Peer>& named_peer) const;

  AgentOptions options_;
  std::string sent_by_;
  std::string process_tag_;
  std::deque<PhoneSocket> phone_sockets_;  // The most recently used is first.
  std::deque<Peer> keepalive_sources_;     // The latest is first.
  PrivateCalls private_calls_;
  bool is_connected_ = false;
};

}  // namespace sigedge::sip
