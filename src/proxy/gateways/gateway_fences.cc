#include "proxy/gateways/gateway_fences.h"

#include <algorithm>

namespace sigedge::proxy {
namespace {

// From a loss until its fence. A trunk that was reset reopens sooner, and the trunks of an isolated
// worker all time out within it. It is also how far a phone's clock may be ahead.
constexpr Duration kFenceDelay = 3 * timing::kTrunkHeartbeatInterval;

}  // namespace

void GatewayFences::update_fences(ClusterTime new_deadline, Duration keepalive_interval) {
  std::erase_if(fences_, [&](const GatewayFence& fence) {
    return fence.max_deadline < new_deadline - timing::kMaxTimeToDeadline;
  });
  std::erase_if(losses_, [&](const auto& loss) {
    if (new_deadline < loss.second + kFenceDelay) return false;
    if (fences_.size() < GatewayFence::kMaxCount) {
      fences_.push_back({loss.first, new_deadline,
                         new_deadline + keepalive_interval + timing::kMaxTakeoverDelay});
    }
    return true;
  });
}

bool GatewayFences::is_fenced(GatewayId gateway_id, ClusterTime deadline,
                              ClusterTime new_deadline) const {
  return deadline > new_deadline + kFenceDelay ||
         std::ranges::any_of(fences_, [&](const GatewayFence& fence) {
           return fence.gateway_id == gateway_id && fence.covers(deadline);
         });
}

}  // namespace sigedge::proxy
