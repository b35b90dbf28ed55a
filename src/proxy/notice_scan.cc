#include "proxy/notice_scan.h"

#include <algorithm>
#include <utility>

namespace sigedge::proxy {
namespace {

// The work that a notice causes arrives a round trip later, and mostly at other proxies. Survivors
// share it evenly, so this worker's load stands for theirs. The rate doubles in about 300 ms.
constexpr double kInitialNoticesPerSecond = 8000;
constexpr double kMaxRateFactor = 8;
constexpr double kRateIncrease = 1.125;
constexpr double kRateDecrease = 0.85;
// Bounds a burst of notices, for which messages have to wait.
constexpr Duration kMaxLag = 2ms;
constexpr double kNoticesPerExaminedFlow = 1.0 / 64;

// The first repetition follows after this time, which then doubles.
constexpr Duration kInitialBackoff = 1s;
constexpr Duration kPassGap = 500ms;

// Wraps around after 55 minutes, which at worst delays a notice by its backoff.
constexpr Duration kNoticeTimeUnit = 50ms;
std::uint16_t to_notice_time(MonotonicTime time) {
  return time.time_since_epoch() / kNoticeTimeUnit;
}

Duration compute_notice_age(MonotonicTime now, const Flow& flow) {
  return static_cast<std::uint16_t>(to_notice_time(now) - flow.notified_at) * kNoticeTimeUnit;
}

}  // namespace

CauseNumber NoticeScan::add_cause() {
  rate_factor_ = std::min(rate_factor_, 1.0);
  pass_starts_at_ = {};
  remaining_segment_count_ = flows_.get_segment_count();
  is_first_pass_complete_ = false;
  return ++latest_cause_;
}

Flow* NoticeScan::take_due_flow(MonotonicTime now) {
  while (get_next_deadline() <= now) {
    if (due_flow_ids_.empty()) {
      remaining_segment_count_ != 0 ? examine_segment(now) : finish_pass(now);
      continue;
    }
    Flow* flow = flows_.find_flow(due_flow_ids_.back());
    due_flow_ids_.pop_back();
    if (flow == nullptr || !needs_notice_(*flow)) continue;
    ++flow->notice_count;
    flow->notified_at = to_notice_time(now);
    return flow;
  }
  return nullptr;
}

void NoticeScan::add_cost(MonotonicTime now, double notice_count) {
  const auto delay = 1s * notice_count / (kInitialNoticesPerSecond * rate_factor_);
  next_send_at_ = std::max(next_send_at_, now - kMaxLag) + std::chrono::round<Duration>(delay);
}

void NoticeScan::adjust_rate(MonotonicTime now, bool has_spare_capacity) {
  // Spare capacity says nothing about a rate that is not in use.
  const bool is_idle = next_send_at_ < now - 2 * kPassGap;
  rate_factor_ = std::clamp(rate_factor_ * (has_spare_capacity ? kRateIncrease : kRateDecrease),
                            1 / kMaxRateFactor, is_idle ? 1 : kMaxRateFactor);
}

void NoticeScan::examine_segment(MonotonicTime now) {
  --remaining_segment_count_;
  segment_index_ = (segment_index_ + 1) % flows_.get_segment_count();
  const std::vector<Flow*> flows = flows_.list_segment(segment_index_);
  for (Flow* flow : flows) {
    if (!needs_notice_(*flow)) {
      flow->confirmed_cause = latest_cause_;
      flow->notice_count = 0;
      continue;
    }
    const Duration age = compute_notice_age(now, *flow);
    if (!is_first_pass_complete_ && flow->notice_count != 0) {
      flow->notice_count = age < kInitialBackoff ? 1 : 0;
    }
    if (flow->notice_count == kMaxNoticeCount) continue;
    needs_another_pass_ = true;
    if (age >= kInitialBackoff * ((1 << flow->notice_count) / 2)) due_flow_ids_.push_back(flow->id);
  }
  std::ranges::sort(due_flow_ids_);  // Hash order would differ between simulations of one seed.
  add_cost(now, static_cast<double>(flows.size()) * kNoticesPerExaminedFlow);
}

void NoticeScan::finish_pass(MonotonicTime now) {
  is_first_pass_complete_ = true;
  remaining_segment_count_ = flows_.get_segment_count();
  pass_starts_at_ = std::exchange(needs_another_pass_, false) ? now + kPassGap : kNoDeadline;
}

}  // namespace sigedge::proxy
