// The durations that depend on each other across roles, and their relations. A duration that only
// one class depends on is defined with that class. One that depends on the keepalive interval is a
// function of the configured value.
#pragma once

#include "base/time.h"

namespace sigedge::timing {

// The bound of P2.
inline constexpr Duration kMaxTakeoverDelay = 5s;

// A sender abandons a message this long after it was submitted.
inline constexpr Duration kSendTimeout = 10s;
inline constexpr Duration kMaxRetransmissionTimeout = 1s;
// Bounds how long a receiver remembers a message.
inline constexpr Duration kMaxTimeToDeadline = 3 * kSendTimeout;

static_assert(kSendTimeout >= 2 * kMaxTakeoverDelay, "a message must outlast two takeovers");
static_assert(kMaxTimeToDeadline >= 2 * kSendTimeout,
              "a receiver must allow for a sender whose cluster time is ahead");

inline constexpr Duration kTrunkHeartbeatInterval = 500ms;
// A trunk that is silent for longer has missed a heartbeat.
inline constexpr Duration kMaxHeartbeatGap = kTrunkHeartbeatInterval * 3 / 2;
inline constexpr Duration kTrunkSilenceTimeout = 2500ms;
// A trunk with a longer delay has a backlog, and gets nothing redundant.
inline constexpr Duration kMaxTrunkDelay = 250ms;
// A frame that has waited this long for a trunk's socket is dropped: it has been retransmitted.
inline constexpr Duration kMaxTrunkSendDelay = 2 * kMaxRetransmissionTimeout;
// A proxy worker measures each gateway this often.
inline constexpr Duration kPingInterval = 100ms;
// Proxies divert retransmissions from a gateway that has answered no ping for this long. It covers
// two successive TCP retransmissions, and lets such a message arrive within 1 s.
inline constexpr Duration kMaxGatewaySilence = 750ms;
// A gateway delivers no fragment that has been in its trunk for longer. Proxies avoid a silent
// gateway within three pings, so what they have sent it is this old after kMaxGatewaySilence.
inline constexpr Duration kMaxTrunkTransitTime = kMaxGatewaySilence - 3 * kPingInterval;
// A longer gap between two clock readings means that the process was paused.
inline constexpr Duration kPauseThreshold = 2s;
// How long every proxy may need to learn that a gateway has joined, or that it is draining.
inline constexpr Duration kJoinPropagationTime = 3s;
inline constexpr Duration kDrainPropagationTime = 500ms;
// A draining gateway exits once it has been idle for this long.
inline constexpr Duration kDrainIdleTime = 2s;
// Proxies avoid a gateway that has made no progress towards the core for this long, which allows
// three TCP retransmissions.
inline constexpr Duration kCoreStallTimeout = 1500ms;
// A core node that returns gets no new requests for this long, while it works off its backlog or
// fetches registrations. Kamailio's timers also jump by the length of a hang up to 5 s after its
// end.
inline constexpr Duration kCoreRecoveryTime = 7s;

static_assert(kTrunkSilenceTimeout >= 3 * kTrunkHeartbeatInterval,
              "one late heartbeat must not close a trunk");
static_assert(kPauseThreshold <= kTrunkSilenceTimeout - kTrunkHeartbeatInterval,
              "a node must fence itself after any pause in which a peer may have closed its trunk");
static_assert(kTrunkSilenceTimeout + kMaxRetransmissionTimeout < kMaxTakeoverDelay &&
                  kCoreStallTimeout + kMaxRetransmissionTimeout < kMaxTakeoverDelay,
              "a retransmission must reach another gateway within the bound of P2");
static_assert(kDrainIdleTime > kDrainPropagationTime + kMaxRetransmissionTimeout,
              "another gateway would deliver a retransmission that arrives after the exit (I8)");

// The longest that a request of the core waits in a gateway worker's queue.
inline constexpr Duration kMaxQueueDelay = kMaxTakeoverDelay - 250ms;
// A worker repeats its AdmissionLevel while it has a backlog, and a trunk's peer forgets an old
// one.
inline constexpr Duration kAdmissionRepeatInterval = 100ms;
inline constexpr Duration kAdmissionLifetime = 5 * kAdmissionRepeatInterval;
// A phone hears a proxy's level only beside other frames, and no refusal may follow the end of an
// overload by 2 s.
inline constexpr Duration kPhoneAdmissionLifetime = 1s;

// A store client counts no acknowledgement that arrives later than this after it started a write.
inline constexpr Duration kStoreOperationTimeout = 2s;
// A proxy waits this long for each round trip of a handshake, and a phone for all of them.
inline constexpr Duration kHandshakeStepTimeout = 5s;
inline constexpr Duration kHandshakeTimeout = 10s;

static_assert(kStoreOperationTimeout + kMaxRetransmissionTimeout < kMaxTakeoverDelay,
              "a takeover must survive one failed read of the record");
static_assert(kStoreOperationTimeout < kHandshakeStepTimeout &&
                  kHandshakeStepTimeout + kStoreOperationTimeout < kHandshakeTimeout,
              "a failed write must end in a retry hint, not in a timeout");

// Between two rounds of keepalives. A NAT's timeout often equals the interval, and timers and
// packets can be late.
constexpr Duration compute_round_period(Duration keepalive_interval) {
  return keepalive_interval * 49 / 50;
}

// A proxy forgets a phone's address after this much silence.
constexpr Duration compute_idle_timeout(Duration keepalive_interval) {
  return 3 * keepalive_interval + kSendTimeout;
}

// After a proxy has joined or left, phones need this long to find their routes.
constexpr Duration compute_membership_settling_time(Duration keepalive_interval) {
  return 2 * keepalive_interval;
}

}  // namespace sigedge::timing
