// The part of Flow that decides which routes get keepalives, and what their replies mean.

#include "client/flow.h"

namespace sigedge::client {
namespace {

constexpr int kMaxProbeCount = 3;
constexpr Duration kRoutineProbeTimeout = 750ms;
constexpr Duration kCutOffTimeout = 1s;
constexpr Duration kMinRecoveryInterval = 1s;
constexpr Duration kMaxFullRecoveryInterval = 2s;
// A slower reply was withheld or queued, and would distort the cluster time.
constexpr Duration kMaxClockSampleRtt = 2s;
// Exceeds the time that a proxy needs to correct a frozen clock from the stores' samples.
constexpr Duration kMinClockStepDelay = 20s;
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
  const Duration timeout =
      is_urgent ? route.rtt.get_timeout(route.probe_count) : kRoutineProbeTimeout;
  route.probe_deadline = now + std::max(timeout, route.rtt.get_latest_sample() * 5 / 4);
}

}  // namespace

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
  discovery_address_index_ = (discovery_address_index_ + step) % options_.proxy_addresses.size();
  discovery_sequence_number_ = sealer_.get_next_sequence_number();

  // No proxy has the zero epoch, so the reply is a resync, which names the proxy and its epoch.
  Route route{.entry = {.address = get_configured_address(discovery_address_index_)}};
  open_epoch(route, Epoch{});
  send_probe(now, route);
  discovery_datagram_count_ = sealer_.get_next_sequence_number() - discovery_sequence_number_;
}

void Flow::handle_network_change(MonotonicTime now) {
  // Silence on the previous network, or while asleep, says nothing about the flow.
  silence_deadline_ = kNoDeadline;
  recovery_deadline_ = kNoDeadline;
  recovery_interval_ = {};
  for (Route& route : routes_) {
    if (route.health != RouteHealth::kAnswering) route.health = RouteHealth::kUntried;
    route.probe_deadline = kNoDeadline;
  }
  start_keepalive_round(now);
}

void Flow::close_routes() {
  for (Route& route : routes_) close_route(route);
}

void Flow::handle_timeout(MonotonicTime now) {
  for (Route& route : routes_) {
    if (route.probe_deadline <= now) handle_probe_timeout(now, route);
  }
  if (round_deadline_ <= now) start_keepalive_round(now);
  if (recovery_deadline_ <= now) probe_silent_routes(now);
  activate_routes(now);
}

MonotonicTime Flow::get_next_deadline() const {
  MonotonicTime deadline =
      std::min({round_deadline_, recovery_deadline_, to_monotonic_time(expires_at_)});
  for (const Route& route : routes_) deadline = std::min(deadline, route.probe_deadline);
  return deadline;
}

void Flow::update_route_health(MonotonicTime now, Route& route, Transport transport,
                               const ReceivedFrames& received) {
  const auto* reply = find_frame<KeepaliveReplyFrame>(received.frames);
  if (reply != nullptr) sample_clocks(now, route, *reply);
  // A challenge may arrive on both transports. Any other datagram, even "unavailable", shows which
  // transport to use until a route answers.
  const auto* challenge = find_frame<PathChallengeFrame>(received.frames);
  if (challenge == nullptr && !is_connected()) working_transport_ = transport;

  if (received.has_changed_epoch) {
    if (route.health != RouteHealth::kAnswering) route.health = RouteHealth::kUntried;
    start_probe(now, route);
  } else if (challenge != nullptr) {
    answer_challenge(now, route, transport, *challenge);
  } else if (find_frame<UnavailableFrame>(received.frames) != nullptr) {
    mark_silent(route);
  } else if (reply != nullptr && reply->is_path_validated) {
    route.health = RouteHealth::kAnswering;
    route.probe_deadline = kNoDeadline;
    route.transport = transport;
    working_transport_ = transport;
    has_connected_ = true;
  }
}

void Flow::answer_challenge(MonotonicTime now, Route& route, Transport transport,
                            const PathChallengeFrame& challenge) {
  if (transport == Transport::kTcp && is_answering_on_udp(route)) return;

  // The keepalive's reply confirms the validation, and its retransmission repeats the challenge.
  if (route.health == RouteHealth::kSilent) route.health = RouteHealth::kSuspect;
  // After an address change no route works, whatever its state says.
  route.probe_count = 0;
  set_probe_deadline(now, route, challenge.is_address_change || !is_connected());
  send_frames(route, transport, {PathResponseFrame{challenge.token}, make_keepalive(now, route)});

  if (!challenge.is_address_change) return;
  for (Route& other : routes_) {
    if (other.health == RouteHealth::kAnswering && !other.is_probing()) start_probe(now, other);
  }
}

void Flow::sample_clocks(MonotonicTime now, Route& route, const KeepaliveReplyFrame& reply) {
  const Duration rtt = std::chrono::milliseconds(make_timestamp(now) - reply.timestamp);
  route.rtt.add_sample(rtt);
  if (rtt > kMaxClockSampleRtt) return;

  // One proxy whose clock has frozen would make this phone date its messages in the past. A large
  // step back therefore waits until no reply has supported the current offset for two intervals.
  const Duration offset = reply.cluster_time.time_since_epoch() + rtt / 2 - now.time_since_epoch();
  if (offset < cluster_time_offset_ - kMaxClockSampleRtt &&
      now - offset_sampled_at_ < std::max<Duration>(2 * keepalive_.interval, kMinClockStepDelay)) {
    return;
  }
  cluster_time_offset_ = offset;
  offset_sampled_at_ = now;
}

// Probes the routes in order until enough of them are answering ones, so that a better route that
// was silent is tried again. Releases the routes after those.
void Flow::start_keepalive_round(MonotonicTime now) {
  round_deadline_ =
      now + random_.generate_duration(keepalive_.interval * 4 / 5, keepalive_.interval);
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
  const Duration max_interval = std::max(
      is_cut_off(now) ? keepalive_.interval / 4 : keepalive_.interval, kMinRecoveryInterval);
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
  mark_suspect(now, route);
  if (route.health == RouteHealth::kSilent || route.probe_count == kMaxProbeCount) {
    mark_silent(route);
  } else {
    send_probe(now, route);
  }
}

void Flow::mark_suspect(MonotonicTime now, Route& route) {
  const bool was_answering = route.health == RouteHealth::kAnswering;
  route.health = std::max(route.health, RouteHealth::kSuspect);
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

// Always uses UDP, so that a phone on TCP returns to UDP as soon as it works.
void Flow::send_probe(MonotonicTime now, Route& route) {
  // A proxy validates the path of the later datagram, so the transport to move to goes last.
  const bool is_on_tcp = get_transport(route) == Transport::kTcp;
  const bool prefers_udp = is_on_tcp && route.health == RouteHealth::kAnswering;
  const bool prefers_tcp =
      !prefers_udp && (is_on_tcp || (options_.has_tcp_fallback && is_cut_off(now)));
  const KeepaliveFrame keepalive = make_keepalive(now, route);
  if (prefers_udp) send_frames(route, Transport::kTcp, {keepalive});
  send_frames(route, Transport::kUdp, {keepalive});
  if (prefers_tcp) send_frames(route, Transport::kTcp, {keepalive});
  set_probe_deadline(now, route, !is_connected());
}

void Flow::close_route(Route& route) {
  if (route.is_loaded) send_frames(route, get_transport(route), {CloseFrame{}});
  route.is_loaded = false;
  route.health = RouteHealth::kUntried;
  route.probe_deadline = kNoDeadline;
}

// Only one proxy is asked for routes, so that proxies whose views differ do not alternate lists.
KeepaliveFrame Flow::make_keepalive(MonotonicTime now, const Route& route) const {
  return {make_timestamp(now), &route == routes_.get_preferred_route() ? membership_digest_ : 0};
}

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
