#include "proxy/repair_schedule.h"

#include <algorithm>

#include "protocol/timing.h"

namespace sigedge::proxy {
namespace {

constexpr std::size_t kPassCount = 2;
// Longer than a burst of loss on a radio link.
constexpr Duration kPassGap = 1s;
// A pass over a large table takes this long, unless the rate of alerts limits it. That leaves the
// last phone time for the two round trips to its new standby.
constexpr Duration kPassDuration = 3s;
static_assert(kPassDuration + 2s <= timing::kMaxTakeoverDelay);
// A pass over a small table is shorter.
constexpr Duration kMaxDelayPerFlow = 20us;

}  // namespace

void RepairSchedule::add_loss(MonotonicTime now, Placement::Node proxy) {
  std::erase_if(losses_, [&](const Loss& loss) { return loss.proxy.proxy_id == proxy.proxy_id; });
  losses_.push_back({std::move(proxy), now, kPassCount * segment_count_});
}

std::optional<RepairSchedule::Step> RepairSchedule::start_step(MonotonicTime now) {
  const MonotonicTime deadline = get_next_deadline();
  if (now < deadline) return std::nullopt;
  pacer_.postpone_until(deadline);

  if (backlog_.is_empty()) start_segment(now);
  return Step{backlog_.take_batch(), lost_proxies_};
}

void RepairSchedule::finish_step(MonotonicTime now, const Step& step, Duration min_delay) {
  const auto even_delay = std::chrono::round<Duration>(delay_per_flow_ * std::ssize(step.flow_ids));
  pacer_.add_delay(now, std::max(even_delay, min_delay));
}

MonotonicTime RepairSchedule::get_next_deadline() const {
  if (!backlog_.is_empty()) return pacer_.get_deadline();
  MonotonicTime deadline = kNoDeadline;
  for (const Loss& loss : losses_) deadline = std::min(deadline, loss.pass_starts_at);
  return std::max(deadline, pacer_.get_deadline());
}

void RepairSchedule::start_segment(MonotonicTime now) {
  backlog_ = FlowBacklog(list_segment_(next_segment_index_));
  next_segment_index_ = (next_segment_index_ + 1) % segment_count_;
  const std::size_t estimated_flow_count = segment_count_ * backlog_.get_size() + 1;
  delay_per_flow_ = std::min<std::chrono::nanoseconds>(
      std::chrono::nanoseconds(kPassDuration) / estimated_flow_count, kMaxDelayPerFlow);

  lost_proxies_.clear();
  for (Loss& loss : losses_) {
    if (now < loss.pass_starts_at) continue;
    lost_proxies_.push_back(loss.proxy);
    if (--loss.remaining_segment_count % segment_count_ == 0) loss.pass_starts_at = now + kPassGap;
  }
  std::erase_if(losses_, [](const Loss& loss) { return loss.remaining_segment_count == 0; });
}

}  // namespace sigedge::proxy
