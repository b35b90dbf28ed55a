#include "client/routes/cell_selector.h"

#include <utility>

#include "client/routes/path_ranking.h"

namespace sigedge::client {
namespace {

constexpr std::size_t kCheckedRouteCount = 2;
// A home that resumes answers all the probes in its queues at once, and a slow one has no room.
constexpr Duration kMaxReturnRoundTrip = 1500ms;

// The other cell serves the classes in this order, and admits the last only if it has room.
TrafficClass select_probe_class(bool is_in_call, bool has_pending_messages) {
  if (is_in_call) return TrafficClass::kPathCheck;
  return has_pending_messages ? TrafficClass::kKeepalive : TrafficClass::kNewRoute;
}

}  // namespace

bool CellSelector::record_resync(MonotonicTime now, ProxyId proxy_id, const Epoch& epoch,
                                 std::uint64_t trigger, bool has_record) {
  auto* const probe = std::ranges::find(probes_, trigger, &Probe::sequence_number);
  if (trigger == 0 || probe == probes_.end()) return false;
  probe->sequence_number = 0;
  retry_at_ = kNoDeadline;
  const bool is_late = is_returning_ && now - probe->sent_at > kMaxReturnRoundTrip;
  if (!is_late && (!answer_ || !answer_->has_record)) {
    answer_ = {{proxy_id, cell_.proxies[probe - probes_.begin()], epoch},
               now - probe->sent_at,
               has_record};
  }
  return true;
}

void CellSelector::send_due_probes(PathContext& context, const Inputs& inputs) {
  if (!inputs.is_cell_down) {
    backoff_count_ = 0;
    if (cell_.is_home) send_return_probe(context, inputs.carrier);
    return;
  }
  if (answer_) return check_own_cell(context, inputs.carrier);
  if (!context.is_due(min_probe_time_)) return;

  const TrafficClass traffic_class =
      select_probe_class(inputs.is_in_call, context.has_pending_messages);
  if (traffic_class != probe_class_ && traffic_class != TrafficClass::kNewRoute) backoff_count_ = 0;
  // A whole cell's idle phones are probing, and a partner that refuses them still gets each packet.
  const Duration delay =
      traffic_class == TrafficClass::kNewRoute
          ? context.round_period / (backoff_count_ == 1 ? 2 : 1)
          : std::min(compute_backoff(Path{}.get_probe_timeout(), 2 * backoff_count_ - 2),
                     context.round_period / (context.has_pending_messages ? 4 : 1));
  // The first probe may take any token. An admission check, which finds a flow that neither cell
  // has, goes before the later ones.
  const bool may_probe =
      backoff_count_ == 0 ? context.try_spend(Priority::kPeriodic,
                                              inputs.carrier.transport == Transport::kTcp ? 2 : 1)
                          : context.is_due(probed_at_ + delay) &&
                                context.try_spend(Priority::kNeeded, kTokensForAttempt + 1);
  if (!may_probe) return;
  ++backoff_count_;
  is_returning_ = may_retry_ = false;
  send_probe(context, inputs.carrier, traffic_class);
  context.is_due(probed_at_ + Path{}.get_probe_timeout());
}

std::optional<CellSelector::Answer> CellSelector::take_move(MonotonicTime now, bool is_cell_down) {
  if (!answer_ || (is_cell_down && now < move_at_)) return std::nullopt;
  move_at_ = kNoDeadline;
  probes_ = {};
  const std::optional<Answer> answer = std::exchange(answer_, std::nullopt);
  if (!is_cell_down && !(is_returning_ && answer->has_record)) return std::nullopt;
  if (!answer->has_record) handshake_address_ = answer->proxy.address;
  return answer;
}

// The retry goes to the home's next proxy. It is early, because the attempts of two phases coincide
// for that long when the home comes back.
void CellSelector::send_return_probe(PathContext& context, Carrier carrier) {
  const Duration period = kReturnRoundCount * context.round_period;
  if (return_at_ == kNoDeadline)
    return_at_ = context.now + std::chrono::ceil<Duration>(phase_ * period);
  if (!context.is_due(may_retry_ ? std::min(retry_at_, return_at_) : return_at_) ||
      !context.try_spend(Priority::kOptional)) {
    return;
  }
  may_retry_ = return_at_ <= context.now;
  if (may_retry_) {
    return_at_ = context.now + period;
    retry_at_ = context.now + Path{}.get_probe_timeout();
    context.is_due(retry_at_);
  }
  is_returning_ = true;
  send_probe(context, carrier, TrafficClass::kNewRoute);
}

void CellSelector::send_probe(PathContext& context, Carrier carrier, TrafficClass traffic_class) {
  // A connection attempt precedes the datagram.
  if (carrier.transport == Transport::kTcp) context.budget.spend_token(context.now);
  const std::size_t index = probe_count_++ % cell_.proxies.size();
  probes_[index] = {
      context.output.send_cell_probe(context.now, cell_.proxies[index], {carrier, traffic_class}),
      context.now};
  probed_at_ = context.now;
  probe_class_ = traffic_class;
}

// The answer shows that the phone's network works now, which it may not have before, and how fast.
void CellSelector::check_own_cell(PathContext& context, Carrier carrier) {
  if (move_at_ == kNoDeadline) {
    const RouteIndexes ranked = rank_routes(context.routes);
    move_at_ = context.now;
    for (std::size_t rank = 0; rank < std::min(ranked.size(), kCheckedRouteCount); ++rank) {
      Route& route = context.routes[ranked[rank]];
      move_at_ =
          std::max(move_at_, context.now + route.path.get_probe_timeout(answer_->round_trip));
      if (!context.try_spend(Priority::kPeriodic)) break;
      route.path.attempt_count = 1;
      context.output.send_keepalive(context.now, route, {carrier});
    }
  }
  context.is_due(move_at_);
}

}  // namespace sigedge::client
