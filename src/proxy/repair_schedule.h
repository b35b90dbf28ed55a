#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "protocol/placement.h"
#include "proxy/flow_backlog.h"
#include "proxy/pacer.h"

namespace sigedge::proxy {

// Decides when each part of the flow table is searched for the phones of lost proxies. Every
// loss gets two passes over the table, because an alert is not acknowledged. Losses that overlap in
// time share their passes.
class RepairSchedule {
 public:
  struct Step {
    std::vector<FlowId> flow_ids;
    std::span<const Placement::Node> lost_proxies;  // Valid until the next step.
  };
  using SegmentLister = std::function<std::vector<FlowId>(std::size_t segment_index)>;

  RepairSchedule(std::size_t segment_count, SegmentLister list_segment)
      : segment_count_(segment_count), list_segment_(std::move(list_segment)) {}

  void add_loss(MonotonicTime now, Placement::Node proxy);
  // Returns the step that is due, if any. Call finish_step() after it.
  std::optional<Step> start_step(MonotonicTime now);
  // The next step waits for at least `min_delay`.
  void finish_step(MonotonicTime now, const Step& step, Duration min_delay);

  [[nodiscard]] MonotonicTime get_next_deadline() const;

 private:
  struct Loss {
    Placement::Node proxy;
    MonotonicTime pass_starts_at;
    std::size_t remaining_segment_count = 0;
  };

  void start_segment(MonotonicTime now);

  const std::size_t segment_count_;
  SegmentLister list_segment_;
  std::size_t next_segment_index_ = 0;
  std::vector<Loss> losses_;
  Pacer pacer_;

  // Of the current segment.
  FlowBacklog backlog_;
  std::vector<Placement::Node> lost_proxies_;
  std::chrono::nanoseconds delay_per_flow_{};
};

}  // namespace sigedge::proxy
