#include "client/routes/path_carrier.h"

#include <utility>

#include "client/routes/path_ranking.h"

namespace sigedge::client {
namespace {

constexpr int kLostProbesBeforeTcp = 2;

}  // namespace

void CarrierSelector::record_network_change() {
  if (is_on_udp()) lost_probe_count_ = 0;
  fallback_.reset();
  schedule_probe(Priority::kOptional);
}

// While TCP does not answer, each round's check starts with a probe again.
void CarrierSelector::record_round() {
  if (is_on_udp() && lost_probe_count_ == 0) return;
  due_ = std::min(due_, lost_probe_count_ == 0 ? Priority::kNeeded : Priority::kOptional);
  if (suspects_size() && due_ == Priority::kOptional && !fallback_) --lost_probe_count_;
}

void CarrierSelector::record_large_message_loss() {
  if (is_on_udp()) due_ = std::min(due_, suspects_size() ? Priority::kPeriodic : Priority::kNeeded);
}

bool CarrierSelector::record_mtu_reply() {
  lost_probe_count_ = 0;
  return change_carrier({Transport::kUdp, carrier_.ip_version});
}

bool CarrierSelector::record_reply(ProxyId proxy_id, Carrier carrier, bool is_silent,
                                   bool is_new_network) {
  if (carrier == carrier_) {
    return fallback_ && !(suspects_size() && fallback_->transport == Transport::kTcp) &&
           change_carrier(carrier);
  }
  if (fallback_ || !(is_silent || (suspects_size() && carrier.transport == Transport::kTcp))) {
    return false;
  }
  fallback_proxy_ = proxy_id;
  if (is_silent && is_new_network && carrier.transport == carrier_.transport)
    return change_carrier(carrier);
  fallback_ = carrier;
  schedule_probe(Priority::kPeriodic);
  return false;
}

bool CarrierSelector::revert_to_udp() {
  return !is_on_udp() && lost_probe_count_ != kLostProbesBeforeTcp &&
         change_carrier({Transport::kUdp, carrier_.ip_version});
}

bool CarrierSelector::record_timeout(MonotonicTime now) {
  if (reply_deadline_ > now) return false;
  if (fallback_) return change_carrier(*fallback_);
  schedule_probe(is_on_udp() && !suspects_size() ? Priority::kNeeded : Priority::kNone);
  lost_probe_count_ = std::min(lost_probe_count_ + 1, kLostProbesBeforeTcp);
  return false;
}

void CarrierSelector::send_due_probe(PathContext& context, bool is_idle) {
  const Route* route = fallback_ ? context.routes.find_route(fallback_proxy_) : nullptr;
  if (route == nullptr) fallback_.reset();
  if (route == nullptr && due_ != Priority::kNone && is_idle &&
      (context.may_try_tcp || !is_on_udp())) {
    // Successive probes take different routes, so that one congested proxy proves nothing.
    const RouteIndexes ranked = rank_routes(context.routes);
    const auto count = std::ranges::count(context.routes, Standing::kWorking, get_standing);
    if (count != 0) route = &context.routes[ranked[lost_probe_count_ % count]];
  }
  const bool tries_tcp = !fallback_ && suspects_size();
  if (route != nullptr && reply_deadline_ == kNoDeadline &&
      context.try_spend(due_, tries_tcp ? kTokensForAttempt : 1)) {
    const Path& path = route->path;
    // A new connection takes a round trip of its own.
    const Duration timeout = path.rtt.has_estimate()
                                 ? path.get_probe_timeout(path.rtt.get_timeout(0) + 100ms)
                                 : path.get_probe_timeout();
    reply_deadline_ = context.now + (is_on_udp() || path.has_replied() ? timeout : 2 * timeout);
    if (tries_tcp) {
      context.output.send_keepalive(context.now, *route, {{Transport::kTcp, carrier_.ip_version}});
    } else if (fallback_ && !(suspects_size() && fallback_->transport == Transport::kTcp)) {
      context.output.send_keepalive(context.now, *route, {carrier_});
    } else {
      if (fallback_) context.budget.spend_token(context.now);  // For the datagram after the SYN.
      context.output.send_mtu_probe(*route);
    }
  }
  context.is_due(reply_deadline_);
}

// A flow that has left TCP returns there if UDP is too small.
bool CarrierSelector::change_carrier(Carrier carrier) {
  const bool is_change = std::exchange(carrier_, carrier) != carrier;
  fallback_.reset();
  schedule_probe(is_on_udp() && lost_probe_count_ != 0 ? Priority::kNeeded : Priority::kNone);
  return is_change;
}

void CarrierSelector::schedule_probe(Priority priority) {
  due_ = priority;
  reply_deadline_ = kNoDeadline;
}

bool CarrierSelector::suspects_size() const {
  return is_on_udp() && lost_probe_count_ == kLostProbesBeforeTcp;
}

}  // namespace sigedge::client
