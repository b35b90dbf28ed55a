#include "sip/phone/request_repeater.h"

#include "sip/transaction/transaction_messages.h"

namespace sigedge::sip {
namespace {

// Far above T1, because such losses are rare, and repetitions must not add to a slow core's load.
constexpr Duration kRepeatInterval = 5s;

// Returns nothing for a message that is not repeated. A failure response has the key of its ACK.
std::optional<RequestKey> make_repetition_key(const Message& message) {
  if (!message.is_valid()) return std::nullopt;
  if (message.status_code >= 300 && message.cseq_method == "INVITE") {
    return make_request_key(message, "ACK");
  }
  if (!message.is_request() || message.method == "ACK" ||
      is_equal_ignoring_case(message.top_via.transport, "UDP")) {
    return std::nullopt;
  }
  return make_request_key(message, message.method);
}

}  // namespace

void RequestRepeater::record_sent_message(MonotonicTime now, std::uint64_t message_number,
                                          const Message& message) {
  const std::optional<RequestKey> key = make_repetition_key(message);
  if (!key) return;
  const auto [entry, is_new] = requests_.try_emplace(*key);
  if (!is_new) {
    if (message.is_request()) entry->second.content = Bytes();
    return;
  }
  entry->second = {copy_bytes(to_byte_view(message.text)), now + kResubmissionPeriod,
                   !message.is_request()};
  unacknowledged_keys_.emplace(message_number, *key);
}

// The application learns of a failed send, and its request must then not arrive later. A call
// that it has rejected stays rejected, and rings for its caller until the response arrives.
void RequestRepeater::complete_send(MonotonicTime now, std::uint64_t message_number,
                                    bool is_acknowledged) {
  const auto entry = unacknowledged_keys_.extract(message_number);
  if (entry.empty() || !requests_.contains(entry.mapped())) return;
  if (is_acknowledged || requests_.at(entry.mapped()).is_failure_response) {
    repetitions_.push_back({now + kRepeatInterval, entry.mapped()});
  } else {
    forget_request(entry.mapped());
  }
}

void RequestRepeater::record_received_message(const Message& message) {
  if (requests_.empty() || !message.is_valid()) return;
  if (message.is_request()) {
    if (message.method == "ACK") forget_request(make_request_key(message, "ACK"));
  } else if (message.status_code >= 200 || message.cseq_method == "INVITE") {
    forget_request(make_request_key(message, message.cseq_method));
  }
}

std::optional<Bytes> RequestRepeater::take_due_request(MonotonicTime now) {
  while (!repetitions_.empty() && repetitions_.front().due_at <= now) {
    const RequestKey key = repetitions_.front().key;
    const Request& request = requests_.at(key);
    if (now > request.repeat_until) {
      forget_request(key);
      continue;
    }
    repetitions_.pop_front();
    repetitions_.push_back({now + kRepeatInterval, key});
    skip_answered_requests();
    if (!request.content.empty()) return request.content;
  }
  return std::nullopt;
}

void RequestRepeater::forget_request(const RequestKey& key) {
  requests_.erase(key);
  skip_answered_requests();
}

// Keeps an answered request from waking the phone.
void RequestRepeater::skip_answered_requests() {
  while (!repetitions_.empty() && !requests_.contains(repetitions_.front().key)) {
    repetitions_.pop_front();
  }
}

}  // namespace sigedge::sip
