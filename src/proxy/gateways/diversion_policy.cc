#include "proxy/gateways/diversion_policy.h"

#include <algorithm>

namespace sigedge::proxy {

using timing::kMaxGatewaySilence;

FragmentRoute select_first_route(const GatewayNameFrame& name,
                                 std::span<const GatewayChoice> choices) {
  const GatewayChoice* named = find_choice(choices, name.gateway_id);
  const GatewayChoice* substitute = find_substitute(choices);
  const bool stays = name.diversion_quorum == 0 ||
                     (named != nullptr && (!named->is_avoided || substitute->is_avoided));
  return stays ? FragmentRoute{named} : FragmentRoute{substitute, name.diversion_quorum > 1};
}

FragmentRoute select_retransmission_route(MonotonicTime now, const GatewayMonitor& monitor,
                                          GatewayId named_id, GatewayId returned_by,
                                          std::span<const GatewayChoice> choices) {
  const GatewayChoice* named = find_choice(choices, named_id);
  absl::InlinedVector<const GatewayChoice*, 16> order;
  for (const GatewayChoice& choice : choices) {
    const GatewayMonitor::State state = monitor.get_state(choice.gateway_id);
    const bool has_failed =
        state.is_silent_for_most && state.silent_since <= now - kMaxGatewaySilence;
    if (&choice == named && !has_failed) {
      order.insert(order.begin(), named);
    } else if (!has_failed && (!choice.is_minority || choices.front().is_minority)) {
      order.push_back(&choice);
    }
  }
  if (order.empty()) return {named != nullptr ? named : find_substitute(choices), false, false};

  auto* const previous = std::ranges::find(order, returned_by, &GatewayChoice::gateway_id);
  const std::size_t index = previous == order.end() ? 0 : previous - order.begin() + 1;
  if (index + 1 >= order.size()) return {.gateway = order.back(), .is_returnable = false};
  const MonotonicTime avoided_at = monitor.get_state(order[index]->gateway_id).avoided_at;
  return {order[index], avoided_at > now - timing::kSendTimeout};
}

bool should_hold_retransmission(MonotonicTime now, MonotonicTime arrived_at,
                                const GatewayMonitor::State& state) {
  // A gateway is avoided only once a ping is 100 ms older still.
  constexpr Duration kMinSilence = timing::kPingInterval / 2;
  return state.silent_since <= std::min(arrived_at, now - kMinSilence) &&
         state.silent_since > now - kMaxGatewaySilence;
}

}  // namespace sigedge::proxy
