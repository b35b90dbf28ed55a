#pragma once

#include <vector>

#include "client/path.h"
#include "crypto/aead.h"
#include "protocol/replay_window.h"
#include "protocol/route_list.h"

namespace sigedge::client {

// One proxy as one flow sees it.
struct Route {
  RouteEntry entry;
  SocketAddress alternate_address;  // In the other IP version. Its port is 0 if there is none.
  bool is_listed = true;            // In the latest route list.
  bool is_epoch_confirmed = false;  // By the proxy itself, so no route list overrides it.
  bool is_clock_behind = false;     // In its latest reply, compared with the flow's clock.
  // 1 + the index of the configured address that reaches this proxy instead of entry.address, or 0.
  std::uint16_t configured_address_number = 0;
  Path path;

  // The state of entry.epoch.
  AeadKey uplink_key;
  AeadKey downlink_key;
  SparseReplayWindow window;
  std::uint64_t min_echo = 0;  // The next unused sequence number when `window` was opened (I6).
  std::uint64_t latest_echo = 0;
};

// The routes of one flow: those of the latest route list in its order, then unlisted ones, which
// stay until listed routes have replaced them (I9). Pointers are valid until the next insertion or
// removal.
class RouteTable {
 public:
  auto begin() { return routes_.begin(); }
  auto end() { return routes_.end(); }
  [[nodiscard]] auto begin() const { return routes_.begin(); }
  [[nodiscard]] auto end() const { return routes_.end(); }
  [[nodiscard]] std::size_t size() const { return routes_.size(); }
  Route& operator[](std::size_t index) { return routes_[index]; }
  const Route& operator[](std::size_t index) const { return routes_[index]; }

  Route* find_route(ProxyId proxy_id);
  Route* find_route(const Epoch& epoch);

  // Reorders the table by `routes`, and returns whether the listed proxies have changed. A route
  // whose epoch is new has min_echo 0, and the caller must open that epoch.
  bool apply_route_list(const RouteList& routes);
  void apply_alternate_routes(const RouteList& routes);
  Route& add_unlisted_route(const RouteEntry& entry);
  // Removes the unlisted routes that are not open.
  void remove_unused_routes();

 private:
  void limit_unlisted_routes();

  std::vector<Route> routes_;
};

}  // namespace sigedge::client
