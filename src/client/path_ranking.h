// Which paths a flow keeps open, and which carry its messages. These functions only read evidence.
#pragma once

#include "client/route_table.h"
#include "messaging/message_sender.h"

namespace sigedge::client {

// Indexes of a RouteTable, best first.
using RouteIndexes = absl::InlinedVector<std::uint8_t, 16>;

struct PathRanking {
  // The paths that the flow should have. It retries only these.
  RouteIndexes active;
  // All paths, by how likely they are to carry a message now. An active path replaces a working
  // one here only once it answers (I9).
  RouteIndexes ranked;
  // The first ranked paths. They carry the messages and the periodic keepalives.
  RouteIndexes in_use;
  // Every active or open path has timed out. The likely cause is congestion or the phone's own
  // network, so this is no evidence against any of them.
  bool is_silent = false;
};

// `path_count` is 2 with a standby, and otherwise 1.
PathRanking rank_paths(const RouteTable& routes, std::size_t path_count);

// Leaves `cluster_time` unset.
PeerRoutes select_message_routes(const RouteTable& routes, const PathRanking& ranking);

// Returns false if the offers show that no first copy on `selected` can reach `gateway_id`.
bool may_reach_gateway(const RouteTable& routes, const PeerRoutes& selected, GatewayId gateway_id);

// Returns whether `proxy_id` may give a retransmission to another gateway than `gateway_id`, which
// may have delivered the message.
bool may_divert_retransmission(const RouteTable& routes, ProxyId proxy_id, GatewayId gateway_id);

}  // namespace sigedge::client
