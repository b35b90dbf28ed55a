#include "client/flow.h"

#include <algorithm>

#include "protocol/renewal_proof.h"

namespace sigedge::client {
namespace {

// AES-GCM's confidentiality limit for one key (RFC 9001 section 6.6).
constexpr std::uint64_t kRenewalSequenceNumber = 1 << 23;
constexpr RateLimit kStaleEpochKeepaliveLimit{.rate_per_s = 1, .burst = kRouteCount};

// Other frames can be unprompted, so they do not show that this phone's datagrams arrive.
bool is_reply(const Frame& frame) {
  return std::holds_alternative<AckFrame>(frame) ||
         std::holds_alternative<KeepaliveReplyFrame>(frame) ||
         std::holds_alternative<PathChallengeFrame>(frame) ||
         std::holds_alternative<UnavailableFrame>(frame);
}

}  // namespace

Flow::Flow(MonotonicTime now, const FlowGrant& grant, const SecretKey& secret,
           const ClientOptions& options, RandomSource& random, ClientOutput& output,
           IpVersion ip_version)
    : options_(options),
      random_(random),
      output_(output),
      id_(grant.flow_id),
      secret_(secret),
      renewal_key_(grant.renewal_key),
      interval_(grant.keepalive.interval),
      expires_at_(grant.expires_at),
      cluster_time_offset_(grant.issued_at.time_since_epoch() - now.time_since_epoch()),
      offset_sampled_at_(now),
      ip_version_(ip_version),
      has_standby_(grant.keepalive.has_standby),
      silence_timeout_(std::chrono::ceil<Milliseconds32>(
          random.generate_duration(options.silence_timeout, options.silence_timeout * 3 / 2))) {
  // The minimum bounds the handshake rate as a certificate, which caps the lifetime, runs out.
  const Duration lifetime =
      std::clamp<Duration>(grant.expires_at - grant.issued_at, 1s, kMaxFlowLifetime);
  renew_at_ = grant.issued_at + random.generate_duration(lifetime / 2, lifetime * 3 / 4);
  apply_route_list(now, grant.routes);
  request_mtu_check();
  restart_keepalives(now);
}

Result<ReceivedFrames, DropReason> Flow::receive_datagram(MonotonicTime now,
                                                          const DatagramHeader& header,
                                                          ByteView datagram, ArrivalPath path,
                                                          PlaintextBuffer& buffer) {
  Route* route = routes_.find_route(header.epoch);
  const std::optional<ByteView> plaintext = open_datagram(
      route != nullptr ? route->downlink_key
                       : derive_traffic_key(secret_, Direction::kDownlink, id_, header.epoch),
      datagram, buffer);
  if (!plaintext) return DropReason::kAuthentication;

  ByteReader reader(*plaintext);
  const std::uint64_t echo = reader.read_u64();
  ReceivedFrames received{.frames = read_frames(reader)};
  if (!reader.is_valid()) return DropReason::kMalformed;

  if (const auto* resync = find_frame<ResyncFrame>(received.frames)) {
    route = apply_resync(*resync, header.epoch, echo);
    if (route == nullptr) return DropReason::kReplay;
    // The datagram predates the window that it opened, so nothing else in it may take effect.
    received = {.has_changed_epoch = true};
    has_resynced_ = true;
  } else if (route == nullptr || echo < route->min_echo) {
    // A proxy has a message for this phone, but needs a fresh datagram to echo (I6).
    if (stale_epoch_limiter_.try_acquire(now, kStaleEpochKeepaliveLimit)) {
      route != nullptr ? start_probe(now, *route) : handle_unknown_epoch(now);
    }
    return DropReason::kStaleEpoch;
  } else if (!route->window.try_accept(header.sequence_number)) {
    return DropReason::kReplay;
  }

  received.proxy_id = route->entry.proxy_id;
  route->is_epoch_confirmed = true;
  route->is_loaded = true;
  route->is_unresponsive = false;
  route->is_alerted = false;
  is_latest_probe_unanswered_ = false;
  if (received.has_changed_epoch || std::ranges::any_of(received.frames, is_reply)) {
    silence_deadline_ = kNoDeadline;
    route->ack_deadline = kNoDeadline;
  }
  const bool was_silent = route->health == RouteHealth::kSilent;
  update_route_health(now, *route, path, received);
  received.has_recovered = was_silent && route->health != RouteHealth::kSilent;
  idle_since_ = now;
  handle_route_frames(now, received.frames);
  activate_routes(now);
  advance_mtu_check(now);
  return received;
}

void Flow::send_frame(ProxyId proxy_id, const Frame& frame) {
  if (const Route* route = routes_.find_route(proxy_id)) {
    send_frames(*route, get_transport(*route), {frame});
  }
}

void Flow::add_rtt_sample(ProxyId proxy_id, Duration rtt) {
  if (Route* route = routes_.find_route(proxy_id)) route->rtt.add_sample(rtt);
}

bool Flow::is_expired(MonotonicTime now) const { return get_cluster_time(now) >= expires_at_; }

bool Flow::is_connected() const { return routes_.count_routes(RouteHealth::kAnswering) != 0; }

MonotonicTime Flow::get_renewal_deadline() const {
  if (sealer_.get_next_sequence_number() >= kRenewalSequenceNumber) return {};
  return to_monotonic_time(renew_at_);
}

Preamble Flow::make_preamble(MonotonicTime now) const {
  return make_renewal_preamble(id_, renewal_key_, get_cluster_time(now));
}

PeerRoutes Flow::get_routes(MonotonicTime now) const {
  PeerRoutes routes = routes_.rank_routes(now);
  routes.cluster_time = get_cluster_time(now);
  routes.is_redundant &= has_standby_;
  return routes;
}

ClientStatus Flow::get_status() const {
  ClientStatus status{.flow_id = id_,
                      .answering_route_count = routes_.count_routes(RouteHealth::kAnswering)};
  if (has_connected_) {
    status.connectivity = is_connected() ? Connectivity::kConnected : Connectivity::kInterrupted;
  }
  if (const Route* preferred = routes_.get_preferred_route()) {
    status.transport = get_transport(*preferred);
    status.serving_address = get_address(*preferred);
  }
  for (const Route& route : routes_) status.is_probing |= route.is_probing();
  return status;
}

// Handles the frames that do not describe their own route. Invalidates pointers to routes.
void Flow::handle_route_frames(MonotonicTime now, const FrameList& frames) {
  // The other frames refer to the new list, whatever their order.
  if (const auto* frame = find_frame<RoutesFrame>(frames)) apply_route_list(now, frame->routes);
  for (const Frame& frame : frames) {
    if (const auto* alert = std::get_if<RouteAlertFrame>(&frame)) {
      handle_route_alert(now, alert->proxy_id);
    } else if (const auto* alternate = std::get_if<AlternateRoutesFrame>(&frame)) {
      routes_.apply_alternate_routes(alternate->routes);
    } else if (std::holds_alternative<MtuProbeFrame>(frame)) {
      handle_mtu_probe_reply(now);
    } else if (std::holds_alternative<LossNoticeFrame>(frame)) {
      suspect_mtu(now);
    }
  }
}

void Flow::apply_route_list(MonotonicTime now, const RouteList& routes) {
  membership_digest_ = routes.membership_digest;
  if (routes.entries.empty()) return;
  const ProxyIdList promoted_proxies = routes_.find_promoted_silent_routes(routes);
  routes_.apply_route_list(routes);
  infer_nat64_prefix();
  for (Route& route : routes_) {
    if (route.min_echo == 0) open_epoch(route, route.entry.epoch);
  }
  for (const ProxyId proxy_id : promoted_proxies) {
    Route& route = *routes_.find_route(proxy_id);
    if (route.health == RouteHealth::kSilent && !route.is_probing()) start_probe(now, route);
  }
}

void Flow::open_epoch(Route& route, const Epoch& epoch) {
  route.entry.epoch = epoch;
  route.uplink_key = derive_traffic_key(secret_, Direction::kUplink, id_, epoch);
  route.downlink_key = derive_traffic_key(secret_, Direction::kDownlink, id_, epoch);
  route.window = {};
  route.min_echo = sealer_.get_next_sequence_number();
}

// Returns the route that now has `epoch`. Returns nullptr if `trigger` predates the route's current
// epoch, because a replayed resync would then set the route back to a dead epoch (I3).
Route* Flow::apply_resync(const ResyncFrame& resync, const Epoch& epoch, std::uint64_t trigger) {
  const bool is_discovery = trigger - discovery_sequence_number_ < discovery_datagram_count_;
  Route* route = routes_.find_route(resync.proxy_id);
  if (route == nullptr && is_discovery) {
    route = &routes_.add_unlisted_route(
        {resync.proxy_id, get_configured_address(discovery_address_index_), epoch});
  }
  if (route == nullptr || trigger < route->min_echo) return nullptr;
  // Anyone can trigger this resync by copying another route's datagram to the proxy. Reopening the
  // epoch would raise `min_echo`, and so discard the downlink datagrams in flight.
  if (!is_discovery && route->entry.epoch == epoch) return nullptr;

  if (is_discovery && route->health == RouteHealth::kSilent) {
    route->configured_address_number = discovery_address_index_ + 1;
  }
  // Otherwise a replay of this resync could add the route again after it was removed.
  if (is_discovery) discovery_datagram_count_ = 0;
  open_epoch(*route, epoch);
  return route;
}

void Flow::send_frames(const Route& route, Transport transport, const FrameList& frames) {
  PlaintextBuffer plaintext_buffer;
  ByteWriter plaintext(plaintext_buffer);
  for (const Frame& frame : frames) write_frame(plaintext, frame);
  DatagramBuffer buffer;
  output_.send_datagram(get_address(route), transport,
                        sealer_.seal_datagram(route.uplink_key, id_, route.entry.epoch,
                                              plaintext.get_written(), buffer));
}

// DNS64 synthesizes the configured addresses, but not those of a route list.
void Flow::infer_nat64_prefix() {
  for (const SocketAddress& configured : options_.proxy_addresses) {
    if (configured.ip.is_ipv4()) continue;
    for (const Route& route : routes_) {
      const auto prefix = find_nat64_prefix(configured.ip, route.entry.address.ip);
      if (prefix) inferred_nat64_prefix_ = prefix;
    }
  }
}

// Returns an address in `ip_version_` if the route has one.
SocketAddress Flow::get_address(const Route& route) const {
  if (route.configured_address_number != 0) {
    return get_configured_address(route.configured_address_number - 1);
  }
  const SocketAddress& address = route.entry.address;
  if (get_ip_version(address) == ip_version_) return address;
  if (route.alternate_address.port != 0) return route.alternate_address;
  const auto& prefix = options_.nat64_prefix ? options_.nat64_prefix : inferred_nat64_prefix_;
  if (!prefix || !address.ip.is_ipv4()) return address;
  return {prefix->embed_address(address.ip), address.port};
}

// The list can shrink when its host names are resolved again.
const SocketAddress& Flow::get_configured_address(std::size_t index) const {
  return options_.proxy_addresses[index % options_.proxy_addresses.size()];
}

Transport Flow::get_transport(const Route& route) const {
  if (udp_state_ == UdpState::kAvoided) return Transport::kTcp;
  return route.health == RouteHealth::kAnswering ? route.transport : working_transport_;
}

}  // namespace sigedge::client
