// The part of PathModel that decides which control datagrams to send.

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "client/path_model.h"

namespace sigedge::client {
namespace {

// Returns whether a reply that may change the ranking is likely to arrive soon.
bool is_ranking_provisional(const RouteTable& routes) {
  return std::ranges::any_of(routes, [](const Route& route) {
    return route.path.is_probing && (!route.path.has_failed || route.path.probe_count == 1);
  });
}

// Skips routes that have not been contacted, and are not about to be.
ProxyId find_other_proxy(const RouteTable& routes, const PathRanking& ranking, const Route& route) {
  std::size_t count = 0;
  for (const std::uint8_t index : ranking.ranked) {
    const Route& other = routes[index];
    if (!other.path.is_open && !absl::c_linear_search(ranking.active, index)) continue;
    if (other.path.has_failed || count++ == ranking.in_use.size()) break;
    if (&other != &route) return other.entry.proxy_id;
  }
  // If the cluster has yet to notice a failure, only this report causes the alert with a new list.
  const bool needs_alert = std::ranges::any_of(routes, [&](const Route& other) {
    return other.entry.proxy_id == route.path.reported_proxy_id && other.is_listed &&
           other.path.has_failed && other.path.unanswered_count == Path::kTimeoutsBeforeFailure;
  });
  return needs_alert ? route.path.reported_proxy_id : ProxyId{};
}

}  // namespace

void PathModel::send_due_datagrams(MonotonicTime now, bool has_pending_messages,
                                   PathOutput& output) {
  record_timeouts(now);
  budget_.expire_surplus(now);
  if (round_deadline_ <= now) start_round(now, has_pending_messages);
  next_deadline_ = round_deadline_;

  const Pass pass{now, output, get_ranking()};
  if (const std::optional<Challenge> challenge = std::exchange(challenge_, {})) {
    answer_challenge(pass, *challenge);
  }
  if (!pass.ranking.is_silent && std::exchange(is_search_prepaid_, false)) {
    routes_[pass.ranking.in_use.back()].path.is_round_due = true;
  }
  for (const std::uint8_t index : pass.ranking.ranked) serve_path(pass, index);

  update_scan(pass, has_pending_messages);
  if (pass.ranking.is_silent) {
    search_for_path(pass, has_pending_messages);
  } else {
    for (const std::uint8_t index : pass.ranking.in_use) report_other_route(pass, routes_[index]);
    check_size(pass, routes_[pass.ranking.ranked.front()]);
  }

  next_deadline_ = std::min(next_deadline_, size_check_.deadline);
  for (const Route& route : routes_)
    next_deadline_ = std::min(next_deadline_, route.path.reply_deadline);
}

void PathModel::close_paths(PathOutput& output) {
  for (const std::uint8_t index : get_ranking().ranked) {
    const Route& route = routes_[index];
    if (route.path.was_contacted() && budget_.try_spend(Priority::kAnswer))
      output.send_close(route);
  }
}

// A challenge shows a real change, so its answer is free. One that follows a lost answer shows
// one only by a new token. Behind a NAT that rebinds for each datagram, every answer causes new
// tokens, so on UDP only those for one datagram of each round count.
// An answer that the budget cannot pay for accompanies the next keepalive.
void PathModel::answer_challenge(const Pass& pass, const Challenge& challenge) {
  Route* route = routes_.find_route(challenge.proxy_id);
  if (route == nullptr) return;
  Path& path = route->path;
  bool is_free = !path.challenge_token || path.challenge_carrier != carrier_;
  if (!is_free && path.challenge_token != challenge.token) {
    const auto echo = static_cast<std::uint16_t>(route->latest_echo);
    path.rebinding_echo = path.rebinding_echo.value_or(echo);
    is_free = carrier_.transport == Transport::kTcp || path.rebinding_echo == echo;
  }
  path.challenge_token = challenge.token;
  path.challenge_carrier = carrier_;
  if (is_free || budget_.try_spend(Priority::kAnswer)) send_probe(pass, *route, carrier_);
}

void PathModel::start_round(MonotonicTime now, bool has_pending_messages) {
  interval_.handle_periodic_round();
  round_deadline_ = now + get_round_period();
  was_silent_in_round_ = false;
  if (carrier_.transport == Transport::kTcp || is_udp_too_small_) {
    size_check_.request = std::min(size_check_.request, Priority::kOptional);
  }

  routes_.remove_unused_routes();
  const PathRanking ranking = get_ranking();
  const bool is_complete = std::ranges::all_of(
      ranking.in_use, [&](std::uint8_t index) { return routes_[index].path.is_answering(); });
  for (const std::uint8_t index : ranking.ranked) {
    Path& path = routes_[index].path;
    path.is_starting = false;
    path.rebinding_echo.reset();
    if (absl::c_linear_search(ranking.in_use, index)) {
      path.is_round_due = true;
      if (!path.is_failing() && !path.is_probing) path.probe_count = 0;
    } else if (std::ranges::any_of(ranking.active,
                                   [&](std::uint8_t other) { return index <= other; })) {
      path.request_keepalive(Priority::kOptional);
    } else {
      path.is_close_due = is_complete;
    }
  }
  // With an empty budget, one periodic keepalive gives way to the search, unless the other is
  // answered. An idle phone keeps both: at the end of a mass outage, each single lost keepalive
  // would otherwise cost a store read or a TCP connection, and so cause more loss.
  const bool is_idle = !has_pending_messages && !is_silence_suspicious();
  const bool is_search_urgent = !is_idle && now - first_timeout_at_ > get_round_period() * 5 / 2;
  if (ranking.is_silent && !ranking.in_use.empty() && !budget_.can_spend(Priority::kRoutine) &&
      (ranking.in_use.size() == 1 || is_search_urgent)) {
    routes_[ranking.in_use.back()].path.is_round_due = false;
    is_search_prepaid_ = true;
  }
  const auto keepalive_count = std::ranges::count_if(routes_, &Path::is_round_due, &Route::path);
  budget_.add_round(static_cast<int>(keepalive_count) + (is_search_prepaid_ ? 1 : 0));
  if (!ranking.is_silent) return;
  // The round takes the place of the first steps of the search.
  search_count_ = std::max<std::uint16_t>(search_count_, is_carrier_confirmed_ ? path_count_ : 0);
  // From now on, admission checks find other proxies and carriers. One costs as many packets as
  // three rounds, so the budget goes to a plain keepalive that can make it unnecessary.
  if (is_idle && is_silence_long(now)) search_count_ = 0;
  search_at_ =
      std::min(search_at_ > now ? search_at_ : kNoDeadline, now + compute_probe_timeout({}));
}

void PathModel::serve_path(const Pass& pass, std::uint8_t index) {
  Route& route = routes_[index];
  Path& path = route.path;
  if (path.is_close_due) {
    if (path.is_open && !path.has_failed && budget_.try_spend(Priority::kRoutine)) {
      pass.output.send_close(route);
    }
    // Beside a minority's path, an untried one would be opened again at once.
    const bool keeps_evidence = std::ranges::any_of(
        pass.ranking.in_use, [&](std::uint8_t other) { return routes_[other].path.is_minority(); });
    path = {.has_failed = !route.is_listed || (keeps_evidence && !path.is_minority()),
            .offer = keeps_evidence ? path.offer : std::nullopt};
    return;
  }
  const bool is_active = absl::c_linear_search(pass.ranking.active, index);
  // An unused path gets neither keepalives nor alerts, so its proxy can restart unnoticed.
  if (!is_active && !absl::c_linear_search(pass.ranking.in_use, index)) {
    path.require_validation(Path::Validation::kPending);
  }
  const bool is_round_due = std::exchange(path.is_round_due, false);
  if (path.is_probing) return;
  const bool may_retry = !pass.ranking.is_silent && is_active;
  if (is_round_due || budget_.try_spend(path.request) ||
      (may_retry && try_spend_at(pass.now, path.retry_at,
                                 get_retry_priority(path, index == pass.ranking.active.front())))) {
    send_probe(pass, route, carrier_);
  }
}

Priority PathModel::get_retry_priority(const Path& path, bool is_best) const {
  if (path.has_failed) return Priority::kSuspicion;
  // In a gateway outage every proxy is unavailable, and messages notice its end by themselves.
  if (path.is_unavailable && path.is_responsive()) {
    if (!is_best) return Priority::kNone;
    if (!has_connected_) return Priority::kRepair;
    // A proxy that starts accepts connections before its trunks are open.
    if (path.is_starting) return Priority::kSuspicion;
    return path_count_ == 1 && path.unavailable_count < 2 ? Priority::kRoutine : Priority::kNone;
  }
  if (path.validation != Path::Validation::kComplete) return Priority::kRepair;
  // One retry keeps the NAT mapping. The next round shows whether the path has failed.
  if (path.unanswered_count == 0 || path.probe_count >= 2) return Priority::kNone;
  return was_silent_in_round_ ? Priority::kSuspicion : Priority::kRoutine;
}

// A proxy alerts the phones whose other route is lost, until they report a different one.
void PathModel::report_other_route(const Pass& pass, Route& route) {
  if (!route.path.offer || !route.path.is_responsive() || is_ranking_provisional(routes_) ||
      route.path.reported_proxy_id == find_other_proxy(routes_, pass.ranking, route) ||
      !budget_.try_spend(Priority::kSuspicion)) {
    return;
  }
  // After a timeout, the reply shows whether the phone's own network still works.
  if (unanswered_count_ != 0) return send_probe(pass, route, carrier_);
  PathOutput::Keepalive keepalive = make_keepalive(pass, route, carrier_);
  keepalive.status.is_quiet = true;
  pass.output.send_keepalive(pass.now, route, keepalive);
}

// Works towards UDP if that carries full-size datagrams, and towards TCP if not.
void PathModel::check_size(const Pass& pass, Route& route) {
  const Path& path = route.path;
  const bool is_on_udp = carrier_.transport == Transport::kUdp;
  if (!options_.has_tcp_fallback || size_check_.deadline != kNoDeadline || !path.is_answering() ||
      path.is_probing || (is_on_udp && !path.has_policy)) {
    return;
  }
  // If the proxy answers on TCP but not this probe, then the size was the cause of the losses.
  const bool tries_tcp = is_on_udp && is_udp_too_small_;
  // A message that waits for TCP gets the last datagram of the budget, and the probe is omitted.
  const bool sends_probe = !tries_tcp || size_check_.request != Priority::kAnswer ||
                           budget_.can_spend(Priority::kSuspicion, 2);
  if (!budget_.try_spend(size_check_.request, tries_tcp && sends_probe ? 2 : 1)) return;
  if (sends_probe) pass.output.send_mtu_probe(route);
  if (tries_tcp) {
    pass.output.send_keepalive(pass.now, route,
                               make_keepalive(pass, route, {Transport::kTcp, carrier_.ip_version}));
  }
  size_check_.deadline = pass.now + std::max<Duration>({200ms, path.rtt.get_timeout(0),
                                                        path.rtt.get_latest_sample() * 5 / 4});
}

void PathModel::send_probe(const Pass& pass, Route& route, Carrier carrier) {
  Path& path = route.path;
  PathOutput::Keepalive keepalive = make_keepalive(pass, route, carrier);
  keepalive.status.is_urgent = std::exchange(path.is_awaited, false) && !keepalive.challenge_token;
  pass.output.send_keepalive(pass.now, route, keepalive);
  path.request = Priority::kNone;
  path.is_probing = true;
  path.probe_count = std::min(path.probe_count + 1, UINT8_MAX);
  path.reply_deadline = std::min(path.reply_deadline, pass.now + compute_probe_timeout(path));
}

bool PathModel::try_spend_at(MonotonicTime now, MonotonicTime time, Priority priority) {
  if (time <= now) return budget_.try_spend_on_retry(priority);
  if (budget_.can_spend_on_retry(priority)) next_deadline_ = std::min(next_deadline_, time);
  return false;
}

// Only one proxy is asked for routes, so that proxies whose views differ do not alternate lists.
PathOutput::Keepalive PathModel::make_keepalive(const Pass& pass, Route& route, Carrier carrier) {
  route.path.reported_proxy_id = find_other_proxy(routes_, pass.ranking, route);
  const Route& best = routes_[pass.ranking.ranked.front()];
  return {.carrier = carrier,
          .status = {to_proxy_tag(route.path.reported_proxy_id)},
          .requests_routes = &route == &best || (has_connected_ && !best.path.is_answering()),
          .challenge_token =
              carrier == route.path.challenge_carrier ? route.path.challenge_token : std::nullopt};
}

}  // namespace sigedge::client
