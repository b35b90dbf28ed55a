#include "client/flow.h"

#include "protocol/renewal_proof.h"

namespace sigedge::client {
namespace {

// AES-GCM's confidentiality limit for one key (RFC 9001 section 6.6).
constexpr std::uint64_t kRenewalSequenceNumber = 1 << 23;
constexpr RateLimit kStaleEpochKeepaliveLimit{.rate_per_s = 1, .burst = 1};

}  // namespace

Flow::Flow(MonotonicTime now, const FlowGrant& grant, const SecretKey& secret,
           const ClientOptions& options, RandomSource& random, ClientOutput& output)
    : options_(options),
      random_(random),
      output_(output),
      id_(grant.flow_id),
      secret_(secret),
      renewal_key_(grant.renewal_key),
      keepalive_(grant.keepalive),
      expires_at_(grant.expires_at),
      cluster_time_offset_(grant.issued_at.time_since_epoch() - now.time_since_epoch()),
      offset_sampled_at_(now),
      silence_timeout_(std::chrono::ceil<Milliseconds32>(
          random.generate_duration(options.silence_timeout, options.silence_timeout * 3 / 2))) {
  // The minimum bounds the handshake rate as a certificate, which caps the lifetime, runs out.
  const Duration lifetime =
      std::clamp<Duration>(grant.expires_at - grant.issued_at, 1s, kMaxFlowLifetime);
  renew_at_ = grant.issued_at + random.generate_duration(lifetime / 2, lifetime * 3 / 4);
  apply_route_list(grant.routes);
  start_keepalive_round(now);
}

Result<ReceivedFrames, DropReason> Flow::receive_datagram(MonotonicTime now,
                                                          const DatagramHeader& header,
                                                          ByteView datagram, Transport transport,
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
  } else if (route == nullptr || echo < route->min_echo) {
    // A proxy has a message for this phone, but needs a fresh datagram to echo (I6).
    if (stale_epoch_limiter_.try_acquire(now, kStaleEpochKeepaliveLimit)) {
      route != nullptr ? start_probe(now, *route) : start_keepalive_round(now);
    }
    return DropReason::kStaleEpoch;
  } else if (!route->window.try_accept(header.sequence_number)) {
    return DropReason::kReplay;
  }

  received.proxy_id = route->entry.proxy_id;
  route->is_epoch_confirmed = true;
  route->is_loaded = true;
  // A fragment is unprompted, so it does not show that this phone's datagrams arrive.
  if (find_frame<FragmentFrame>(received.frames) == nullptr) silence_deadline_ = kNoDeadline;
  update_route_health(now, *route, transport, received);
  if (const auto* frame = find_frame<RoutesFrame>(received.frames)) apply_route_list(frame->routes);
  activate_routes(now);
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

ClusterTime Flow::get_cluster_time(MonotonicTime now) const {
  return ClusterTime(now.time_since_epoch() + cluster_time_offset_);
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
  const Route* preferred = routes_.get_preferred_route();
  if (preferred == nullptr) return {};
  return {routes_.rank_proxies(), preferred->rtt, get_cluster_time(now)};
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

void Flow::apply_route_list(const RouteList& routes) {
  membership_digest_ = routes.membership_digest;
  if (routes.entries.empty()) return;
  routes_.apply_route_list(routes);
  for (Route& route : routes_) {
    if (route.min_echo == 0) open_epoch(route, route.entry.epoch);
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

void Flow::send_frames(const Route& route, Transport transport,
                       std::initializer_list<Frame> frames) {
  PlaintextBuffer plaintext_buffer;
  ByteWriter plaintext(plaintext_buffer);
  for (const Frame& frame : frames) write_frame(plaintext, frame);
  DatagramBuffer buffer;
  output_.send_datagram(get_address(route), transport,
                        sealer_.seal_datagram(route.uplink_key, id_, route.entry.epoch,
                                              plaintext.get_written(), buffer));
}

const SocketAddress& Flow::get_address(const Route& route) const {
  if (route.configured_address_number == 0) return route.entry.address;
  return get_configured_address(route.configured_address_number - 1);
}

// The list can shrink when its host names are resolved again.
const SocketAddress& Flow::get_configured_address(std::size_t index) const {
  return options_.proxy_addresses[index % options_.proxy_addresses.size()];
}

Transport Flow::get_transport(const Route& route) const {
  return route.health == RouteHealth::kAnswering ? route.transport : working_transport_;
}

MonotonicTime Flow::to_monotonic_time(ClusterTime time) const {
  return MonotonicTime(time.time_since_epoch() - cluster_time_offset_);
}

}  // namespace sigedge::client
