#include "sip/transaction/transaction_sender.h"

#include <absl/hash/hash.h>

#include "sip/message/request_priority.h"

namespace sigedge::sip {
namespace {

IdentityHash hash_endpoint(const EndpointId& endpoint) {
  return IdentityHash{absl::HashOf(endpoint)};
}

}  // namespace

void TransactionSender::send_message(MonotonicTime now, const EndpointId& endpoint,
                                     const Message& message, Bytes content,
                                     const std::optional<RecipientCells>& cells) {
  const std::string_view method = message.method;
  if (method == "CANCEL") {
    const auto invite = sends_.find(make_transaction_key(endpoint, message, Side::kPeer, "INVITE"));
    if (invite != sends_.end() && !invite->second.waiting_cancel.empty()) return;
    // Without memory it is sent at once, and the receiver rejects an INVITE that it overtakes.
    if (invite != sends_.end() &&
        waiting_cancel_bytes_.try_acquire(hash_endpoint(endpoint), content.size())) {
      invite->second.waiting_cancel = std::move(content);
      return;
    }
  }

  // One transaction can have many responses and ACKs, so only equal ones are copies.
  const bool awaits_response = message.is_request() && method != "ACK";
  const TransactionKey key = awaits_response
                                 ? make_transaction_key(endpoint, message, Side::kPeer, method)
                                 : TransactionKey{endpoint, absl::HashOf(message.text)};
  const auto [send, is_new] = sends_.try_emplace(key);
  ++send->second.copy_count;
  if (!is_new) return;
  send->second.cells = cells;
  // Only the first submission does, so that the 480 for a BYE precedes its sender's timeout.
  bool awaits_flow = false;
  // A receiver that has one of these already is not harmed by a second copy.
  if (message.status_code >= 200 || method == "ACK" || method == "CANCEL" || method == "BYE") {
    send->second.resubmit_until = now + kResubmissionPeriod;
    // Most ACKs for a phone without a flow answer the gateway's own 430. A phone that needs one
    // repeats its response.
    awaits_flow = method != "ACK";
  }

  send->second.fails_fast =
      is_initial_invite(message) || (awaits_response && is_in_dialog(message));
  if (!output_.send_on_flow(
          {key, std::move(content), method == "INVITE" ? kInviteSendTimeout : timing::kSendTimeout,
           send->second.fails_fast, awaits_flow, get_downlink_priority(message), cells})) {
    sends_.erase(send);
  }
}

std::optional<UndeliveredMessage> TransactionSender::complete_send(
    MonotonicTime now, const TransactionKey& key, std::optional<SendOutcome> outcome,
    Bytes content) {
  const auto entry = sends_.find(key);
  if (entry == sends_.end()) return std::nullopt;
  Send& pending = entry->second;
  pending.has_timed_out |= outcome == SendOutcome::kTimedOut;
  // Unless a message fails fast, kNoTrunk means that it has waited for a trunk until its timeout.
  const bool has_expired = outcome == SendOutcome::kTimedOut ||
                           (outcome == SendOutcome::kNoTrunk && !pending.fails_fast);
  if (has_expired && now < pending.resubmit_until &&
      output_.send_on_flow({.key = key, .content = content, .cells = pending.cells})) {
    pending.fails_fast = false;
    return std::nullopt;
  }

  const Send send = std::move(entry->second);
  sends_.erase(entry);
  if (!send.waiting_cancel.empty()) {
    waiting_cancel_bytes_.release(hash_endpoint(key.endpoint), send.waiting_cancel.size());
    send_message(now, key.endpoint, parse_message(to_string_view(send.waiting_cancel)),
                 send.waiting_cancel, send.cells);
  }
  if (outcome == SendOutcome::kAcknowledged) return std::nullopt;
  return UndeliveredMessage{std::move(content),
                            send.has_timed_out ? SendOutcome::kTimedOut : outcome, send.copy_count};
}

}  // namespace sigedge::sip
