#pragma once

#include <memory>
#include <string>

#include "crypto/key_ring.h"
#include "protocol/identifiers.h"
#include "sip/proxied_message.h"

namespace sigedge::sip {

struct GatewayOptions {
  // HOST or HOST:PORT, as written in Via, Path and Record-Route. Must satisfy parse_host_port().
  std::string advertised_address;
  Transport core_transport = Transport::kTcp;
  // The host of the asserted URI when a certificate's identity has none.
  std::string identity_domain = "sigedge.invalid";
};

// A forwarded request goes to the configured core, and a forwarded response along `return_path`.
struct UplinkDecision : Decision {
  std::optional<ReturnPath> return_path;
};

struct DownlinkDecision : Decision {
  EndpointId endpoint;  // The destination of a forwarded message.
  // Set for a forwarded response to an INVITE. The branch is a view into the input.
  std::string_view invite_branch;
  std::uint32_t status_code = 0;
};

// The core-facing half of the stateless proxy; docs/sip.md lists its rules.
class GatewayRules {
 public:
  GatewayRules(GatewayOptions options, std::shared_ptr<const KeyRing> key_ring,
               std::uint8_t worker_index = 0);

  void set_key_ring(std::shared_ptr<const KeyRing> key_ring) { key_ring_ = std::move(key_ring); }
  // Makes OPTIONS probes fail, so that the core selects another gateway.
  void start_drain() { probe_status_ = {503, "Service Unavailable"}; }

  // `endpoint` and `identity` are authenticated. `text` is untrusted.
  [[nodiscard]] UplinkDecision route_uplink(const EndpointId& endpoint, std::string_view identity,
                                            std::string_view text) const;
  // The caller has checked that `source` belongs to the core.
  [[nodiscard]] DownlinkDecision route_downlink(const Peer& source, const Frame& frame) const;

  // Returns the 480 response, if any, to a message that route_downlink() forwarded.
  static std::optional<UplinkDecision> answer_undelivered_downlink(ByteView forwarded_message);

 private:
  Decision route_uplink_request(const EndpointId& endpoint, ProxiedMessage& request) const;
  UplinkDecision route_uplink_response(const EndpointId& endpoint, ProxiedMessage& response) const;
  DownlinkDecision route_downlink_request(const Peer& source, ProxiedMessage& request) const;
  DownlinkDecision route_downlink_response(ProxiedMessage& response) const;
  [[nodiscard]] bool is_advertised_address(const HostPort& host_port) const;

  GatewayOptions options_;
  std::shared_ptr<const KeyRing> key_ring_;
  std::uint8_t worker_index_;
  Status probe_status_ = {200, "OK"};
};

// Returns the URI for P-Asserted-Identity. `identity` is a sip, sips or tel URI, USER@HOST, or any
// text, which becomes a user at `default_domain`. Characters that could end the URI are escaped.
std::string make_identity_uri(std::string_view identity, std::string_view default_domain);

}  // namespace sigedge::sip
