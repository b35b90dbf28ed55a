// Which routes carry a flow's messages, and which gateway they name. These functions only read.
#pragma once

#include "client/routes/route_table.h"
#include "messaging/message_sender.h"

namespace sigedge::client {

// Indexes of a RouteTable.
using RouteIndexes = absl::InlinedVector<std::uint8_t, 16>;

// In order of preference.
enum class Standing : std::uint8_t {
  kWorking,
  kSuspect,   // It worked until one timeout or a change of address.
  kMinority,  // It answers, but its proxy reaches fewer than half of the zones.
  kUnproven,
  kSpare,
  kUnavailable,
};

Standing get_standing(const Route& route);
// Returns the best route first.
RouteIndexes rank_routes(const RouteTable& routes);

// Leaves `cluster_time` unset.
PeerRoutes select_message_routes(const RouteTable& routes, bool has_standby, bool is_silent,
                                 Transport transport);

// Returns false if the offers show that no first copy on `selected` can reach `gateway_id`.
bool may_reach_gateway(const RouteTable& routes, const PeerRoutes& selected, GatewayId gateway_id);

// Returns `transmission.proxy_id`, unless the flow has just left the cell of the gateway that may
// have delivered the message, and a route there still works.
ProxyId select_transmission_proxy(const RouteTable& routes, const Transmission& transmission);

// Every copy of a message names the gateway of its first transmission (I13). Requires
// transmission.gateway_id.
GatewayNameFrame make_gateway_name(const RouteTable& routes, const Transmission& transmission);

}  // namespace sigedge::client
