#include "gateway/relay.h"

#include <absl/algorithm/container.h>

#include "base/overloaded.h"
#include "protocol/limits.h"

namespace sigedge::gateway {
namespace {

constexpr std::size_t kMaxPendingDownlinkBytes = std::size_t{1} << 30;
// One unreachable PBX at 500 messages/s fills this, but not the limit above.
constexpr std::size_t kMaxPendingBytesPerEndpoint = std::size_t{8} << 20;
constexpr ReceiverLimits kUplinkLimits{.max_message_count = 8'000'000,
                                       .max_reassembly_bytes = std::size_t{512} << 20,
                                       .max_reassembly_bytes_per_peer = std::size_t{2} << 20};

// The latest time that the wire format can carry.
constexpr ClusterTime kLatestDeadline{Duration((std::int64_t{1} << 62) - 1)};

constexpr Duration kMaintenanceInterval = 100ms;
// How long every proxy may need to learn that a gateway has joined, or that it is draining.
constexpr Duration kJoinPropagationTime = 3s;
constexpr Duration kDrainPropagationTime = 500ms;

}  // namespace

Relay::Relay(RandomSource& random, RelayOutput& output, std::optional<GatewayWorkerId> worker)
    : output_(output),
      trunks_(output),
      locator_(trunks_),
      sender_(random.generate_u64(), kMaxPendingDownlinkBytes, *this),
      receiver_(kUplinkLimits),
      status_{.sender_instance = sender_.get_instance(),
              .max_deadline = kLatestDeadline,
              .worker = worker.value_or(GatewayWorkerId{sender_.get_instance()})} {}

Result<std::uint64_t, SendError> Relay::send_message(MonotonicTime now, const EndpointId& endpoint,
                                                     Bytes&& message) {
  const std::size_t size = message.size();
  if (locator_.get_state(now, endpoint).pending_bytes > kMaxPendingBytesPerEndpoint) {
    return SendError::kQueueFull;
  }
  auto message_number = sender_.send_message(now, endpoint, std::move(message));
  if (message_number) locator_.get_state(now, endpoint).pending_bytes += size;
  return message_number;
}

void Relay::confirm_delivery(MonotonicTime /*now*/, const MessageKey& key) {
  if (const std::optional<ProxyId> proxy_id = receiver_.confirm_delivery(key)) {
    send_frame(key.peer, *proxy_id, AckFrame{key.id});
  }
}

void Relay::handle_trunk_open(MonotonicTime now, TrunkId trunk_id) {
  advance_time(now);
  trunks_.add_trunk(now, trunk_id);
}

void Relay::handle_trunk_message(MonotonicTime now, TrunkId trunk_id, ByteView message) {
  advance_time(now);
  const std::optional<ProxyId> proxy_id = trunks_.touch_trunk(now, trunk_id);
  const std::optional<TrunkMessage> decoded = decode_trunk_message(message);
  if (!decoded || (!proxy_id && !std::holds_alternative<ProxyStatus>(*decoded))) {
    return trunks_.close_trunk(now, trunk_id);
  }
  std::visit(
      Overloaded{[&](const RelayedFrame& relayed) { handle_relayed_frame(*proxy_id, relayed); },
                 [&](const ProxyStatus& status) { handle_status(trunk_id, status); },
                 [&](const PresenceReport& report) { handle_presence(*proxy_id, report); },
                 [&](const auto& /*unexpected*/) { trunks_.close_trunk(now, trunk_id); }},
      *decoded);
}

void Relay::handle_trunk_close(MonotonicTime now, TrunkId trunk_id) {
  trunks_.remove_trunk(now, trunk_id);
}

void Relay::prefetch_for_trunk_message(ByteView message) const {
  const TrunkMessage decoded = decode_trunk_message(message).value_or(TrunkMessage());
  const auto* relayed = std::get_if<RelayedFrame>(&decoded);
  if (relayed == nullptr) return;
  prefetch_endpoint(relayed->endpoint);
  ByteReader reader(relayed->frame);
  const FrameList frames = read_frames(reader);
  if (const auto* fragment = find_frame<FragmentFrame>(frames)) {
    prefetch_delivery({relayed->endpoint, fragment->message_id, fragment->deadline});
  }
}

void Relay::handle_timeout(MonotonicTime now) {
  advance_time(now);
  if (next_maintenance_at_ <= now) {
    next_maintenance_at_ = now + kMaintenanceInterval;
    trunks_.close_silent_trunks(now, kTrunkSilenceTimeout);
    trunks_.answer_delayed_heartbeats(make_status());
    locator_.remove_unused_states(now);
    if (clock_.is_set()) receiver_.forget_expired(clock_.get_time(now));
  }
  sender_.handle_timeout(now);
}

MonotonicTime Relay::get_next_deadline() const {
  return std::min(next_maintenance_at_, sender_.get_next_deadline());
}

void Relay::set_core_reachable(MonotonicTime /*now*/, bool is_reachable) {
  if (std::exchange(is_core_reachable_, is_reachable) != is_reachable) {
    trunks_.broadcast_message(make_status());
  }
}

void Relay::start_drain(MonotonicTime now) {
  status_.max_deadline =
      clock_.is_set() ? clock_.get_time(now) + kDrainPropagationTime + kSendTimeout : ClusterTime{};
  trunks_.broadcast_message(make_status());
}

RelayStatistics Relay::get_statistics() const {
  RelayStatistics statistics = statistics_;
  statistics.trunk_count = trunks_.get_trunk_count();
  statistics.pending_send_count = sender_.get_pending_count();
  statistics.retransmission_count = sender_.get_retransmission_count();
  statistics.trunk_overflow_count = trunks_.get_overflow_count();
  return statistics;
}

PeerRoutes Relay::get_routes(MonotonicTime now, const EndpointId& peer) {
  if (!clock_.is_set()) return {};
  return {locator_.rank_proxies(now, peer), locator_.get_state(now, peer).rtt,
          clock_.get_time(now)};
}

void Relay::send_frame(const EndpointId& peer, ProxyId proxy_id, const Frame& frame) {
  ByteArray<kMaxDownlinkFramesSize> buffer;
  ByteWriter encoded(buffer);
  write_frame(encoded, frame);
  trunks_.send_message(proxy_id, peer,
                       RelayedFrame{.endpoint = peer, .frame = encoded.get_written()});
}

void Relay::handle_route_timeout(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id) {
  locator_.get_state(now, peer).erase_holder(proxy_id);
  trunks_.report_timeout(now, proxy_id, peer);
}

bool Relay::admit_retransmission(MonotonicTime now, int previous_timeout_count) {
  return retransmission_budget_.try_acquire(now, previous_timeout_count);
}

void Relay::handle_routes_exhausted(MonotonicTime now, const EndpointId& peer) {
  locator_.start_search(now, peer);
}

void Relay::complete_send(const EndpointId& peer, std::uint64_t message_number, SendOutcome outcome,
                          Bytes message) {
  locator_.get_state(now_, peer).pending_bytes -= message.size();
  if (outcome == SendOutcome::kAcknowledged) retransmission_budget_.count_acknowledgement();
  output_.complete_send(message_number, outcome, std::move(message));
}

// Fencing. After this long a pause, proxies may have sent the queued messages to another gateway.
void Relay::advance_time(MonotonicTime now) {
  if (now - now_ > kTrunkSilenceTimeout - kTrunkHeartbeatInterval) {
    trunks_.close_silent_trunks(now, Duration::zero());
  }
  now_ = now;
}

GatewayStatus Relay::make_status() const {
  if (is_core_reachable_) return status_;
  return {.sender_instance = status_.sender_instance,
          .min_deadline = kLatestDeadline,
          .max_deadline = {},
          .worker = status_.worker};
}

void Relay::handle_status(TrunkId trunk_id, const ProxyStatus& status) {
  if (!trunks_.identify_trunk(now_, trunk_id, status)) return trunks_.close_trunk(now_, trunk_id);
  if (!clock_.is_set()) {
    status_.min_deadline = status.cluster_time + kJoinPropagationTime + kSendTimeout;
  }
  clock_.add_sample(now_, static_cast<std::uint64_t>(status.proxy_id), status.cluster_time);
  output_.encode_and_send(trunk_id, make_status());
}

void Relay::handle_relayed_frame(ProxyId proxy_id, const RelayedFrame& relayed) {
  ByteReader reader(relayed.frame);
  const FrameList frames = read_frames(reader);
  if (!reader.is_valid()) {
    ++statistics_.rejected_fragment_count;
    return;
  }
  locator_.confirm_holder(now_, relayed.endpoint, proxy_id);
  if (const auto* fragment = find_frame<FragmentFrame>(frames)) {
    handle_fragment(proxy_id, relayed, *fragment);
  } else if (const auto* ack = find_frame<AckFrame>(frames)) {
    const std::optional<Duration> rtt = sender_.handle_ack(now_, relayed.endpoint, proxy_id, *ack);
    if (rtt) locator_.get_state(now_, relayed.endpoint).rtt.add_sample(*rtt);
  }
}

void Relay::handle_fragment(ProxyId proxy_id, const RelayedFrame& relayed,
                            const FragmentFrame& fragment) {
  const FragmentResult result =
      receiver_.receive_fragment(clock_.get_time(now_), relayed.endpoint, proxy_id, fragment);
  if (result.ack) send_frame(relayed.endpoint, proxy_id, *result.ack);
  switch (result.status) {
    case FragmentResult::Status::kComplete:
      output_.deliver_message({{relayed.endpoint, fragment.message_id, fragment.deadline},
                               relayed.identity,
                               result.get_message()});
      break;
    case FragmentResult::Status::kDuplicate:
      ++statistics_.duplicate_fragment_count;
      break;
    case FragmentResult::Status::kRejected:
      ++statistics_.rejected_fragment_count;
      break;
    case FragmentResult::Status::kIncomplete:
      break;
  }
}

void Relay::handle_presence(ProxyId proxy_id, const PresenceReport& report) {
  const EndpointId& endpoint = report.endpoint;
  if (report.is_present && report.query_number == 0) {
    return sender_.skip_route(now_, endpoint, proxy_id);
  }
  const bool was_candidate =
      report.is_present && absl::c_linear_search(locator_.rank_proxies(now_, endpoint), proxy_id);
  if (locator_.handle_report(now_, proxy_id, report)) {
    sender_.abandon_messages(endpoint);
  } else if (report.is_present) {
    if (!was_candidate) sender_.retry_route(now_, endpoint, proxy_id);
  } else if (report.query_number == 0) {
    sender_.skip_route(now_, endpoint, proxy_id);
    if (locator_.rank_proxies(now_, endpoint).empty()) locator_.start_search(now_, endpoint);
  }
}

}  // namespace sigedge::gateway
