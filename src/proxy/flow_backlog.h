#pragma once

#include <algorithm>
#include <vector>

#include "protocol/identifiers.h"

namespace sigedge::proxy {

// The unvisited flows of one segment of the flow table. A segment can have thousands, and sending
// to all of them at once would stall the worker for milliseconds.
class FlowBacklog {
 public:
  static constexpr std::size_t kBatchSize = 32;

  FlowBacklog() = default;
  // Hash order would differ between simulations of one seed.
  explicit FlowBacklog(std::vector<FlowId> flow_ids) : flow_ids_(std::move(flow_ids)) {
    std::ranges::sort(flow_ids_);
  }

  [[nodiscard]] std::size_t get_size() const { return flow_ids_.size(); }
  [[nodiscard]] bool is_empty() const { return flow_ids_.empty(); }

  std::vector<FlowId> take_batch() {
    const auto first = flow_ids_.end() - std::min(flow_ids_.size(), kBatchSize);
    std::vector<FlowId> batch(first, flow_ids_.end());
    flow_ids_.erase(first, flow_ids_.end());
    return batch;
  }

 private:
  std::vector<FlowId> flow_ids_;
};

}  // namespace sigedge::proxy
