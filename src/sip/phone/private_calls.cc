#include "sip/phone/private_calls.h"

#include <algorithm>

#include "sip/message/privacy.h"
#include "sip/transaction/transaction_messages.h"

namespace sigedge::sip {
namespace {

constexpr std::size_t kMaxPrivateCallCount = 4096;

RequestKey make_private_call_key(const Message& message) {
  return copy_prefix<sizeof(RequestKey)>(
      compute_sha256({to_byte_view(message.get_value(HeaderType::kCallId))}));
}

}  // namespace

PrivateCalls::Call* PrivateCalls::record_sent_message(const Message& message) {
  // The requester chooses a response's To, and could fill the table that way. The phone's later
  // messages repeat an anonymous one anyway. An ACK or a CANCEL may be a late copy for an INVITE
  // that has since been retried without privacy.
  const bool starts_privacy = message.method != "ACK" && message.method != "CANCEL" &&
                              is_privacy_requested(message) &&
                              (message.is_request() || !has_anonymous_sender(message));
  if (calls_.empty() && !starts_privacy) return nullptr;

  const RequestKey key = make_private_call_key(message);
  const auto call = std::ranges::find(calls_, key, &Call::key);
  if (call == calls_.end()) {
    if (!starts_privacy) return nullptr;
    if (calls_.size() == kMaxPrivateCallCount) calls_.pop_back();
    return &calls_.emplace_front(Call{key, std::string(message.method)});
  }
  // After 433, a phone may repeat its call with the same Call-ID and without privacy.
  if (!starts_privacy && message.is_request() && message.method == call->method &&
      !is_in_dialog(message)) {
    calls_.erase(call);
    return nullptr;
  }
  std::rotate(calls_.begin(), call, call + 1);
  return &calls_.front();
}

const PrivateCalls::Call* PrivateCalls::find_call(const Message& message) const {
  const auto call = std::ranges::find(calls_, make_private_call_key(message), &Call::key);
  return call == calls_.end() ? nullptr : &*call;
}

}  // namespace sigedge::sip
