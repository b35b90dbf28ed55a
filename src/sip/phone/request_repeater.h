#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/time.h"
#include "sip/transaction/request_key.h"

namespace sigedge::sip {

// Repeats a phone's acknowledged request until it has a response, unless its Via says UDP, over
// which a SIP stack does that itself. The flow's acknowledgement is not enough: a core discards its
// unread input when a connection is reset, and a gateway can fail while it holds the response.
// It likewise repeats a failure response to an INVITE until its ACK, since the core may use UDP. It
// performs no I/O and reads no clock. Not thread-safe.
class RequestRepeater {
 public:
  // These three ignore the messages that they do not concern.
  void record_sent_message(MonotonicTime now, std::uint64_t message_number, const Message& message);
  void complete_send(MonotonicTime now, std::uint64_t message_number, bool is_acknowledged);
  void record_received_message(const Message& message);

  std::optional<Bytes> take_due_request(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const {
    return repetitions_.empty() ? kNoDeadline : repetitions_.front().due_at;
  }

 private:
  struct Request {
    Bytes content;  // Empty for a request that the application repeats.
    MonotonicTime repeat_until;
    bool is_failure_response = false;
  };
  struct Repetition {
    MonotonicTime due_at;
    RequestKey key;
  };

  void forget_request(const RequestKey& key);
  void skip_answered_requests();

  std::map<RequestKey, Request> requests_;
  std::map<std::uint64_t, RequestKey> unacknowledged_keys_;  // By message number.
  std::deque<Repetition> repetitions_;  // By time. The first one's key is in requests_.
};

}  // namespace sigedge::sip
