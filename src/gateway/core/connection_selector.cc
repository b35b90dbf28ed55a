#include "gateway/core/connection_selector.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "base/prefetch.h"

namespace sigedge::gateway {
namespace {

// The rate replaces the tokens of requests whose response is lost or passes another worker.
constexpr RateLimit kWindowLimit{.rate_per_s = 20, .burst = 24};
// No response returns the token of an ACK, so ACKs may use only a part of the window.
constexpr RateLimit kAckLimit{.rate_per_s = kWindowLimit.rate_per_s, .burst = 8};
// A call that is on a common connection may exceed the window, so that it rarely has to wait.
constexpr RateLimit kContinuedCallLimit{.rate_per_s = kWindowLimit.rate_per_s, .burst = 96};
// In units of kBytesPerAllowanceToken: a call with authentication every 30 s.
constexpr RateLimit kOrdinaryPhoneLimit{.rate_per_s = 1, .burst = 32};
constexpr std::size_t kBytesPerAllowanceToken = 256;
// The windows of many identities would together exceed a slow core. Those that send more than an
// ordinary phone therefore also share one window. The less an identity has recently sent, the more
// of that window it may use, so the lightest get the tokens that become free.
constexpr RateLimit kSharedWindowLimit{.rate_per_s = 20, .burst = 184};
constexpr double kSharedTokensPerUsageDoubling = 12;
constexpr double kMaxUsageKib = 1024;
constexpr std::chrono::duration<double> kUsageTimeConstant = 2s;
// The second token replaces those of ACKs, and of requests that a distant phone answers.
constexpr std::int64_t kSharedTokensPerResponse = 2;
// A later response returns no token. The rate would otherwise grow the window without bound.
constexpr Duration kMaxRefundedResponseTime = 100ms;
// A core can also be limited by bytes. A response returns only one token of a larger request.
constexpr std::size_t kBytesPerToken = 4096;
// Identities that collide share a window. That costs less than a table with expiry.
constexpr std::size_t kWindowCount = 65'536;

constexpr ShareLimits kCallTableLimits{std::size_t{256} << 20, std::size_t{16} << 20};
constexpr std::size_t kCallTableSegmentCount = 256;

RateLimit compute_shared_limit(double usage_kib) {
  const double doubling_count = std::log2(std::clamp(usage_kib, 1.0, kMaxUsageKib));
  return {kSharedWindowLimit.rate_per_s,
          kSharedWindowLimit.burst - std::lround(kSharedTokensPerUsageDoubling * doubling_count)};
}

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

void ConnectionSelector::prefetch_call(const sip::TransactionKey& call, IdentityHash identity) {
  calls_.prefetch_record(call, identity);
  prefetch_memory(&get_windows(identity), sizeof(IdentityWindows));
}

void ConnectionSelector::submit_request(MonotonicTime now, CoreRequest request) {
  if (overflow_count_ == 0 || request.destination.transport == Transport::kUdp) {
    return ready_requests_.push_back(std::move(request));
  }
  const bool is_ordinary = record_usage(now, request.message);
  if (waiting_calls_.contains(request.call) || !try_assign_connection(now, request, is_ordinary)) {
    WaitingCall& call =
        waiting_calls_.try_emplace(request.call, WaitingCall{now + timing::kCoreStallTimeout})
            .first->second;
    call.requests.push_back(std::move(request));
  }
}

void ConnectionSelector::record_response(MonotonicTime now, const sip::FirstResponse& response) {
  const auto* call = calls_.find_record(response.call);
  if (call == nullptr) return;
  if (!call->is_on_overflow && response.response_time <= kMaxRefundedResponseTime) {
    IdentityWindows& windows = get_windows(response.identity);
    std::ignore = windows.common_requests.try_acquire(now, kContinuedCallLimit, -1);
    std::ignore = shared_window_.try_acquire(now, kSharedWindowLimit, -kSharedTokensPerResponse);
  }
  if (call->transaction_hash != response.transaction.hash) return;
  if (!call->is_on_overflow)
    *call->read_number = std::max(*call->read_number, call->request_number);
  calls_.remove_record(response.call);
  if (auto entry = waiting_calls_.extract(response.call)) release_requests(now, entry.mapped());
}

void ConnectionSelector::handle_tick(MonotonicTime now) {
  calls_.remove_expired_records(now);
  for (auto& [key, call] : waiting_calls_) {
    if (find_unread_call(now, key) == nullptr) release_requests(now, call);
    if (now < call.deadline) continue;
    // The core may be stalled, so the call stays on its connection, within the refilled windows.
    while (!call.requests.empty() &&
           try_assign_connection(now, call.requests.front(), /*is_ordinary=*/false)) {
      call.requests.pop_front();
      call.deadline = now + timing::kCoreStallTimeout;
    }
  }
  std::erase_if(waiting_calls_, [](const auto& entry) { return entry.second.requests.empty(); });
}

ConnectionSelector::IdentityWindows& ConnectionSelector::get_windows(IdentityHash identity) {
  return windows_[static_cast<std::uint64_t>(identity) % kWindowCount];
}

const ConnectionSelector::Call* ConnectionSelector::find_unread_call(
    MonotonicTime now, const sip::TransactionKey& key) {
  const auto* call = calls_.find_record(key);
  const bool is_read = call == nullptr || call->expires_at <= now ||
                       (!call->is_on_overflow && call->request_number <= *call->read_number);
  return is_read ? nullptr : call;
}

bool ConnectionSelector::record_usage(MonotonicTime now, const CoreMessage& message) {
  IdentityWindows& windows = get_windows(message.identity);
  const std::size_t kib_count = 1 + message.content.size() / 1024;
  const Duration elapsed = now - std::exchange(windows.last_request_at, now);
  windows.usage_kib =
      windows.usage_kib * std::exp(-elapsed / kUsageTimeConstant) + static_cast<double>(kib_count);
  const auto count =
      static_cast<std::int64_t>(1 + message.content.size() / kBytesPerAllowanceToken);
  if (windows.allowance.try_acquire(now, kOrdinaryPhoneLimit, count)) return true;
  // The allowances of many flooding identities would also exceed a slow core.
  windows.allowance.remove_all_tokens(now, kOrdinaryPhoneLimit);
  return false;
}

bool ConnectionSelector::try_acquire_tokens(MonotonicTime now, const CoreMessage& message,
                                            RateLimit limit, bool is_ordinary) {
  const auto count = static_cast<std::int64_t>(1 + message.content.size() / kBytesPerToken);
  IdentityWindows& windows = get_windows(message.identity);
  RateLimiter identity_window = windows.common_requests;
  const bool is_acquired =
      identity_window.try_acquire(now, limit, count) &&
      (is_ordinary ||
       shared_window_.try_acquire(now, compute_shared_limit(windows.usage_kib), count));
  if (is_acquired) windows.common_requests = identity_window;
  return is_acquired;
}

bool ConnectionSelector::try_assign_connection(MonotonicTime now, CoreRequest& request,
                                               bool is_ordinary) {
  const Call* call = find_unread_call(now, request.call);
  if (call == nullptr) {
    const bool is_on_overflow = !try_acquire_tokens(
        now, request.message, request.is_ack ? kAckLimit : kWindowLimit, is_ordinary);
    assign_connection(now, std::move(request), is_on_overflow);
    return true;
  }
  if (!call->is_on_overflow &&
      !try_acquire_tokens(now, request.message, kContinuedCallLimit, is_ordinary)) {
    return false;
  }
  assign_connection(now, std::move(request), call->is_on_overflow);
  return true;
}

void ConnectionSelector::assign_connection(MonotonicTime now, CoreRequest request,
                                           bool is_on_overflow) {
  const IdentityHash identity = request.message.identity;
  auto* call = calls_.add_record(now, request.call, identity, sip::kTransactionTimeout);
  request.connection_index = is_on_overflow || call == nullptr
                                 ? select_overflow_connection(identity)
                                 : request.call.hash % common_count_;
  if (call != nullptr) {
    call->transaction_hash = request.transaction.hash;
    call->request_number = ++request_count_;
    call->read_number = &read_numbers_[{request.destination.address, request.connection_index}];
    call->is_on_overflow = is_on_overflow;
  }
  ready_requests_.push_back(std::move(request));
}

void ConnectionSelector::release_requests(MonotonicTime now, WaitingCall& call) {
  for (CoreRequest& request : std::exchange(call.requests, {})) {
    assign_connection(now, std::move(request), /*is_on_overflow=*/true);
  }
}

}  // namespace sigedge::gateway
