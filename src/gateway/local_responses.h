// What a gateway itself tells the core about a request for a phone; docs/core.md has the table.
#pragma once

#include <optional>

#include "sip/gateway_rules.h"
#include "sip/transaction_sender.h"

namespace sigedge::gateway {

// Each takes a message that GatewayRules::route_downlink() forwarded, and returns a response with a
// return path, or nothing if the message needs none.
std::optional<sip::UplinkDecision> make_trying_response(ByteView message);
std::optional<sip::UplinkDecision> make_failure_response(const sip::UndeliveredMessage& message);

}  // namespace sigedge::gateway
