#include "client/flow.h"

#include <algorithm>
#include <functional>

#include "protocol/flow_id.h"
#include "protocol/wire/renewal_proof.h"

namespace sigedge::client {
namespace {

// Of the datagrams of a silent flow whose resync counts as a discovery.
constexpr std::size_t kMaxProbeCount = 4;

std::uint32_t make_timestamp(MonotonicTime now) {
  return static_cast<std::uint32_t>(now.time_since_epoch() / 1ms);
}

// Returns 0 unless `frames` have a fragment of a new request.
std::uint8_t select_request_label(const FrameList& frames) {
  const auto* fragment = find_frame<FragmentFrame>(frames);
  const auto* name = find_frame<GatewayNameFrame>(frames);
  if (fragment == nullptr || name == nullptr || name->priority == MessagePriority::kNormal)
    return 0;
  return make_request_label(fragment->message_id, fragment->index + 1 == fragment->count);
}

}  // namespace

Flow::Flow(MonotonicTime now, const FlowGrant& grant, const SecretKey& secret,
           const ClientOptions& options, RandomSource& random, ClientOutput& output,
           PacketBudget& budget, IpVersion ip_version, const Flow* previous,
           ClientEpoch client_epoch)
    : options_(options),
      output_(output),
      budget_(budget),
      id_(grant.flow_id),
      secret_(secret),
      renewal_key_(grant.renewal_key),
      address_token_(grant.extension ? grant.extension->address_token : 0),
      expires_at_(grant.expires_at),
      sealer_(Direction::kUplink, 1, client_epoch),
      cluster_time_offset_(grant.issued_at.time_since_epoch() - now.time_since_epoch()),
      // Random, so that all phones do not contact the same address at once.
      discovery_address_index_(random.generate_u64()),
      paths_(grant.keepalive, ip_version, options, routes_, budget) {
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
  if (grant.extension && grant.extension->partner) {
    const auto& addresses = grant.extension->partner->addresses;
    record_other_cell({.proxies = {addresses.begin(), addresses.end()}});
    // A proxy may need this long to read the new record.
    paths_.find_cell_selector()->delay_probes(now + timing::kStoreOperationTimeout);
  }
  paths_.record_network_change(now, random);
}

Result<ReceivedFrames, DropReason> Flow::receive_datagram(MonotonicTime now,
                                                          const DatagramHeader& header,
                                                          ByteView datagram, ArrivalPath path,
                                                          PlaintextBuffer& buffer) {
  Route* route = routes_.find_route(header.epoch);
  std::optional<ByteView> plaintext = open_datagram(
      route != nullptr ? route->downlink_key : derive_key(Direction::kDownlink, header.epoch),
      datagram, buffer);
  // A proxy that has restarted knows no client epoch when it prompts.
  const bool is_for_other_client = !plaintext && sealer_.get_client_epoch() != ClientEpoch{};
  if (is_for_other_client) {
    plaintext = open_datagram(derive_traffic_key(secret_, Direction::kDownlink, id_, header.epoch),
                              datagram, buffer);
  }
  if (!plaintext) return receive_absence_notice(now, header, datagram, buffer);

  ByteReader reader(*plaintext);
  const std::uint64_t echo = reader.read_u64();
  ReceivedFrames received{.frames = read_frames(reader)};
  if (!reader.is_valid()) return DropReason::kMalformed;

  // With echo 0, neither a resync nor any other frame is accepted (I6).
  if (is_for_other_client && echo != 0) return DropReason::kReplay;

  if (const auto* resync = find_frame<ResyncFrame>(received.frames)) {
    CellSelector* const cells = paths_.find_cell_selector();
    // A cell without a core is better only than one that is silent.
    const auto* offer = find_frame<GatewayOfferFrame>(received.frames);
    const bool is_usable =
        offer == nullptr || !offer->lacks_core || paths_.get_search().is_silent();
    const bool is_probe_answer =
        cells != nullptr && is_usable &&
        cells->record_resync(now, resync->proxy_id, header.epoch, echo, /*has_record=*/true);
    if (!apply_resync(now, received.frames, header.epoch, echo, path)) {
      if (is_probe_answer) return ReceivedFrames{resync->proxy_id};
      return DropReason::kReplay;
    }
    replacement_deadline_ = kNoDeadline;
    // The datagram predates the window that it opened, so nothing else in it may take effect.
    return ReceivedFrames{.proxy_id = resync->proxy_id, .has_changed_paths = true};
  }
  if (route == nullptr || echo < route->min_echo) {
    // A prompt names its sender. Under the epoch of an open route, it can only be old.
    const auto* alert = echo == 0 ? find_frame<RouteAlertFrame>(received.frames) : nullptr;
    if (route == nullptr || route->path.state != Path::State::kOpen) {
      paths_.record_prompt(now, alert != nullptr ? routes_.find_route(alert->proxy_id) : route,
                           header.epoch);
    }
    return DropReason::kStaleEpoch;
  }
  if (!route->window.try_accept(header.sequence_number)) return DropReason::kReplay;

  replacement_deadline_ = kNoDeadline;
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
  const bool was_connected = is_connected();
  const bool was_time_confirmed = is_time_confirmed_;
  const bool was_silent = paths_.get_search().is_silent();
  const bool is_new_stream = path.transport == Transport::kTcp && !route->path.has_replied();
  const bool was_unavailable = route->path.is_unavailable;
  const Carrier previous_carrier = paths_.get_carrier();
  handle_frames(now, *route, get_carrier(*route, path), received.frames);
  received.has_changed_paths =
      (!was_connected && is_connected()) || (was_silent && !paths_.get_search().is_silent()) ||
      was_time_confirmed != is_time_confirmed_ || is_new_stream ||
      paths_.get_carrier() != previous_carrier ||
      (!was_unavailable && find_frame<UnavailableFrame>(received.frames) != nullptr);
  return received;
}

// The partner has no secret of a flow whose record it lacks, but it can derive the renewal key.
Result<ReceivedFrames, DropReason> Flow::receive_absence_notice(MonotonicTime now,
                                                                const DatagramHeader& header,
                                                                ByteView datagram,
                                                                PlaintextBuffer& buffer) {
  CellSelector* const cells = paths_.find_cell_selector();
  // While its home answers, that may still copy the record, and a new flow would lack a copy too.
  if (cells == nullptr || !cells->awaits_answer() || !paths_.get_search().is_silent())
    return DropReason::kAuthentication;
  const std::optional<ByteView> plaintext =
      open_datagram(derive_traffic_key(derive_absence_secret(renewal_key_), Direction::kDownlink,
                                       id_, header.epoch, sealer_.get_client_epoch()),
                    datagram, buffer);
  if (!plaintext) return DropReason::kAuthentication;
  ByteReader reader(*plaintext);
  const std::uint64_t echo = reader.read_u64();
  const FrameList frames = read_frames(reader);
  const auto* resync = find_frame<ResyncFrame>(frames);
  if (!reader.is_valid() || resync == nullptr) return DropReason::kMalformed;
  if (!cells->record_resync(now, resync->proxy_id, header.epoch, echo, /*has_record=*/false))
    return DropReason::kReplay;
  return ReceivedFrames{resync->proxy_id};
}

void Flow::send_fragment(MonotonicTime now, ProxyId proxy_id, const Frame& fragment,
                         const std::optional<GatewayNameFrame>& gateway_name) {
  Route* route = routes_.find_route(proxy_id);
  if (route == nullptr) return;
  FrameList frames{fragment};
  if (gateway_name) frames.emplace_back(*gateway_name);
  Carrier carrier = paths_.get_carrier();
  const bool lacks_connection = carrier.transport == Transport::kTcp && !route->path.has_replied();
  if (lacks_connection) carrier.transport = Transport::kUdp;
  const FragmentFrame* content = std::get_if<FragmentFrame>(&fragment);
  if (content != nullptr && content->index + 1 == content->count && gateway_name &&
      gateway_name->is_retransmission && paths_.get_search().take_free_discovery(now)) {
    if (const Route other = make_discovery_route({}); !is_route_address(other.entry.address)) {
      record_probe(other, carrier.ip_version);
      return send_frames(other, {Transport::kUdp, carrier.ip_version}, frames);
    }
  }
  send_frames(*route, carrier, frames);
  if (lacks_connection) return;
  paths_.record_fragment_sent(now, *route);
}

void Flow::send_ack(ProxyId proxy_id, const AckFrame& ack) {
  if (const Route* route = routes_.find_route(proxy_id))
    send_frames(*route, paths_.get_carrier(), {ack});
}

void Flow::add_rtt_sample(ProxyId proxy_id, Duration rtt) {
  if (Route* route = routes_.find_route(proxy_id)) route->path.rtt.add_sample(rtt);
}

bool Flow::send_due_datagrams(MonotonicTime now, bool has_pending_messages) {
  const bool has_moved = try_move_to_other_cell(now);
  if (!paths_.get_search().is_silent()) probe_addresses_ = std::vector<ProbeAddress>();
  paths_.send_due_datagrams(now, has_pending_messages, *this);
  if (try_remaining_routes()) paths_.send_due_datagrams(now, has_pending_messages, *this);
  return has_moved;
}

bool Flow::try_move_to_other_cell(MonotonicTime now) {
  const std::optional<CellSelector::Answer> answer = paths_.take_cell_move(now);
  if (!answer) return false;
  if (!answer->has_record) {
    replacement_deadline_ = now;
    return false;
  }
  const RouteEntry& entry = answer->proxy;
  Route* route = routes_.find_route(entry.proxy_id);
  if (route == nullptr) route = &routes_.add_unlisted_route(entry);
  if (route->min_echo == 0 || route->entry.epoch != entry.epoch) open_epoch(*route, entry.epoch);
  replacement_deadline_ = kNoDeadline;
  paths_.move_to_cell(now, *route, answer->round_trip);
  return true;
}

void Flow::record_other_cell(const OtherCellFrame& cell) {
  paths_.record_other_cell(cell, static_cast<double>(get_random_bits(id_) >> 48) / 65536);
}

bool Flow::is_guest() const {
  const CellSelector* cells = paths_.find_cell_selector();
  return cells != nullptr && cells->get_other_cell().is_home;
}

void Flow::record_verdict(const SocketAddress& address, bool is_admission) {
  paths_.get_search().record_verdict(address, is_admission);
}

void Flow::record_stream_loss(const SocketAddress& address) {
  for (Route& route : routes_) {
    if (get_address(route, get_ip_version(address)) == address)
      route.path = {.rtt = route.path.rtt};
  }
}

void Flow::close_routes(MonotonicTime now) {
  for (const Route& route : routes_) {
    if (route.path.was_contacted() && budget_.try_spend(now, Priority::kPeriodic))
      send_close(route);
  }
}

MonotonicTime Flow::get_next_deadline() const {
  return std::min(paths_.get_next_deadline(), to_monotonic_time(expires_at_));
}

bool Flow::is_expired(MonotonicTime now) const { return get_cluster_time(now) >= expires_at_; }

MonotonicTime Flow::get_renewal_deadline() const {
  if (sealer_.get_next_sequence_number() >= renewal_sequence_number_) return {};
  return to_monotonic_time(renew_at_);
}

Preamble Flow::make_preamble(MonotonicTime now) const {
  return make_renewal_preamble(
      id_, renewal_key_, std::chrono::floor<std::chrono::milliseconds>(get_cluster_time(now)));
}

PeerRoutes Flow::get_routes(MonotonicTime now) const {
  if (!is_time_confirmed_) return {};
  PeerRoutes routes = paths_.get_message_routes();
  routes.cluster_time = get_cluster_time(now);
  return routes;
}

ClientStatus Flow::get_status() const {
  const Carrier carrier = paths_.get_carrier();
  ClientStatus status{.transport = carrier.transport,
                      .flow_id = id_,
                      .client_epoch = sealer_.get_client_epoch(),
                      .is_guest = is_guest(),
                      .answering_route_count = paths_.count_answering_paths(),
                      .is_probing = std::ranges::any_of(routes_, &Path::is_probing, &Route::path)};
  if (paths_.has_connected()) {
    status.connectivity = is_connected() ? Connectivity::kConnected : Connectivity::kInterrupted;
  }
  if (const RouteIndexes ranked = rank_routes(routes_); !ranked.empty()) {
    status.serving_address = get_address(routes_[ranked.front()], carrier.ip_version);
  }
  return status;
}

std::vector<RouteStatus> Flow::list_routes() const {
  std::vector<RouteStatus> routes;
  for (const std::uint8_t index : rank_routes(routes_)) {
    const Route& route = routes_[index];
    if (!route.is_planned && !route.path.is_answering()) continue;
    routes.push_back(
        {get_address(route, paths_.get_carrier().ip_version), route.path.is_answering()});
  }
  return routes;
}

void Flow::send_keepalive(MonotonicTime now, const Route& route, const Keepalive& keepalive) {
  FrameList frames;
  if (route.path.challenge_token && keepalive.carrier == paths_.get_carrier()) {
    frames.emplace_back(PathResponseFrame{*route.path.challenge_token});
  } else if (address_token_ != 0 && route.path.state == Path::State::kClosed) {
    frames.emplace_back(AddressTokenFrame{address_token_});
  }
  const std::optional<RouteReportFrame> report =
      route.entry.epoch != Epoch{} ? paths_.make_report() : std::nullopt;
  frames.emplace_back(KeepaliveFrame{make_timestamp(now), report ? list_digest_ : 0});
  frames.emplace_back(PhoneStatusFrame{.is_quiet = keepalive.is_quiet});
  if (report) frames.emplace_back(*report);
  if (report && !has_policy_) {
    frames.emplace_back(KeepalivePolicyFrame{paths_.get_interval().get_interval()});
  }
  if (paths_.get_search().is_silent()) record_probe(route, keepalive.carrier.ip_version);
  send_frames(route, keepalive.carrier, frames, keepalive.traffic_class);
}

void Flow::send_discovery(MonotonicTime now, Carrier carrier,
                          std::optional<SocketAddress> address) {
  // Any proxy answers a foreign epoch with its own, and the route's proxy saves a round trip.
  const Route unknown = make_discovery_route(address);
  const auto known = std::ranges::find_if(routes_, [&](const Route& route) {
    return route.path.state == Path::State::kOpen &&
           get_address(route, carrier.ip_version) == unknown.entry.address;
  });
  send_keepalive(now, known != routes_.end() ? *known : unknown,
                 {carrier, TrafficClass::kKeepalive});
}

std::uint64_t Flow::send_cell_probe(MonotonicTime now, const SocketAddress& address,
                                    const Keepalive& keepalive) {
  const std::uint64_t sequence_number = sealer_.get_next_sequence_number();
  send_frames(make_discovery_route(address), keepalive.carrier,
              {KeepaliveFrame{make_timestamp(now)}, PhoneStatusFrame{}}, keepalive.traffic_class);
  return sequence_number;
}

// No proxy has the zero epoch, so the reply is a resync, which names the proxy and its epoch.
Route Flow::make_discovery_route(std::optional<SocketAddress> address) {
  // The search tries the routes anyway, so their addresses come last.
  const std::vector<SocketAddress>& addresses = options_.proxy_addresses;
  for (std::size_t count = 0; !address; ++count) {
    discovery_address_index_ = (discovery_address_index_ + 1) % addresses.size();
    const SocketAddress& candidate = addresses[discovery_address_index_];
    if (!is_route_address(candidate) || count == addresses.size()) address = candidate;
  }
  Route route{.entry = {.address = *address}};
  open_epoch(route, Epoch{});
  return route;
}

void Flow::record_probe(const Route& route, IpVersion ip_version) {
  if (probe_addresses_.size() == kMaxProbeCount) probe_addresses_.erase(probe_addresses_.begin());
  probe_addresses_.emplace_back(sealer_.get_next_sequence_number(), get_address(route, ip_version));
}

void Flow::send_mtu_probe(const Route& route) {
  send_frames(route, {Transport::kUdp, paths_.get_carrier().ip_version},
              {make_mtu_probe(Direction::kUplink)}, TrafficClass::kPathCheck);
}

void Flow::send_close(const Route& route) {
  send_frames(route, paths_.get_carrier(), {CloseFrame{}}, TrafficClass::kKeepalive);
}

bool Flow::has_both_ip_versions(const Route& route) {
  infer_nat64_prefix();  // The configured names may have been resolved on a new network.
  return get_address(route, IpVersion::kIpv4) != get_address(route, IpVersion::kIpv6);
}

// Invalidates pointers to routes.
void Flow::handle_frames(MonotonicTime now, Route& route, Carrier carrier,
                         const FrameList& frames) {
  const auto* reply = find_frame<KeepaliveReplyFrame>(frames);
  // The first keepalive on a stream has waited for the connection.
  const bool is_sample = reply != nullptr && carrier == paths_.get_carrier() &&
                         (carrier.transport == Transport::kUdp || reply->is_path_validated);
  const bool has_plan = paths_.record_datagram(now, route, carrier, frames);
  const auto* cell = find_frame<OtherCellFrame>(frames);
  const bool changes_cell = has_plan && cell != nullptr && cell->is_home != is_guest();
  if (is_sample) {
    const Duration rtt = std::chrono::milliseconds(make_timestamp(now) - reply->timestamp);
    route.path.rtt.add_sample(rtt);
    // Each cell has a clock of its own, and the flow changes to another's with its plan.
    if (changes_cell) is_time_confirmed_ = false;
    if (!route.is_in_other_cell && (has_plan || !paths_.is_cell_entry(route)))
      sample_clock(now, route, reply->cluster_time, rtt);
  }
  has_policy_ |= find_frame<KeepalivePolicyFrame>(frames) != nullptr;
  if (find_frame<RenewFrame>(frames) != nullptr) {
    is_retired_ = true;
    request_renewal();
  }
  // Without a plan, the round asks the other routes too, whose clocks may confirm this one.
  if (has_plan && !route.is_clock_behind) {
    const std::optional<GatewayOfferFrame> offer = route.path.offer;
    const ProxyId proxy_id = route.entry.proxy_id;
    if (const auto* list = find_frame<RoutesFrame>(frames)) apply_route_list(list->routes);
    if (changes_cell) routes_.record_cell_change(proxy_id);
    if (cell != nullptr) record_other_cell(*cell);
    const auto* plan = find_frame<RoutePlanFrame>(frames);
    has_traffic_classes_ = plan != nullptr && plan->has_traffic_classes;
    if (plan != nullptr) record_resumption_support(proxy_id, *plan);
    paths_.record_plan(plan, offer);
  }
  if (const auto* alternate = find_frame<AlternateRoutesFrame>(frames)) {
    routes_.apply_alternate_routes(alternate->routes);
  }
}

void Flow::apply_route_list(const RouteList& routes) {
  list_digest_ = routes.digest;
  if (routes.entries.empty()) return;
  routes_.apply_route_list(routes);
  infer_nat64_prefix();
  for (Route& route : routes_) {
    if (route.min_echo == 0) open_epoch(route, route.entry.epoch);
  }
}

void Flow::open_epoch(Route& route, const Epoch& epoch) {
  route.entry.epoch = epoch;
  route.uplink_key = derive_key(Direction::kUplink, epoch);
  route.downlink_key = derive_key(Direction::kDownlink, epoch);
  route.window = {};
  route.min_echo = sealer_.get_next_sequence_number();
}

// Returns false if `trigger` predates the route's current epoch, because a replayed resync would
// then set the route back to a dead epoch (I3).
bool Flow::apply_resync(MonotonicTime now, const FrameList& frames, const Epoch& epoch,
                        std::uint64_t trigger, ArrivalPath path) {
  const ProxyId proxy_id = find_frame<ResyncFrame>(frames)->proxy_id;
  const auto probe = std::ranges::find(probe_addresses_, trigger, &ProbeAddress::first);
  const bool is_discovery = probe != probe_addresses_.end() && paths_.get_search().is_silent();
  const auto* address = find_frame<ProxyAddressFrame>(frames);
  const bool is_successor =
      address != nullptr && claim_address(proxy_id, address->address, trigger);
  Route* route = routes_.find_route(proxy_id);
  if (route == nullptr && (is_discovery || is_successor)) {
    route =
        &routes_.add_unlisted_route({proxy_id, is_discovery ? probe->second : address->address});
  }
  if (route == nullptr || trigger < route->min_echo) return false;
  const bool has_moved =
      address != nullptr && (route->set_address(address->address) || is_successor);
  // Anyone can trigger this resync by copying another route's datagram to the proxy. Reopening the
  // epoch would raise `min_echo`, and so discard the downlink datagrams in flight.
  const bool is_new_epoch = route->min_echo == 0 || route->entry.epoch != epoch;
  if (!is_discovery && !is_new_epoch && !has_moved) return false;

  // The phone may be unable to reach the address that the proxy advertises.
  if (is_discovery && !is_route_address(probe->second)) route->observed_address = probe->second;
  // Otherwise a replay of this resync could add the route again after it was removed.
  if (is_discovery) probe_addresses_.erase(probe);
  if (is_new_epoch) open_epoch(*route, epoch);
  route->latest_echo = trigger;
  has_resynced_ = true;
  if (has_moved) paths_.record_move(*route);
  paths_.record_resync(now, *route, get_carrier(*route, path), is_new_epoch);
  return true;
}

// Returns whether `proxy_id` has answered `trigger` in place of a route with `address`. Each
// trigger counts once.
bool Flow::claim_address(ProxyId proxy_id, const SocketAddress& address, std::uint64_t trigger) {
  bool is_claimed = false;
  for (Route& route : routes_) {
    if (route.entry.proxy_id == proxy_id || route.entry.address != address ||
        trigger < route.min_echo)
      continue;
    route.min_echo = sealer_.get_next_sequence_number();
    is_claimed = true;
  }
  return is_claimed;
}

void Flow::send_frames(const Route& route, Carrier carrier, const FrameList& frames,
                       TrafficClass traffic_class) {
  PlaintextBuffer plaintext_buffer;
  ByteWriter plaintext(plaintext_buffer);
  for (const Frame& frame : frames) write_frame(plaintext, frame);
  DatagramBuffer buffer;
  output_.send_datagram(
      get_address(route, carrier.ip_version), carrier.transport,
      sealer_.seal_datagram(route.uplink_key, id_, route.entry.epoch, plaintext.get_written(),
                            buffer, has_traffic_classes_ ? traffic_class : TrafficClass::kOrdinary,
                            has_traffic_classes_ ? select_request_label(frames) : 0));
}

AeadKey Flow::derive_key(Direction direction, const Epoch& epoch) const {
  return derive_traffic_key(secret_, direction, id_, epoch, sealer_.get_client_epoch());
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
  const bool is_listed_address = route.observed_address.port == 0;
  const SocketAddress& address = is_listed_address ? route.entry.address : route.observed_address;
  if (get_ip_version(address) == ip_version) return address;
  if (is_listed_address && route.alternate_address.port != 0) return route.alternate_address;
  const auto& prefix = options_.nat64_prefix ? options_.nat64_prefix : inferred_nat64_prefix_;
  return prefix ? prefix->translate_address(address) : address;
}

bool Flow::is_route_address(const SocketAddress& address) const {
  return std::ranges::any_of(routes_,
                             [&](const Route& route) { return route.entry.address == address; });
}

// A route with an address in only one IP version uses it under either carrier.
Carrier Flow::get_carrier(const Route& route, ArrivalPath path) const {
  const IpVersion current = paths_.get_carrier().ip_version;
  const bool is_current = path.ip_version == get_ip_version(get_address(route, current));
  return {path.transport, is_current ? current : path.ip_version.value_or(current)};
}

}  // namespace sigedge::client
