#include "gateway/pushed_calls.h"

#include <absl/hash/hash.h>

#include "gateway/local_responses.h"
#include "protocol/trunk_messages.h"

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
  is_waiting = is_waiting && !entries_.contains(make_key("CANCEL")) &&
               bytes_.try_acquire(hash_pushed_endpoint(endpoint), content.size());
  if (is_waiting) {
    entries_[make_key(request.method)] = {
        content, now + (is_invite ? kPushedInviteLifetime : PathWatch::kMinLifetime)};
  }
  return {std::move(content), is_waiting};
}

void PushedCalls::record_delivery(const sip::TransactionKey& key) {
  if (const auto entry = entries_.find(key); entry != entries_.end()) erase_entry(entry);
}

std::vector<Bytes> PushedCalls::take_messages(MonotonicTime now, const EndpointId& endpoint) {
  std::vector<Bytes> messages;
  auto entry = entries_.lower_bound({endpoint, 0});
  for (; entry != entries_.end() && entry->first.endpoint == endpoint; entry = erase_entry(entry)) {
    if (now < entry->second.expires_at) messages.push_back(entry->second.content);
  }
  return messages;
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
