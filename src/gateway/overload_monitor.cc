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
// Admission keeps ending a delay, so an overload is a series of delays with shorter gaps than this.
constexpr Duration kMaxDelayGap = 200ms;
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
  // All datagrams arrive on one socket.
  core_reads_.record_read(source.transport == Transport::kTcp ? source : sip::Peer{}, size);
}

bool OverloadMonitor::try_admit_core_request() {
  const std::size_t max_count =
      is_input_delayed() ? uplink_message_count_ / kUplinkMessagesPerDelayedCoreRequest
                         : std::max(uplink_message_count_ * kCoreRequestsPerUplinkMessage,
                                    kMinCoreRequestsPerBatch);
  if (core_request_count_ >= max_count) return false;
  ++core_request_count_;
  return true;
}

void OverloadMonitor::finish_batch(MonotonicTime now) {
  const Duration delay = now - reading_since_.value_or(now);
  // One long batch has other causes than load, such as a table's growth.
  is_input_delayed_ = std::min(delay, std::exchange(previous_delay_, delay)) > kTargetInputDelay;
  if (!trunk_reads_.has_backlog && !core_reads_.has_backlog) reading_since_.reset();
  trunk_reads_ = {};
  core_reads_ = {};
  uplink_message_count_ = 0;
  core_request_count_ = 0;

  // A long batch is no gap.
  if (now - delay - last_delayed_at_ > kMaxDelayGap) first_delayed_at_ = now;
  if (std::exchange(has_queue_backlog_, false) || is_input_delayed_) last_delayed_at_ = now;
  is_overloaded_ = last_delayed_at_ - first_delayed_at_ >= kMinOverloadDuration;
}

}  // namespace sigedge::gateway
