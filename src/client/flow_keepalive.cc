// The part of Flow that decides which routes get keepalives, and what their replies mean.

#include <algorithm>

#include "client/flow.h"

namespace sigedge::client {
namespace {

constexpr int kMaxProbeCount = 3;
constexpr Duration kRoutineProbeTimeout = 750ms;
constexpr Duration kCutOffTimeout = 1s;
constexpr Duration kMinRecoveryInterval = 1s;
constexpr Duration kMaxFullRecoveryInterval = 2s;
constexpr RateLimit kDiscoveryLimit{.rate_per_s = 1, .burst = 1};

std::uint32_t make_timestamp(MonotonicTime now) {
  return static_cast<std::uint32_t>(now.time_since_epoch() / 1ms);
}

bool is_answering_on_udp(const Route& route) {
  return route.health == RouteHealth::kAnswering && route.transport == Transport::kUdp;
}

void mark_silent(Route& route) {
  route.health = RouteHealth::kSilent;
  route.probe_deadline = kNoDeadline;
  route.configured_address_number = 0;
}

// Keepalives are most of a cluster's traffic, so a queue must not multiply them. Their timeout
// exceeds the latest round trip, and is short only while the phone is unreachable
// (journal/0015-congestion.md).
void set_probe_deadline(MonotonicTime now, Route& route, bool is_urgent) {
  ++route.probe_count;
  route.is_probe_routine = false;
  const Duration timeout =
      is_urgent ? route.rtt.get_timeout(route.probe_count) : kRoutineProbeTimeout;
  route.probe_deadline = now + std::max(timeout, route.rtt.get_latest_sample() * 5 / 4);
}

}  // namespace

void Flow::expect_ack(MonotonicTime now, ProxyId proxy_id) {
  Route* route = routes_.find_route(proxy_id);
  if (route == nullptr || route->is_unresponsive || route->ack_deadline != kNoDeadline) return;
  route->ack_deadline = now + std::max(2 * route->rtt.get_timeout(0), kRoutineProbeTimeout);
}

void Flow::suspect_route(MonotonicTime now, ProxyId proxy_id) {
  Route* route = routes_.find_route(proxy_id);
  if (route == nullptr || route->health == RouteHealth::kSilent) return;
  mark_suspect(now, *route);
  if (!route->is_probing()) start_probe(now, *route);
}

void Flow::discover_route(MonotonicTime now) {
  if (!has_only_silent_routes() || !discovery_limiter_.try_acquire(now, kDiscoveryLimit)) return;
  // The first index is random, so that all phones do not contact the same address at once.
  const std::uint64_t step = discovery_sequence_number_ == 0 ? random_.generate_u64() : 1;
  send_discovery(now, discovery_address_index_ + step);
}

void Flow::send_discovery(MonotonicTime now, std::uint64_t address_index) {
  discovery_address_index_ = address_index % options_.proxy_addresses.size();
  discovery_sequence_number_ = sealer_.get_next_sequence_number();

  // No proxy has the zero epoch, so the reply is a resync, which names the proxy and its epoch.
  Route route{.entry = {.address = get_configured_address(discovery_address_index_)}};
  open_epoch(route, Epoch{});
  send_probe(now, route);
  discovery_datagram_count_ = sealer_.get_next_sequence_number() - discovery_sequence_number_;
}

void Flow::retry_routes(MonotonicTime now, std::size_t address_index) {
  recovery_interval_ = {};
  if (discovery_limiter_.try_acquire(now, kDiscoveryLimit)) send_discovery(now, address_index);
  probe_silent_routes(now);
  activate_routes(now);
}

void Flow::handle_network_change(MonotonicTime now) {
  // Silence on the previous network, or while asleep, says nothing about the flow.
  silence_deadline_ = kNoDeadline;
  idle_since_ = kNoDeadline;
  recovery_deadline_ = kNoDeadline;
  recovery_interval_ = {};
  for (Route& route : routes_) {
    if (route.health != RouteHealth::kAnswering) route.health = RouteHealth::kUntried;
    route.probe_deadline = kNoDeadline;
  }
  restart_keepalives(now);
}

void Flow::close_routes() {
  for (Route& route : routes_) close_route(route);
}

void Flow::handle_timeout(MonotonicTime now) {
  // If TCP has stopped working, UDP still carries small messages.
  if (udp_state_ == UdpState::kAvoided && is_cut_off(now)) udp_state_ = UdpState::kTooSmall;
  for (Route& route : routes_) {
    if (route.probe_deadline <= now) handle_probe_timeout(now, route);
    if (route.ack_deadline <= now) {
      route.ack_deadline = kNoDeadline;
      if (!route.is_probing()) start_probe(now, route);
    }
  }
  if (round_deadline_ <= now) {
    interval_.handle_periodic_round();
    round_deadline_ = now + get_round_period();
    start_keepalive_round(now, /*is_routine=*/true);
  }
  if (recovery_deadline_ <= now) probe_silent_routes(now);
  activate_routes(now);
  advance_mtu_check(now);
}

MonotonicTime Flow::get_next_deadline() const {
  MonotonicTime deadline = std::min(
      {round_deadline_, recovery_deadline_, mtu_probe_deadline_, to_monotonic_time(expires_at_)});
  for (const Route& route : routes_) {
    deadline = std::min({deadline, route.probe_deadline, route.ack_deadline});
  }
  return deadline;
}

void Flow::update_route_health(MonotonicTime now, Route& route, ArrivalPath path,
                               const ReceivedFrames& received) {
  if (const auto* policy = find_frame<KeepalivePolicyFrame>(received.frames)) {
    route.has_policy = true;
    interval_.set_min_interval(policy->min_interval);
  }
  const auto* reply = find_frame<KeepaliveReplyFrame>(received.frames);
  if (reply != nullptr) {
    const Duration rtt = std::chrono::milliseconds(make_timestamp(now) - reply->timestamp);
    route.rtt.add_sample(rtt);
    sample_clock(now, route, reply->cluster_time, rtt);
    has_reply_since_mtu_probe_ = true;
    route.busy_until = {};
  }
  if (const auto* busy = find_frame<BusyFrame>(received.frames))
    route.busy_until = now + busy->duration;
  // A challenge may arrive on both transports. Any other datagram, even "unavailable", shows which
  // transport to use until a route answers.
  const auto* challenge = find_frame<PathChallengeFrame>(received.frames);
  if (!is_connected()) {
    if (challenge == nullptr) working_transport_ = path.transport;
    ip_version_ = path.ip_version.value_or(ip_version_);
  }
  if (udp_state_ == UdpState::kTooSmall && path.transport == Transport::kTcp) {
    udp_state_ = UdpState::kAvoided;
  }

  if (received.has_changed_epoch) {
    if (route.health != RouteHealth::kAnswering) route.health = RouteHealth::kUntried;
    start_probe(now, route);
  } else if (challenge != nullptr) {
    answer_challenge(now, route, path, *challenge);
  } else if (find_frame<UnavailableFrame>(received.frames) != nullptr) {
    mark_silent(route);
  } else if (reply != nullptr && reply->is_path_validated) {
    route.health = RouteHealth::kAnswering;
    route.probe_deadline = kNoDeadline;
    route.transport = path.transport;
    working_transport_ = path.transport;
    has_connected_ = true;
  }
}

void Flow::answer_challenge(MonotonicTime now, Route& route, ArrivalPath path,
                            const PathChallengeFrame& challenge) {
  // An answer on a path that this phone has not chosen would move the proxy's downlink there.
  const bool is_other_transport =
      path.transport == Transport::kTcp
          ? is_answering_on_udp(route) && udp_state_ == UdpState::kUsable
          : udp_state_ == UdpState::kAvoided;
  const bool is_other_ip_version =
      path.ip_version && path.ip_version != get_ip_version(get_address(route));
  if (is_other_transport || is_other_ip_version) return;

  if (challenge.is_address_change && path.transport == Transport::kUdp) {
    request_mtu_check();
    if (is_answering_on_udp(route) && idle_since_ != kNoDeadline) {
      interval_.handle_address_change(now - idle_since_);
      round_deadline_ = std::min(round_deadline_, now + get_round_period());
    }
  }

  // The keepalive's reply confirms the validation, and its retransmission repeats the challenge.
  if (route.health == RouteHealth::kSilent) route.health = RouteHealth::kSuspect;
  // After an address change no route works, whatever its state says.
  route.probe_count = 0;
  set_probe_deadline(now, route, challenge.is_address_change || !is_connected());
  FrameList frames = make_keepalive(now, route);
  frames.insert(frames.begin(), PathResponseFrame{challenge.token});
  send_frames(route, path.transport, frames);
  if (challenge.is_address_change) probe_answering_routes(now);
}

// The next route becomes active at once. One keepalive restores this one if the alert was false.
void Flow::handle_route_alert(MonotonicTime now, ProxyId proxy_id) {
  Route* route = routes_.find_route(proxy_id);
  if (route == nullptr || (route->health == RouteHealth::kUntried && !route->is_probing())) return;
  route->is_alerted = true;
  if (route->health == RouteHealth::kSilent && (route->is_probing() || !route->is_listed)) return;
  route->health = RouteHealth::kSilent;
  route->is_unresponsive = true;
  start_probe(now, *route);
}

// A proxy that knows this phone's address has a new epoch. Its datagram does not name it.
void Flow::handle_unknown_epoch(MonotonicTime now) {
  for (Route& route : routes_) {
    if (route.is_probing()) {
      send_keepalives(now, route);
    } else if (route.health != RouteHealth::kUntried || route.is_loaded) {
      start_probe(now, route);
    }
  }
}

void Flow::probe_answering_routes(MonotonicTime now) {
  for (Route& route : routes_) {
    if (route.health == RouteHealth::kAnswering && !route.is_probing()) start_probe(now, route);
  }
}

// The random phase spreads the keepalives of phones that connect or wake together.
void Flow::restart_keepalives(MonotonicTime now) {
  round_deadline_ = now + random_.generate_duration(1us, get_round_period());
  start_keepalive_round(now, /*is_routine=*/false);
}

// Probes the routes in order until enough of them are answering ones, so that a better route that
// was silent is tried again. Releases the routes after those.
void Flow::start_keepalive_round(MonotonicTime now, bool is_routine) {
  if (mtu_check_ == MtuCheck::kDueNextRound) request_mtu_check();
  routes_.remove_unused_routes();
  std::size_t answering_count = 0;
  for (Route& route : routes_) {
    if (answering_count == get_active_route_count()) {
      close_route(route);
      continue;
    }
    if (route.health == RouteHealth::kAnswering) ++answering_count;
    const bool is_abandoned = route.health == RouteHealth::kSilent && !route.is_listed;
    if (route.health != RouteHealth::kUntried && !is_abandoned && !route.is_probing()) {
      start_probe(now, route);
      route.is_probe_routine = is_routine;
    }
  }
  activate_routes(now);
}

// Contacts the untried routes among the first ones that are not silent. If there are too few such
// routes, schedules another attempt at the silent ones.
void Flow::activate_routes(MonotonicTime now) {
  std::size_t usable_count = 0;
  bool has_listed_silent_route = false;
  for (Route& route : routes_) {
    if (usable_count == get_active_route_count()) break;
    if (route.health == RouteHealth::kSilent) {
      has_listed_silent_route |= route.is_listed;
      continue;
    }
    ++usable_count;
    if (route.health == RouteHealth::kUntried && !route.is_probing()) start_probe(now, route);
  }

  if (usable_count == get_active_route_count() || (usable_count != 0 && !has_listed_silent_route)) {
    recovery_deadline_ = kNoDeadline;
    if (is_connected()) recovery_interval_ = {};
    return;
  }
  // However long the keepalive interval is, several attempts precede the silence timeout.
  const Duration interval = interval_.get_max_interval();
  const Duration max_interval =
      std::max(is_cut_off(now) ? std::min(interval / 4, options_.silence_timeout / 8) : interval,
               kMinRecoveryInterval);
  if (recovery_deadline_ > now + max_interval) {
    recovery_interval_ = std::chrono::floor<Milliseconds32>(
        std::clamp<Duration>(2 * recovery_interval_, kMinRecoveryInterval, max_interval));
    recovery_deadline_ =
        now + random_.generate_duration(recovery_interval_ / 2, recovery_interval_);
  }
}

// The first attempts try everything. Later ones try one route or address, because phones that all
// kept trying everything would saturate the cluster when it returns.
void Flow::probe_silent_routes(MonotonicTime now) {
  recovery_deadline_ = kNoDeadline;
  absl::InlinedVector<Route*, kRouteCount> routes;
  for (Route& route : routes_) {
    if (route.health == RouteHealth::kSilent && !route.is_probing()) routes.push_back(&route);
  }
  if (recovery_interval_ <= kMaxFullRecoveryInterval || routes.empty()) {
    if (is_cut_off(now)) discover_route(now);
    for (Route* route : routes) start_probe(now, *route);
  } else if (is_cut_off(now) && ++recovery_attempt_count_ % 2 == 1) {
    discover_route(now);
  } else {
    start_probe(now, *routes[random_.generate_u64() % routes.size()]);
  }
}

void Flow::handle_probe_timeout(MonotonicTime now, Route& route) {
  if (route.is_probe_routine && route.health == RouteHealth::kAnswering && now < route.busy_until) {
    route.probe_deadline = kNoDeadline;
    idle_since_ = kNoDeadline;
    return;
  }
  route.is_unresponsive = true;
  mark_suspect(now, route);
  if (route.health == RouteHealth::kSilent || route.probe_count == kMaxProbeCount) {
    mark_silent(route);
    // Any other timeout may be congestion, which one more keepalive would sustain.
    if (route.is_alerted || !route.is_listed) verify_public_address(now);
  } else {
    send_probe(now, route);
  }
}

// A dead proxy cannot report that its keepalives came from a new address, so a live one is asked.
void Flow::verify_public_address(MonotonicTime now) {
  const auto route = std::ranges::find(routes_, RouteHealth::kAnswering, &Route::health);
  if (is_latest_probe_unanswered_ && route != routes_.end() && !route->is_probing() &&
      now >= route->busy_until) {
    start_probe(now, *route);
  }
}

void Flow::mark_suspect(MonotonicTime now, Route& route) {
  const bool was_answering = route.health == RouteHealth::kAnswering;
  if (route.health != RouteHealth::kSilent) {
    route.health = RouteHealth::kSuspect;
    idle_since_ = kNoDeadline;
  }
  if (is_connected()) return;
  if (silence_deadline_ == kNoDeadline) silence_deadline_ = now + silence_timeout_;
  if (!was_answering) return;
  // The backoff may have grown while only the standby was missing.
  recovery_deadline_ = kNoDeadline;
  recovery_interval_ = {};
}

void Flow::start_probe(MonotonicTime now, Route& route) {
  route.probe_count = 0;
  send_probe(now, route);
}

void Flow::send_probe(MonotonicTime now, Route& route) {
  is_latest_probe_unanswered_ = true;
  send_keepalives(now, route);
  set_probe_deadline(now, route, !is_connected());
}

// While no proxy replies, also tries the other IP version.
void Flow::send_keepalives(MonotonicTime now, const Route& route) {
  const FrameList frames = make_keepalive(now, route);
  if (silence_deadline_ != kNoDeadline) {
    infer_nat64_prefix();  // The configured names may have been resolved on a new network.
    const SocketAddress address = get_address(route);
    const IpVersion ip_version = ip_version_;
    ip_version_ = address.ip.is_ipv4() ? IpVersion::kIpv6 : IpVersion::kIpv4;
    if (get_address(route) != address) send_on_transports(now, route, frames);
    ip_version_ = ip_version;
  }
  send_on_transports(now, route, frames);
}

// Includes UDP unless its MTU is too small, so that a phone on TCP returns as soon as UDP works.
void Flow::send_on_transports(MonotonicTime now, const Route& route, const FrameList& frames) {
  if (udp_state_ == UdpState::kAvoided) return send_frames(route, Transport::kTcp, frames);
  // A proxy validates the path of the later datagram, so the transport to move to goes last.
  const bool is_on_tcp = get_transport(route) == Transport::kTcp;
  const bool prefers_udp = is_on_tcp && route.health == RouteHealth::kAnswering;
  const bool prefers_tcp = !prefers_udp && (is_on_tcp || udp_state_ == UdpState::kTooSmall ||
                                            (options_.has_tcp_fallback && is_cut_off(now)));
  if (prefers_udp) send_frames(route, Transport::kTcp, frames);
  send_frames(route, Transport::kUdp, frames);
  if (prefers_tcp) send_frames(route, Transport::kTcp, frames);
}

void Flow::close_route(Route& route) {
  if (route.is_loaded) send_frames(route, get_transport(route), {CloseFrame{}});
  route.is_loaded = false;
  route.health = RouteHealth::kUntried;
  route.probe_deadline = kNoDeadline;
  route.ack_deadline = kNoDeadline;
}

// Only one proxy is asked for routes, so that proxies whose views differ do not alternate lists.
FrameList Flow::make_keepalive(MonotonicTime now, const Route& route) const {
  const bool is_preferred = &route == routes_.get_preferred_route();
  FrameList frames{KeepaliveFrame{make_timestamp(now), is_preferred ? membership_digest_ : 0}};
  if (!route.has_policy) frames.emplace_back(KeepalivePolicyFrame{interval_.get_interval()});
  return frames;
}

// A NAT's timeout often equals the interval, and timers and packets can be late.
Duration Flow::get_round_period() const { return interval_.get_interval() * 49 / 50; }

// Returns whether no proxy replies at all. If they reply "unavailable", as in a gateway outage,
// then faster retries, discovery and TCP connections by every phone would only overload the
// cluster.
bool Flow::is_cut_off(MonotonicTime now) const {
  return silence_deadline_ != kNoDeadline &&
         now - (silence_deadline_ - silence_timeout_) >= kCutOffTimeout;
}

bool Flow::has_only_silent_routes() const {
  const Route* preferred = routes_.get_preferred_route();
  return preferred == nullptr || preferred->health == RouteHealth::kSilent;
}

}  // namespace sigedge::client
