#pragma once

#include <functional>
#include <vector>

#include "proxy/flow_table.h"

namespace sigedge::proxy {

// Decides when a worker sends each notice, which is a datagram that its phone did not ask for.
// After each cause it passes over the flow table until no phone is left to notify. A notice causes
// work at other proxies, so the rate follows the phones' confirmations, which that work delays
// (journal/0420-pacing-repair.md).
class NoticeScan {
 public:
  // A flow gets at most this many notices after each cause (P8).
  static constexpr int kMaxNoticeCount = 5;

  // `flows` must outlive the object.
  NoticeScan(const FlowTable& flows, std::function<bool(Flow&)> needs_notice)
      : flows_(flows), needs_notice_(std::move(needs_notice)) {}

  // Starts a whole pass, and returns the new cause's number.
  CauseNumber add_cause();
  [[nodiscard]] CauseNumber get_latest_cause() const { return latest_cause_; }
  // Returns whether every flow has been examined since the latest cause.
  [[nodiscard]] bool is_first_pass_complete() const { return is_first_pass_complete_; }

  // Returns a flow that the caller must notify now, or null.
  Flow* take_due_flow(MonotonicTime now);
  // Call after each keepalive of `flow`.
  void check_confirmation(MonotonicTime now, Flow& flow);
  // Pays for a notice that awaits a confirmation. `sender_count` proxies direct phones to the same
  // one, and therefore share the base and maximum rates.
  void spend_credit(MonotonicTime now, std::size_t sender_count);
  // Delays the next notice by the time of `notice_count` of them at the maximum rate.
  void add_cost(MonotonicTime now, double notice_count);

  // Returns when the maximum rate allows a notice.
  [[nodiscard]] MonotonicTime get_next_send_time() const { return next_send_at_; }
  // Returns when take_due_flow() has work.
  [[nodiscard]] MonotonicTime get_next_deadline() const {
    const bool needs_credit = credit_count_ == 0 && !due_flow_ids_.empty();
    return std::max(
        {next_send_at_, pass_starts_at_, needs_credit ? base_credit_at_ : next_send_at_});
  }

 private:
  // Returns whether `flow` needs no notice of any cause so far, and records that in it.
  bool try_confirm(Flow& flow) const;
  void examine_segment(MonotonicTime now);
  void finish_pass(MonotonicTime now);

  const FlowTable& flows_;
  std::function<bool(Flow&)> needs_notice_;
  CauseNumber latest_cause_ = 0;

  MonotonicTime pass_starts_at_ = kNoDeadline;
  std::size_t segment_index_ = 0;
  std::size_t remaining_segment_count_ = 0;
  std::vector<FlowId> due_flow_ids_;  // Of the latest segment.
  bool needs_another_pass_ = false;
  bool is_first_pass_complete_ = true;

  std::size_t credit_count_ = 0;  // Of the notices that confirmations have earned.
  MonotonicTime base_credit_at_;
  MonotonicTime next_send_at_;
};

}  // namespace sigedge::proxy
