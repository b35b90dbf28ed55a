#pragma once

#include <optional>
#include <vector>

#include "protocol/placement.h"
#include "proxy/pacer.h"

namespace sigedge::proxy {

// Decides when each segment of the flow table is searched for the phones of lost proxies. Every
// loss gets two passes over the table, because an alert is not acknowledged. Losses that overlap in
// time share their passes.
class RepairSchedule {
 public:
  struct Step {
    std::size_t segment_index = 0;
    std::vector<Placement::Node> lost_proxies;
  };

  explicit RepairSchedule(std::size_t segment_count) : segment_count_(segment_count) {}

  void add_loss(MonotonicTime now, Placement::Node proxy);
  // Returns the step that is due, if any. Call finish_step() after it.
  std::optional<Step> start_step(MonotonicTime now);
  // The segment had `flow_count` flows. The next step waits for at least `min_delay`.
  void finish_step(MonotonicTime now, std::size_t flow_count, Duration min_delay);

  [[nodiscard]] MonotonicTime get_next_deadline() const;

 private:
  struct Loss {
    Placement::Node proxy;
    MonotonicTime pass_starts_at;
    std::size_t remaining_step_count = 0;
  };

  const std::size_t segment_count_;
  std::size_t next_segment_index_ = 0;
  std::vector<Loss> losses_;
  Pacer pacer_;
};

}  // namespace sigedge::proxy
