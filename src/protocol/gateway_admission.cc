#include "protocol/gateway_admission.h"

#include <array>

namespace sigedge {
namespace {

constexpr Duration kMaxDelayForHeavyUser = 25ms;
// Indexed by MessagePriority.
constexpr std::array<Duration, 3> kMaxDelays = {500ms, 75ms, 50ms};
// Below a phone's timeout, so that the gateway reads few retransmissions.
constexpr Duration kMaxDelayWithoutPriority = 100ms;

constexpr std::size_t kLimiterCount = 65'536;
// Both limits apply to one bucket, so that new requests leave tokens for established calls.
constexpr RateLimit kNewRequestLimit{.rate_per_s = 50, .burst = 100};
constexpr RateLimit kMessageLimit{.rate_per_s = kNewRequestLimit.rate_per_s, .burst = 2000};

}  // namespace

bool GatewayAdmission::admit_message(MonotonicTime now, Duration queue_delay,
                                     std::optional<MessagePriority> priority,
                                     IdentityHash identity) {
  if (queue_delay <= kMaxDelayForHeavyUser) return true;
  const Duration max_delay =
      priority ? kMaxDelays[static_cast<std::size_t>(*priority)] : kMaxDelayWithoutPriority;
  if (queue_delay > max_delay) return false;
  limiters_.resize(kLimiterCount);
  return limiters_[static_cast<std::uint64_t>(identity) % kLimiterCount].try_acquire(
      now, priority > MessagePriority::kNormal ? kNewRequestLimit : kMessageLimit);
}

}  // namespace sigedge
