#include "gateway/overload_monitor.h"

#include <algorithm>

namespace sigedge::gateway {
namespace {

constexpr Duration kTargetInputDelay = 20ms;
// Enough to amortize the system calls of a batch.
constexpr std::size_t kMinCoreRequestsPerBatch = 64;
// A proxy's refusal costs the worker nothing, and unlike one of the core's requests, a phone's has
// not caused any work yet.
constexpr std::size_t kCoreRequestsPerUplinkMessage = 8;
// Phones can thus be called during an uplink burst through proxies of 0.2.0, which have no window.
constexpr std::size_t kUplinkMessagesPerDelayedCoreRequest = 16;
// Proxies report their delays only periodically, and admission keeps ending the input's.
constexpr Duration kMaxDelayGap = 200ms;
constexpr Duration kMinOverloadDuration = 250ms;
// Shorter delays also occur below a worker's capacity.
constexpr Duration kLongQueueDelay = 500ms;
// A sudden fall would stall the worker and its proxies with the refusals of a whole backlog.
constexpr int kTimeoutFallRate = 2;
// A call causes most of its work seconds after its admission, so an overload with calls has gaps.
constexpr Duration kRecoveryTime = 10s;
constexpr Duration kTimeoutAfterOverload = 2 * kLongQueueDelay;

}  // namespace

void OverloadMonitor::start_batch(MonotonicTime now) {
  if (!reading_since_) reading_since_ = now;
}

void OverloadMonitor::record_trunk_message(MonotonicTime now, TrunkId trunk_id, std::size_t size) {
  start_batch(now);
  trunk_reads_.record_read(trunk_id, size);
}

void OverloadMonitor::record_core_message(MonotonicTime now, const sip::Peer& source,
                                          std::size_t size) {
  start_batch(now);
  // All datagrams arrive on one socket.
  core_reads_.record_read(source.transport == Transport::kTcp ? source : sip::Peer{}, size);
}

bool OverloadMonitor::try_admit_core_request() {
  const std::size_t max_count =
      state_.is_input_delayed ? uplink_message_count_ / kUplinkMessagesPerDelayedCoreRequest
                              : std::max(uplink_message_count_ * kCoreRequestsPerUplinkMessage,
                                         kMinCoreRequestsPerBatch);
  if (core_request_count_ >= max_count) return false;
  ++core_request_count_;
  return true;
}

void OverloadMonitor::finish_batch(MonotonicTime now) {
  const Duration input_delay = now - reading_since_.value_or(now);
  if (backlog_ && now - input_delay - backlog_->last_seen_at > kMaxDelayGap) {
    backlog_.reset();
    state_.is_overloaded = false;
    state_.queue_timeout = std::max(state_.queue_timeout, kTimeoutAfterOverload);
  }
  if (now - long_delay_seen_at_ > kRecoveryTime) state_.queue_timeout = timing::kMaxQueueTimeout;
  // One long batch has other causes than load, such as a table's growth.
  state_.is_input_delayed =
      std::min(input_delay, std::exchange(previous_input_delay_, input_delay)) > kTargetInputDelay;
  if (state_.is_input_delayed || queue_delay_ >= timing::kMinBacklogDelay) extend_backlog(now);

  if (!trunk_reads_.has_backlog && !core_reads_.has_backlog) reading_since_.reset();
  trunk_reads_ = {};
  core_reads_ = {};
  uplink_message_count_ = 0;
  core_request_count_ = 0;
  queue_delay_ = {};
}

void OverloadMonitor::extend_backlog(MonotonicTime now) {
  Backlog& backlog = backlog_ ? *backlog_ : backlog_.emplace(Backlog{now, now});
  const Duration elapsed = now - std::exchange(backlog.last_seen_at, now);
  state_.is_overloaded = now - backlog.started_at >= kMinOverloadDuration;

  Duration& timeout = state_.queue_timeout;
  // A short timeout prevents long delays, so it stands for them until the backlog ends.
  if (queue_delay_ > kLongQueueDelay || timeout < kTimeoutAfterOverload) long_delay_seen_at_ = now;
  if (now - long_delay_seen_at_ >= kMaxDelayGap) return;
  backlog.long_delay_duration += elapsed;
  const bool may_be_burst = timeout == timing::kMaxQueueTimeout &&
                            kLongQueueDelay + backlog.long_delay_duration <= timeout;
  if (!may_be_burst)
    timeout = std::max(timeout - kTimeoutFallRate * elapsed, timing::kMinQueueTimeout);
}

}  // namespace sigedge::gateway
