#include "gateway/overload_monitor.h"

#include <algorithm>

namespace sigedge::gateway {
namespace {

constexpr Duration kMaxShortBatchDuration = 20ms;
// A longer batch means that the process was paused, which is no overload.
constexpr Duration kMaxCountedBatchDuration = 500ms;
constexpr Duration kSecondCopyTolerance = 250ms;
// A burst that the worker can finish within the bound of P2 loses nothing.
constexpr Duration kBurstTolerance = timing::kMaxTakeoverDelay - 1s;
// Such a backlog soon after an overload is no burst. It must end before the core's probe times out.
constexpr Duration kRecurrenceCoreDelay = 750ms;
constexpr Duration kRecurrencePeriod = 15s;
// Admission keeps queues short, so its own refusals must show whether it is still needed.
constexpr Duration kAdmissionReviewInterval = 1s;
constexpr std::size_t kMaxInputsPerRefusal = 20;
// The shed percentage settles where the core's delay exceeds the target for a quarter of the time.
constexpr Duration kTargetCoreDelay = 250ms;
constexpr double kShedIncreasePerSecond = 150;
constexpr double kShedDecreasePerSecond = 50;
// The core's share during a backlog, so that phones can be called during an uplink burst.
constexpr std::int64_t kTrunkMessagesPerCoreRequest = 8;
// Added to the heartbeat interval, it must not make a trunk unresponsive.
constexpr Duration kMaxTrunkPause = 300ms;

}  // namespace

void OverloadMonitor::record_trunk_message(MonotonicTime now, TrunkId trunk_id, std::size_t size) {
  if (!batch_started_at_) batch_started_at_ = now;
  trunk_reads_.record_read(trunk_id, size);
  ++input_count_;
  --trunk_deficit_;
}

void OverloadMonitor::record_core_message(MonotonicTime now, const sip::Peer& source,
                                          std::size_t size) {
  if (!batch_started_at_) batch_started_at_ = now;
  // All datagrams arrive on one socket.
  core_reads_.record_read(source.transport == Transport::kTcp ? source : sip::Peer{}, size);
  ++input_count_;
}

void OverloadMonitor::count_forwarded_request() { trunk_deficit_ += kTrunkMessagesPerCoreRequest; }

void OverloadMonitor::finish_batch(MonotonicTime now) {
  const Duration duration = get_batch_duration(now);
  const bool has_trunk_backlog = std::exchange(trunk_reads_, {}).has_backlog || are_trunks_paused_;
  const bool has_core_backlog = std::exchange(core_reads_, {}).has_backlog || is_core_paused_;
  const bool has_queue = has_trunk_backlog || has_core_backlog || duration > kMaxShortBatchDuration;
  queue_duration_ = has_queue ? queue_duration_ + duration : 0s;
  core_delay_ = (has_core_backlog ? core_delay_ : 0s) + duration;
  batch_started_at_ = has_trunk_backlog || has_core_backlog ? std::optional(now) : std::nullopt;

  const bool was_shedding = level_ == OverloadLevel::kMessages;
  update_level(now);
  // By then, every fragment of the initial backlog has expired.
  if (level_ == OverloadLevel::kMessages && !was_shedding)
    initial_backlog_deadline_ = now + timing::kSendTimeout;
  if (!has_trunk_backlog) initial_backlog_deadline_ = {};
  const double rate = core_delay_ > kTargetCoreDelay || has_initial_backlog(now)
                          ? kShedIncreasePerSecond
                          : -kShedDecreasePerSecond;
  shed_percent_ =
      level_ == OverloadLevel::kMessages
          ? std::clamp<double>(shed_percent_ + rate * ((now - last_batch_at_) / 1.0s), 0.0, 100.0)
          : 0;
  last_batch_at_ = now;
  is_core_paused_ = has_trunk_backlog && trunk_deficit_ > 0 && level_ != OverloadLevel::kMessages;
  if (!is_core_paused_) trunk_deficit_ = 0;
  if (!are_trunks_paused_) trunks_read_at_ = now;
  are_trunks_paused_ = level_ == OverloadLevel::kMessages && has_core_backlog &&
                       core_delay_ > kTargetCoreDelay && has_trunk_backlog &&
                       now - trunks_read_at_ < kMaxTrunkPause;
}

void OverloadMonitor::update_level(MonotonicTime now) {
  using enum OverloadLevel;
  if (now < level_expires_at_) return;
  const bool has_recurred = now < recurrence_deadline_ && core_delay_ >= kRecurrenceCoreDelay;
  if (queue_duration_ >= kBurstTolerance || has_recurred ||
      (level_ == kMessages && refusal_count_ * kMaxInputsPerRefusal > input_count_)) {
    level_ = kMessages;
    level_expires_at_ = now + kAdmissionReviewInterval;
    recurrence_deadline_ = now + kRecurrencePeriod;
  } else if (queue_duration_ >= kSecondCopyTolerance) {
    level_ = kSecondCopies;
    level_expires_at_ = now + kSecondCopyTolerance;
  } else {
    level_ = kNone;
  }
  input_count_ = 0;
  refusal_count_ = 0;
}

Duration OverloadMonitor::get_batch_duration(MonotonicTime now) const {
  return std::min(now - batch_started_at_.value_or(now), kMaxCountedBatchDuration);
}

}  // namespace sigedge::gateway
