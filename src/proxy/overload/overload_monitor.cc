#include "proxy/overload/overload_monitor.h"

#include <algorithm>

namespace sigedge::proxy {
namespace {

constexpr Duration kTargetDelay = 25ms;
constexpr Duration kOverloadDelay = 100ms;
// Of waiting loads. With more than the first count, phones repeat their keepalives. With more than
// the last, reading those repetitions would take most of the capacity that is left for loads.
constexpr std::size_t kTargetLoadCount = 8192;
constexpr std::size_t kOverloadLoadCount = 65'536;
// Longer than a round trip, in which shedding takes effect. kNotices is not held.
constexpr Duration kLevelHoldTime = 500ms;

}  // namespace

void OverloadMonitor::set_backlog(MonotonicTime now, TrafficClass queue, bool has_backlog) {
  Queue& state = get_queue(queue);
  const MonotonicTime started_at = std::min(state.backlog_started_at, now);
  state.max_delay = std::max(state.max_delay, now - started_at);
  state.had_backlog |= has_backlog;
  state.backlog_started_at = has_backlog ? started_at : kNoDeadline;
}

void OverloadMonitor::update_level(MonotonicTime now, std::size_t load_count,
                                   bool has_excess_requests) {
  using enum ShedLevel;
  has_excess_loads_ = load_count > kOverloadLoadCount;
  ShedLevel level = load_count > kTargetLoadCount ? kNotices : kNothing;
  if (has_excess_loads_) level = kKeepalives;
  if (has_excess_requests) level = kSecondCopies;
  for (Queue& queue : queues_) {
    // Second copies are a tenth of the load and make a takeover free, so only messages shed them.
    const bool has_messages = &queue == &get_queue(TrafficClass::kOrdinary);
    const Duration delay = std::max(queue.max_delay, now - std::min(queue.backlog_started_at, now));
    if (delay >= kTargetDelay) level = std::max(level, kNotices);
    if (delay >= kOverloadDelay)
      level = std::max(level, has_messages ? kSecondCopies : kHandshakes);
    // The kernel also counts datagrams with a wrong checksum, which anyone can send.
    if (queue.has_dropped && queue.had_backlog) {
      level = std::max(level, has_messages ? kSecondCopies : kKeepalives);
    }
    queue = {.backlog_started_at = queue.backlog_started_at,
             .had_backlog = queue.backlog_started_at != kNoDeadline};
  }
  if (level < level_ && now < level_expires_at_) return;
  level_ = level;
  level_expires_at_ = level > kNotices ? now + kLevelHoldTime : now;
}

bool OverloadMonitor::has_backlog() const {
  return std::ranges::any_of(
      queues_, [](const Queue& queue) { return queue.backlog_started_at != kNoDeadline; });
}

bool OverloadMonitor::admits_new_routes() const {
  const Queue& new_routes = queues_[static_cast<std::size_t>(TrafficClass::kNewRoute)];
  return !has_excess_loads_ && std::ranges::all_of(queues_, [&](const Queue& queue) {
    return &queue == &new_routes || queue.backlog_started_at == kNoDeadline;
  });
}

}  // namespace sigedge::proxy
