#include "client/path_model.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace sigedge::client {
namespace {

using State = Path::State;

// With this many lost MTU probes, the next one competes with a keepalive on TCP.
constexpr int kLostProbesBeforeTcp = 2;
// A proxy that the phone cannot reach is reported as failed for this many rounds.
constexpr int kFailureRoundCount = 10;
// In each round, of a route that the phone needs as its first or second.
constexpr int kMaxRetryCount = 2;
// A keepalive reply is evidence about the phone's address and network for this long.
constexpr Duration kEvidenceLifetime = 2s;

// Other frames can be unprompted, so they do not show that this phone's datagrams arrive.
bool is_reply(const FrameList& frames) {
  return std::ranges::any_of(frames, [&](const Frame& frame) {
    return std::holds_alternative<AckFrame>(frame) || std::holds_alternative<RefusalFrame>(frame) ||
           std::holds_alternative<KeepaliveReplyFrame>(frame) ||
           std::holds_alternative<PathChallengeFrame>(frame) ||
           std::holds_alternative<UnavailableFrame>(frame) ||
           std::holds_alternative<GatewayOfferFrame>(frame);
  });
}

void increment_count(std::uint8_t& count) { count = std::min(count + 1, UINT8_MAX); }

}  // namespace

void PathModel::inherit_state(const PathModel& previous) {
  interval_.inherit_state(previous.interval_);
  if (previous.count_answering_paths() == 0) return;
  carrier_ = previous.carrier_;
  lost_probe_count_ = previous.lost_probe_count_;
}

bool PathModel::record_datagram(MonotonicTime now, Route& route, Carrier carrier,
                                const FrameList& frames) {
  Path& path = route.path;
  const auto* reply = find_frame<KeepaliveReplyFrame>(frames);
  const auto* challenge = find_frame<PathChallengeFrame>(frames);
  if (const auto* offer = find_frame<GatewayOfferFrame>(frames)) path.offer = *offer;
  if (const auto* policy = find_frame<KeepalivePolicyFrame>(frames)) {
    interval_.set_min_interval(policy->min_interval);
  }
  if (find_frame<LossNoticeFrame>(frames) != nullptr) record_large_message_loss();
  if (find_frame<MtuProbeFrame>(frames) != nullptr) {
    size_check_ = Priority::kNone;
    size_deadline_ = kNoDeadline;
    lost_probe_count_ = 0;
    const bool was_on_tcp = carrier_.transport == Transport::kTcp;
    change_carrier({Transport::kUdp, carrier_.ip_version});
    if (was_on_tcp) path.due = Priority::kPeriodic;
  }
  if (!is_reply(frames)) {
    idle_since_ = now;
    return false;
  }
  const bool is_new_carrier = carrier != carrier_;
  if (is_new_carrier && carrier.transport == Transport::kTcp &&
      (challenge != nullptr || reply != nullptr))
    budget_.spend_token(now);
  if (!record_reply(now, route, carrier, challenge != nullptr || reply != nullptr)) return false;
  const bool is_unavailable = find_frame<UnavailableFrame>(frames) != nullptr;
  if (is_unavailable || reply != nullptr || find_frame<AckFrame>(frames) != nullptr) {
    path.is_unavailable = is_unavailable;
  }
  if (challenge != nullptr) record_challenge(now, route, *challenge);
  idle_since_ = now;
  if (challenge != nullptr) return false;

  if (reply != nullptr) {
    path.is_probing = false;
    path.reply_deadline = kNoDeadline;
    path.reply_age = 0;
    path.challenge_token.reset();
  }
  // A reply on a closed path may have crossed a CLOSE.
  const bool is_validated = reply != nullptr && reply->is_path_validated && path.was_contacted();
  if (is_validated) {
    validated_at_ = now;
    path.has_free_answer = true;
    // A proxy that starts answers before its trunks are open, so the opening continues.
    path.state = is_unavailable && path.state < State::kMoved ? State::kOpening : State::kOpen;
    if (path.state == State::kOpen) path.attempt_count = 0;
    has_connected_ |= !is_unavailable;
  }
  // A round's later plans answer reports of timeouts that its first reply may have refuted. An
  // unprompted plan is that of a draining proxy.
  if (!is_trusted(route) || (reply != nullptr && !needs_plan_)) return false;
  return is_validated || find_frame<RoutesFrame>(frames) != nullptr ||
         find_frame<RoutePlanFrame>(frames) != nullptr;
}

void PathModel::record_plan(const RoutePlanFrame* plan,
                            const std::optional<GatewayOfferFrame>& offer) {
  if (plan != nullptr) planned_count_ = plan->route_count;
  needs_plan_ = false;
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    Route& route = routes_[index];
    Path& path = route.path;
    route.is_planned = index < planned_count_;
    // Proxies normally offer the same gateways, and one that differs says so at the next message.
    if (get_standing(route) == Standing::kWorking && offer && !Path{.offer = offer}.is_isolated()) {
      path.offer = offer;
    }
    const bool is_lost =
        plan != nullptr && std::ranges::count(plan->lost_ids, route.entry.proxy_id) != 0;
    if (route.is_planned) {
      if (path.state == State::kOpen) continue;
      if (path.attempt_count == 0) path.request_keepalive(Priority::kNeeded);
      // A proxy that may be cut off plans one that it takes for lost, which deserves no retry.
      if (is_lost) path.missed_round_count = Path::kMissedRoundsBeforeFailure;
    } else if (is_lost) {
      path = {};
    } else if (path.state == State::kClosed) {
      path.due = Priority::kNone;
    }
  }
}

void PathModel::record_resync(MonotonicTime now, Route& route, Carrier carrier, bool is_new_epoch) {
  Path& path = route.path;
  // A proxy that resumes also answers the datagrams from before the plan that dropped it.
  if (get_standing(route) == Standing::kSpare && path.reply_deadline == kNoDeadline &&
      !search_.is_silent())
    return;
  const bool was_opening = path.is_probing && path.state != State::kOpen;
  const bool is_accepted = record_reply(now, route, carrier, /*may_change_carrier=*/true);
  path = {.rtt = path.rtt, .state = State::kOpening, .due = path.due};
  if (is_accepted && (was_opening || count_working_routes() < required_count_)) {
    route.is_planned = true;
    path.request_keepalive(Priority::kNeeded);
  }
  if (is_new_epoch) record_epoch(now, route.entry.epoch);
}

void PathModel::record_move(Route& moved) {
  needs_plan_ = true;
  for (Route& route : routes_) {
    if (&route == &moved || route.entry.address != moved.entry.address || !route.is_planned)
      continue;
    route.path = {.timeout_count = 1, .missed_round_count = Path::kMissedRoundsBeforeFailure};
    moved.is_planned = true;
  }
}

void PathModel::record_prompt(MonotonicTime now, Route* sender, const Epoch& epoch) {
  if (sender != nullptr && sender->entry.epoch != epoch && record_epoch(now, epoch)) {
    sender->is_planned = true;
    sender->path = {.rtt = sender->path.rtt, .state = State::kOpening};
  }
  for (Route& route : routes_) {
    if (sender == nullptr ? route.path.state != State::kClosed : sender == &route) {
      route.path.request_keepalive(sender != nullptr && route.path.state != State::kOpen
                                       ? Priority::kNeeded
                                       : Priority::kOptional);
    }
  }
}

// The other copy may complete the message, so its timeout would not reveal that this path failed.
void PathModel::record_fragment_sent(MonotonicTime now, Route& route) {
  Path& path = route.path;
  if (path.reply_deadline != kNoDeadline) return;
  path.reply_deadline = std::max(now + path.get_probe_timeout(2 * path.rtt.get_timeout(0)),
                                 now + path.get_probe_timeout());
  // After a keepalive reply, a stalled gateway explains a missing acknowledgement better.
  if (path.reply_age == 0) {
    path.reply_deadline = std::max(path.reply_deadline, validated_at_ + kEvidenceLifetime);
  }
  next_deadline_ = std::min(next_deadline_, path.reply_deadline);
}

void PathModel::record_large_message_loss() {
  if (carrier_.transport == Transport::kUdp)
    size_check_ =
        std::min(size_check_, lost_probe_count_ < kLostProbesBeforeTcp ? Priority::kNeeded
                                                                       : Priority::kPeriodic);
}

void PathModel::record_network_change(MonotonicTime now, RandomSource& random) {
  record_timeouts(now);
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    Path& path = routes_[index].path;
    routes_[index].is_planned |= index < required_count_;
    path.timeout_count = path.missed_round_count = 0;
    path.reply_deadline = kNoDeadline;
  }
  revalidate_paths();
  search_.record_network_change(now);
  size_check_ = Priority::kOptional;
  size_deadline_ = idle_since_ = kNoDeadline;
  if (carrier_.transport == Transport::kUdp) lost_probe_count_ = 0;
  // The random phase spreads the keepalives of phones that connect or wake together.
  round_deadline_ = now + random.generate_duration(1us, get_round_period());
  budget_.start_round(now, interval_.get_interval(), round_deadline_);
  budget_.add_change(now, Change::kNetwork);
}

// Returns false if the reply came on a carrier that the flow does not change to. Answering its
// challenge would move the proxy's downlink there.
bool PathModel::record_reply(MonotonicTime now, Route& route, Carrier carrier,
                             bool may_change_carrier) {
  if (carrier != carrier_) {
    const Transport best =
        lost_probe_count_ >= kLostProbesBeforeTcp ? Transport::kTcp : Transport::kUdp;
    const bool is_better = carrier.transport == best && carrier_.transport != best;
    if (!may_change_carrier ||
        !(is_better || (search_.is_silent() && search_.accept_other_carrier(now, route, carrier))))
      return false;
    change_carrier(carrier);
  }
  // Timeouts during a silence are no evidence against a proxy, and its NAT mapping needs a refresh.
  // If a round's own reply ends it, the others are probably just as late.
  const bool is_late_reply = may_change_carrier && !search_.has_attempted();
  if (std::exchange(search_, {}).is_silent()) {
    for (Route& other : routes_) {
      if (!other.is_planned || &other == &route) continue;
      other.path.timeout_count = std::min<std::uint8_t>(other.path.timeout_count, 1);
      other.path.has_missed_round = false;
      if (std::exchange(other.path.missed_round_count, 0) != 0 && !other.path.is_probing &&
          !(is_late_reply && other.path.state == State::kOpen)) {
        other.path.request_keepalive(Priority::kNeeded);
      }
    }
  }
  Path& path = route.path;
  path.timeout_count = path.missed_round_count = 0;
  path.has_missed_round = false;
  if (!path.is_probing) path.reply_deadline = kNoDeadline;
  return true;
}

void PathModel::record_challenge(MonotonicTime now, Route& route,
                                 const PathChallengeFrame& challenge) {
  Path& path = route.path;
  // Each datagram in flight gets the same challenge.
  if (path.is_probing && path.challenge_token == challenge.token) return;
  if (challenge.is_address_change && path.state == State::kOpen &&
      carrier_.transport == Transport::kUdp) {
    if (idle_since_ != kNoDeadline) interval_.handle_address_change(now - idle_since_);
    round_deadline_ = std::min(round_deadline_, now + get_round_period());
    // Just after a reply through another route, only this one's NAT mapping has expired.
    if (now > validated_at_ + path.get_probe_timeout() || path.reply_age == 0) {
      revalidate_paths();
    }
  }
  const Change change =
      challenge.is_address_change && !path.challenge_token ? Change::kAddress : Change::kAnswer;
  route.is_planned |= path.state == State::kClosed;
  path.state = path.state >= State::kMoved ? State::kMoved : State::kOpening;
  path.is_probing = false;
  path.reply_deadline = kNoDeadline;
  // Behind a NAT that rebinds for each datagram, every answer causes a new challenge.
  const bool is_new = std::exchange(path.challenge_token, challenge.token) != challenge.token;
  if (is_new && std::exchange(path.has_free_answer, false)) budget_.add_change(now, change);
  path.due = Priority::kNeeded;
}

bool PathModel::record_epoch(MonotonicTime now, const Epoch& epoch) {
  if (std::ranges::count(known_epochs_, epoch) != 0) return false;
  known_epochs_.push_back(epoch);
  budget_.add_change(now, Change::kEpoch);
  return true;
}

void PathModel::record_timeouts(MonotonicTime now) {
  bool has_timeout = false;
  bool has_lost_keepalive = false;
  for (Route& route : routes_) {
    Path& path = route.path;
    if (path.reply_deadline > now) continue;
    has_timeout = true;
    has_lost_keepalive |= path.is_probing;
    path.reply_deadline = idle_since_ = kNoDeadline;
    increment_count(path.timeout_count);
    if (std::exchange(path.is_probing, false) && !std::exchange(path.has_missed_round, true)) {
      increment_count(path.missed_round_count);
    }
    if (path.has_failed()) route.observed_address = {};
  }
  if (size_deadline_ <= now) {
    size_deadline_ = kNoDeadline;
    const bool continues =
        carrier_.transport == Transport::kUdp && lost_probe_count_ < kLostProbesBeforeTcp;
    size_check_ = continues ? Priority::kNeeded : Priority::kNone;
    if (continues) ++lost_probe_count_;
  }
  if (!has_timeout) return;
  bool is_silent = true;
  for (Route& route : routes_) {
    Path& path = route.path;
    if (!path.has_replied() || path.timeout_count != 0) continue;
    is_silent = false;
    // Its plan was ignored in favour of a route that has now timed out.
    if (needs_plan_ && path.is_isolated() && is_trusted(route) && !path.is_probing) {
      path.request_keepalive(Priority::kNeeded);
    }
  }
  if (!is_silent) return;
  // If keepalives are lost too, then lost MTU probes say nothing about their size.
  if (has_lost_keepalive && carrier_.transport == Transport::kUdp &&
      size_deadline_ != kNoDeadline) {
    size_deadline_ = kNoDeadline;
    lost_probe_count_ = 0;
  }
  search_.start_search(now);
}

void PathModel::change_carrier(Carrier carrier) {
  if (std::exchange(carrier_, carrier) == carrier) return;
  revalidate_paths();
  // UDP may only have been the first to answer after an outage.
  const bool is_too_small =
      carrier.transport == Transport::kUdp && lost_probe_count_ >= kLostProbesBeforeTcp;
  size_check_ = is_too_small ? Priority::kNeeded : Priority::kNone;
  size_deadline_ = kNoDeadline;
}

// The required routes are validated at once, and the others if the next plan keeps them.
void PathModel::revalidate_paths() {
  for (Route& route : routes_) {
    Path& path = route.path;
    path.state = path.state >= State::kMoved ? State::kMoved : State::kClosed;
    path.challenge_token.reset();
    path.attempt_count = 0;
    path.retry_at = {};
    path.is_probing = false;
    path.has_free_answer = true;
  }
  needs_plan_ = true;
}

// In a partition, each side reports the other as lost.
bool PathModel::is_trusted(const Route& route) const {
  return !route.path.is_isolated() || std::ranges::none_of(routes_, [](const Route& other) {
    return other.path.is_answering() && !other.path.is_isolated();
  });
}

std::size_t PathModel::count_answering_paths() const {
  return std::ranges::count_if(routes_, &Path::is_answering, &Route::path);
}

std::size_t PathModel::count_working_routes() const {
  return std::ranges::count_if(routes_, [](const Route& route) {
    return route.is_planned && get_standing(route) == Standing::kWorking;
  });
}

void PathModel::send_due_datagrams(MonotonicTime now, bool has_pending_messages,
                                   PathOutput& output) {
  record_timeouts(now);
  if (round_deadline_ <= now) start_round(now);
  next_deadline_ = round_deadline_;
  if (const auto fallback = search_.take_fallback(now, next_deadline_)) {
    change_carrier(fallback->carrier);
    if (Route* route = routes_.find_route(fallback->proxy_id))
      route->path.due = Priority::kPeriodic;
  }
  open_required_routes(now);

  // The route that has not replied for longest is asked first, so that they take turns.
  RouteIndexes indexes = rank_routes(routes_);
  std::ranges::stable_sort(indexes, {}, [&](std::uint8_t index) {
    const Path& path = routes_[index].path;
    return std::tuple(path.state != State::kOpen, path.is_isolated(), -path.reply_age);
  });
  // Retransmissions try each route for free, so the round leaves its tokens to the search.
  const bool defers_round =
      search_.is_silent() && has_pending_messages && carrier_.transport == Transport::kUdp;
  for (const std::uint8_t index : indexes) {
    const Path& path = routes_[index].path;
    if (!defers_round || path.due != Priority::kPeriodic || path.state != State::kOpen)
      serve_route(now, routes_[index], output);
  }

  if (!search_.is_silent()) {
    check_size(now, output);
  } else if (has_pending_messages || search_.is_admitted() || search_.is_new_network() ||
             std::ranges::none_of(routes_, &Path::is_probing, &Route::path)) {
    const PathSearch::Context context{now,
                                      options_,
                                      routes_,
                                      output,
                                      budget_,
                                      carrier_,
                                      interval_.get_interval(),
                                      has_pending_messages};
    if (const auto attempt = search_.take_attempt(context, next_deadline_)) {
      attempt->route != nullptr
          ? send_probe(now, *attempt->route, attempt->carrier, TrafficClass::kKeepalive, output)
          : output.send_discovery(now, attempt->carrier);
    }
  }
  next_deadline_ = std::min(next_deadline_, size_deadline_);
  for (const Route& route : routes_) {
    next_deadline_ = std::min(next_deadline_, route.path.reply_deadline);
  }
}

void PathModel::start_round(MonotonicTime now) {
  interval_.handle_periodic_round();
  round_deadline_ = now + get_round_period();
  budget_.start_round(now, interval_.get_interval(), round_deadline_);
  search_.record_round();
  needs_plan_ = true;
  if (lost_probe_count_ != 0) {
    size_check_ = std::min(size_check_, Priority::kOptional);
  } else if (carrier_.transport == Transport::kTcp) {
    size_check_ = Priority::kNeeded;  // TCP may only have been the first to answer.
  }
  routes_.remove_unused_routes();
  // A silent flow leaves one keepalive to the search.
  std::size_t keepalive_count = search_.is_silent() ? kRouteCount - 1 : kRouteCount;
  for (const std::uint8_t index : rank_routes(routes_)) {
    Path& path = routes_[index].path;
    if (get_standing(routes_[index]) == Standing::kSpare) {
      if (path.has_failed() && ++path.missed_round_count > kFailureRoundCount) path = {};
    } else if (keepalive_count != 0) {
      --keepalive_count;
      path.request_keepalive(Priority::kPeriodic);
    }
    increment_count(path.reply_age);
    path.attempt_count = 0;
    path.has_missed_round = false;
    path.has_free_answer = true;
  }
}

// This is the only retry while a route works.
void PathModel::open_required_routes(MonotonicTime now) {
  std::size_t open_count = std::ranges::count_if(routes_, [](const Route& route) {
    return route.is_planned && route.path.state == State::kOpen && !route.path.has_failed();
  });
  const std::size_t missed_count = std::ranges::count_if(routes_, [](const Route& route) {
    return route.is_planned && route.path.state == State::kOpen &&
           route.path.missed_round_count == 1;
  });
  for (const std::uint8_t index : rank_routes(routes_)) {
    Path& path = routes_[index].path;
    if (!routes_[index].is_planned || path.state == State::kOpen) continue;
    const bool is_first = path.timeout_count == 0 && !path.is_unavailable;
    // One missed keepalive of an open route justifies a first attempt, but no retry.
    if (open_count++ >= required_count_ + (is_first ? missed_count : 0) || path.is_probing)
      continue;
    const bool may_retry = !search_.is_silent() && !path.has_failed() &&
                           (path.is_unavailable || path.attempt_count <= kMaxRetryCount);
    if (!is_first && !may_retry) continue;
    if (path.retry_at > now) {
      next_deadline_ = std::min(next_deadline_, path.retry_at);
    } else {
      path.request_keepalive(path.attempt_count < 2 ? Priority::kNeeded : Priority::kOptional);
    }
  }
}

void PathModel::serve_route(MonotonicTime now, Route& route, PathOutput& output) {
  Path& path = route.path;
  if (path.is_probing) return;
  // A route that is no longer planned stays open until enough others work (I9).
  if (!route.is_planned && path.state != State::kClosed &&
      count_working_routes() >= required_count_) {
    if (path.timeout_count == 0 && try_spend(now, std::min(path.due, Priority::kNeeded))) {
      output.send_close(route);
    }
    const bool has_missed_round = path.missed_round_count != 0;
    path = {.rtt = path.rtt};
    if (has_missed_round) path.missed_round_count = Path::kMissedRoundsBeforeFailure;
    return;
  }
  const bool is_periodic = path.due == Priority::kPeriodic;
  // The plan may drop this route, and only its absence calls for another reply.
  if (is_periodic && needs_plan_ && std::ranges::any_of(routes_, &Path::is_probing, &Route::path)) {
    return;
  }
  if (!try_spend(now, path.due)) return;
  if (is_periodic && !needs_plan_ && get_standing(route) == Standing::kWorking) {
    path.due = Priority::kNone;
    return output.send_keepalive(now, route,
                                 {carrier_, TrafficClass::kKeepalive, /*is_quiet=*/true});
  }
  TrafficClass traffic_class = TrafficClass::kPathCheck;
  if (path.state == State::kOpen && is_periodic) {
    traffic_class = TrafficClass::kKeepalive;
  } else if (path.state == State::kClosed && count_working_routes() >= required_count_) {
    traffic_class = TrafficClass::kNewRoute;
  }
  send_probe(now, route, carrier_, traffic_class, output);
  // The next route's keepalive costs nothing more if it asks too, and its NAT mapping is aging.
  const bool has_successor = std::ranges::any_of(
      routes_, [](const Route& other) { return other.path.due == Priority::kPeriodic; });
  if (is_periodic && has_successor && path.rtt.has_estimate()) {
    path.reply_deadline =
        now + std::min(path.get_probe_timeout(path.rtt.get_timeout(0)), get_round_period() / 3);
  }
}

// Works towards UDP if that carries full-size datagrams, and towards TCP if not. Successive probes
// take different routes, so that one congested proxy proves nothing.
void PathModel::check_size(MonotonicTime now, PathOutput& output) {
  if (!options_.has_tcp_fallback || size_check_ == Priority::kNone ||
      size_deadline_ != kNoDeadline || needs_plan_) {
    return;
  }
  RouteIndexes indexes = rank_routes(routes_);
  while (!indexes.empty() && get_standing(routes_[indexes.back()]) != Standing::kWorking) {
    indexes.pop_back();
  }
  const bool tries_tcp =
      carrier_.transport == Transport::kUdp && lost_probe_count_ >= kLostProbesBeforeTcp;
  // Without the probe beside it, TCP always wins. An idle phone leaves both to a later round.
  if (tries_tcp && size_check_ == Priority::kOptional &&
      budget_.get_spending_time(now, size_check_, /*token_count=*/2) > now) {
    return;
  }
  if (indexes.empty() || !try_spend(now, size_check_)) return;
  Route& route = routes_[indexes[lost_probe_count_ % indexes.size()]];
  // If the proxy answers on TCP but not this probe, then the size was the cause of the losses. A
  // message that waits for TCP gets the last token.
  if (!tries_tcp || try_spend(now, size_check_)) output.send_mtu_probe(route);
  if (tries_tcp) output.send_keepalive(now, route, {{Transport::kTcp, carrier_.ip_version}});
  size_deadline_ = now + route.path.get_probe_timeout(route.path.rtt.get_timeout(0) + 100ms);
}

void PathModel::send_probe(MonotonicTime now, Route& route, Carrier carrier,
                           TrafficClass traffic_class, PathOutput& output) {
  Path& path = route.path;
  path.due = Priority::kNone;
  path.is_probing = true;
  increment_count(path.attempt_count);
  path.reply_deadline = now + path.get_probe_timeout();
  path.retry_at = now + compute_backoff(path.get_probe_timeout(), path.attempt_count);
  output.send_keepalive(now, route,
                        {.carrier = carrier,
                         .traffic_class = traffic_class,
                         .report = needs_plan_ ? std::optional(make_report()) : std::nullopt});
}

RouteReportFrame PathModel::make_report() const {
  RouteReportFrame report;
  for (const Route& route : routes_) {
    const Path& path = route.path;
    if (path.has_failed() && !search_.is_silent()) {
      report.proxy_ids.push_back(route.entry.proxy_id);
    } else if (path.state == State::kOpen || path.is_probing || path.due == Priority::kNeeded) {
      report.proxy_ids.insert(report.proxy_ids.begin() + report.open_count++, route.entry.proxy_id);
    }
  }
  return report;
}

bool PathModel::try_spend(MonotonicTime now, Priority priority) {
  if (budget_.try_spend(now, priority)) return true;
  next_deadline_ = std::min(next_deadline_, budget_.get_spending_time(now, priority));
  return false;
}

}  // namespace sigedge::client
