#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "crypto/key_ring.h"
#include "protocol/identifiers.h"
#include "protocol/message_id.h"
#include "protocol/records/revocations.h"
#include "sip/gateway/trusted_headers.h"
#include "sip/tokens/tokens.h"
#include "sip/transaction/proxied_message.h"
#include "sip/transaction/recent_invites.h"

namespace sigedge::sip {

struct GatewayOptions {
  [[nodiscard]] NamedTransport get_named_transport() const {
    return {core_transport, core_uses_tls};
  }

  // HOST or HOST:PORT, as written in Via, Path and Record-Route. Must satisfy parse_host_port().
  std::string advertised_address;
  Transport core_transport = Transport::kTcp;
  bool core_uses_tls = false;  // Requires TCP.
  // The host of the asserted URI when a certificate's identity has none.
  std::string identity_domain = "sigedge.invalid";
  // Of a message as the core receives it. A core closes the connection at its own limit.
  std::size_t max_core_message_size = kMaxMessageSize;
  // The option tags that Proxy-Require may list in addition to "privacy".
  std::vector<std::string> proxy_require_options;
  // Headers such as Diversion that the core checks itself, so that they may name other users.
  std::vector<std::string> unverified_headers;
  // Adds Sigedge-Phone-Address to every request instead of only to REGISTER, so that the core knows
  // the address at the time of a call. Off, because a core that does not remove the header would
  // relay it to outside callees (journal/0133-phone-address.md).
  bool reports_address_in_all_requests = false;
};

// When a phone passed a message to its flow. All copies of the message have the same.
struct Submission {
  ClusterTime time;
  MessageId message_id;
};

// What the phone's proxy reports with a message.
struct FlowDetails {
  std::optional<SocketAddress> phone_address;  // The validated one.
  std::optional<ClusterTime> created_at;
  std::optional<std::uint32_t> certificate_tag;
  std::optional<Submission> submission;
  std::optional<TokenCells> cells;  // Absent if the deployment has only cell 0.
};

// A forwarded request goes to the configured core, and a forwarded response along `return_path`.
struct UplinkDecision : Decision {
  std::optional<ReturnPath> return_path;
  std::string next_hop;  // HOST:PORT of a forwarded request's first Route; empty if it has none.
  std::optional<CellId> core_cell;  // Whose pool has the node of a response or of a route set.

  [[nodiscard]] HostPort get_dialog_next_hop(const Message& request) const {
    if (const auto route = parse_host_port(next_hop)) return *route;
    return parse_uri(request.request_uri).value_or(Uri{}).host_port;
  }
};

struct DownlinkDecision : Decision {
  EndpointId endpoint;  // The destination of a forwarded message.
  // Set for a forwarded response to an INVITE.
  std::string invite_branch;
  std::uint32_t status_code = 0;
  ReturnPath return_path;  // Of a request, whether or not it is forwarded.
  RecipientCells cells;
};

// The core-facing half of the stateless proxy; docs/sip.md lists its rules.
class GatewayRules {
 public:
  GatewayRules(GatewayOptions options, std::shared_ptr<const KeyRing> key_ring,
               std::uint8_t worker_index = 0);

  void set_key_ring(std::shared_ptr<const KeyRing> key_ring) { key_ring_ = std::move(key_ring); }
  void set_revocations(std::shared_ptr<const Revocations> revocations) {
    revocations_ = std::move(revocations);
  }
  void set_cell(CellId cell) { cell_ = cell; }
  // Selects the response to the core's OPTIONS probes.
  void set_probe_status(Status status) { probe_status_ = status; }
  // Until this call, the core gets no REGISTER with kOwnerUpdateOption.
  void enable_owner_updates() { core_supports_owner_updates_ = true; }

  // Call it periodically.
  void advance_time(MonotonicTime now);

  // Only `received` is untrusted.
  [[nodiscard]] UplinkDecision route_uplink(const EndpointId& endpoint, std::string_view identity,
                                            const Message& received, const FlowDetails& flow);
  [[nodiscard]] UplinkDecision route_uplink(const EndpointId& endpoint, std::string_view identity,
                                            std::string_view text, const FlowDetails& flow = {}) {
    return route_uplink(endpoint, identity, parse_message(text), flow);
  }
  // Returns whether route_uplink() would report the phone's address in `text`.
  [[nodiscard]] bool needs_phone_address(std::string_view text) const;
  // The caller has checked that `source` belongs to the core.
  [[nodiscard]] DownlinkDecision route_downlink(const Peer& source, ProxiedMessage& proxied);
  [[nodiscard]] DownlinkDecision route_downlink(const Peer& source, const Frame& frame) {
    ProxiedMessage proxied(frame);
    return route_downlink(source, proxied);
  }

  // Returns the response, if any, to a message that route_downlink() forwarded.
  static std::optional<UplinkDecision> answer_undelivered_downlink(
      ByteView forwarded_message, Status status = kUnavailable, std::string_view header_lines = {});

 private:
  struct Recipient {
    std::string token;
    std::string routes;  // The concealed entries that follow the gateway's.
    TokenContent content;
    std::optional<Uri> binding_route;  // Set if the token is from a Path.
  };

  [[nodiscard]] std::optional<Decision> check_proxy_require(const ProxiedMessage& request) const;

  Digest select_endpoint_secret(const EndpointId& endpoint, const Message& request);
  UplinkDecision route_uplink_request(const EndpointId& endpoint, const FlowDetails& flow,
                                      ByteView endpoint_secret, ProxiedMessage& request) const;
  UplinkDecision route_uplink_response(const EndpointId& endpoint, const FlowDetails& flow,
                                       ProxiedMessage& response) const;
  // Removes the entries up to the first with a token, and returns its content. If `owner` is set,
  // only its tokens count.
  std::optional<TokenContent> consume_dialog_route(const std::optional<EndpointId>& owner,
                                                   RouteSet& routes) const;
  [[nodiscard]] std::optional<ReturnPath> authenticate_response(const EndpointId& endpoint,
                                                                const Message& response) const;

  DownlinkDecision route_downlink_request(const ReturnPath& return_path, ProxiedMessage& request);
  DownlinkDecision route_downlink_response(ProxiedMessage& response) const;
  void restore_concealed_headers(MessageEditor& response, const TokenContent& via_token) const;
  // Removes the tokens that select the phone from `routes`.
  std::optional<Recipient> consume_recipient(RouteSet& routes) const;
  // Returns the Via parameter that says how `request` addresses `recipient`, or nothing if it names
  // a dialog for which its private token was not issued.
  [[nodiscard]] std::optional<std::string> make_scope_parameter(const Recipient& recipient,
                                                                const Message& request) const;
  [[nodiscard]] std::string make_dialog_token(const Recipient& recipient) const;
  [[nodiscard]] bool is_advertised_address(const HostPort& host_port) const;

  GatewayOptions options_;
  std::shared_ptr<const KeyRing> key_ring_;
  std::shared_ptr<const Revocations> revocations_;  // May be null.
  // Which phone, with its home, got the core's INVITEs. Their CANCEL and ACK must repeat the Route
  // (RFC 3261 section 9.1), but OpenSIPS omits one that came from a Path.
  RecentInvites<std::pair<EndpointId, CellId>> invite_recipients_;
  RecentInvites<Digest> invite_secrets_;  // Of the phones' anonymous INVITEs.
  std::uint8_t worker_index_;
  CellId cell_{};
  std::string own_location_;  // The host, port and transport parameter of this gateway's URIs.
  Status probe_status_ = {200, "OK"};
  bool core_supports_owner_updates_ = false;
};

}  // namespace sigedge::sip
