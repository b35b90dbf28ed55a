#include "gateway/overload_monitor.h"

#include <algorithm>
#include <vector>

namespace sigedge::gateway {
namespace {

constexpr Duration kTargetInputDelay = 20ms;
// Enough to amortize the system calls of a batch.
constexpr std::size_t kMinCoreRequestsPerBatch = 64;
// Beyond one for each arrival. They take less time than the batch's forwarding.
constexpr std::size_t kBacklogRefusalsPerBatch = 2 * kMinCoreRequestsPerBatch;
// A proxy's refusal costs the worker nothing, and unlike one of the core's requests, a phone's has
// not caused any work yet.
constexpr std::size_t kCoreRequestsPerUplinkMessage = 8;
// Phones can thus be called during an uplink burst.
constexpr std::size_t kUplinkMessagesPerDelayedCoreRequest = 16;
constexpr Duration kMinOverloadDuration = 250ms;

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
  ++core_message_count_;
  // All datagrams arrive on one socket.
  core_reads_.record_read(source.transport == Transport::kTcp ? source : sip::Peer{}, size);
}

Duration OverloadMonitor::record_trunk_delay(TrunkId trunk_id, Duration delay) {
  if (delay >= timing::kMinBacklogDelay) trunk_timeouts_[trunk_id].record_delay(delay);
  const auto entry = trunk_timeouts_.find(trunk_id);
  if (entry == trunk_timeouts_.end()) return state_.queue_timeout;
  return std::min(entry->second.get_timeout(), state_.queue_timeout);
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

Duration OverloadMonitor::get_refusal_timeout() const {
  return refusal_count_ < core_message_count_ + kBacklogRefusalsPerBatch ? state_.queue_timeout
                                                                         : timing::kMaxQueueTimeout;
}

void OverloadMonitor::finish_batch(MonotonicTime now) {
  const Duration input_delay = now - reading_since_.value_or(now);
  // One long batch has other causes than load, such as a table's growth.
  state_.is_input_delayed =
      std::min(input_delay, std::exchange(previous_input_delay_, input_delay)) > kTargetInputDelay;
  update_timeouts(now, input_delay);

  if (!trunk_reads_.has_backlog && !core_reads_.has_backlog) reading_since_.reset();
  trunk_reads_ = {};
  core_reads_ = {};
  uplink_message_count_ = 0;
  core_message_count_ = 0;
  core_request_count_ = 0;
  refusal_count_ = 0;
}

void OverloadMonitor::update_timeouts(MonotonicTime now, Duration input_delay) {
  core_timeout_.finish_batch(now, input_delay, state_.is_input_delayed);
  Duration backlog_duration = core_timeout_.get_backlog_duration();
  std::vector<Duration> timeouts;
  for (auto& [trunk_id, timeout] : trunk_timeouts_) {
    timeout.finish_batch(now, input_delay, state_.is_input_delayed);
    backlog_duration = std::max(backlog_duration, timeout.get_backlog_duration());
    timeouts.push_back(timeout.get_timeout());
  }
  std::erase_if(trunk_timeouts_, [](const auto& entry) { return entry.second.is_idle(); });
  state_.is_overloaded = backlog_duration >= kMinOverloadDuration;

  // If most trunks have a backlog, the worker is its cause, and a queue that fills later has no
  // burst.
  state_.queue_timeout = core_timeout_.get_timeout();
  if (timeouts.size() <= trunk_count_ / 2) return;
  const auto median = timeouts.begin() + static_cast<std::ptrdiff_t>(trunk_count_ / 2);
  std::ranges::nth_element(timeouts, median);
  state_.queue_timeout = std::min(state_.queue_timeout, *median);
}

}  // namespace sigedge::gateway
