#pragma once

#include <map>
#include <utility>
#include <vector>

#include "messaging/expiring_map.h"
#include "protocol/wire/trunk_messages.h"

namespace sigedge::gateway {

// Decides when a diverted message can reach no other gateway (I13): once both of its proxies have
// diverted the last fragment here, or one has, this gateway is the successor, and the other proxy
// has fenced the named gateway. model/gateway_name.pml checks the rule.
class DiversionQuorum {
 public:
  void record_fences(const ProxyStatus& status);
  // Returns whether one diverted copy with `request` suffices at the gateway `own_id`.
  [[nodiscard]] bool is_successor(GatewayId own_id, const EndpointId& endpoint,
                                  ClusterTime deadline, const ReturnRequest& request) const;
  // Returns whether another proxy has diverted the last fragment before.
  bool record_last_fragment(const EndpointId& endpoint, const MessageId& message_id,
                            ProxyId proxy_id);
  void remove_expired(MonotonicTime now, ClusterTime cluster_time);

 private:
  // The latest fence of each worker of a proxy.
  std::map<std::pair<ShortEpoch, GatewayId>, std::vector<GatewayFence>> fences_;
  ExpiringMap<std::pair<EndpointId, MessageId>, ProxyId> first_proxies_{timing::kMaxTakeoverDelay};
};

}  // namespace sigedge::gateway
