#include "gateway/worker/pushed_calls.h"

#include <absl/hash/hash.h>

#include "gateway/local_responses.h"
#include "protocol/wire/trunk_messages.h"

namespace sigedge::gateway {
namespace {

constexpr std::string_view kPushedHeaderName = "Sigedge-Pushed";
// Three of the core's repetitions.
constexpr Duration kPushedInviteLifetime = 3 * sip::kTimerT1;

IdentityHash hash_pushed_endpoint(const EndpointId& endpoint) {
  return IdentityHash{absl::HashOf(endpoint)};
}

}  // namespace

bool is_pushed_invite(std::string_view text) {
  if (!text.starts_with("INVITE ") || text.find(kPushedHeaderName) == std::string_view::npos)
    return false;
  const sip::Message invite = sip::parse_message(text);
  return sip::is_initial_invite(invite) && invite.find_header(kPushedHeaderName) != nullptr;
}

std::pair<Bytes, bool> PushedCalls::record_message(MonotonicTime now, const EndpointId& endpoint,
                                                   Bytes content) {
  const bool is_invite = is_pushed_invite(to_string_view(content));
  std::optional<Bytes> cancel = convert_tagged_ack(content, kPushedTag);
  bool is_waiting = is_invite || cancel;
  if (cancel) content = *std::move(cancel);
  if (!is_waiting && (entries_.empty() || !to_string_view(content).starts_with("CANCEL "))) {
    return {std::move(content), false};
  }

  const sip::Message request = sip::parse_message(to_string_view(content));
  const auto make_key = [&](std::string_view method) {
    return sip::make_transaction_key(endpoint, request, sip::Side::kPeer, method);
  };
  // A copy of an INVITE replaces the previous one, and so does its CANCEL.
  if (const auto invite = entries_.find(make_key("INVITE")); invite != entries_.end()) {
    erase_entry(invite);
    is_waiting = true;
  }
  // Another copy of a CANCEL starts a new send, whose outcome decides.
  if (const auto earlier = entries_.find(make_key(request.method)); earlier != entries_.end()) {
    earlier->second.state = State::kPendingCancel;
  }
  is_waiting = is_waiting && !entries_.contains(make_key("CANCEL")) &&
               bytes_.try_acquire(hash_pushed_endpoint(endpoint), content.size());
  if (is_waiting) {
    entries_[make_key(request.method)] =
        is_invite ? Entry{content, now + kPushedInviteLifetime, State::kInvite}
                  : Entry{content, now + PathWatch::kMinLifetime, State::kPendingCancel};
  }
  return {std::move(content), is_waiting};
}

void PushedCalls::record_outcome(const sip::TransactionKey& key,
                                 std::optional<SendOutcome> outcome) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return;
  State& state = entry->second.state;
  if (state == State::kInvite && outcome != SendOutcome::kAcknowledged) return;
  if (outcome == SendOutcome::kTimedOut) {
    state = State::kTimedOutCancel;
  } else {
    erase_entry(entry);
  }
}

PushedCalls::WaitingRequests PushedCalls::take_requests(MonotonicTime now,
                                                        const EndpointId& endpoint) {
  WaitingRequests requests;
  auto entry = entries_.lower_bound({endpoint, 0});
  for (; entry != entries_.end() && entry->first.endpoint == endpoint; entry = erase_entry(entry)) {
    const auto& [content, expires_at, state] = entry->second;
    if (now >= expires_at || state == State::kPendingCancel) continue;
    (state == State::kInvite ? requests.invites : requests.cancels).push_back(content);
  }
  return requests;
}

void PushedCalls::remove_expired(MonotonicTime now) {
  if (now < next_sweep_at_) return;
  next_sweep_at_ = now + kPushedInviteLifetime;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    entry = entry->second.expires_at <= now ? erase_entry(entry) : std::next(entry);
  }
}

PushedCalls::Entries::iterator PushedCalls::erase_entry(Entries::iterator entry) {
  bytes_.release(hash_pushed_endpoint(entry->first.endpoint), entry->second.content.size());
  return entries_.erase(entry);
}

}  // namespace sigedge::gateway
