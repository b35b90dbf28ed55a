#pragma once

#include <span>
#include <utility>

#include "messaging/expiring_map.h"
#include "protocol/message_id.h"
#include "proxy/gateway_monitor.h"
#include "proxy/gateway_selector.h"

namespace sigedge::proxy {

struct FragmentRoute {
  const GatewayChoice* gateway = nullptr;  // Null if none may get the fragment.
  bool needs_other_copy = false;           // It must be sent as a DivertedFrame.
};

// Decides which gateway gets a fragment (I13). A first transmission leaves a slow gateway at once.
// A retransmission stays with a gateway that may have its original, because only that one can
// suppress the duplicate, unless it has stopped answering (journal/1021-leaving-a-slow-gateway.md).
class DiversionPolicy {
 public:
  struct Fragment {
    EndpointId endpoint;
    MessageId message_id;
    bool is_last = false;
    MonotonicTime submitted_at;  // By its phone.
    GatewayNameFrame name;
  };

  // `monitor` must outlive the policy.
  explicit DiversionPolicy(const GatewayMonitor& monitor) : monitor_(monitor) {}

  // `choices` is in the order of the offer. The result points into it.
  FragmentRoute select_route(MonotonicTime now, const Fragment& fragment,
                             std::span<const GatewayChoice> choices);
  // For a fragment that its gateway has refused for a backlog. The result has no gateway unless
  // this is a first transmission, and one of `idle_choices` is neither avoided nor in a minority.
  FragmentRoute select_overflow_route(const Fragment& fragment,
                                      std::span<const GatewayChoice> idle_choices);
  // Returns whether a retransmission that arrived at `arrived_at` must wait, because the gateway
  // that it names may yet return the original, or stop answering.
  [[nodiscard]] bool should_wait(MonotonicTime now, MonotonicTime arrived_at,
                                 const Fragment& fragment) const;
  void remove_expired(MonotonicTime now) { diversions_.remove_expired(now); }

 private:
  struct Diversion {
    GatewayId gateway_id{};
    bool needs_other_copy = false;
  };

  const GatewayMonitor& monitor_;
  // Only those from a slow or refusing gateway.
  ExpiringMap<std::pair<EndpointId, MessageId>, Diversion> diversions_{timing::kMaxTakeoverDelay};
};

}  // namespace sigedge::proxy
