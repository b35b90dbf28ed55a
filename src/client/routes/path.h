#pragma once

#include <optional>

#include "client/client_types.h"
#include "client/routes/packet_budget.h"
#include "messaging/rtt_estimator.h"
#include "protocol/wire/frames.h"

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
  static constexpr int kMissesBeforeFailure = 2;

  enum class State : std::uint8_t {
    kClosed,
    kOpening,  // The proxy has replied, but does not yet carry the phone's messages.
    kMoved,    // It was open, and the phone's address may have changed since.
    kOpen,     // The proxy has validated the phone's address.
  };

  RttEstimator rtt;
  State state = State::kClosed;
  bool is_unavailable = false;  // The proxy has no gateway, or is draining.
  std::optional<GatewayOfferFrame> offer;

  // Any reply resets these three.
  std::uint8_t timeout_count = 0;  // Of keepalives and fragments.
  std::uint8_t miss_count = 0;     // Of keepalives only.
  bool is_stale = false;           // A silence or a new network may have ended its NAT mapping.

  std::uint8_t reply_age = 0;      // In rounds, of the latest keepalive reply.
  std::uint8_t attempt_count = 0;  // Of this round's keepalives since it was last open.
  Priority due = Priority::kNone;  // Of the next keepalive.
  bool is_probing = false;         // A keepalive awaits its reply.
  bool has_free_answer = true;
  // Of the latest challenge. Each keepalive repeats the answer until the path is validated.
  std::optional<std::uint64_t> challenge_token;
  MonotonicTime reply_deadline = kNoDeadline;
  MonotonicTime probed_at;

  [[nodiscard]] bool was_contacted() const { return state != State::kClosed || attempt_count != 0; }
  // Returns whether the proxy has sent a datagram to the phone's current address and carrier.
  [[nodiscard]] bool has_replied() const {
    return state == State::kOpen || state == State::kOpening || challenge_token;
  }
  // Returns whether it carries messages in both directions, as far as the phone knows.
  [[nodiscard]] bool is_answering() const {
    return state >= State::kMoved && timeout_count == 0 && !is_unavailable;
  }
  [[nodiscard]] bool needs_repair() const {
    return state != State::kOpen || miss_count != 0 || is_stale;
  }
  [[nodiscard]] bool has_failed() const { return miss_count >= kMissesBeforeFailure; }
  [[nodiscard]] bool is_minority() const { return offer && offer->is_minority; }
  [[nodiscard]] bool lacks_core() const { return offer && offer->lacks_core; }
  // Returns whether its proxy may be cut off from the rest of the cluster.
  [[nodiscard]] bool is_isolated() const {
    return is_minority() || (offer && offer->gateway_ids.front() == GatewayId{});
  }
  [[nodiscard]] bool offers_gateway(GatewayId gateway_id) const {
    return offer && gateway_id != GatewayId{} &&
           std::ranges::count(offer->gateway_ids, gateway_id) != 0;
  }

  // A queue must not multiply keepalives, so the timeout exceeds the latest round trip.
  [[nodiscard]] Duration get_probe_timeout(Duration min_timeout = 750ms) const {
    return std::max(min_timeout, rtt.get_latest_sample() * 5 / 4);
  }
  void request_keepalive(Priority priority) { due = std::min(due, priority); }
};

inline Duration compute_backoff(Duration timeout, int doubling_count) {
  return timeout * (1 << std::clamp(doubling_count, 0, 10));
}

}  // namespace sigedge::client
