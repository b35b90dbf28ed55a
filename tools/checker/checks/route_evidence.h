#pragma once

#include <array>
#include <optional>
#include <span>

#include "protocol/limits.h"

namespace sigedge::checker {

// The proxies of a route list in its order, by index.
struct ListedProxies {
  std::array<std::uint16_t, kRouteCount> indexes{};
  std::uint8_t count = 0;

  friend bool operator==(const ListedProxies&, const ListedProxies&) = default;

  // Ignores the entries beyond kRouteCount.
  void add_proxy(std::uint16_t proxy_index) {
    if (count < indexes.size()) indexes[count++] = proxy_index;
  }
  [[nodiscard]] std::span<const std::uint16_t> get_indexes() const {
    return std::span(indexes).first(count);
  }
};

// What one authentic datagram that has reached a phone says about its routes.
struct RouteEvidence {
  std::uint16_t proxy_index = 0;
  std::uint8_t socket_index = 0;  // Stands for the phone's external address and transport.
  std::uint32_t epoch_hash = 0;
  bool is_validated = false;  // A proxy sends such a datagram only to a validated address.
  bool is_challenge = false;
  bool is_resync = false;
  std::optional<bool> is_minority;
  std::optional<ListedProxies> listed_proxies;
};

}  // namespace sigedge::checker
