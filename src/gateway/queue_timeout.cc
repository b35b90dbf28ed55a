#include "gateway/queue_timeout.h"

#include <utility>

namespace sigedge::gateway {
namespace {

// Proxies report their delays only periodically, and admission keeps ending the input's.
constexpr Duration kMaxDelayGap = 200ms;
// Shorter delays also occur below a worker's capacity.
constexpr Duration kLongQueueDelay = 500ms;
// A delay that falls by less than this part of the elapsed time is a standing queue.
constexpr int kMinDrainPercent = 5;
// A sudden fall would stall the worker and its proxies with the refusals of a whole backlog.
constexpr int kTimeoutFallRate = 2;
// A call causes most of its work seconds after its admission, so an overload with calls has gaps.
constexpr Duration kRecoveryTime = 10s;
constexpr Duration kTimeoutAfterOverload = 2 * kLongQueueDelay;

}  // namespace

void QueueTimeout::finish_batch(MonotonicTime now, Duration input_delay, bool is_input_delayed) {
  if (backlog_ && now - input_delay - backlog_->last_seen_at > kMaxDelayGap) {
    backlog_.reset();
    timeout_ = std::max(timeout_, kTimeoutAfterOverload);
  }
  if (now - long_delay_seen_at_ > kRecoveryTime) timeout_ = timing::kMaxQueueTimeout;
  if (is_input_delayed || delay_ >= timing::kMinBacklogDelay) extend_backlog(now);
  delay_ = {};
}

void QueueTimeout::extend_backlog(MonotonicTime now) {
  Backlog& backlog = backlog_ ? *backlog_ : backlog_.emplace(Backlog{now, now});
  const Duration elapsed = now - std::exchange(backlog.last_seen_at, now);
  backlog.max_delay = std::max(backlog.max_delay, delay_);
  if (has_long_delay()) long_delay_seen_at_ = now;
  if (now - long_delay_seen_at_ >= kMaxDelayGap) {
    // Close to the capacity, short delays can join the backlogs of bursts that are minutes apart.
    backlog.long_delay_duration -= std::min(elapsed, backlog.long_delay_duration);
    backlog.max_delay -= std::min(elapsed * kMinDrainPercent / 100, backlog.max_delay);
    return;
  }
  backlog.long_delay_duration += elapsed;
  const bool may_be_burst = timeout_ == timing::kMaxQueueTimeout &&
                            kLongQueueDelay + backlog.long_delay_duration <= timeout_;
  if (!may_be_burst) {
    timeout_ = std::max(timeout_ - kTimeoutFallRate * elapsed, timing::kMinQueueTimeout);
  }
}

bool QueueTimeout::has_long_delay() const {
  // A short timeout prevents long delays, so it stands for them until the backlog ends.
  if (timeout_ < kTimeoutAfterOverload) return true;
  // After that, only a delay that reaches the timeout continues the overload.
  if (timeout_ == kTimeoutAfterOverload) return delay_ > timeout_ - 2 * timing::kMinQueueTimeout;
  // A backlog that shrinks by itself needs no refusals.
  const bool is_draining =
      timeout_ == timing::kMaxQueueTimeout && delay_ < backlog_->max_delay * 3 / 4;
  return delay_ > kLongQueueDelay && !is_draining;
}

}  // namespace sigedge::gateway
