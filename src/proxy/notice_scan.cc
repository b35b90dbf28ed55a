#include "proxy/notice_scan.h"

#include <algorithm>
#include <utility>

namespace sigedge::proxy {
namespace {

// The first rate applies while no phone confirms in time.
constexpr double kBaseNoticesPerSecond = 8000;
constexpr double kMaxNoticesPerSecond = 64'000;
// For each confirmation within kInitialBackoff. The rate thus rises until half of them are late.
constexpr std::size_t kCreditsPerConfirmation = 2;
constexpr std::size_t kMaxCreditCount = 2048;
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

void advance_send_time(MonotonicTime now, MonotonicTime& send_time, double delay_s) {
  send_time = std::max(send_time, now - kMaxLag) + std::chrono::round<Duration>(1s * delay_s);
}

}  // namespace

CauseNumber NoticeScan::add_cause() {
  credit_count_ = 0;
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

void NoticeScan::check_confirmation(MonotonicTime now, Flow& flow) {
  // The confirmation of a repeated notice may be a late one of the first.
  const bool is_timely = flow.notice_count == 1 && compute_notice_age(now, flow) < kInitialBackoff;
  if (is_timely && try_confirm(flow)) {
    credit_count_ = std::min(credit_count_ + kCreditsPerConfirmation, kMaxCreditCount);
  }
}

void NoticeScan::spend_credit(MonotonicTime now, std::size_t sender_count) {
  if (credit_count_ != 0 && base_credit_at_ > now) {
    --credit_count_;
  } else {
    advance_send_time(now, base_credit_at_,
                      static_cast<double>(sender_count) / kBaseNoticesPerSecond);
  }
  add_cost(now, static_cast<double>(sender_count));
}

void NoticeScan::add_cost(MonotonicTime now, double notice_count) {
  advance_send_time(now, next_send_at_, notice_count / kMaxNoticesPerSecond);
}

bool NoticeScan::try_confirm(Flow& flow) const {
  if (needs_notice_(flow)) return false;
  flow.confirmed_cause = latest_cause_;
  flow.notice_count = 0;
  return true;
}

void NoticeScan::examine_segment(MonotonicTime now) {
  --remaining_segment_count_;
  segment_index_ = (segment_index_ + 1) % flows_.get_segment_count();
  const std::vector<Flow*> flows = flows_.list_segment(segment_index_);
  for (Flow* flow : flows) {
    if (try_confirm(*flow)) continue;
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
