#pragma once

#include <vector>

#include "proxy/flows/flow_table.h"

namespace sigedge::proxy {

// Visits the flows that may need a notice, which is a datagram that their phone did not ask for.
class NoticeScan {
 public:
  // A flow gets at most this many notices after each start_scan() (P8).
  static constexpr int kPassCount = 5;

  // `flows` must outlive the object.
  explicit NoticeScan(const FlowTable& flows) : flows_(flows) {}

  void start_scan();
  // Returns whether every flow has been visited since start_scan().
  [[nodiscard]] bool is_first_pass_complete() const { return pass_count_ != 0; }

  // Returns the next flow to visit, or null if it is too early for that.
  Flow* take_due_flow(MonotonicTime now);
  void add_delay(Duration delay) { next_visit_at_ += delay; }

 private:
  const FlowTable& flows_;
  int pass_count_ = kPassCount;
  std::size_t segment_index_ = 0;
  std::vector<FlowId> flow_ids_;  // That remain of the latest segment.
  MonotonicTime next_visit_at_;
};

}  // namespace sigedge::proxy
