#include "gateway/relay/relay.h"

#include <absl/algorithm/container.h>

#include <utility>

#include "base/overloaded.h"
#include "protocol/limits.h"

namespace sigedge::gateway {
namespace {

constexpr ShareLimits kPendingDownlinkLimits{.capacity = std::size_t{1} << 30,
                                             .max_share = std::size_t{32} << 20};
// One unreachable PBX at 500 messages/s fills this, but not the share of its identity.
constexpr std::size_t kMaxPendingBytesPerEndpoint = std::size_t{8} << 20;
constexpr ReceiverLimits kUplinkLimits{.max_message_count = 8'000'000,
                                       .max_reassembly_bytes = std::size_t{512} << 20,
                                       .max_reassembly_bytes_per_peer = std::size_t{8} << 20};

// A phone whose path drops large datagrams learns of a lost message only from a small notice.
constexpr std::size_t kMinSizeForLossNotice = 400;
constexpr int kTimeoutsBeforeLossNotice = 2;
constexpr int kMaxLossNoticeCount = 2;

// The latest time that the wire format can carry.
constexpr ClusterTime kLatestDeadline{Duration((std::int64_t{1} << 62) - 1)};

constexpr Duration kMaintenanceInterval = 100ms;

// Returns the earliest deadline of a message that every proxy sends to a gateway that joins `now`.
ClusterTime compute_join_deadline(ClusterTime now) {
  return now + timing::kJoinPropagationTime + timing::kSendTimeout;
}

// Returns the latest deadline of a message that may be sent before a status of `now` has arrived.
ClusterTime compute_handover_deadline(ClusterTime now) {
  return now + timing::kDrainPropagationTime + timing::kSendTimeout;
}

// Returns null unless `message` concerns an endpoint.
const EndpointId* find_endpoint(const TrunkMessage& message) {
  if (const auto* relayed = find_relayed_frame(message)) return &relayed->endpoint;
  if (const auto* report = std::get_if<PresenceReport>(&message)) return &report->endpoint;
  const auto* notice = std::get_if<LocationNotice>(&message);
  return notice != nullptr ? &notice->endpoint : nullptr;
}

}  // namespace

Relay::Relay(RandomSource& random, RelayOutput& output, std::optional<GatewayWorkerId> worker,
             std::string zone, RateLimit retransmission_limit)
    : output_(output),
      trunks_(output),
      listener_trunks_(output, PeerRole::kListener),
      locator_(trunks_, listener_trunks_),
      sender_(random.generate_u64(), SIZE_MAX, *this),
      pending_bytes_(kPendingDownlinkLimits),
      retransmission_budget_(retransmission_limit),
      receiver_(kUplinkLimits),
      status_{.sender_instance = sender_.get_instance(),
              .max_deadline = kLatestDeadline,
              .worker = worker.value_or(GatewayWorkerId{sender_.get_instance()}),
              .zone = std::move(zone)} {}

Result<std::uint64_t, SendError> Relay::send_message(MonotonicTime now, const EndpointId& endpoint,
                                                     Bytes&& message, const SendOptions& options) {
  advance_time(now);
  if (message.empty() || message.size() > kMaxMessageSize) return SendError::kInvalidSize;
  const std::size_t size = message.size() + MessageSender::kPendingMessageOverhead;
  EndpointState& state = locator_.get_state(now, endpoint);
  if (state.pending_bytes > kMaxPendingBytesPerEndpoint ||
      !pending_bytes_.try_acquire(state.identity, size)) {
    return SendError::kQueueFull;
  }
  state.pending_bytes += size;
  EndpointLocator::expedite_search(state);
  return sender_.send_message(now, endpoint, std::move(message), options);
}

void Relay::handle_trunk_open(MonotonicTime now, TrunkId trunk_id,
                              std::optional<ProxyId> certified_id, PeerRole role) {
  advance_time(now);
  (role == PeerRole::kProxy ? trunks_ : listener_trunks_).add_trunk(now, trunk_id, certified_id);
}

void Relay::handle_trunk_message(MonotonicTime now, TrunkId trunk_id, ByteView message) {
  advance_time(now);
  ProxyTrunks& trunks = find_trunks(trunk_id);
  const std::optional<ProxyId> proxy_id = trunks.touch_trunk(now, trunk_id);
  const std::optional<TrunkMessage> decoded = decode_trunk_message(message);
  if (!decoded || (!proxy_id && !std::holds_alternative<ProxyStatus>(*decoded))) {
    return trunks.close_trunk(now, trunk_id);
  }
  // Neither role may speak for the other's endpoints.
  const EndpointId* const endpoint = find_endpoint(*decoded);
  if (endpoint != nullptr && &locator_.get_trunks(*endpoint) != &trunks) return;
  if (find_relayed_frame(*decoded) != nullptr)
    return handle_relayed_frame(trunk_id, *proxy_id, *decoded);
  std::visit(
      Overloaded{
          [&](const DetourReport& report) { trunks.set_detours(trunk_id, report.detours); },
          [&](const AdmissionLevel& level) { trunks.set_admission_level(now, trunk_id, level); },
          [&](const DelayProbe& probe) { answer_probe(trunk_id, probe); },
          [&](const Ping& ping) { trunks.answer_ping(now, trunk_id, ping); },
          [&](const DemotionReport& report) { trunks.set_demotions(trunk_id, report.demotions); },
          [&](const ProxyStatus& status) { handle_status(trunk_id, status); },
          [&](const PresenceReport& report) { handle_presence(*proxy_id, report); },
          [&](const LocationNotice& notice) { forward_location(notice); },
          [](const UnknownTrunkMessage& /*ignored*/) {},
          [&](const auto& /*unexpected*/) { trunks.close_trunk(now, trunk_id); }},
      *decoded);
}

void Relay::handle_trunk_close(MonotonicTime now, TrunkId trunk_id) {
  find_trunks(trunk_id).remove_trunk(now, trunk_id);
}

void Relay::prefetch_for_trunk_message(ByteView message) const {
  const TrunkMessage decoded = decode_trunk_message(message).value_or(TrunkMessage());
  const auto* relayed = find_relayed_frame(decoded);
  if (relayed != nullptr) prefetch_endpoint(relayed->endpoint);
}

void Relay::handle_timeout(MonotonicTime now) {
  advance_time(now);
  if (next_maintenance_at_ <= now) {
    next_maintenance_at_ = now + kMaintenanceInterval;
    for (ProxyTrunks* trunks : {&trunks_, &listener_trunks_}) {
      trunks->remove_expired(now);
      trunks->answer_delayed_heartbeats(make_status());
    }
    locator_.remove_unused_states(now);
    given_up_messages_.remove_expired(now);
    if (is_avoided()) avoided_at_ = now;
    if (clock_.is_set()) {
      diversions_.remove_expired(now, clock_.get_time(now));
      receiver_.forget_expired(clock_.get_time(now));
    }
  }
  sender_.handle_timeout(now);
  for (const EndpointId& endpoint : std::exchange(endpoints_without_trunks_, {})) {
    if (locator_.lacks_trunk(now, endpoint)) sender_.fail_unsent_messages(endpoint);
  }
}

MonotonicTime Relay::get_next_deadline() const {
  if (!endpoints_without_trunks_.empty()) return now_;
  return std::min(next_maintenance_at_, sender_.get_next_deadline());
}

void Relay::set_core_reachable(MonotonicTime now, bool is_reachable) {
  if (std::exchange(is_core_reachable_, is_reachable) == is_reachable) return;
  // The copies of older messages stay with the gateway that may have delivered them.
  if (is_reachable && clock_.is_set()) {
    status_.min_deadline =
        std::max(status_.min_deadline, compute_handover_deadline(clock_.get_time(now)));
  }
  broadcast_message(make_status());
}

void Relay::set_revocations(std::shared_ptr<const Revocations> revocations) {
  revocations_ = std::move(revocations);
  for (ProxyTrunks* trunks : {&trunks_, &listener_trunks_}) {
    trunks->set_revocation_digest(revocations_->digest);
  }
}

void Relay::set_core_nodes(std::vector<CoreNodeId> nodes, bool has_unreachable_node) {
  has_unreachable_node_ = has_unreachable_node;
  nodes.resize(std::min(nodes.size(), kMaxReportedCoreNodeCount));
  if (nodes == status_.core_nodes) return;
  status_.core_nodes = std::move(nodes);
  broadcast_message(make_status());
}

void Relay::start_drain(MonotonicTime now) {
  status_.max_deadline =
      clock_.is_set() ? compute_handover_deadline(clock_.get_time(now)) : ClusterTime{};
  broadcast_message(make_status());
}

RelayStatistics Relay::get_statistics() const {
  RelayStatistics statistics = statistics_;
  statistics.trunk_count = trunks_.get_trunk_count();
  statistics.is_avoided = is_avoided();
  statistics.pending_send_count = sender_.get_pending_count();
  statistics.retransmission_count = sender_.get_retransmission_count();
  statistics.second_copy_count = sender_.get_second_copy_count();
  statistics.trunk_overflow_count =
      trunks_.get_overflow_count() + listener_trunks_.get_overflow_count();
  return statistics;
}

PeerRoutes Relay::get_routes(MonotonicTime now, const EndpointId& peer) {
  if (!clock_.is_set()) return {};
  // With a standby, no takeover waits for the first timeout, which can exceed a mobile round trip.
  constexpr Duration kTimeoutWithoutEstimate = 500ms;
  RankedProxies ranked = locator_.rank_proxies(now, peer);
  const RttEstimator rtt = locator_.get_state(now, peer).rtt;
  // A listener acknowledges over TCP, so only its failure or backlog calls for a retransmission.
  if (is_listener_endpoint(peer)) {
    return {.proxies = std::move(ranked.proxies),
            .cluster_time = clock_.get_time(now),
            .min_timeout = kTimeoutWithoutEstimate};
  }
  const bool has_standby = trunks_.has_standby();
  Duration min_timeout = has_standby && !rtt.has_estimate() ? kTimeoutWithoutEstimate : 0ms;
  // An idle phone's own round trip says nothing about the queues of proxies that are all busy.
  if (ranked.last_resort_count == ranked.proxies.size()) {
    min_timeout = std::max(min_timeout, congestion_.get_queue_timeout());
  }
  return {
      .proxies = std::move(ranked.proxies),
      .rtt = rtt,
      .cluster_time = clock_.get_time(now),
      .is_redundant = has_standby && !overload_.is_overloaded() && !congestion_.is_congested(now),
      .silent_count = ranked.last_resort_count,
      .min_timeout = min_timeout};
}

// A proxy drops no fragment of a gateway, so a retransmission is not for its overload.
std::optional<AdmissionLevel> Relay::get_admission_level(MonotonicTime now, const EndpointId& peer,
                                                         ProxyId proxy_id, bool is_forwarded) {
  auto level = locator_.get_trunks(peer).get_admission_level(now, proxy_id, peer);
  if (level && is_forwarded) level->fractions = AdmissionLevel{}.fractions;
  return level;
}

void Relay::send_frame(const EndpointId& peer, ProxyId proxy_id, const Frame& frame) {
  ByteArray<kMaxDownlinkFramesSize> buffer;
  ByteWriter encoded(buffer);
  write_frame(encoded, frame);
  // Only a backlog needs the identity, whose lookup would cost an acknowledgement a cache miss.
  std::optional<IdentityHash> identity;
  ProxyTrunks& trunks = locator_.get_trunks(peer);
  if (has_backlog(trunks.get_health(now_, proxy_id, peer))) {
    identity = locator_.get_state(now_, peer).identity;
  }
  trunks.send_message(proxy_id, peer,
                      RelayedFrame{.endpoint = peer,
                                   .frame = encoded.get_written(),
                                   .needs_live_path = trunks.may_lack_proxy(),
                                   .priority = std::holds_alternative<FragmentFrame>(frame)
                                                   ? transmission_priority_
                                                   : MessagePriority::kNormal},
                      identity);
}

void Relay::handle_route_timeout(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id) {
  locator_.get_state(now, peer).erase_holder(proxy_id);
}

bool Relay::admit_retransmission(MonotonicTime now, const EndpointId& peer,
                                 int previous_timeout_count, bool is_overdue) {
  return retransmission_budget_.try_acquire(now, locator_.get_state(now, peer).identity,
                                            previous_timeout_count, is_overdue);
}

void Relay::handle_transmission(const EndpointId& peer, const Transmission& transmission) {
  transmission_priority_ = transmission.priority;
  if (transmission.kind == TransmissionKind::kFirst) {
    output_.report_transmission(transmission.message_number, transmission.message);
  }
  if (transmission.timeout_count >= kTimeoutsBeforeLossNotice &&
      transmission.timeout_count < kTimeoutsBeforeLossNotice + kMaxLossNoticeCount &&
      transmission.message.size() >= kMinSizeForLossNotice) {
    send_frame(peer, transmission.proxy_id, LossNoticeFrame{});
  }
}

void Relay::handle_late_ack(MonotonicTime now, const EndpointId& peer) {
  congestion_.count_late_acknowledgement(now, locator_.get_state(now, peer).identity);
}

SendOutcome Relay::get_unsent_outcome(const EndpointId& peer) {
  return locator_.get_trunks(peer).get_route_losses(now_, peer).has_missing_trunk
             ? SendOutcome::kNoTrunk
             : SendOutcome::kTimedOut;
}

void Relay::handle_routes_exhausted(MonotonicTime now, const EndpointId& peer) {
  locator_.start_search(now, peer);
  if (locator_.lacks_trunk(now, peer)) endpoints_without_trunks_.insert(peer);
}

void Relay::complete_send(const EndpointId& peer, std::uint64_t message_number, SendOutcome outcome,
                          Bytes message) {
  const std::size_t size = message.size() + MessageSender::kPendingMessageOverhead;
  EndpointState& state = locator_.get_state(now_, peer);
  state.pending_bytes -= size;
  pending_bytes_.release(state.identity, size);
  if (outcome == SendOutcome::kAcknowledged) {
    retransmission_budget_.count_acknowledgement();
    congestion_.count_acknowledgement();
  }
  output_.complete_send(message_number, outcome, std::move(message));
}

// Fencing. After this long a pause, proxies may have sent the queued messages to another gateway.
// The first call counts as a pause too, since the proxies have yet to connect.
void Relay::advance_time(MonotonicTime now) {
  const Duration pause = now - std::exchange(now_, now);
  if (pause > timing::kPauseThreshold) close_all_trunks();
  // By now they all have, and the remaining copies of those messages must follow.
  if (pause > timing::kTrunkSilenceTimeout && clock_.is_set()) {
    status_.min_deadline = compute_join_deadline(clock_.get_time(now));
  }
}

void Relay::close_all_trunks() {
  trunks_.close_all_trunks(now_);
  listener_trunks_.close_all_trunks(now_);
}

void Relay::broadcast_message(const TrunkMessage& message) {
  trunks_.broadcast_message(message);
  listener_trunks_.broadcast_message(message);
}

GatewayStatus Relay::make_status() const {
  GatewayStatus status = status_;
  status.proxy_zone_count = trunks_.get_reported_zone_count(now_);
  if (stepped_back_at_) status.time_since_step_back = now_ - *stepped_back_at_;
  if (!is_core_reachable_) {
    status.min_deadline = kLatestDeadline;
    status.max_deadline = {};
  }
  return status;
}

void Relay::publish_overload(MonotonicTime now, const OverloadController& controller) {
  overload_ = controller;
  const AdmissionLevel& level = controller.get_level();
  if (level_publisher_.try_publish(now, level)) {
    trunks_.broadcast_message(level);
    listener_trunks_.broadcast_message(level);
  }
}

void Relay::answer_probe(TrunkId trunk_id, const DelayProbe& probe) {
  find_trunks(trunk_id).send_reply(
      trunk_id, DelayProbe{.fragment_count = probe.fragment_count,
                           .is_input_delayed = overload_.get_level().queue_delay > 0s,
                           .queue_timeout = overload_.get_max_delay()});
}

void Relay::handle_status(TrunkId trunk_id, const ProxyStatus& status) {
  if (listener_trunks_.has_trunk(trunk_id)) return handle_listener_status(trunk_id, status);
  if (!trunks_.identify_trunk(now_, trunk_id, status)) return trunks_.close_trunk(now_, trunk_id);
  diversions_.record_fences(status);
  if (!clock_.is_set()) status_.min_deadline = compute_join_deadline(status.cluster_time);
  const ClusterTime previous_time = clock_.is_set() ? clock_.get_time(now_) : ClusterTime{};
  clock_.add_sample(now_, static_cast<std::uint64_t>(status.proxy_id), status.cluster_time);
  if (clock_.get_time(now_) >= previous_time) return trunks_.send_status(trunk_id, make_status());

  // The cluster time has been corrected. A copy of a forgotten message can be in a trunk, or in a
  // withheld datagram, which the proxies' new epochs invalidate.
  stepped_back_at_ = now_;
  close_all_trunks();
  status_.min_deadline = compute_join_deadline(clock_.get_time(now_));
  receiver_.handle_clock_correction(clock_.get_time(now_));
}

// A listener follows the gateways' cluster time, so it is no source of that time.
void Relay::handle_listener_status(TrunkId trunk_id, const ProxyStatus& status) {
  if (!clock_.is_set() || !listener_trunks_.identify_trunk(now_, trunk_id, status)) {
    return listener_trunks_.close_trunk(now_, trunk_id);
  }
  listener_trunks_.send_reply(trunk_id,
                              GatewayTime{status_.worker.process_id, clock_.get_time(now_)});
  listener_trunks_.send_status(trunk_id, make_status());
}

void Relay::forward_location(const LocationNotice& notice) {
  if (!is_listener_endpoint(notice.endpoint)) return;
  for (const ProxyId directory : listener_trunks_.rank_proxies(notice.endpoint, 1)) {
    listener_trunks_.send_message(notice.recipient.value_or(directory), notice.endpoint, notice,
                                  find_identity(notice.endpoint));
  }
}

void Relay::handle_relayed_frame(TrunkId trunk_id, ProxyId proxy_id, const TrunkMessage& message) {
  const RelayedFrame& relayed = *find_relayed_frame(message);
  ByteReader reader(relayed.frame);
  const FrameList frames = read_frames(reader);
  if (!reader.is_valid()) {
    ++statistics_.rejected_fragment_count;
    return;
  }
  learn_identity(relayed.endpoint, relayed.identity);
  if (is_revoked(relayed)) {
    locator_.get_state(now_, relayed.endpoint).erase_holder(proxy_id);
  } else {
    locator_.confirm_holder(now_, relayed.endpoint, proxy_id);
  }
  if (const auto* fragment = find_frame<FragmentFrame>(frames)) {
    if (!try_return_fragment(trunk_id, message, *fragment))
      handle_fragment(proxy_id, message, *fragment);
  } else if (const auto* ack = find_frame<AckFrame>(frames)) {
    const std::optional<Duration> rtt = sender_.handle_ack(now_, relayed.endpoint, proxy_id, *ack);
    if (!rtt) return;
    locator_.get_state(now_, relayed.endpoint).rtt.add_sample(*rtt);
    if (!is_listener_endpoint(relayed.endpoint)) congestion_.add_round_trip_time(*rtt);
  } else if (relayed.frame.empty() && relayed.phone_address && !is_revoked(relayed)) {
    // What is pending has gone to a previous address, or to none.
    sender_.retry_route(now_, relayed.endpoint, proxy_id);
    output_.report_path({relayed.endpoint, relayed.flow_created_at, *relayed.phone_address});
  }
}

void Relay::handle_presence(ProxyId proxy_id, PresenceReport report) {
  const EndpointId& endpoint = report.endpoint;
  if (report.query_number != 0 && is_revoked(report)) report.is_present = false;
  learn_identity(endpoint, report.identity);
  if (report.query_number >= kFirstCellQueryNumber) {
    if (report.is_present) locator_.confirm_holder(now_, endpoint, proxy_id);
    return output_.report_presence(report.query_number, report.is_present);
  }
  if (report.is_present && report.query_number == 0) {
    if (locator_.record_suspect(now_, endpoint, proxy_id)) {
      output_.report_search(sender_.get_last_pending_number(endpoint));
    }
    return sender_.skip_route(now_, endpoint, proxy_id);
  }
  const bool was_candidate =
      report.is_present &&
      absl::c_linear_search(locator_.rank_proxies(now_, endpoint).proxies, proxy_id);
  const SearchResult result = locator_.handle_report(now_, proxy_id, report);
  if (result == SearchResult::kNoFlow) {
    sender_.abandon_messages(endpoint);
  } else if (result == SearchResult::kNoTrunk) {
    sender_.fail_unsent_messages(endpoint);
  } else if (report.is_present) {
    if (!was_candidate) sender_.retry_route(now_, endpoint, proxy_id);
  } else if (report.query_number == 0) {
    sender_.count_discarded_copy(endpoint, report.discarded_message_number);
    sender_.skip_route(now_, endpoint, proxy_id);
    if (locator_.rank_proxies(now_, endpoint).proxies.empty()) {
      locator_.start_search(now_, endpoint);
      output_.report_search(report.discarded_message_number);
    }
  }
}

void Relay::learn_identity(const EndpointId& endpoint, std::string_view identity) {
  if (identity.empty()) return;
  EndpointState& state = locator_.get_state(now_, endpoint);
  if (std::exchange(state.has_identity, true)) return;
  const IdentityHash provisional_identity = std::exchange(state.identity, hash_identity(identity));
  pending_bytes_.transfer_usage(provisional_identity, state.identity);
}

}  // namespace sigedge::gateway
