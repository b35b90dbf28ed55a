#include "gateway/connection_selector.h"

#include <tuple>

namespace sigedge::gateway {
namespace {

// The rate replaces the tokens of requests whose response is lost or passes another worker.
constexpr RateLimit kWindowLimit{.rate_per_s = 20, .burst = 24};
// No response returns the token of an ACK, so ACKs may use only a part of the window.
constexpr RateLimit kAckLimit{.rate_per_s = kWindowLimit.rate_per_s, .burst = 8};
// A call that is on a common connection may exceed the window, so that it rarely has to wait.
constexpr RateLimit kContinuedCallLimit{.rate_per_s = kWindowLimit.rate_per_s, .burst = 96};
// The windows of many identities would together exceed a slow core. Those that send more than an
// ordinary phone therefore also share one window, which any identity's prompt response refills.
constexpr RateLimit kSharedWindowLimit{.rate_per_s = 20, .burst = 96};
// These two count KiB. The second also counts the excess, so that a flood stays beyond the first.
constexpr RateLimit kOrdinaryPhoneLimit{.rate_per_s = 10, .burst = 12};
constexpr RateLimit kBusyPhoneLimit{kOrdinaryPhoneLimit.rate_per_s, 3 * kOrdinaryPhoneLimit.burst};
// A later response returns no token. The rate would otherwise grow the window without bound.
constexpr Duration kMaxRefundedResponseTime = 100ms;
// A core can also be limited by bytes. A response returns only one token of a larger request.
constexpr std::size_t kBytesPerToken = 4096;
// Identities that collide share a window. That costs less than a table with expiry.
constexpr std::size_t kWindowCount = 65'536;

constexpr ShareLimits kCallTableLimits{std::size_t{256} << 20, std::size_t{16} << 20};
constexpr std::size_t kCallTableSegmentCount = 256;

}  // namespace

ConnectionSelector::ConnectionSelector(std::size_t common_count)
    : common_count_(common_count),
      overflow_count_(common_count / 2),
      windows_(kWindowCount),
      calls_(kCallTableLimits, kCallTableSegmentCount) {}

std::size_t ConnectionSelector::select_overflow_connection(IdentityHash identity) const {
  if (overflow_count_ == 0) return 0;
  return common_count_ + static_cast<std::uint64_t>(identity) / kWindowCount % overflow_count_;
}

void ConnectionSelector::submit_request(MonotonicTime now, CoreRequest request) {
  if (overflow_count_ == 0 || request.destination.transport == Transport::kUdp) {
    return ready_requests_.push_back(std::move(request));
  }
  if (const auto entry = waiting_calls_.find(request.call); entry != waiting_calls_.end()) {
    return entry->second.requests.push_back(std::move(request));
  }

  const auto* call = calls_.find_record(request.call);
  if (call == nullptr || call->expires_at <= now) {
    const bool is_on_overflow =
        !try_acquire_tokens(now, request.message, request.is_ack ? kAckLimit : kWindowLimit);
    assign_connection(now, std::move(request), is_on_overflow);
  } else if (call->is_on_overflow ||
             try_acquire_tokens(now, request.message, kContinuedCallLimit)) {
    assign_connection(now, std::move(request), call->is_on_overflow);
  } else {
    WaitingCall& waiting_call = waiting_calls_[request.call];
    waiting_call.deadline = call->expires_at;
    waiting_call.requests.push_back(std::move(request));
  }
}

void ConnectionSelector::record_response(MonotonicTime now, const sip::FirstResponse& response) {
  const auto* call = calls_.find_record(response.call);
  if (call == nullptr) return;
  if (!call->is_on_overflow && response.response_time <= kMaxRefundedResponseTime) {
    IdentityWindows& windows = get_windows(response.identity);
    std::ignore = windows.common_requests.try_acquire(now, kContinuedCallLimit, -1);
    std::ignore = shared_window_.try_acquire(now, kSharedWindowLimit, -1);
  }
  if (call->transaction_hash != response.transaction.hash) return;
  calls_.remove_record(response.call);
  if (auto entry = waiting_calls_.extract(response.call)) release_requests(now, entry.mapped());
}

void ConnectionSelector::handle_tick(MonotonicTime now) {
  calls_.remove_expired_records(now);
  for (auto entry = waiting_calls_.begin(); entry != waiting_calls_.end();) {
    const bool is_due = entry->second.deadline <= now;
    if (is_due) release_requests(now, entry->second);
    entry = is_due ? waiting_calls_.erase(entry) : std::next(entry);
  }
}

ConnectionSelector::IdentityWindows& ConnectionSelector::get_windows(IdentityHash identity) {
  return windows_[static_cast<std::uint64_t>(identity) % kWindowCount];
}

bool ConnectionSelector::try_acquire_tokens(MonotonicTime now, const CoreMessage& message,
                                            RateLimit limit) {
  const auto count = static_cast<std::int64_t>(1 + message.content.size() / kBytesPerToken);
  const auto kib_count = static_cast<std::int64_t>(1 + message.content.size() / 1024);
  IdentityWindows& windows = get_windows(message.identity);
  const bool is_ordinary = windows.all_requests.try_acquire(now, kOrdinaryPhoneLimit, kib_count);
  if (!is_ordinary) std::ignore = windows.all_requests.try_acquire(now, kBusyPhoneLimit, kib_count);
  return windows.common_requests.try_acquire(now, limit, count) &&
         (is_ordinary || shared_window_.try_acquire(now, kSharedWindowLimit, count));
}

void ConnectionSelector::assign_connection(MonotonicTime now, CoreRequest request,
                                           bool is_on_overflow) {
  // Nothing answers an ACK, so after this time a request counts as read.
  const Duration read_timeout =
      is_on_overflow ? sip::kTransactionTimeout : timing::kCoreStallTimeout;
  const IdentityHash identity = request.message.identity;
  auto* call = calls_.add_record(now, request.call, identity, read_timeout);
  if (call != nullptr) {
    call->transaction_hash = request.transaction.hash;
    call->is_on_overflow = is_on_overflow;
  }
  request.connection_index = is_on_overflow || call == nullptr
                                 ? select_overflow_connection(identity)
                                 : request.call.hash % common_count_;
  ready_requests_.push_back(std::move(request));
}

void ConnectionSelector::release_requests(MonotonicTime now, WaitingCall& call) {
  for (CoreRequest& request : call.requests) {
    assign_connection(now, std::move(request), /*is_on_overflow=*/true);
  }
}

}  // namespace sigedge::gateway
