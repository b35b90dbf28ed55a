#pragma once

#include <algorithm>

#include "base/time.h"

namespace sigedge::proxy {

// Spreads the steps of a long task over time, when the cost of a step is known only afterwards.
class Pacer {
 public:
  // A caller that is up to this late catches up.
  static constexpr Duration kMaxLag = 50ms;

  [[nodiscard]] bool is_due(MonotonicTime now) const { return next_step_at_ <= now; }
  [[nodiscard]] MonotonicTime get_deadline() const { return next_step_at_; }

  void add_delay(MonotonicTime now, Duration delay) {
    next_step_at_ = std::max(next_step_at_, now - kMaxLag) + delay;
  }
  void postpone_until(MonotonicTime time) { next_step_at_ = std::max(next_step_at_, time); }

 private:
  MonotonicTime next_step_at_;
};

}  // namespace sigedge::proxy
