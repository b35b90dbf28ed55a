#pragma once

#include <cstdint>

namespace sigedge {

// Why a phone opens a route, in the order of admission.
enum class RouteNeed : std::uint8_t {
  kSecond,  // The phone has only one, or all in one zone.
  kThird,
  kMove,
};

// What a proxy publishes about the routes that it can take. Gateways pass it to the other proxies.
struct RouteCapacity {
  static constexpr std::uint16_t kDefaultWeight = 100;
  static constexpr std::uint8_t kFullShare = 255;
  static constexpr std::uint16_t kUnlimitedRate = UINT16_MAX;
  // Of `admission`. A third route is admitted in at most 5 of 8 rounds, which keeps the fleet's
  // packet rate within the bound of P8, and admits every phone in one of two successive rounds.
  static constexpr int kAllSecondRoutes = 64;
  static constexpr int kMaxAdmission = kAllSecondRoutes + kAllSecondRoutes * 5 / 8;

  std::uint16_t weight = kDefaultWeight;  // Set by the operator, relative to the zone's others.
  // The part of kFullShare of the endpoints that the proxy takes. The others go to its zone's other
  // proxies, or lose their third route.
  std::uint8_t share = kFullShare;
  // In units of 1 / kAllSecondRoutes. A phone with a draw in [0, 1) gets its n-th route there if
  // the draw is under admission + 2 - n, and keeps an open one if it is under admission + 3 - n.
  std::int8_t admission = kMaxAdmission;
  std::uint16_t route_rate = kUnlimitedRate;  // New routes per second for which it has room.
  bool is_rate_measured = false;   // Otherwise `route_rate` only bounds the growth of its load.
  bool has_reply_capacity = true;  // It could answer every keepalive.

  // A proxy that drains has no share, and lets its phones close their routes.
  [[nodiscard]] bool is_evicting() const { return admission < kAllSecondRoutes && share != 0; }

  friend bool operator==(const RouteCapacity&, const RouteCapacity&) = default;
};

}  // namespace sigedge
