#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/time.h"
#include "protocol/message_priority.h"
#include "sip/transaction/request_key.h"

namespace sigedge::sip {

// In a gateway's refusal, the percentage of its new requests, other than calls, that the core
// should send. The core states the percentage that it applies in a parameter of its Via.
inline constexpr std::string_view kAdmittedHeaderName = "Sigedge-Admitted";
inline constexpr std::string_view kAdmittedParameterName = "admitted";

// Returns the percentage that a core applies `age` after the latest such header.
inline std::uint32_t compute_admitted_percent(std::uint32_t stated_percent, Duration age) {
  return std::min(stated_percent << std::min<Duration::rep>(age / 100ms, 7), 100U);
}

bool is_emergency_call(const Message& message);
bool has_emergency_recipient(const Message& message);
// Only a request that starts something new, other than an emergency call, has a lower priority.
MessagePriority get_message_priority(const Message& message);
// The same for a message of the core. A phone's call passes the edge again on its way to the
// callee. Refusing it then would waste the work of the first pass, and add a call to voicemail.
MessagePriority get_downlink_priority(const Message& message);

// Selects the priority of a phone's messages, and answers a request of which the proxies have
// refused every copy. No copy of that request is sent later, so the response is true (P5). It
// performs no I/O and reads no clock. Not thread-safe.
class RefusableRequests {
 public:
  // Returns nothing for a message that must not be sent: a copy or the ACK of a refused request.
  std::optional<MessagePriority> select_priority(MonotonicTime now, const Message& message);
  // Call it if the flow has accepted a message with a lower priority than kNormal.
  void record_sent_request(MonotonicTime now, std::uint64_t message_number, const Message& request);
  // Returns the response for the application, unless it is empty.
  Bytes complete_send(std::uint64_t message_number, bool is_refused);

 private:
  enum class State : std::uint8_t { kSentOnce, kRepeated, kRefused };
  struct PendingRequest {
    RequestKey key;
    Bytes refusal;
  };

  std::map<RequestKey, State> states_;
  std::deque<std::pair<MonotonicTime, RequestKey>> expirations_;  // Of `states_`, in order.
  std::map<std::uint64_t, PendingRequest> pending_requests_;      // By message number.
};

}  // namespace sigedge::sip
