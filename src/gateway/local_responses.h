// What a gateway itself says about a request; docs/core.md has the tables.
#pragma once

#include <optional>
#include <string_view>

#include "messaging/message_types.h"
#include "sip/gateway/gateway_transactions.h"

namespace sigedge::gateway {

using sip::LocalResponse;

inline constexpr LocalResponse kTryingResponse = {{100, "Trying"}, "sent"};
// Asks the core to repeat a pushed call now.
inline constexpr LocalResponse kFlowReturnedResponse = {{100, "Trying"}, sip::kFlowReturnedReason};
// Of a gateway that the proxies avoid, because the others are faster.
inline constexpr LocalResponse kAvoidedResponse = {{503, "Slow"}, "overload"};

// `outcome` is empty if the Relay refused `request`.
LocalResponse select_failure_response(const sip::Message& request,
                                      std::optional<SendOutcome> outcome);

// A gateway refuses a request of the core without keeping state, and recognizes its ACK by the tag.
// An `admitted_percent` below 100 asks the core to send only that part of such requests.
Bytes make_overload_response(const sip::Message& request, int admitted_percent);
Bytes make_avoided_response(const sip::Message& request);
bool is_overload_ack(std::string_view text);

// A new call whose send timed out may be ringing, and the core may know that from another gateway.
// Only the core's ACK of the failure response shows that the call is over. The first function gives
// `invite` the To tag for that response. The second lets any gateway turn its ACK into a CANCEL,
// and returns nothing for any other message. A pushed call may be ringing without any INVITE.
inline constexpr std::string_view kTimeoutTag = "sigedge-timeout";
inline constexpr std::string_view kPushedTag = "sigedge-pushed";
Bytes add_failure_tag(const sip::Message& invite, std::string_view tag);
std::optional<Bytes> convert_tagged_ack(ByteView forwarded_message, std::string_view expected_tag);

}  // namespace sigedge::gateway
