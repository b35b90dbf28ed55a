#pragma once

#include <vector>

#include "client/routes/path.h"
#include "crypto/aead.h"
#include "protocol/routing/route_list.h"
#include "protocol/wire/replay_window.h"

namespace sigedge::client {

// One proxy as one flow sees it.
struct Route {
  // Returns whether the proxy has moved.
  bool set_address(const SocketAddress& address);

  RouteEntry entry;
  // The port of each is 0 if there is none.
  SocketAddress alternate_address;  // In the other IP version.
  SocketAddress observed_address;   // From which the proxy has answered instead of entry.address.
  bool is_planned = false;          // The phone keeps it open.
  bool is_in_other_cell = false;    // The flow has left its cell, and only receives through it.
  bool is_clock_behind = false;     // In its latest reply, compared with the flow's clock.
  Epoch listed_epoch;  // A list that repeats it is older than what the proxy itself has said since.
  Path path;

  // The state of entry.epoch.
  AeadKey uplink_key;
  AeadKey downlink_key;
  SparseReplayWindow window;
  std::uint64_t min_echo = 0;  // The next unused sequence number when `window` was opened (I6).
  std::uint64_t latest_echo = 0;
};

// The routes of one flow: those of the latest route list in its order, then a few earlier ones.
// Pointers are valid until the next insertion or removal.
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

  // Reorders the table by `routes`. A route whose epoch is new has min_echo 0, and the caller must
  // open that epoch.
  void apply_route_list(const RouteList& routes);
  void apply_alternate_routes(const RouteList& routes);
  // The latest list, which `sender_id` sent, is of another cell than the earlier ones.
  void record_cell_change(ProxyId sender_id);
  Route& add_unlisted_route(const RouteEntry& entry);
  // Removes the unlisted routes of which the phone has nothing to report or to expect.
  void remove_unused_routes();

 private:
  void limit_unlisted_routes();

  std::vector<Route> routes_;
  std::uint8_t listed_count_ = 0;
};

}  // namespace sigedge::client
