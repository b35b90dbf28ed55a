// The numbers of P2 and P8 in docs/guarantees.md, for sigedge-load and the simulator. They are
// deliberately not taken from the product.
#pragma once

#include "base/time.h"

namespace sigedge::checker {

// P2: every message is delivered within this time, not counting the access network's delay.
inline constexpr Duration kDeliveryBound = 5s;

// P2: the time until a phone with fewer than two routes has two, or one if it keeps only one.
constexpr Duration get_second_route_time(Duration keepalive_interval) {
  return keepalive_interval + 5s;
}

// P2: the time until a phone with two routes has three.
constexpr Duration get_third_route_time(Duration keepalive_interval) {
  return 5 * keepalive_interval;
}

// The time from the loss of a cell until a phone whose record its partner lacks starts a handshake.
constexpr Duration get_abandonment_time(Duration keepalive_interval) {
  return keepalive_interval + 5s;
}

// P8: a phone's packets other than fragments and acknowledgements.
inline constexpr double kPacketsPerInterval = 3.5;
inline constexpr int kPacketBurst = 10;

// P8: what each real change adds.
inline constexpr int kPacketsPerNewFlow = 16;
inline constexpr int kPacketsPerNewNetwork = 16;
inline constexpr int kPacketsPerRouteList = 2;  // Also for a route's minority flag.
inline constexpr int kPacketsPerEpoch = 3;
inline constexpr int kPacketsPerChallenge = 3;      // With a new token.
inline constexpr int kPacketsPerTcpConnection = 3;  // Once it is established.
inline constexpr Duration kAllowanceLifetime = 10s;

// P8: the fleet's packet rate in any window, relative to its fault-free rate.
inline constexpr double kMaxPacketRateRatio = 1.25;
inline constexpr Duration kPacketRateWindow = 5s;

}  // namespace sigedge::checker
