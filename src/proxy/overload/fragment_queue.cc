#include "proxy/overload/fragment_queue.h"

#include <absl/hash/hash.h>

#include <utility>

namespace sigedge::proxy {
namespace {

// The approximate memory of an entry besides its encoding.
constexpr std::size_t kEntryOverhead = 128;
// Reading and queueing a fragment takes this part of the time of serving it.
constexpr double kPushCost = 0.5;
// Of a trunk message.
constexpr std::size_t kTypicalSize = 1024;
constexpr Duration kMaxInputDelay = 40ms;
// The service time of a worker that was starved of CPU time would make later bursts look long.
constexpr Duration kMeterLifetime = 5s;

}  // namespace

bool FragmentQueue::try_bypass_queue() {
  if (!is_empty() || served_count_ >= max_served_count_ || !level_.admits_all()) {
    return false;
  }
  ++served_count_;
  return true;
}

bool FragmentQueue::push_entry(MonotonicTime now, IdentityHash identity, WorkClass work_class,
                               const FragmentFrame& fragment, Entry entry) {
  entry.key =
      absl::HashOf(identity, entry.trunk_id.has_value(), fragment.message_id, fragment.index);
  if (keys_.contains(entry.key)) return true;
  if (!bytes_.try_acquire(identity, entry.encoding.size() + kEntryOverhead)) return false;
  keys_.insert(entry.key);
  entry.identity = identity;
  entry.pushed_at = now;
  entry.work_class = work_class;
  ++pushed_count_;
  if (work_class == WorkClass::kNewCall) ++new_call_count_;
  (work_class == WorkClass::kExcess ? excess_ : ordinary_).push_back(std::move(entry));
  return true;
}

void FragmentQueue::start_batch(MonotonicTime now, std::size_t max_served_count,
                                const UnreadInput& input) {
  const Duration elapsed = now - std::exchange(batch_started_at_, now);
  if (is_busy_ && elapsed <= ServiceTimeMeter::kMaxBatchDuration) {
    meter_.add_sample(elapsed, (1 - kPushCost) * static_cast<double>(served_count_) +
                                   kPushCost * static_cast<double>(pushed_count_));
  }
  if (is_busy_) meter_expires_at_ = now + kMeterLifetime;
  if (now >= meter_expires_at_) {
    meter_ = ServiceTimeMeter();
    meter_expires_at_ = kNoDeadline;
  }
  meter_.count_served(elapsed, served_count_);
  input_delay_ = input.socket_delay + meter_.predict_delay(input.trunk_byte_count / kTypicalSize);
  // Reading comes first, because acknowledgements and established calls are among the input.
  max_served_count_ = input_delay_ > kMaxInputDelay ? (max_served_count + 3) / 4 : max_served_count;
  served_count_ = pushed_count_ = 0;
}

std::optional<FragmentQueue::Entry> FragmentQueue::take_entry(MonotonicTime now) {
  // Its sender repeats or abandons a fragment that others have overtaken for this long.
  while (!excess_.empty() && now - excess_.front().pushed_at > timing::kMaxQueueDelay) {
    pop_entry(excess_);
  }
  is_busy_ = !is_empty();
  if (!is_busy_ || served_count_ >= max_served_count_) return std::nullopt;
  ++served_count_;
  return pop_entry(ordinary_.empty() ? excess_ : ordinary_);
}

void FragmentQueue::update_level(MonotonicTime now) {
  controller_.update_level(now,
                           {.input = input_delay_,
                            .ordinary = meter_.predict_delay(ordinary_.size()),
                            .new_calls = meter_.predict_delay(new_call_count_),
                            .excess = meter_.predict_delay(ordinary_.size() + excess_.size())},
                           meter_.get_utilization());
  level_ = controller_.get_level();
  if (level_.queue_delay > 0s && !ordinary_.empty()) {
    level_.queue_delay = std::max(level_.queue_delay, now - ordinary_.front().pushed_at);
  }
}

void FragmentQueue::discard_entries() {
  while (!is_empty()) pop_entry(ordinary_.empty() ? excess_ : ordinary_);
}

FragmentQueue::Entry FragmentQueue::pop_entry(std::deque<Entry>& entries) {
  Entry entry = std::move(entries.front());
  entries.pop_front();
  keys_.erase(entry.key);
  bytes_.release(entry.identity, entry.encoding.size() + kEntryOverhead);
  if (entry.work_class == WorkClass::kNewCall) --new_call_count_;
  return entry;
}

}  // namespace sigedge::proxy
