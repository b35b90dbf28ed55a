// How the transaction layer identifies messages, and the messages that it makes itself.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.h"
#include "protocol/identifiers.h"
#include "sip/response.h"

namespace sigedge::sip {

// RFC 3261 section 17.1.1.1.
inline constexpr Duration kTimerT1 = 500ms;
inline constexpr Duration kTimerT2 = 4s;
inline constexpr Duration kTransactionTimeout = 64 * kTimerT1;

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
// Equal for the copies of a request that took different paths (RFC 3261 section 8.2.2.2).
TransactionKey make_merge_key(const EndpointId& endpoint, const Message& request);

inline bool is_in_dialog(const Message& request) { return !get_to_tag(request).empty(); }
inline bool is_initial_invite(const Message& message) {
  return message.method == "INVITE" && !is_in_dialog(message);
}

// Returns the header line that says why an agent or a gateway made a response itself.
std::string make_reason_header(std::string_view reason);
// Keeps every Via, so that the proxy rules route the CANCEL and its response like the INVITE's.
Bytes make_cancel(const Message& invite);
// Returns `response` with the Via headers of `request`.
Bytes copy_response(const Message& response, const Message& request);

}  // namespace sigedge::sip
