#pragma once

#include <optional>

#include "client/client_types.h"
#include "client/control_budget.h"
#include "messaging/rtt_estimator.h"
#include "protocol/frames.h"

namespace sigedge::client {

// How datagrams travel to a proxy. What works depends on the phone's network, so all paths of a
// flow share one carrier, and another is only probed.
struct Carrier {
  Transport transport = Transport::kUdp;
  IpVersion ip_version = IpVersion::kIpv4;

  friend bool operator==(const Carrier&, const Carrier&) = default;
};

// What a phone knows about one proxy, as reached over the flow's carrier.
struct Path {
  static constexpr int kTimeoutsBeforeFailure = 3;

  enum class Validation : std::uint8_t {
    kComplete,
    kPending,     // The proxy may not know the phone's address.
    kNewAddress,  // The proxy has reported a change of it.
    kNewCarrier,  // The phone has caused the change itself.
  };

  // Evidence from replies and timeouts.
  RttEstimator rtt;
  std::uint8_t unanswered_count = 0;  // Timeouts since the latest reply.
  Validation validation = Validation::kPending;
  bool is_open = false;       // The proxy has sent a datagram, so it holds the flow.
  bool has_answered = false;  // It has been validated and available at some time.
  bool is_suspect = false;    // Since its timeout, another path has replied.
  bool has_failed = false;    // It kept timing out while another path worked, or was reported lost.

  // What the proxy has said.
  bool is_unavailable = false;
  std::uint8_t unavailable_count = 0;  // Of consecutive keepalive replies, up to 2.
  bool is_starting = false;      // It has a new epoch, and has not been available in this round.
  bool has_policy = false;       // It answers MTU probes.
  bool lacks_extension = false;  // It ignores gateway names.
  std::optional<GatewayOfferFrame> offer;

  // What the phone has sent, or is about to send.
  ProxyId reported_proxy_id{};         // The other route, as the proxy knows it.
  Priority request = Priority::kNone;  // Of a keepalive that some evidence calls for.
  bool is_round_due = false;           // It has yet to get this round's keepalive.
  bool is_close_due = false;
  bool is_awaited = false;       // The next keepalive answers a prompt or a resync.
  bool is_probing = false;       // A keepalive is in flight.
  std::uint8_t probe_count = 0;  // Keepalives since it last answered.
  // Of the latest challenge, until a keepalive reply. Each keepalive repeats the answer.
  std::optional<std::uint64_t> challenge_token;
  Carrier challenge_carrier;
  // The low bits of the echo of this round's first challenge that replaced `challenge_token`.
  std::optional<std::uint16_t> rebinding_echo;
  MonotonicTime reply_deadline = kNoDeadline;
  MonotonicTime min_ack_deadline;  // Until then, a missing acknowledgement is no timeout.
  MonotonicTime retry_at;

  [[nodiscard]] bool was_contacted() const { return is_open || probe_count != 0; }
  [[nodiscard]] bool is_responsive() const { return unanswered_count == 0 && !has_failed; }
  // Returns whether it carries messages in both directions, as far as the phone knows.
  [[nodiscard]] bool is_answering() const {
    return has_answered && is_responsive() && !is_unavailable;
  }
  [[nodiscard]] bool is_failing() const { return has_failed || unanswered_count > 1; }
  [[nodiscard]] bool is_minority() const { return offer && offer->is_minority; }
  [[nodiscard]] bool offers_gateway(GatewayId gateway_id) const {
    return offer && gateway_id != GatewayId{} &&
           std::ranges::count(offer->gateway_ids, gateway_id) != 0;
  }

  void require_validation(Validation cause) { validation = std::max(validation, cause); }
  void request_keepalive(Priority priority) { request = std::min(request, priority); }
};

}  // namespace sigedge::client
