// The timers and keys of transactions, and the messages that an agent or a gateway makes for them.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.h"
#include "protocol/identifiers.h"
#include "protocol/timing.h"
#include "sip/message/response.h"

namespace sigedge::sip {

// RFC 3261 section 17.1.1.1.
inline constexpr Duration kTimerT1 = 500ms;
inline constexpr Duration kTimerT2 = 4s;
inline constexpr Duration kTransactionTimeout = 64 * kTimerT1;
// A copy that is put on a flow within this time arrives before its transaction times out.
inline constexpr Duration kResubmissionPeriod = kTransactionTimeout - timing::kSendTimeout;
// Timer C ends a ringing call whose core node has died, so it exceeds the core's 3 minutes.
inline constexpr Duration kRingingTimeout = 190s;

inline constexpr Status kRequestTerminated = {487, "Request Terminated"};

// Returns how long to remember a transaction. Its last copy can spend the send timeout on the flow.
constexpr Duration get_record_lifetime(bool may_ring) {
  return (may_ring ? kRingingTimeout : 0s) + kTransactionTimeout + timing::kSendTimeout;
}

// The two neighbours of an agent or a gateway. The peer is the phone or the core.
enum class Side : std::uint8_t { kPeer, kFlow };

// Valid within one process.
struct TransactionKey {
  EndpointId endpoint;
  std::uint64_t hash = 0;

  friend auto operator<=>(const TransactionKey&, const TransactionKey&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const TransactionKey& key) {
    return State::combine(std::move(state), key.endpoint, key.hash);
  }
};

// Identifies the `method` request from `requester` that has the branch, Call-ID and CSeq number of
// `message`. The sent-by is excluded, because copies of a request can pass different gateways.
TransactionKey make_transaction_key(const EndpointId& endpoint, const Message& message,
                                    Side requester, std::string_view method);
// Identifies the messages of `endpoint` with the Call-ID of `message`.
TransactionKey make_call_key(const EndpointId& endpoint, const Message& message);

inline bool is_in_dialog(const Message& request) { return !get_to_tag(request).empty(); }
inline bool is_initial_invite(const Message& message) {
  return message.method == "INVITE" && !is_in_dialog(message);
}

// Returns the header line that says why an agent or a gateway made a response itself.
std::string make_reason_header(std::string_view reason);
inline constexpr std::string_view kFlowReturnedReason = "flow-returned";
// Keeps every Via, so that the proxy rules route the CANCEL and its response like the INVITE's.
Bytes make_cancel(const Message& invite);

}  // namespace sigedge::sip
