#pragma once

#include <optional>
#include <vector>

#include "base/fair_pool.h"
#include "protocol/message_priority.h"

namespace sigedge {

// Keeps a queue in front of an overloaded gateway worker short. It refuses the excess of heavy
// users first, and then everyone's messages by priority (journal/0312-gateway-admission.md).
class GatewayAdmission {
 public:
  // `priority` is empty for a phone that states none.
  [[nodiscard]] bool admit_message(MonotonicTime now, Duration queue_delay,
                                   std::optional<MessagePriority> priority, IdentityHash identity);

 private:
  std::vector<RateLimiter> limiters_;  // Identities that collide share one.
};

}  // namespace sigedge
