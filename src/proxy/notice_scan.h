#pragma once

#include <functional>
#include <vector>

#include "proxy/flow_table.h"

namespace sigedge::proxy {

// Decides when a worker sends each notice, which is a datagram that its phone did not ask for.
// After each cause it passes over the flow table until no phone is left to notify. Its rate rises
// while the worker has spare capacity, and falls otherwise (journal/0331-one-scan-for-notices.md).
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
  // Delays the next notice by the time of `notice_count` of them.
  void add_cost(MonotonicTime now, double notice_count);
  // Call every Worker::kTickInterval.
  void adjust_rate(MonotonicTime now, bool has_spare_capacity);

  // Returns when the rate allows a notice.
  [[nodiscard]] MonotonicTime get_next_send_time() const { return next_send_at_; }
  // Returns when take_due_flow() has work.
  [[nodiscard]] MonotonicTime get_next_deadline() const {
    return std::max(next_send_at_, pass_starts_at_);
  }

 private:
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

  double rate_factor_ = 1;  // Relative to the initial rate.
  MonotonicTime next_send_at_;
};

}  // namespace sigedge::proxy
