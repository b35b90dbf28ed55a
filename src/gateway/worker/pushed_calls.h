#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/fair_pool.h"
#include "messaging/message_types.h"
#include "sip/transaction/transaction_messages.h"

namespace sigedge::gateway {

// Whether the core is waking the callee of this new call, and repeats it meanwhile.
bool is_pushed_invite(std::string_view text);

// Remembers what must happen when a waking app has a path: the core is asked to repeat its INVITE,
// or the app gets the CANCEL. No message is sent from here unless its own send has timed out, so
// none follows a response that says "not sent" (P5). It performs no I/O and reads no clock.
class PushedCalls {
 public:
  struct WaitingRequests {
    std::vector<Bytes> invites;  // For the core to repeat.
    std::vector<Bytes> cancels;  // For the app.
  };

  // Takes each message of the core, as routed, and returns what to send on the flow. If the second
  // result is true, a call now waits for the path of `endpoint`.
  std::pair<Bytes, bool> record_message(MonotonicTime now, const EndpointId& endpoint,
                                        Bytes content);
  // The send of the request with `key` has ended. `outcome` is empty if the flow refused it.
  void record_outcome(const sip::TransactionKey& key, std::optional<SendOutcome> outcome);
  WaitingRequests take_requests(MonotonicTime now, const EndpointId& endpoint);
  void remove_expired(MonotonicTime now);

 private:
  enum class State : std::uint8_t { kInvite, kPendingCancel, kTimedOutCancel };
  struct Entry {
    Bytes content;
    MonotonicTime expires_at;
    State state{};
  };
  using Entries = std::map<sip::TransactionKey, Entry>;

  Entries::iterator erase_entry(Entries::iterator entry);

  Entries entries_;
  FairPool bytes_{{.capacity = std::size_t{64} << 20, .max_share = std::size_t{256} << 10}};
  MonotonicTime next_sweep_at_;
};

}  // namespace sigedge::gateway
