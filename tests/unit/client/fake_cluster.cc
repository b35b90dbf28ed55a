#include "unit/client/fake_cluster.h"

#include "protocol/wire/renewal_proof.h"

namespace sigedge::client {

FakeCluster::FakeCluster() {
  options.proxy_addresses.clear();
  while (proxies.size() < 4) {
    add_proxy();
    options.proxy_addresses.push_back(proxies.back().ipv4_address);
  }
}

void FakeCluster::add_proxy() {
  const auto number = static_cast<std::uint8_t>(proxies.size() + 1);
  proxies.push_back({.id = to_min_proxy_id(ProxyTag{number}),
                     .ipv4_address = {IpAddress::from_ipv4({192, 0, 2, number}), 7400},
                     .ipv6_address = {{{0x20, 0x01, 0x0d, 0xb8, number}}, 7400},
                     .epoch = {{number}}});
}

void FakeCluster::add_partner_cell() {
  partner_indexes = {4, 5, 6};
  while (proxies.size() < 7) {
    add_proxy();
    proxies.back().planned_indexes = partner_indexes;
    proxies.back().offer = {false, {GatewayId{3}, GatewayId{4}}};
  }
}

void FakeCluster::connect_phone() {
  run_timers();
  run_until([&] { return get_status().answering_route_count != 0 && !get_status().is_probing; });
}

Duration FakeCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  Duration elapsed{};
  for (; elapsed < timeout && !condition(); elapsed += 10ms) run_for(10ms);
  return elapsed;
}

Duration FakeCluster::send_message(std::size_t size) {
  const std::uint64_t number = *client_.send_message(get_time(), Bytes(size));
  run_timers();
  return run_until([&] { return acknowledged_number_ == number; }, kSendTimeout);
}

void FakeCluster::submit_message(Bytes message) {
  (void)client_.send_message(get_time(), std::move(message));
  run_timers();
}

void FakeCluster::send_unprompted(const Proxy& proxy, const FrameList& frames) {
  send_downlink(proxy, {mapping_number}, proxy.highest_sequence_number, frames);
}

void FakeCluster::send_prompt(const Proxy& proxy) {
  send_downlink(proxy, {mapping_number}, /*echo=*/0, {RouteAlertFrame{proxy.id}});
}

void FakeCluster::notify_network_change() {
  client_.handle_network_change(get_time());
  run_timers();
}

void FakeCluster::notify_stream_loss(const Proxy& proxy) {
  client_.handle_stream_loss(get_time(), proxy.ipv4_address);
  run_timers();
}

void FakeCluster::renew_flow() {
  client_.renew_flow(get_time());
  run_timers();
}

void FakeCluster::deliver_datagram(ByteView datagram, ArrivalPath path) {
  client_.handle_datagram(get_time(), datagram, path);
  run_timers();
}

void FakeCluster::lose_proxy(Proxy& proxy) {
  proxy.is_running = false;
  proxy.is_lost = true;
}

void FakeCluster::run_until_next_round() {
  run_until([&] { return get_time() - last_sent_at_ > 1s; });
  run_until([&, count = datagram_count] { return datagram_count > count; });
}

void FakeCluster::restart_proxy(Proxy& proxy) {
  ++proxy.epoch.bytes.back();
  proxy.is_running = true;
  proxy.is_lost = false;
  proxy.validated_path.reset();
  proxy.highest_sequence_number = 0;
}

bool FakeCluster::can_reach_phone(const Proxy& proxy) const {
  const std::optional<SourcePath>& path = proxy.validated_path;
  return path && path->mapping_number == mapping_number &&
         (path->ip_version == IpVersion::kIpv4 ? has_ipv4 : has_ipv6);
}

RouteList FakeCluster::make_route_list(IpVersion ip_version) const {
  return make_route_list(listed_indexes, ip_version);
}

RouteList FakeCluster::make_route_list(const std::vector<int>& indexes,
                                       IpVersion ip_version) const {
  RouteList routes{.digest = 1};
  for (const int index : indexes) {
    const Proxy& proxy = proxies[index];
    routes.digest = 31 * routes.digest + index + 8 * proxy.epoch.bytes.back();
    const bool is_ipv6 = is_dual_stack && ip_version == IpVersion::kIpv6;
    routes.entries.push_back(
        {proxy.id, is_ipv6 ? proxy.ipv6_address : proxy.ipv4_address, proxy.epoch});
  }
  return routes;
}

void FakeCluster::send_datagram(const SocketAddress& destination, Transport transport,
                                ByteView datagram) {
  if (get_time() - std::exchange(last_sent_at_, get_time()) > nat_timeout) ++mapping_number;
  ++datagram_count;
  if (transport == Transport::kTcp) ++tcp_datagram_count;
  if (is_lost() || (transport == Transport::kUdp && is_udp_port_blocked)) return;
  if (datagram.size() == kMaxDatagramSize) ++mtu_probe_count;
  if (transport == Transport::kTcp ? !has_tcp : datagram.size() > max_uplink_size) return;
  const SourcePath source{mapping_number, transport, get_ip_version(destination)};
  const Duration delay =
      kRtt / 2 + queue_delay + (transport == Transport::kTcp ? added_tcp_delay : 0s);
  scheduler_.schedule_task(delay, [=, this, bytes = copy_bytes(datagram)] {
    if (Proxy* proxy = find_reachable_proxy(destination)) answer_datagram(*proxy, source, bytes);
  });
}

void FakeCluster::start_handshake(const HandshakeRequest& request) {
  ++connection_count;
  const bool times_out =
      verdict_delay > request.verdict_timeout ||
      (!refuses_connections && find_reachable_proxy(request.proxy_address) == nullptr);
  scheduler_.schedule_task(times_out ? request.verdict_timeout : verdict_delay, [this, request] {
    if (verdict_delay > request.verdict_timeout ||
        find_reachable_proxy(request.proxy_address) == nullptr) {
      client_.handle_handshake_failure(get_time(), {});
    } else if (!has_store_quorum) {
      client_.handle_handshake_failure(get_time(), 1s);
    } else if (request.stops_at_verdict()) {
      client_.handle_admission(get_time());
    } else {
      flow_id_.bytes[0] = ++handshake_count;
      for (Proxy& proxy : proxies) proxy.has_record = true;
      const bool is_in_partner =
          find_reachable_proxy(request.proxy_address)->planned_indexes == partner_indexes;
      FlowGrant grant{.flow_id = flow_id_,
                      .issued_at = get_cluster_time(),
                      .expires_at = get_cluster_time() + kMaxFlowLifetime,
                      .keepalive = keepalive_policy,
                      .routes = make_route_list(is_in_partner ? partner_indexes : listed_indexes,
                                                get_ip_version(request.proxy_address))};
      // The cells exchange their roles.
      if (is_in_partner) {
        for (const int index : partner_indexes) proxies[index].planned_indexes.reset();
        std::swap(listed_indexes, partner_indexes);
        for (const int index : partner_indexes) proxies[index].planned_indexes = partner_indexes;
      }
      if (has_address_tokens) grant.extension = {.address_token = 1};
      if (!partner_indexes.empty()) {
        if (!grant.extension) grant.extension.emplace();
        grant.extension->partner = {.addresses = {proxies[partner_indexes[0]].ipv4_address,
                                                  proxies[partner_indexes[1]].ipv4_address}};
      }
      client_.handle_handshake_success(get_time(), grant, {});
    }
    run_timers();
  });
}

void FakeCluster::complete_send(std::uint64_t message_number, SendOutcome outcome) {
  if (outcome == SendOutcome::kAcknowledged) acknowledged_number_ = message_number;
}

void FakeCluster::run_timers() {
  client_.handle_timeout(get_time());
  const MonotonicTime deadline = client_.get_next_deadline();
  if (deadline == kNoDeadline || std::exchange(timer_deadline_, deadline) == deadline) return;
  scheduler_.schedule_task(deadline - get_time(), [this] { run_timers(); });
}

void FakeCluster::answer_datagram(Proxy& proxy, const SourcePath& source, ByteView datagram) {
  const DatagramHeader header = decode_datagram_header(datagram).value();
  if (header.flow_id != flow_id_ || drops_datagram(proxy)) return;
  const bool is_in_partner = proxy.planned_indexes == partner_indexes;
  if (!proxy.has_record && !(is_in_partner && header.epoch == Epoch{})) return;
  if (!has_planner && header.traffic_class != TrafficClass::kOrdinary) return;
  proxy.traffic_class = header.traffic_class;
  if (header.epoch != proxy.epoch) {
    FrameList frames{ResyncFrame{proxy.id}};
    if (proxy.offer.lacks_core) frames.emplace_back(proxy.offer);
    return send_downlink(proxy, source, header.sequence_number, frames,
                         proxy.has_record ? SecretKey() : derive_absence_secret({}));
  }
  PlaintextBuffer buffer;
  const AeadKey key = derive_traffic_key({}, Direction::kUplink, flow_id_, header.epoch);
  ByteReader reader(open_datagram(key, datagram, buffer).value());
  proxy.highest_sequence_number = header.sequence_number;
  const FrameList reply = answer_frames(proxy, source, read_frames(reader));
  if (!reply.empty()) send_downlink(proxy, source, header.sequence_number, reply);
}

FrameList FakeCluster::answer_frames(Proxy& proxy, const SourcePath& source,
                                     const FrameList& frames) {
  if (find_frame<MtuProbeFrame>(frames) != nullptr) {
    return {make_mtu_probe(Direction::kDownlink)};
  }
  if (find_frame<CloseFrame>(frames) != nullptr) {
    proxy.validated_path.reset();
    return {};
  }

  FrameList reply;
  const std::uint64_t token = 4 * source.mapping_number + 2 * static_cast<int>(source.transport) +
                              static_cast<int>(source.ip_version);
  const auto* response = find_frame<PathResponseFrame>(frames);
  if (response != nullptr && loses_path_responses) return {};
  if (response != nullptr && response->token == token && validates_paths)
    proxy.validated_path = source;
  if (find_frame<AddressTokenFrame>(frames) != nullptr && !proxy.validated_path)
    proxy.validated_path = source;
  const bool is_validated = proxy.validated_path == source;
  if (!is_validated && (validates_paths || response == nullptr))
    reply.emplace_back(PathChallengeFrame{token, proxy.validated_path.has_value()});
  if (const auto* keepalive = find_frame<KeepaliveFrame>(frames)) {
    ++proxy.keepalive_count;
    if (find_frame<PhoneStatusFrame>(frames)->is_quiet && is_validated && proxy.has_gateway &&
        !proxy.offer.lacks_core)
      return {};
    ++proxy.reply_count;
    reply.emplace_back(KeepaliveReplyFrame{keepalive->timestamp,
                                           get_cluster_time() + proxy.clock_error, is_validated});
    reply.emplace_back(proxy.offer);
    if (is_validated) add_plan(proxy, source.ip_version, frames, reply);
  }
  if (const auto* fragment = find_frame<FragmentFrame>(frames)) {
    ++proxy.fragment_count;
    const auto* name = find_frame<GatewayNameFrame>(frames);
    proxy.gateway_name = name != nullptr ? std::optional(*name) : std::nullopt;
    if (name != nullptr && name->diversion_quorum == 0) ++proxy.undivertible_count;
    latest_message_deadline = fragment->deadline;
    const Duration remaining_time = fragment->deadline - (get_cluster_time() + proxy.clock_error);
    const bool is_timely = remaining_time > 0s && remaining_time <= timing::kMaxTimeToDeadline;
    if (proxy.offer.lacks_core) {
      reply.emplace_back(proxy.offer);
    } else if (proxy.has_gateway && is_gateway_acknowledging && (is_timely || !checks_deadlines)) {
      reply.emplace_back(AckFrame{fragment->message_id});
    }
  }
  if (!proxy.has_gateway) reply.emplace_back(UnavailableFrame{});
  return reply;
}

// Plans the listed proxies that are not lost, and lists those that the phone cannot reach last.
void FakeCluster::add_plan(const Proxy& proxy, IpVersion ip_version, const FrameList& frames,
                           FrameList& reply) {
  const auto* report =
      has_planner && proxy.has_planner ? find_frame<RouteReportFrame>(frames) : nullptr;
  std::vector<int> indexes = proxy.planned_indexes.value_or(listed_indexes);
  if (report != nullptr) {
    latest_report = *report;
    std::stable_partition(indexes.begin(), indexes.end(), [&](int index) {
      return std::ranges::count(std::span(report->proxy_ids).subspan(report->open_count),
                                proxies[index].id) == 0;
    });
  }
  const std::size_t lost_count =
      indexes.end() - std::stable_partition(indexes.begin(), indexes.end(),
                                            [&](int index) { return !proxies[index].is_lost; });
  const std::size_t route_count = std::min(indexes.size() - lost_count,
                                           keepalive_policy.has_standby ? admitted_route_count : 1);
  indexes.resize(std::min(indexes.size(), kRouteCount));

  const std::uint32_t digest = find_frame<KeepaliveFrame>(frames)->list_digest;
  const RouteList routes = make_route_list(indexes, ip_version);
  if (digest != 0 && digest != routes.digest) reply.emplace_back(RoutesFrame{routes});
  if (!partner_indexes.empty() && report != nullptr) {
    OtherCellFrame cell{.is_home = proxy.planned_indexes == partner_indexes};
    for (const int index : cell.is_home ? listed_indexes : partner_indexes)
      cell.proxies.push_back(proxies[index].ipv4_address);
    reply.emplace_back(cell);
  }
  if (find_frame<KeepalivePolicyFrame>(frames) != nullptr) {
    reply.emplace_back(KeepalivePolicyFrame{10s});
    reply.emplace_back(AlternateRoutesFrame{make_route_list(
        indexes, ip_version == IpVersion::kIpv4 ? IpVersion::kIpv6 : IpVersion::kIpv4)});
  }
  if (report == nullptr) return;
  RoutePlanFrame plan{static_cast<std::uint8_t>(route_count), true};
  plan.has_capacity = plan.has_reply_capacity = has_capacity;
  for (const Proxy& other : proxies) {
    if (other.is_lost) plan.lost_ids.push_back(other.id);
  }
  reply.emplace_back(plan);
}

void FakeCluster::send_downlink(const Proxy& proxy, const SourcePath& path, std::uint64_t echo,
                                const FrameList& frames, const SecretKey& secret) {
  Bytes plaintext;
  ByteWriter writer(plaintext);
  writer.write_u64(echo);
  for (const Frame& frame : frames) write_frame(writer, frame);
  DatagramBuffer buffer;
  const AeadKey key = derive_traffic_key(secret, Direction::kDownlink, flow_id_, proxy.epoch);
  const ByteView datagram = sealer_.seal_datagram(key, flow_id_, proxy.epoch, plaintext, buffer);
  if (path.transport == Transport::kUdp && datagram.size() > max_downlink_size) return;
  latest_downlink_datagram = copy_bytes(datagram);
  if (is_lost() || drops_datagram(proxy)) return;
  scheduler_.schedule_task(kRtt / 2 + proxy.reply_delay,
                           [this, path, bytes = latest_downlink_datagram] {
                             deliver_datagram(bytes, {path.transport, path.ip_version});
                           });
}

FakeCluster::Proxy* FakeCluster::find_reachable_proxy(const SocketAddress& address) {
  if (!(address.ip.is_ipv4() ? has_ipv4 : has_ipv6)) return nullptr;
  for (Proxy& proxy : proxies) {
    if (proxy.is_running && (proxy.ipv4_address == address || proxy.ipv6_address == address))
      return &proxy;
  }
  return nullptr;
}

}  // namespace sigedge::client
