#pragma once

#include <deque>
#include <string>

#include "sip/transaction/peer.h"
#include "sip/transaction/request_key.h"

namespace sigedge::sip {

// The latest calls in which a phone has requested privacy. A gateway finds that request only in
// the Route of a caller's dialog: a CANCEL has none, and a callee's route set precedes its
// response. Not thread-safe.
class PrivateCalls {
 public:
  struct Call {
    RequestKey key{};
    std::string method;  // Of the request that first asked for privacy. Empty for a response.
    Peer phone;  // For an agent: the source of its latest request, whose Via must not show that.
  };

  // Takes a well-formed message of the phone. Returns its call if privacy applies to the call's
  // later messages too, and otherwise nullptr. The result is valid until the next change.
  Call* record_sent_message(const Message& message);
  [[nodiscard]] const Call* find_call(const Message& message) const;

 private:
  std::deque<Call> calls_;  // The most recently used is first.
};

}  // namespace sigedge::sip
