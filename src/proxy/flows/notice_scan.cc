#include "proxy/flows/notice_scan.h"

#include <algorithm>

namespace sigedge::proxy {
namespace {

// These bound the work of one tick, for which messages have to wait.
constexpr Duration kMaxLag = 50ms;
constexpr Duration kVisitDelay = 10us;

}  // namespace

void NoticeScan::start_scan() {
  pass_count_ = 0;
  segment_index_ = 0;
  flow_ids_.clear();
  next_visit_at_ = {};
}

Flow* NoticeScan::take_due_flow(MonotonicTime now) {
  next_visit_at_ = std::max(next_visit_at_, now - kMaxLag);
  while (pass_count_ < kPassCount && next_visit_at_ <= now) {
    if (!flow_ids_.empty()) {
      Flow* const flow = flows_.find_flow(flow_ids_.back());
      flow_ids_.pop_back();
      add_delay(kVisitDelay);
      if (flow != nullptr) return flow;
    } else if (segment_index_ < flows_.get_segment_count()) {
      for (const Flow* flow : flows_.list_segment(segment_index_++)) flow_ids_.push_back(flow->id);
      std::ranges::sort(flow_ids_);  // Hash order would differ between simulations of one seed.
    } else {
      segment_index_ = 0;
      next_visit_at_ = now + 1s * (1 << pass_count_++);
    }
  }
  return nullptr;
}

}  // namespace sigedge::proxy
