#include "proxy/diversion_policy.h"

#include <algorithm>

namespace sigedge::proxy {
namespace {

using timing::kMaxGatewaySilence;

// A gateway is avoided only once a ping is 100 ms older still.
constexpr Duration kMinSilenceForWait = timing::kPingInterval / 2;

// Returns whether every proxy has diverted the message's first transmission.
bool is_diverted_by_all(const DiversionPolicy::Fragment& fragment,
                        const GatewayMonitor::State& state) {
  // They learn of the avoidance at different times, and `submitted_at` is an estimate.
  return fragment.submitted_at - 3 * timing::kPingInterval >= state.avoided_since;
}

}  // namespace

FragmentRoute DiversionPolicy::select_route(MonotonicTime now, const Fragment& fragment,
                                            std::span<const GatewayChoice> choices) {
  const GatewayNameFrame& name = fragment.name;
  const GatewayChoice* named = find_choice(choices, name.gateway_id);
  if (choices.empty() || name.diversion_quorum == 0) return {named};
  const FragmentRoute diversion{&choices.front(), name.diversion_quorum > 1};
  if (named == nullptr) return diversion;

  const std::pair key(fragment.endpoint, fragment.message_id);
  if (named->is_avoided && !choices.front().is_avoided) {
    const GatewayMonitor::State state = monitor_.get_state(name.gateway_id);
    if (!name.is_retransmission || is_diverted_by_all(fragment, state) ||
        (state.is_silent_for_most && state.unanswered_since <= now - kMaxGatewaySilence)) {
      diversions_.set_value(key, {diversion.gateway->gateway_id, diversion.needs_other_copy});
      return diversion;
    }
  }
  const Diversion* earlier = name.is_retransmission ? diversions_.find_value(key) : nullptr;
  const GatewayChoice* substitute = earlier ? find_choice(choices, earlier->gateway_id) : nullptr;
  if (substitute == nullptr) return {named};
  // The named gateway may have the other copy. If the phone retransmits here again, that has
  // failed.
  const FragmentRoute repetition{substitute, earlier->needs_other_copy};
  if (fragment.is_last) diversions_.set_value(key, {substitute->gateway_id});
  return repetition;
}

FragmentRoute DiversionPolicy::select_overflow_route(const Fragment& fragment,
                                                     std::span<const GatewayChoice> idle_choices) {
  const GatewayNameFrame& name = fragment.name;
  if (name.is_retransmission || name.diversion_quorum == 0 || idle_choices.empty()) return {};
  const GatewayChoice& substitute = idle_choices.front();
  if (substitute.is_avoided || substitute.is_minority) return {};
  const bool needs_quorum = substitute.gateway_id != name.gateway_id && name.diversion_quorum > 1;
  diversions_.set_value({fragment.endpoint, fragment.message_id},
                        {substitute.gateway_id, needs_quorum});
  return {&substitute, needs_quorum};
}

bool DiversionPolicy::should_wait(MonotonicTime now, MonotonicTime arrived_at,
                                  const Fragment& fragment) const {
  if (!fragment.name.is_retransmission || fragment.name.diversion_quorum == 0) return false;
  const GatewayMonitor::State state = monitor_.get_state(fragment.name.gateway_id);
  return state.unanswered_since <= std::min(arrived_at, now - kMinSilenceForWait) &&
         state.unanswered_since > now - kMaxGatewaySilence && !is_diverted_by_all(fragment, state);
}

}  // namespace sigedge::proxy
