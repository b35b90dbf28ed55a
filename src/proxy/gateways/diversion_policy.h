// Which gateway gets a fragment (I13). `choices` is from GatewaySelector::list_choices(), and the
// results point into it (journal/1242-retransmissions-visit-the-gateways.md).
#pragma once

#include <span>

#include "proxy/gateways/gateway_monitor.h"
#include "proxy/gateways/gateway_selector.h"

namespace sigedge::proxy {

struct FragmentRoute {
  const GatewayChoice* gateway = nullptr;  // Null if none may get the fragment.
  bool is_diverted = false;                // It must be sent as a DivertedFrame.
  bool is_returnable = true;
};

// A first transmission leaves a missing or avoided gateway at once. A fragment of any kind stays if
// its quorum is 0.
FragmentRoute select_first_route(const GatewayNameFrame& name,
                                 std::span<const GatewayChoice> choices);

// No proxy knows where the other copies of a message went. So a retransmission visits the named
// gateway and then the others, in an order that avoidance does not change, and omits only the
// failed ones. One that was avoided acknowledges the message if it has it, and otherwise returns
// it. `returned_by` is the gateway that has just done so, or 0.
FragmentRoute select_retransmission_route(MonotonicTime now, const GatewayMonitor& monitor,
                                          GatewayId named_id, GatewayId returned_by,
                                          std::span<const GatewayChoice> choices);

// Returns whether a retransmission that arrived at `arrived_at` must wait, because its gateway has
// stopped answering, and may yet count as failed.
bool should_hold_retransmission(MonotonicTime now, MonotonicTime arrived_at,
                                const GatewayMonitor::State& state);

}  // namespace sigedge::proxy
