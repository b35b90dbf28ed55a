#include "client/routes/path_search.h"

#include <array>
#include <utility>

#include "client/routes/path_ranking.h"

namespace sigedge::client {
namespace {

constexpr int kDiscovery = -1;
struct Step {
  int route_index = 0;
  bool changes_ip_version = false;
  bool changes_transport = false;
};
// The likely causes come first. Each pass over the table starts one route further on.
constexpr auto kSteps = std::to_array<Step>({{0},
                                             {0, true},
                                             {0, false, true},
                                             {2},
                                             {1, true},
                                             {0, true, true},
                                             {1, false, true},
                                             {1},
                                             {kDiscovery},
                                             {1, true, true}});
constexpr int kDiscoveriesAfterAdmission = 5;
// Until an idle flow's first attempt.
constexpr Duration kQueueAllowance = 4s;
// Until TCP is tried where UDP has worked. A message then still arrives within the 5 s of P2.
constexpr Duration kTcpDelay = 1500ms;

Transport get_other_transport(Carrier carrier) {
  return carrier.transport == Transport::kUdp ? Transport::kTcp : Transport::kUdp;
}

}  // namespace

void PathSearch::start_search(MonotonicTime now) {
  if (!is_silent()) silent_since_ = attempted_at_ = now;
}

// The silence continues, or a phone that often sleeps would never replace an unusable flow. The
// keepalives that follow the change stand for the first step.
void PathSearch::record_network_change(MonotonicTime now) {
  is_new_network_ = is_urgent_ = true;
  attempted_at_ = check_allowed_at_ = now;
  timeout_ = is_silent() ? Path{}.get_probe_timeout() : 0s;
  step_number_ = 1;
  backoff_count_ = 0;
}

// An idle flow's attempts follow its rounds, so that a fleet recovers at its usual rate. An
// admission check takes more packets than a round, so it waits for that attempt's timeout.
void PathSearch::record_round(MonotonicTime now) {
  check_allowed_at_ =
      std::min(check_allowed_at_, now + std::max(timeout_, Path{}.get_probe_timeout()));
  has_round_ = get_outage_time() <= now;
  if (has_round_ && !is_urgent_ && !is_admitted_) attempted_at_ = {};
}

void PathSearch::record_failed_check() {
  check_allowed_at_ = kNoDeadline;
  is_admitted_ = false;
}

// A handshake that was refused is preceded by one attempt only.
void PathSearch::record_verdict(const SocketAddress& address, bool is_admission) {
  verdict_address_ = address;
  discovery_count_ = is_admission && !is_admitted_ ? kDiscoveriesAfterAdmission : 1;
  is_admitted_ |= is_admission;
  timeout_ = {};
}

void PathSearch::send_due_attempt(PathContext& context, Carrier carrier) {
  if (discovery_count_ != 0) return send_verdict_discovery(context, carrier);
  if (is_admitted_) return;
  const bool was_urgent =
      std::exchange(is_urgent_, context.has_pending_messages || is_new_network_);
  const bool is_outage = get_outage_time() <= context.now;
  if (is_urgent_ && !was_urgent) {
    step_number_ = is_outage ? 1 : 0;
    backoff_count_ = 0;
  }
  // Congestion or an outage is otherwise the likely cause, and a whole fleet is searching. A queue
  // may hold its replies, and an early attempt would only lengthen that.
  const bool has_open_route = std::ranges::any_of(
      context.routes, [](const Route& route) { return route.path.state == Path::State::kOpen; });
  const bool is_open_and_idle = !is_urgent_ && has_open_route;
  const bool may_wait = is_open_and_idle && carrier.transport == Transport::kUdp;
  // A connection repeats its latest datagram, which stands for the first step.
  if (is_open_and_idle && !may_wait && step_number_ == 0) {
    step_number_ = 1;
    timeout_ = Path{}.get_probe_timeout();
  }
  const Duration delay =
      std::min(compute_backoff(may_wait ? kQueueAllowance : timeout_, backoff_count_),
               std::max(timeout_, context.round_period / (context.has_pending_messages ? 4 : 2)));
  // A reply just before a round would refresh every route twice.
  if (may_wait && attempted_at_ + delay > context.round_deadline - delay / 4) return;
  // Where UDP has worked, a queue is more likely than a new filter, and a proxy can report it.
  if (carrier.transport == Transport::kUdp && has_open_route && !is_new_network_ &&
      PathSearch(*this).take_attempt(context, carrier).carrier.transport == Transport::kTcp &&
      !context.is_due(silent_since_ + kTcpDelay)) {
    return;
  }
  // An admission check, which needs as many tokens, goes first. An idle flow without an open route
  // leaves it enough by its backoff.
  const int token_count = is_urgent_ || may_wait ? kTokensForAttempt + (is_outage ? 1 : 0) : 1;
  if (!context.is_due(attempted_at_ + delay) ||
      !context.try_spend(Priority::kNeeded, token_count)) {
    return;
  }
  const Attempt attempt = take_attempt(context, carrier);
  // A SYN is followed by a datagram, unless it times out. That token then pays for the next one's.
  if (attempt.carrier.transport == Transport::kTcp && carrier.transport == Transport::kUdp &&
      std::exchange(connected_at_, context.now) > context.now - kStreamStallTimeout) {
    context.budget.spend_token(context.now);
  }
  if (may_wait || step_number_ > (is_urgent_ ? kSteps.size() : 1)) ++backoff_count_;
  attempted_at_ = context.now;
  timeout_ = (attempt.route != nullptr ? attempt.route->path : Path{}).get_probe_timeout();
  context.is_due(attempted_at_ + timeout_);
  if (attempt.route == nullptr)
    return context.output.send_discovery(context.now, attempt.carrier, {});
  attempt.route->path.attempt_count = 1;
  // An overloaded proxy sheds keepalives, but this one's reply saves it a TCP connection.
  const TrafficClass traffic_class = context.has_pending_messages && !is_outage
                                         ? TrafficClass::kPathCheck
                                         : TrafficClass::kKeepalive;
  context.output.send_keepalive(context.now, *attempt.route, {attempt.carrier, traffic_class});
}

// A proxy drops no datagram that comes on TCP, so every second discovery tries that.
void PathSearch::send_verdict_discovery(PathContext& context, Carrier carrier) {
  const bool changes_transport =
      context.may_try_tcp && (discovery_count_ % 2 == 0) != context.has_pending_messages;
  if (changes_transport) carrier.transport = get_other_transport(carrier);
  if (!context.is_due(attempted_at_ + timeout_) ||
      !context.try_spend(Priority::kPeriodic, changes_transport ? kTokensForAttempt : 1)) {
    return;
  }
  --discovery_count_;
  attempted_at_ = context.now;
  timeout_ = 2 * Path{}.get_probe_timeout();
  context.is_due(attempted_at_ + timeout_);
  context.output.send_discovery(context.now, carrier, verdict_address_);
}

PathSearch::Attempt PathSearch::take_attempt(PathContext& context, Carrier carrier) {
  const bool is_on_udp = carrier.transport == Transport::kUdp;
  const bool is_early = !is_urgent_ && context.now - silent_since_ <= context.round_period * 7 / 8;
  // No keepalive or retransmission reconnects an idle flow, so its routes take turns, and one other
  // step follows each cycle.
  const std::size_t turn_count =
      is_on_udp || is_urgent_ || is_early ? 0 : std::min(context.routes.size(), kRouteCount);
  if (turn_index_ < turn_count) return {&context.routes[turn_index_++], carrier};
  turn_index_ = 0;
  while (true) {
    const std::size_t pass_number = step_number_ / kSteps.size();
    const Step step = kSteps[step_number_++ % kSteps.size()];
    Attempt attempt{.carrier = carrier};
    if (context.routes.size() == 0) return attempt;
    if (step.route_index == kDiscovery) {
      if (is_early) continue;
      if (context.has_pending_messages && context.may_try_tcp)
        attempt.carrier.transport = Transport::kTcp;
      return attempt;
    }
    const std::size_t route_index = (step.route_index + pass_number) % context.routes.size();
    attempt.route = &context.routes[route_index];
    if (step_number_ == 1) return {&context.routes[rank_routes(context.routes)[0]], carrier};
    if (step.changes_ip_version) {
      if (is_early || !context.output.has_both_ip_versions(*attempt.route)) continue;
      attempt.carrier.ip_version =
          carrier.ip_version == IpVersion::kIpv4 ? IpVersion::kIpv6 : IpVersion::kIpv4;
    }
    if (step.changes_transport) {
      if (is_on_udp ? !(is_urgent_ && context.may_try_tcp) : is_early && step_number_ > 3) continue;
      attempt.carrier.transport = get_other_transport(carrier);
    }
    if (attempt.carrier == carrier && route_index < turn_count) continue;
    // A waiting message's retransmissions try the routes on UDP.
    if (attempt.carrier == carrier && is_on_udp && context.has_pending_messages) continue;
    return attempt;
  }
}

bool PathSearch::take_free_discovery(MonotonicTime now) {
  return silent_since_ <= now - timing::kMaxTakeoverDelay && ++retransmission_count_ % 3 != 0;
}

MonotonicTime PathSearch::get_silence_deadline(Duration silence_timeout) const {
  if (is_admitted_) return discovery_count_ == 0 ? attempted_at_ + timeout_ : kNoDeadline;
  return is_silent() ? std::max(silent_since_ + silence_timeout, check_allowed_at_) : kNoDeadline;
}

}  // namespace sigedge::client
