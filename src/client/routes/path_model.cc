#include "client/routes/path_model.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace sigedge::client {
namespace {

using State = Path::State;

// A proxy that the phone cannot reach is reported as failed for this many rounds.
constexpr int kFailureRoundCount = 10;
// A keepalive reply is evidence that the route works for this long.
constexpr Duration kEvidenceLifetime = 2s;
constexpr Duration kMaxPlanDelay = 1400ms;

// Other frames can be unprompted, so they do not show that this phone's datagrams arrive.
bool is_reply(const Frame& frame) {
  return std::holds_alternative<AckFrame>(frame) || std::holds_alternative<RefusalFrame>(frame) ||
         std::holds_alternative<KeepaliveReplyFrame>(frame) ||
         std::holds_alternative<PathChallengeFrame>(frame) ||
         std::holds_alternative<UnavailableFrame>(frame) ||
         std::holds_alternative<MtuProbeFrame>(frame) ||
         std::holds_alternative<GatewayOfferFrame>(frame);
}

void increment_count(std::uint8_t& count) { count = std::min(count + 1, UINT8_MAX); }

}  // namespace

void PathModel::inherit_state(const PathModel& previous) {
  interval_.inherit_state(previous.interval_);
  call_deadline_ = previous.call_deadline_;
  if (previous.count_answering_paths() != 0) carrier_ = previous.carrier_;
}

bool PathModel::record_datagram(MonotonicTime now, Route& route, Carrier carrier,
                                const FrameList& frames) {
  Path& path = route.path;
  // Its proxy has got no CLOSE, and would be used until the NAT mapping expires. Closing a route
  // resets `reply_age`, so that happens once a round at most.
  if (get_standing(route) == Standing::kSpare && path.reply_age != 0 &&
      find_frame<FragmentFrame>(frames) != nullptr) {
    path.state = State::kMoved;
  }
  if (!accept_evidence(route)) return false;
  if (const auto* offer = find_frame<GatewayOfferFrame>(frames)) path.offer = *offer;
  // An acknowledged message has usually reached the core.
  if (path.lacks_core() && find_frame<AckFrame>(frames) != nullptr) {
    for (Route& other : routes_) {
      if (other.path.offer) other.path.offer->lacks_core = false;
    }
  }
  if (const auto* policy = find_frame<KeepalivePolicyFrame>(frames)) {
    interval_.set_min_interval(policy->min_interval);
  }
  if (find_frame<LossNoticeFrame>(frames) != nullptr) record_large_message_loss();
  if (find_frame<OverloadFrame>(frames) != nullptr) {
    overloaded_until_ = now + interval_.get_interval() + timing::kSendTimeout;
    // Alone, it is the refusal of a connection by a proxy that has the phone's UDP path.
    if (frames.size() == 1 && search_.is_silent() && carrier_.revert_to_udp()) revalidate_paths();
  }
  if (find_frame<MtuProbeFrame>(frames) != nullptr) {
    validated_at_ = now;
    if (carrier_.record_mtu_reply()) revalidate_paths(&route);
  }
  const MonotonicTime idle_since = std::exchange(idle_since_, now);
  const bool was_silent = search_.is_silent();
  if (std::ranges::none_of(frames, is_reply) || !record_reply(now, route, carrier)) return false;

  const auto* reply = find_frame<KeepaliveReplyFrame>(frames);
  // The search that has just ended would have repeated the round's request for a plan.
  if (was_silent && reply == nullptr && needs_plan_ && has_capacity_ && is_idle() &&
      path.attempt_count < 2 && count_intact_routes() < required_count_) {
    path.request_keepalive(Priority::kNeeded);
  }
  const bool is_unavailable = find_frame<UnavailableFrame>(frames) != nullptr;
  if (is_unavailable || reply != nullptr || find_frame<AckFrame>(frames) != nullptr) {
    const bool was_unavailable = std::exchange(path.is_unavailable, is_unavailable);
    // The proxy of a phone's last route names a substitute.
    if (is_unavailable && !was_unavailable && reply == nullptr && count_answering_paths() == 0) {
      needs_plan_ = true;
      path.request_keepalive(Priority::kNeeded);
    }
  }
  if (const auto* challenge = find_frame<PathChallengeFrame>(frames)) {
    if (challenge->is_address_change && path.state == State::kOpen && carrier_.is_on_udp()) {
      if (idle_since != kNoDeadline) interval_.handle_address_change(now - idle_since);
      round_deadline_ = std::min(round_deadline_, now + get_round_period());
      revalidate_paths();
    }
    record_challenge(now, route, *challenge);
    return false;
  }
  // A reply on a closed path may have crossed a CLOSE. A new round resets only `attempt_count`.
  const bool is_validated =
      reply != nullptr && reply->is_path_validated && (path.was_contacted() || path.is_probing);
  if (reply != nullptr) {
    path.is_probing = false;
    path.reply_deadline = kNoDeadline;
    path.reply_age = 0;
    path.challenge_token.reset();
  }
  if (is_validated) {
    validated_at_ = now;
    path.has_free_answer = true;
    // A proxy that starts answers before its trunks are open, so the opening continues.
    path.state = is_unavailable && path.state < State::kMoved ? State::kOpening : State::kOpen;
    if (path.state == State::kOpen) path.attempt_count = 0;
    if (path.due == Priority::kPeriodic) path.due = Priority::kNone;
    has_connected_ |= !is_unavailable;
  }
  if (std::ranges::any_of(routes_, std::bind_front(&PathModel::is_cell_entry, this)))
    return is_cell_entry(route) && is_validated && !is_unavailable && !path.is_isolated();
  // In a partition, each side reports the other as lost.
  const bool is_trusted =
      !path.is_isolated() || std::ranges::none_of(routes_, [](const Route& other) {
        return other.path.is_answering() && !other.path.is_isolated();
      });
  // A round's later plans answer reports of timeouts that its first reply may have refuted. An
  // unprompted plan is that of a draining proxy.
  const bool has_plan =
      is_trusted &&
      (reply != nullptr ? is_validated && needs_plan_ : find_frame<RoutesFrame>(frames) != nullptr);
  if (has_plan && find_frame<RoutePlanFrame>(frames) == nullptr) {
    planless_proxy_id_ = route.entry.proxy_id;
  }
  return has_plan;
}

void PathModel::record_plan(const RoutePlanFrame* plan,
                            const std::optional<GatewayOfferFrame>& offer) {
  // Without any planned route, nothing would time out and start a search.
  if (plan != nullptr) planned_count_ = std::max<std::uint8_t>(plan->route_count, 1);
  has_capacity_ = plan == nullptr || plan->has_capacity;
  has_reply_capacity_ = plan == nullptr || plan->has_reply_capacity;
  needs_plan_ = false;
  cell_entry_id_ = {};
  const bool is_sender_isolated = Path{.offer = offer}.is_isolated();
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    Route& route = routes_[index];
    Path& path = route.path;
    route.is_planned = index < planned_count_;
    // Proxies normally offer the same gateways, and one that differs says so at the next message.
    if (get_standing(route) == Standing::kWorking && offer && !is_sender_isolated) {
      const bool lacked_core = path.lacks_core();
      path.offer = offer;
      path.offer->lacks_core &= lacked_core;
    }
    const bool is_lost =
        plan != nullptr && std::ranges::count(plan->lost_ids, route.entry.proxy_id) != 0;
    if (route.is_planned && path.state != State::kOpen && path.attempt_count == 0) {
      path.request_keepalive(Priority::kNeeded);
    } else if (!route.is_planned && path.state == State::kClosed) {
      path.due = Priority::kNone;
    }
    if (!is_lost) continue;
    // A proxy that may be cut off may be wrong, but the route deserves no retry.
    path.timeout_count = path.miss_count = Path::kMissesBeforeFailure;
    if (!route.is_planned && !is_sender_isolated) path = {.reply_age = 1};
  }
}

void PathModel::record_resync(MonotonicTime now, Route& route, Carrier carrier, bool is_new_epoch) {
  if (!accept_evidence(route)) return;
  Path& path = route.path;
  // A proxy that resumes also answers the datagrams from before the plan that dropped it.
  if (get_standing(route) == Standing::kSpare && path.reply_deadline == kNoDeadline &&
      !search_.is_silent())
    return;
  const bool is_awaited = search_.is_silent() || (path.is_probing && path.state != State::kOpen);
  if (is_new_epoch) {
    record_epoch(now, route.entry.epoch);
    path = {.rtt = path.rtt, .state = State::kOpening, .due = path.due};
  }
  if (record_reply(now, route, carrier) &&
      (is_awaited || count_working_routes() < required_count_)) {
    route.is_planned = true;
    path.due = Priority::kNeeded;
  }
}

void PathModel::record_move(Route& moved) {
  if (!accept_evidence(moved)) return;
  needs_plan_ = moved.is_planned = true;
  moved.path.due = Priority::kNeeded;
  for (Route& route : routes_) {
    if (&route == &moved || route.entry.address != moved.entry.address) continue;
    // A plan may still list it there, and must not reopen it.
    route.is_planned = false;
    route.path = {.timeout_count = 1, .miss_count = Path::kMissesBeforeFailure, .attempt_count = 1};
  }
}

void PathModel::record_prompt(MonotonicTime now, Route* sender, const Epoch& epoch) {
  if (sender != nullptr && !accept_evidence(*sender)) return;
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
  path.reply_deadline = now + std::max(path.get_probe_timeout(), 2 * path.rtt.get_timeout(0));
  // After a keepalive reply, a stalled gateway explains a missing acknowledgement better.
  if (path.reply_age == 0) {
    path.reply_deadline = std::max(path.reply_deadline, validated_at_ + kEvidenceLifetime);
  }
  next_deadline_ = std::min(next_deadline_, path.reply_deadline);
}

void PathModel::record_network_change(MonotonicTime now, RandomSource& random) {
  record_timeouts(now);
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    Path& path = routes_[index].path;
    routes_[index].is_planned |= index < required_count_;
    path.timeout_count = path.miss_count = 0;
    path.is_stale = true;
    path.reply_deadline = kNoDeadline;
  }
  revalidate_paths();
  search_.record_network_change(now);
  carrier_.record_network_change();
  idle_since_ = kNoDeadline;
  overloaded_until_ = {};
  // The random phase spreads the keepalives of phones that connect or wake together.
  round_deadline_ = now + random.generate_duration(1us, get_round_period());
  budget_.start_round(now, interval_.get_interval(), round_deadline_);
  budget_.add_change(now, Change::kNetwork);
}

void PathModel::record_other_cell(const OtherCellFrame& cell, double phase) {
  if (!cells_ || cells_->get_other_cell() != cell)
    cells_ = std::make_unique<CellSelector>(cell, phase);
}

// The routes that still answer stay in use until the new cell's plan (I9).
void PathModel::move_to_cell(MonotonicTime now, Route& route, Duration round_trip) {
  for (Route& other : routes_) {
    if (&other != &route && !search_.is_silent() && other.path.timeout_count == 0) continue;
    other.is_planned = false;
    other.path = {};
  }
  search_ = {};
  record_epoch(now, route.entry.epoch);
  cell_entry_id_ = route.entry.proxy_id;
  cell_entry_deadline_ = now + timing::kMaxTakeoverDelay;
  needs_plan_ = route.is_planned = true;
  route.is_in_other_cell = false;
  route.path = {.state = State::kOpening, .due = Priority::kNeeded};
  route.path.rtt.add_sample(round_trip);
}

bool PathModel::accept_evidence(Route& route) {
  route.is_in_other_cell &= !search_.is_silent();
  return !route.is_in_other_cell;
}

// Returns false if the reply came on a carrier that the flow does not change to. Answering its
// challenge would move the proxy's downlink there.
bool PathModel::record_reply(MonotonicTime now, Route& route, Carrier carrier) {
  const bool is_late_udp_reply =
      search_.is_silent() && carrier == Carrier{Transport::kUdp, get_carrier().ip_version};
  if ((is_late_udp_reply && carrier_.revert_to_udp()) ||
      carrier_.record_reply(route.entry.proxy_id, carrier,
                            search_.is_silent() && now >= overloaded_until_,
                            search_.is_new_network())) {
    revalidate_paths();
  }
  if (carrier != get_carrier()) return false;
  // Timeouts during a silence are no evidence against a proxy. A round that has waited for its end
  // refreshes the NAT mappings, and otherwise a repair does.
  if (const PathSearch search = std::exchange(search_, {}); search.is_silent()) {
    const bool is_idle = search.has_round() && !search.is_urgent();
    const bool skips_round = is_idle && round_deadline_ - now <= get_round_period() / 2;
    for (Route& other : routes_) {
      Path& path = other.path;
      if (path.due == Priority::kPeriodic && skips_round) path.due = Priority::kNone;
      path.is_stale |= path.due == Priority::kPeriodic && is_idle;
      if (!other.is_planned) continue;
      path.timeout_count = std::min<std::uint8_t>(path.timeout_count, is_idle ? 0 : 1);
      path.is_stale |= std::exchange(path.miss_count, 0) != 0 && !search.has_round();
    }
  }
  // The reply ends the search, so no other rule would open a route that is the only one to answer.
  if (get_standing(route) == Standing::kSpare && count_working_routes() == 0) {
    route.is_planned = true;
    route.path.request_keepalive(Priority::kNeeded);
  }
  Path& path = route.path;
  path.timeout_count = path.miss_count = 0;
  path.is_stale = false;
  if (!path.is_probing) path.reply_deadline = kNoDeadline;
  return true;
}

void PathModel::record_challenge(MonotonicTime now, Route& route,
                                 const PathChallengeFrame& challenge) {
  Path& path = route.path;
  // Each datagram in flight gets the same challenge.
  if (path.is_probing && path.challenge_token == challenge.token) return;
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
  if (now >= cell_entry_deadline_) cell_entry_id_ = {};
  if (carrier_.record_timeout(now)) {
    revalidate_paths(routes_.find_route(carrier_.get_fallback_proxy()));
    // The connection that it has opened pays for its keepalive.
    if (!carrier_.is_on_udp()) budget_.add_change(now, Change::kAnswer);
  }
  bool has_timeout = false;
  bool has_failure = false;
  for (Route& route : routes_) {
    Path& path = route.path;
    if (path.reply_deadline > now) continue;
    has_timeout = true;
    if (is_cell_entry(route)) cells_->record_entry_timeout(now);
    path.reply_deadline = idle_since_ = kNoDeadline;
    increment_count(path.timeout_count);
    if (!std::exchange(path.is_probing, false)) continue;
    increment_count(path.miss_count);
    has_failure |= path.miss_count == Path::kMissesBeforeFailure;
    if (path.has_failed()) route.observed_address = {};
  }
  if (!has_timeout) return;
  const auto replying = std::ranges::find_if(routes_, [](const Route& route) {
    return route.path.has_replied() && route.path.timeout_count == 0;
  });
  if (replying == routes_.end()) {
    // Without a second route, the first spare one is the takeover's.
    if (required_count_ == 1 && !search_.is_silent() && routes_.size() > 1) {
      routes_[routes_[0].path.timeout_count != 0 ? 1 : 0].path.request_keepalive(Priority::kNeeded);
    }
    return search_.start_search(now);
  }
  // A required route needs a substitute, or the round has had no plan that it could trust.
  needs_plan_ |= has_failure && has_capacity_ && count_intact_routes() < required_count_;
  if (needs_plan_ && is_idle()) replying->path.request_keepalive(Priority::kNeeded);
}

// The required routes are validated at once, and the others if the next plan keeps them.
void PathModel::revalidate_paths(Route* first_route) {
  for (Route& route : routes_) {
    Path& path = route.path;
    path.state = path.state >= State::kMoved ? State::kMoved : State::kClosed;
    path.challenge_token.reset();
    path.attempt_count = 0;
    path.is_probing = false;
  }
  needs_plan_ = true;
  if (first_route != nullptr) first_route->path.due = Priority::kNeeded;
}

std::size_t PathModel::count_working_routes() const {
  return std::ranges::count_if(routes_, [](const Route& route) {
    return route.is_planned && get_standing(route) == Standing::kWorking;
  });
}

std::size_t PathModel::count_intact_routes() const {
  return std::ranges::count_if(
      routes_, [](const Route& route) { return route.is_planned && !route.path.needs_repair(); });
}

// One proxy may be in a zone that is cut off from the core.
bool PathModel::lacks_core() const {
  const std::size_t count = std::ranges::count_if(routes_, [](const Route& route) {
    return !route.is_in_other_cell && route.path.is_answering() && route.path.lacks_core();
  });
  return cell_entry_id_ == ProxyId{} &&
         count >= std::clamp<std::size_t>(count_answering_paths(), 1, 2);
}

bool PathModel::is_cell_down(MonotonicTime now) const {
  const auto is_unavailable = [](const Route& route) {
    return route.path.is_unavailable || route.path.timeout_count != 0 || !route.is_planned;
  };
  return now >= overloaded_until_ &&
         (search_.is_silent() || lacks_core() ||
          (count_answering_paths() == 0 && std::ranges::all_of(routes_, is_unavailable)));
}

bool PathModel::is_idle() const {
  return std::ranges::none_of(routes_, [](const Route& route) {
    return route.path.is_probing || route.path.due == Priority::kPeriodic;
  });
}

void PathModel::send_due_datagrams(MonotonicTime now, bool has_pending_messages,
                                   PathOutput& output) {
  record_timeouts(now);
  if (round_deadline_ <= now) start_round(now);
  PathContext context{now,
                      routes_,
                      budget_,
                      output,
                      get_round_period(),
                      round_deadline_,
                      has_pending_messages,
                      options_.has_tcp_fallback && now >= overloaded_until_};
  budget_.set_reserve(
      context.is_due(search_.get_outage_time()) ? 0 : std::min(count_intact_routes(), kRouteCount));
  repair_routes(context);
  // The route that has not replied for longest is asked first, so that they take turns.
  RouteIndexes indexes = rank_routes(routes_);
  std::ranges::stable_sort(indexes, {}, [&](std::uint8_t index) {
    const Path& path = routes_[index].path;
    return std::tuple(path.due == Priority::kPeriodic, path.state != State::kOpen,
                      path.is_isolated(), -path.reply_age,
                      routes_[index].entry.proxy_id == planless_proxy_id_);
  });
  for (const std::uint8_t index : indexes) serve_route(context, routes_[index]);
  carrier_.send_due_probe(context, is_idle() && !search_.is_silent());
  if (cells_)
    cells_->send_due_probes(context, {get_carrier(), is_cell_down(now), now < call_deadline_});
  if (search_.is_silent() && !carrier_.has_fallback()) {
    search_.send_due_attempt(context, get_carrier());
  }
  for (const Route& route : routes_) context.is_due(route.path.reply_deadline);
  next_deadline_ = context.deadline;
}

void PathModel::start_round(MonotonicTime now) {
  interval_.handle_periodic_round();
  round_deadline_ = now + get_round_period();
  budget_.start_round(now, interval_.get_interval(), round_deadline_);
  search_.record_round(now);
  carrier_.record_round();
  needs_plan_ = true;
  routes_.remove_unused_routes();
  std::size_t keepalive_count = 0;
  for (const std::uint8_t index : rank_routes(routes_)) {
    Path& path = routes_[index].path;
    if (get_standing(routes_[index]) == Standing::kSpare) {
      if (path.has_failed() && ++path.miss_count > kFailureRoundCount) path = {};
    } else if (++keepalive_count <= kRouteCount) {
      path.request_keepalive(Priority::kPeriodic);
    } else if (!is_cell_entry(routes_[index])) {
      increment_count(path.timeout_count);  // It must not keep the flow from becoming silent.
    }
    // A proxy that has never replied deserves no second round.
    if (path.state == State::kClosed && path.miss_count == 1) ++path.miss_count;
    increment_count(path.reply_age);
    path.is_stale = false;
    path.attempt_count = 0;
    path.has_free_answer = true;
  }
}

// These are the only retries while a route works: one for each route that the phone needs as its
// first or second. After a silence, the third one's NAT mapping needs a refresh too.
void PathModel::repair_routes(PathContext& context) {
  // If one reply was late, a missing one may be too.
  Duration timeout = Path{}.get_probe_timeout();
  for (const Route& route : routes_) {
    if (route.path.reply_age == 0) timeout = route.path.get_probe_timeout(timeout);
  }
  std::size_t count = count_intact_routes();
  for (const std::uint8_t index : rank_routes(routes_)) {
    Path& path = routes_[index].path;
    if (!routes_[index].is_planned || !path.needs_repair()) continue;
    const bool is_open = path.state == State::kOpen;
    if ((count++ >= required_count_ && !(path.is_stale && has_capacity_)) || path.is_probing)
      continue;
    const bool is_first = !is_open && path.attempt_count == 0 && path.timeout_count == 0;
    // One that has not replied for longer than its turn, as after an outage, is as good as closed.
    const bool may_retry =
        !search_.is_silent() && !path.has_failed() &&
        (!is_open || ((has_capacity_ || path.reply_age > planned_count_) && is_idle()));
    const MonotonicTime retry_at =
        path.probed_at + compute_backoff(timeout, path.attempt_count - 2);
    if (is_first || (may_retry && context.is_due(retry_at))) {
      path.request_keepalive(path.is_unavailable ? Priority::kOptional : Priority::kNeeded);
    }
  }
}

// An earlier CLOSE could cut off an acknowledgement, or make both cells tell a gateway that they
// lack the phone.
void PathModel::close_other_cell_route(PathContext& context, Route& route) {
  if (route.path.state == State::kClosed || !context.is_due(cell_entry_deadline_)) return;
  if (context.try_spend(Priority::kNeeded)) context.output.send_close(route);
  route.path = {};
}

void PathModel::serve_route(PathContext& context, Route& route) {
  Path& path = route.path;
  if (route.is_in_other_cell) return close_other_cell_route(context, route);
  if (path.is_probing) return;
  const std::size_t working_count = count_working_routes();
  // A route that is no longer planned stays open until enough others work (I9).
  if (!route.is_planned && path.state != State::kClosed && working_count >= required_count_) {
    if (path.timeout_count == 0 && (path.state >= State::kMoved || path.challenge_token) &&
        context.try_spend(std::min(path.due, Priority::kNeeded))) {
      context.output.send_close(route);
    }
    const bool has_miss = path.miss_count != 0;
    path = {.rtt = path.rtt};
    if (has_miss) path.miss_count = Path::kMissesBeforeFailure;
    return;
  }
  const bool is_periodic = path.due == Priority::kPeriodic;
  // The plan may drop this route, and only its absence calls for another reply.
  if (is_periodic && needs_plan_ &&
      (search_.has_round() || std::ranges::any_of(routes_, &Path::is_probing, &Route::path))) {
    return;
  }
  // A fleet returns from an outage at once, so a third route's refresh waits for capacity.
  if (is_periodic && path.is_stale && !has_capacity_ && count_intact_routes() >= required_count_)
    path.due = Priority::kNone;
  if (!context.try_spend(path.due)) return;
  path.due = Priority::kNone;
  path.is_stale &= !is_periodic;
  PathOutput::Keepalive keepalive{get_carrier()};
  if (path.state == State::kOpen && is_periodic) {
    keepalive.traffic_class = TrafficClass::kKeepalive;
    // No gateway reports a proxy that only phones cannot reach, so without a third route, each one
    // has to reply.
    keepalive.is_quiet = !needs_plan_ && get_standing(route) == Standing::kWorking &&
                         (working_count >= kRouteCount || !has_reply_capacity_);
  } else if (path.state == State::kClosed && working_count >= required_count_) {
    keepalive.traffic_class = TrafficClass::kNewRoute;
  }
  if (!keepalive.is_quiet) {
    path.reply_deadline = context.now + path.get_probe_timeout();
    // The rest of the round waits for a plan that may be in a queue, while their NAT mappings age.
    if (is_periodic && needs_plan_ && !is_idle() && path.rtt.has_estimate()) {
      const Duration period = context.round_period;
      path.reply_deadline = std::max(
          round_deadline_ - period + std::min(kMaxPlanDelay, period / 5),
          context.now + std::min(path.get_probe_timeout(path.rtt.get_timeout(0)), period / 3));
    }
    path.is_probing = true;
    increment_count(path.attempt_count);
    path.probed_at = context.now;
  }
  context.output.send_keepalive(context.now, route, keepalive);
}

std::optional<RouteReportFrame> PathModel::make_report() const {
  if (!needs_plan_) return std::nullopt;
  RouteReportFrame report;
  for (const Route& route : routes_) {
    const Path& path = route.path;
    if (route.is_in_other_cell) continue;
    if (path.has_failed() && !search_.is_silent()) {
      report.proxy_ids.push_back(route.entry.proxy_id);
    } else if (path.state == State::kOpen || path.is_probing || path.due == Priority::kNeeded) {
      report.proxy_ids.insert(report.proxy_ids.begin() + report.open_count++, route.entry.proxy_id);
    }
  }
  return report;
}

}  // namespace sigedge::client
