#pragma once

#include <map>
#include <vector>

#include "protocol/wire/trunk_messages.h"

namespace sigedge::proxy {

// Fences each gateway that a worker has lost, for as long as idle phones may still name it. Their
// messages then survive the loss of this proxy without a timeout (journal/1240-fences.md). All
// times are deadlines: `new_deadline` is that of a message that is submitted now, and must not
// decrease.
class GatewayFences {
 public:
  // The worker has no trunk to `gateway_id` any more, or has one again.
  void record_loss(GatewayId gateway_id, ClusterTime new_deadline) {
    losses_.try_emplace(gateway_id, new_deadline);
  }
  void record_return(GatewayId gateway_id) { losses_.erase(gateway_id); }
  // A worker that loses every gateway is itself the likely cause.
  void discard_losses() { losses_.clear(); }
  void update_fences(ClusterTime new_deadline, Duration keepalive_interval);

  // Returns whether a fence covers `deadline`, or a later fence might.
  [[nodiscard]] bool is_fenced(GatewayId gateway_id, ClusterTime deadline,
                               ClusterTime new_deadline) const;
  [[nodiscard]] const std::vector<GatewayFence>& get_fences() const { return fences_; }

 private:
  std::map<GatewayId, ClusterTime> losses_;
  std::vector<GatewayFence> fences_;
};

}  // namespace sigedge::proxy
