#pragma once

#include <vector>

#include "crypto/aead.h"
#include "messaging/message_sender.h"
#include "messaging/rtt_estimator.h"
#include "protocol/replay_window.h"
#include "protocol/route_list.h"
#include "protocol/transport.h"

namespace sigedge::client {

// In order of preference.
enum class RouteHealth : std::uint8_t {
  kAnswering,  // Its proxy has a live trunk, and has validated this phone's address.
  kUntried,
  kSuspect,  // A datagram was not answered in time; keepalives are being retransmitted.
  kSilent,   // Every retransmission failed, or its proxy is unavailable.
};

// One proxy as one flow sees it.
struct Route {
  RouteEntry entry;
  SocketAddress alternate_address;  // In the other IP version. Its port is 0 if there is none.
  RouteHealth health = RouteHealth::kUntried;
  Transport transport = Transport::kUdp;  // Of the latest keepalive reply.
  bool is_listed = true;                  // In the latest route list.
  bool is_epoch_confirmed = false;        // By the proxy itself, so no route list overrides it.
  bool is_loaded = false;                 // The proxy has replied since it was last sent a close.
  bool is_unresponsive = false;           // A keepalive timed out, and nothing has arrived since.
  bool is_alerted = false;  // Another proxy reported its failure, and nothing has arrived since.
  bool has_policy = false;  // The proxy has sent a KeepalivePolicyFrame.
  bool is_clock_behind = false;   // In its latest reply, compared with the flow's clock.
  bool is_probe_routine = false;  // Nothing but the keepalive interval started the probe.
  std::uint8_t probe_count = 0;   // Keepalives sent since the probe started.
  // 1 + the index of the configured address that reaches this proxy instead of entry.address, or 0.
  std::uint16_t configured_address_number = 0;

  // The state of entry.epoch.
  AeadKey uplink_key;
  AeadKey downlink_key;
  SparseReplayWindow window;
  std::uint64_t min_echo = 0;  // The next unused sequence number when `window` was opened (I6).

  RttEstimator rtt;
  MonotonicTime probe_deadline = kNoDeadline;
  MonotonicTime ack_deadline = kNoDeadline;  // Set from a message until the next reply.
  MonotonicTime busy_until;                  // From its proxy's latest BusyFrame.

  [[nodiscard]] bool is_probing() const { return probe_deadline != kNoDeadline; }
};

// The routes of one flow: those of the latest route list in its order, then unlisted ones, which
// stay until listed routes have replaced them (I9). Pointers are valid until the next insertion.
class RouteTable {
 public:
  auto begin() { return routes_.begin(); }
  auto end() { return routes_.end(); }
  [[nodiscard]] auto begin() const { return routes_.begin(); }
  [[nodiscard]] auto end() const { return routes_.end(); }

  Route* find_route(ProxyId proxy_id);
  Route* find_route(const Epoch& epoch);
  // Returns nullptr if the table is empty.
  [[nodiscard]] const Route* get_preferred_route() const;
  // Returns the routes for a message. Leaves `cluster_time` unset.
  [[nodiscard]] PeerRoutes rank_routes(MonotonicTime now) const;
  [[nodiscard]] std::size_t count_routes(RouteHealth health) const;

  // Reorders the table by `routes`. A route whose epoch is new has min_echo 0, and the caller must
  // open that epoch.
  void apply_route_list(const RouteList& routes);
  void apply_alternate_routes(const RouteList& routes);
  // Returns the silent routes that `routes` would move forward.
  [[nodiscard]] ProxyIdList find_promoted_silent_routes(const RouteList& routes) const;
  Route& add_unlisted_route(const RouteEntry& entry);
  // Removes the unlisted routes that have been closed.
  void remove_unused_routes();

 private:
  void limit_unlisted_routes();

  std::vector<Route> routes_;
};

}  // namespace sigedge::client
