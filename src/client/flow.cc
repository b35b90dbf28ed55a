#include "client/flow.h"

#include <algorithm>
#include <functional>

#include "protocol/renewal_proof.h"

namespace sigedge::client {
namespace {

// AES-GCM's confidentiality limit for one key (RFC 9001 section 6.6).
constexpr std::uint64_t kRenewalSequenceNumber = 1 << 23;
constexpr Duration kMaxRttOfNewCarrier = 1500ms;  // Includes the round trip of a TCP handshake.

std::uint32_t make_timestamp(MonotonicTime now) {
  return static_cast<std::uint32_t>(now.time_since_epoch() / 1ms);
}

}  // namespace

Flow::Flow(MonotonicTime now, const FlowGrant& grant, const SecretKey& secret,
           const ClientOptions& options, RandomSource& random, ClientOutput& output,
           IpVersion ip_version, const Flow* previous)
    : options_(options),
      output_(output),
      id_(grant.flow_id),
      secret_(secret),
      renewal_key_(grant.renewal_key),
      expires_at_(grant.expires_at),
      cluster_time_offset_(grant.issued_at.time_since_epoch() - now.time_since_epoch()),
      offset_sampled_at_(now),
      // Random, so that all phones do not contact the same address at once.
      discovery_address_index_(random.generate_u64()),
      paths_(grant.keepalive, ip_version, options, routes_) {
  // The minimum bounds the handshake rate as a certificate, which caps the lifetime, runs out.
  const Duration lifetime =
      std::clamp<Duration>(grant.expires_at - grant.issued_at, 1s, kMaxFlowLifetime);
  renew_at_ = grant.issued_at + random.generate_duration(lifetime / 2, lifetime * 3 / 4);
  if (previous != nullptr) paths_.inherit_state(previous->paths_);
  // The grant has one proxy's time, which may have frozen.
  if (previous != nullptr && previous->is_connected()) {
    cluster_time_offset_ = std::max(cluster_time_offset_, previous->cluster_time_offset_);
  }
  apply_route_list(grant.routes);
  paths_.record_network_change(now, random);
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
    if (!apply_resync(now, *resync, header.epoch, echo, path)) return DropReason::kReplay;
    // The datagram predates the window that it opened, so nothing else in it may take effect.
    return ReceivedFrames{.proxy_id = resync->proxy_id, .has_changed_paths = true};
  }
  if (route == nullptr || echo < route->min_echo) {
    // A prompt names its sender in an alert. Under a validated epoch, it can only be old.
    const auto* alert = echo == 0 ? find_frame<RouteAlertFrame>(received.frames) : nullptr;
    if (route == nullptr) {
      const Route* sender = alert != nullptr ? routes_.find_route(alert->proxy_id) : nullptr;
      const bool is_replaced =
          alert != nullptr && sender == nullptr && paths_.count_answering_paths() >= 2;
      if (!is_replaced) paths_.record_prompt(now, sender, header.epoch, echo);
    } else if (route->path.validation != Path::Validation::kComplete) {
      paths_.record_prompt(now, route, header.epoch, echo);
    }
    return DropReason::kStaleEpoch;
  }
  if (!route->window.try_accept(header.sequence_number)) return DropReason::kReplay;

  received.proxy_id = route->entry.proxy_id;
  // The proxy has since received a later datagram, and challenged that too if necessary. So this
  // one neither starts a validation nor completes one.
  if (echo < route->latest_echo &&
      (find_frame<PathChallengeFrame>(received.frames) != nullptr ||
       (route->path.challenge_token &&
        find_frame<KeepaliveReplyFrame>(received.frames) != nullptr))) {
    return ReceivedFrames{received.proxy_id};
  }
  route->latest_echo = std::max(route->latest_echo, echo);
  route->is_epoch_confirmed = true;
  const bool was_connected = is_connected();
  const bool was_unavailable = route->path.is_unavailable;
  const Carrier previous_carrier = paths_.get_carrier();
  handle_frames(now, *route, get_carrier(*route, path), received.frames);
  received.has_changed_paths =
      (!was_connected && is_connected()) || paths_.get_carrier() != previous_carrier ||
      (!was_unavailable && find_frame<UnavailableFrame>(received.frames) != nullptr);
  return received;
}

void Flow::send_fragment(MonotonicTime now, ProxyId proxy_id, const Frame& fragment,
                         const std::optional<GatewayNameFrame>& gateway_name) {
  Route* route = routes_.find_route(proxy_id);
  if (route == nullptr) return;
  FrameList frames{fragment};
  if (gateway_name) frames.emplace_back(*gateway_name);
  send_frames(*route, paths_.get_carrier(), frames);
  paths_.record_fragment_sent(now, *route);
}

void Flow::send_ack(ProxyId proxy_id, const AckFrame& ack) {
  if (const Route* route = routes_.find_route(proxy_id))
    send_frames(*route, paths_.get_carrier(), {ack});
}

void Flow::add_rtt_sample(ProxyId proxy_id, Duration rtt) {
  if (Route* route = routes_.find_route(proxy_id)) route->path.rtt.add_sample(rtt);
}

void Flow::send_due_datagrams(MonotonicTime now, bool has_pending_messages) {
  paths_.send_due_datagrams(now, has_pending_messages, *this);
}

void Flow::record_verdict(MonotonicTime now, const SocketAddress& address) {
  for (Route& route : routes_) {
    if (get_address(route, get_ip_version(address)) == address) paths_.record_running_route(route);
  }
  const std::vector<SocketAddress>& configured = options_.proxy_addresses;
  const auto entry = std::ranges::find(configured, address);
  if (entry == configured.end()) return;
  discovery_sequence_number_ = 0;
  discovery_address_index_ = entry - configured.begin() + configured.size() - 1;
  if (!is_route_address(address)) paths_.record_unlisted_proxy(now);
}

std::optional<SocketAddress> Flow::take_scan_address(MonotonicTime now) {
  std::vector<SocketAddress> addresses = options_.proxy_addresses;
  std::erase_if(addresses, std::bind_front(&Flow::is_route_address, this));
  const std::optional<std::size_t> step_index = paths_.take_scan_step(now, addresses.size());
  if (!step_index) return std::nullopt;
  if (*step_index == 0) {
    return get_address(routes_[paths_.get_ranking().ranked.front()],
                       paths_.get_carrier().ip_version);
  }
  // The flow ID's last byte is random, so that all phones do not contact the same address at once.
  return addresses[(id_.bytes.back() + *step_index) % addresses.size()];
}

void Flow::close_routes() {
  for (const Route& route : routes_) {
    if (route.path.was_contacted()) send_close(route);
  }
}

MonotonicTime Flow::get_next_deadline() const {
  return std::min(paths_.get_next_deadline(), to_monotonic_time(expires_at_));
}

bool Flow::is_expired(MonotonicTime now) const { return get_cluster_time(now) >= expires_at_; }

MonotonicTime Flow::get_renewal_deadline() const {
  if (sealer_.get_next_sequence_number() >= kRenewalSequenceNumber) return {};
  return to_monotonic_time(renew_at_);
}

Preamble Flow::make_preamble(MonotonicTime now) const {
  return make_renewal_preamble(id_, renewal_key_, get_cluster_time(now));
}

PeerRoutes Flow::get_routes(MonotonicTime now) const {
  PeerRoutes routes = select_message_routes(routes_, paths_.get_ranking());
  routes.cluster_time = get_cluster_time(now);
  return routes;
}

ClientStatus Flow::get_status() const {
  const Carrier carrier = paths_.get_carrier();
  ClientStatus status{.transport = carrier.transport,
                      .flow_id = id_,
                      .answering_route_count = paths_.count_answering_paths(),
                      .is_probing = std::ranges::any_of(routes_, &Path::is_probing, &Route::path)};
  if (paths_.has_connected()) {
    status.connectivity = is_connected() ? Connectivity::kConnected : Connectivity::kInterrupted;
  }
  if (const RouteIndexes ranked = paths_.get_ranking().ranked; !ranked.empty()) {
    status.serving_address = get_address(routes_[ranked.front()], carrier.ip_version);
  }
  return status;
}

std::vector<RouteStatus> Flow::list_routes() const {
  std::vector<RouteStatus> routes;
  for (const std::uint8_t index : paths_.get_ranking().ranked) {
    const Route& route = routes_[index];
    if (!route.is_listed && !route.path.is_answering()) continue;
    routes.push_back(
        {get_address(route, paths_.get_carrier().ip_version), route.path.is_answering()});
  }
  return routes;
}

void Flow::send_keepalive(MonotonicTime now, const Route& route, const Keepalive& keepalive) {
  FrameList frames;
  if (keepalive.challenge_token) frames.emplace_back(PathResponseFrame{*keepalive.challenge_token});
  frames.emplace_back(
      KeepaliveFrame{make_timestamp(now), keepalive.requests_routes ? membership_digest_ : 0});
  frames.emplace_back(keepalive.status);
  if (!route.path.has_policy) {
    frames.emplace_back(KeepalivePolicyFrame{paths_.get_interval().get_interval()});
  }
  send_frames(route, keepalive.carrier, frames);
}

// No proxy has the zero epoch, so the reply is a resync, which names the proxy and its epoch.
void Flow::send_discovery(MonotonicTime now) {
  // The search tries the routes anyway, so their addresses come last.
  const std::size_t address_count = options_.proxy_addresses.size();
  for (std::size_t count = 0; count <= address_count; ++count) {
    discovery_address_index_ = (discovery_address_index_ + 1) % address_count;
    if (!is_route_address(get_configured_address(discovery_address_index_)) || paths_.is_admitted())
      break;
  }
  discovery_sequence_number_ = sealer_.get_next_sequence_number();
  Route route{.entry = {.address = get_configured_address(discovery_address_index_)}};
  open_epoch(route, Epoch{});
  send_keepalive(now, route, {paths_.get_carrier()});
}

void Flow::send_mtu_probe(const Route& route) {
  send_frames(route, {Transport::kUdp, paths_.get_carrier().ip_version},
              {make_mtu_probe(Direction::kUplink)});
}

void Flow::send_close(const Route& route) {
  send_frames(route, paths_.get_carrier(), {CloseFrame{}});
}

bool Flow::has_both_ip_versions(const Route& route) {
  infer_nat64_prefix();  // The configured names may have been resolved on a new network.
  return get_address(route, IpVersion::kIpv4) != get_address(route, IpVersion::kIpv6);
}

// Invalidates pointers to routes.
void Flow::handle_frames(MonotonicTime now, Route& route, Carrier carrier,
                         const FrameList& frames) {
  const auto* reply = find_frame<KeepaliveReplyFrame>(frames);
  const Duration rtt =
      reply != nullptr ? std::chrono::milliseconds(make_timestamp(now) - reply->timestamp) : 0ms;
  // A carrier that has needed TCP's retransmissions is no better than the current one.
  if (carrier != paths_.get_carrier() && rtt > kMaxRttOfNewCarrier && paths_.has_connected() &&
      !paths_.accept_slow_reply(now)) {
    return;
  }
  // The first keepalive on a stream has waited for the connection.
  const bool is_sample = reply != nullptr && carrier == paths_.get_carrier() &&
                         (carrier.transport == Transport::kUdp || reply->is_path_validated);
  paths_.record_datagram(now, route, carrier, frames);
  if (is_sample) {
    route.path.rtt.add_sample(rtt);
    sample_clock(now, route, reply->cluster_time, rtt);
  }

  const ProxyId sender_id = route.entry.proxy_id;
  const bool is_trusted = paths_.is_trusted(route);
  // The other frames refer to the new list, whatever their order.
  const auto* list = find_frame<RoutesFrame>(frames);
  if (list != nullptr && is_trusted) {
    // Two proxies whose views differ can alternate their lists, which is no change.
    const std::uint32_t digest = list->routes.membership_digest;
    const bool is_new_view =
        std::exchange(membership_digests_by_proxy_[sender_id], digest) != digest;
    // Nor does a list that keeps the active routes call for a datagram, if those answer.
    const ProxyIdList settled_ids = paths_.list_settled_proxies();
    if (apply_route_list(list->routes) && is_new_view &&
        (settled_ids.empty() || settled_ids != paths_.list_settled_proxies())) {
      paths_.record_change(now, Change::kRoute);
    }
  }
  for (const Frame& frame : frames) {
    if (const auto* alert = std::get_if<RouteAlertFrame>(&frame)) {
      const bool has_returned =
          list != nullptr &&
          std::ranges::count(list->routes.entries, alert->proxy_id, &RouteEntry::proxy_id) != 0;
      paths_.record_alert(reply == nullptr ? routes_.find_route(sender_id) : nullptr,
                          alert->proxy_id, is_trusted && !has_returned);
    } else if (const auto* alternate = std::get_if<AlternateRoutesFrame>(&frame)) {
      routes_.apply_alternate_routes(alternate->routes);
    } else if (std::holds_alternative<RenewFrame>(frame)) {
      is_retired_ = true;
      request_renewal();
    }
  }
}

bool Flow::apply_route_list(const RouteList& routes) {
  membership_digest_ = routes.membership_digest;
  if (routes.entries.empty()) return false;
  const bool has_changed = routes_.apply_route_list(routes);
  infer_nat64_prefix();
  for (Route& route : routes_) {
    if (route.min_echo == 0) open_epoch(route, route.entry.epoch);
  }
  return has_changed;
}

void Flow::open_epoch(Route& route, const Epoch& epoch) {
  route.entry.epoch = epoch;
  route.uplink_key = derive_traffic_key(secret_, Direction::kUplink, id_, epoch);
  route.downlink_key = derive_traffic_key(secret_, Direction::kDownlink, id_, epoch);
  route.window = {};
  route.min_echo = sealer_.get_next_sequence_number();
}

// Returns false if `trigger` predates the route's current epoch, because a replayed resync would
// then set the route back to a dead epoch (I3).
bool Flow::apply_resync(MonotonicTime now, const ResyncFrame& resync, const Epoch& epoch,
                        std::uint64_t trigger, ArrivalPath path) {
  const bool is_discovery = trigger != 0 && trigger == discovery_sequence_number_;
  Route* route = routes_.find_route(resync.proxy_id);
  if (route == nullptr && is_discovery) {
    route = &routes_.add_unlisted_route(
        {resync.proxy_id, get_configured_address(discovery_address_index_)});
  }
  if (route == nullptr) paths_.record_resync_of_unknown_proxy(epoch);
  if (route == nullptr || trigger < route->min_echo) return false;
  // Anyone can trigger this resync by copying another route's datagram to the proxy. Reopening the
  // epoch would raise `min_echo`, and so discard the downlink datagrams in flight.
  const bool is_new_epoch = route->min_echo == 0 || route->entry.epoch != epoch;
  if (!is_discovery && !is_new_epoch) return false;

  if (is_discovery && !route->path.is_responsive()) {
    route->configured_address_number = discovery_address_index_ + 1;
  }
  // Otherwise a replay of this resync could add the route again after it was removed.
  if (is_discovery) discovery_sequence_number_ = 0;
  if (is_new_epoch) open_epoch(*route, epoch);
  route->latest_echo = trigger;
  route->is_epoch_confirmed = true;
  has_resynced_ = true;
  paths_.record_resync(now, *route, get_carrier(*route, path), is_new_epoch);
  return true;
}

void Flow::send_frames(const Route& route, Carrier carrier, const FrameList& frames) {
  PlaintextBuffer plaintext_buffer;
  ByteWriter plaintext(plaintext_buffer);
  for (const Frame& frame : frames) write_frame(plaintext, frame);
  DatagramBuffer buffer;
  output_.send_datagram(get_address(route, carrier.ip_version), carrier.transport,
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

SocketAddress Flow::get_address(const Route& route, IpVersion ip_version) const {
  const bool is_listed_address = route.configured_address_number == 0;
  const SocketAddress& address = is_listed_address
                                     ? route.entry.address
                                     : get_configured_address(route.configured_address_number - 1);
  if (get_ip_version(address) == ip_version) return address;
  if (is_listed_address && route.alternate_address.port != 0) return route.alternate_address;
  const auto& prefix = options_.nat64_prefix ? options_.nat64_prefix : inferred_nat64_prefix_;
  return prefix ? prefix->translate_address(address) : address;
}

// The list can shrink when its host names are resolved again.
const SocketAddress& Flow::get_configured_address(std::size_t index) const {
  return options_.proxy_addresses[index % options_.proxy_addresses.size()];
}

bool Flow::is_route_address(const SocketAddress& address) const {
  return std::ranges::any_of(routes_,
                             [&](const Route& route) { return route.entry.address == address; });
}

bool Flow::is_drained_address(const SocketAddress& address) const {
  return std::ranges::any_of(routes_, [&](const Route& route) {
    return !route.is_listed && route.path.is_unavailable &&
           get_address(route, get_ip_version(address)) == address;
  });
}

// A route with an address in only one IP version uses it under either carrier.
Carrier Flow::get_carrier(const Route& route, ArrivalPath path) const {
  const IpVersion current = paths_.get_carrier().ip_version;
  const bool is_current = path.ip_version == get_ip_version(get_address(route, current));
  return {path.transport, is_current ? current : path.ip_version.value_or(current)};
}

}  // namespace sigedge::client
