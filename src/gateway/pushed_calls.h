#pragma once

#include <map>
#include <vector>

#include "base/fair_pool.h"
#include "sip/transaction_messages.h"

namespace sigedge::gateway {

// Whether the core is waking the callee of this new call, and repeats it meanwhile.
bool is_pushed_invite(std::string_view text);

// Keeps a copy of what a waking app must get first: the INVITE while the core repeats it, or its
// CANCEL. Both are also sent as any other message, which alone decides the response to the core. It
// performs no I/O and reads no clock.
class PushedCalls {
 public:
  // Takes each message of the core, as routed, and returns what to send on the flow. If the second
  // result is true, a message now waits for the path of `endpoint`.
  std::pair<Bytes, bool> record_message(MonotonicTime now, const EndpointId& endpoint,
                                        Bytes content);
  // The phone has acknowledged the request with `key`.
  void record_delivery(const sip::TransactionKey& key);
  std::vector<Bytes> take_messages(MonotonicTime now, const EndpointId& endpoint);
  void remove_expired(MonotonicTime now);

 private:
  struct Entry {
    Bytes content;
    MonotonicTime expires_at;
  };
  using Entries = std::map<sip::TransactionKey, Entry>;

  Entries::iterator erase_entry(Entries::iterator entry);

  Entries entries_;
  FairPool bytes_{{.capacity = std::size_t{64} << 20, .max_share = std::size_t{256} << 10}};
  MonotonicTime next_sweep_at_;
};

}  // namespace sigedge::gateway
