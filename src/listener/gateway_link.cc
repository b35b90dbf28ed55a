#include "listener/gateway_link.h"

#include "base/overloaded.h"
#include "protocol/limits.h"

namespace sigedge::listener {
namespace {

constexpr std::size_t kMaxPendingUplinkBytes = std::size_t{1} << 30;
constexpr ReceiverLimits kDownlinkLimits{.max_message_count = 4'000'000,
                                         .max_reassembly_bytes = std::size_t{256} << 20,
                                         .max_reassembly_bytes_per_peer = std::size_t{8} << 20};
// A trunk loses nothing, so only a gateway's failure or backlog delays an acknowledgement.
constexpr Duration kRetransmissionTimeout = 500ms;
// Each REGISTER renews an entry, and a missing one only costs a search.
constexpr Duration kDirectoryEntryLifetime = 1h;
constexpr std::size_t kMaxDirectorySize = 2'000'000;

}  // namespace

GatewayLink::GatewayLink(LinkOptions options, RandomSource& random, TrunkOutput& output,
                         EndpointHost& host)
    : options_(std::move(options)),
      host_(host),
      trunks_(output,
              [this](const proxy::FragmentOutcome& outcome) {
                if (!outcome.refusal) return;
                refusals_.emplace_back(EndpointId{outcome.flow_id.bytes},
                                       outcome.refusal->message_number);
              }),
      sender_(random.generate_u64(), kMaxPendingUplinkBytes, *this),
      receiver_(kDownlinkLimits),
      directory_(kDirectoryEntryLifetime) {}

void GatewayLink::set_view(LinkView view) {
  view_ = std::move(view);
  trunks_.set_expected_count(view_.gateway_worker_count);
}

void GatewayLink::handle_trunk_open(MonotonicTime now, TrunkId trunk_id) {
  advance_time(now);
  trunks_.add_trunk(now, trunk_id, make_status());
}

void GatewayLink::handle_trunk_message(MonotonicTime now, TrunkId trunk_id, ByteView message) {
  advance_time(now);
  const std::optional<TrunkMessage> decoded = trunks_.receive_message(now, trunk_id, message);
  if (!decoded) return;
  std::visit(
      Overloaded{[&](const RelayedFrame& relayed) { handle_downlink_frame(trunk_id, relayed); },
                 [&](const GatewayTime& time) {
                   clock_.add_sample(now, time.process_id, time.cluster_time);
                 },
                 [&](const PresenceQuery& query) { answer_query(trunk_id, query); },
                 [&](const LocationNotice& notice) { handle_location(trunk_id, notice); },
                 [](const auto& /*not_for_listeners*/) {}},
      *decoded);
}

void GatewayLink::handle_tick(MonotonicTime now) {
  advance_time(now);
  trunks_.handle_tick(now, make_status());
  sender_.handle_timeout(now);
  directory_.remove_expired(now);
  if (clock_.is_set()) receiver_.forget_expired(clock_.get_time(now));
}

std::optional<std::uint64_t> GatewayLink::send_message(MonotonicTime now,
                                                       const EndpointId& endpoint, Bytes message,
                                                       const SendOptions& options) {
  advance_time(now);
  const auto message_number = sender_.send_message(now, endpoint, std::move(message), options);
  return message_number ? std::optional(*message_number) : std::nullopt;
}

std::optional<GatewayLink::SendCompletion> GatewayLink::take_completion() {
  for (const auto& [endpoint, message_number] : std::exchange(refusals_, {})) {
    sender_.handle_refusal(now_, endpoint, message_number);
  }
  if (completions_.empty()) return std::nullopt;
  const SendCompletion completion = completions_.front();
  completions_.pop_front();
  return completion;
}

void GatewayLink::announce_endpoint(const EndpointId& endpoint) {
  const GatewayId gateway_id = trunks_.make_offer(endpoint).gateway_ids.front();
  if (const auto trunk_id = trunks_.find_gateway_trunk(endpoint, gateway_id)) {
    trunks_.send_message(*trunk_id, LocationNotice{endpoint, options_.worker_id,
                                                   *host_.find_attachment_time(endpoint)});
  }
}

std::optional<ClusterTime> GatewayLink::get_cluster_time(MonotonicTime now) const {
  return clock_.is_set() ? std::optional(clock_.get_time(now)) : std::nullopt;
}

PeerRoutes GatewayLink::get_routes(MonotonicTime now, const EndpointId& peer) {
  if (!is_serving()) return {};
  return {.proxies = {options_.worker_id},
          .cluster_time = clock_.get_time(now),
          .min_timeout = kRetransmissionTimeout,
          .gateway_id = trunks_.make_offer(peer).gateway_ids.front()};
}

// There is one copy, so another gateway may deliver it once the named one is lost (I13).
void GatewayLink::handle_transmission(const EndpointId& /*peer*/,
                                      const Transmission& transmission) {
  gateway_name_ = {.gateway_id = transmission.gateway_id.value_or(GatewayId{}),
                   .diversion_quorum = 1,
                   .is_retransmission = transmission.kind != TransmissionKind::kFirst,
                   .priority = transmission.priority};
}

void GatewayLink::send_frame(const EndpointId& peer, ProxyId /*proxy_id*/, const Frame& frame) {
  ByteArray<kMaxDownlinkFramesSize> buffer;
  trunks_.relay_fragment(now_, FlowId{peer.bytes}, make_uplink_frame(peer, frame, buffer),
                         std::get<FragmentFrame>(frame), &gateway_name_);
}

void GatewayLink::complete_send(const EndpointId& peer, std::uint64_t message_number,
                                SendOutcome outcome, Bytes /*message*/) {
  completions_.push_back({peer, message_number, outcome, acknowledged_node_});
}

// Fencing. After this long a pause, gateways may have given up what waits in the trunks.
void GatewayLink::advance_time(MonotonicTime now) {
  if (now - std::exchange(now_, now) > timing::kPauseThreshold) trunks_.close_all_trunks();
}

ProxyStatus GatewayLink::make_status() const {
  ProxyStatus status{.proxy_id = options_.worker_id,
                     .worker_count = 1,
                     .cluster_time = get_cluster_time(now_).value_or(ClusterTime{}),
                     .zone = options_.zone};
  status.cluster = {.proxy_count = static_cast<std::uint32_t>(view_.listener_worker_count),
                    .active_route_count = 1,
                    .keepalive_interval = timing::kSendTimeout};
  status.revocation_digest = view_.revocations->digest;
  return status;
}

void GatewayLink::handle_downlink_frame(TrunkId trunk_id, const RelayedFrame& relayed) {
  const EndpointId& endpoint = relayed.endpoint;
  ByteReader reader(relayed.frame);
  const FrameList frames = read_frames(reader);
  if (!reader.is_valid()) return;
  if (const auto* ack = find_frame<AckFrame>(frames)) {
    acknowledged_node_ = ack->core_node;
    sender_.handle_ack(now_, endpoint, options_.worker_id, *ack);
    acknowledged_node_ = {};
    return;
  }
  const auto* fragment = find_frame<FragmentFrame>(frames);
  if (fragment == nullptr || !clock_.is_set()) return;
  if (host_.find_attachment_time(endpoint)) return receive_fragment(trunk_id, endpoint, *fragment);
  PresenceReport report = make_absence_report(relayed);
  if (const Location* location = directory_.find_value(endpoint)) report.holder = location->holder;
  trunks_.send_message(trunk_id, report);
}

void GatewayLink::receive_fragment(TrunkId trunk_id, const EndpointId& endpoint,
                                   const FragmentFrame& fragment) {
  FragmentResult result =
      receiver_.receive_fragment(clock_.get_time(now_), endpoint, options_.worker_id, fragment,
                                 host_.find_sender(endpoint)->identity);
  if (result.status == FragmentResult::Status::kComplete) {
    const MessageKey key{endpoint, fragment.message_id, fragment.deadline};
    if (!host_.deliver_message(endpoint, result.get_message()))
      return receiver_.cancel_delivery(key);
    receiver_.confirm_delivery(key);
    result.ack = AckFrame{fragment.message_id};
  }
  ByteArray<kMaxDownlinkFramesSize> buffer;
  if (result.ack) trunks_.send_message(trunk_id, make_uplink_frame(endpoint, *result.ack, buffer));
}

void GatewayLink::answer_query(TrunkId trunk_id, const PresenceQuery& query) {
  PresenceReport report{query.endpoint, query.query_number};
  if (host_.find_attachment_time(query.endpoint)) {
    const SenderInfo& sender = *host_.find_sender(query.endpoint);
    report.is_present = true;
    report.identity = sender.identity;
    report.flow_created_at = sender.authenticated_at;
    report.certificate_tag = sender.certificate_tag;
    // The gateway searches because the directory has no entry.
    announce_endpoint(query.endpoint);
  } else if (const auto attached_at = host_.find_standby_time(query.endpoint)) {
    report.holder = options_.worker_id;
    report.flow_created_at = attached_at;
  }
  trunks_.send_message(trunk_id, report);
}

// The latest connection of an endpoint wins, because an earlier one may be dead without a sign.
void GatewayLink::handle_location(TrunkId trunk_id, const LocationNotice& notice) {
  const EndpointId& endpoint = notice.endpoint;
  const std::optional<ClusterTime> attached_at = host_.find_attachment_time(endpoint);
  if (notice.holder != options_.worker_id && attached_at && *attached_at < notice.attached_at) {
    host_.detach_endpoint(endpoint);
  }
  if (notice.recipient == notice.holder && !attached_at && host_.find_standby_time(endpoint)) {
    host_.promote_standby(endpoint);
  }
  if (notice.recipient) return;

  Location latest{notice.holder, notice.attached_at};
  if (const Location* stored = directory_.find_value(endpoint)) {
    Location previous = *stored;
    if (previous.attached_at > latest.attached_at) std::swap(previous, latest);
    if (previous.holder != latest.holder) {
      trunks_.send_message(
          trunk_id, LocationNotice{endpoint, latest.holder, latest.attached_at, previous.holder});
    }
  } else if (directory_.get_size() >= kMaxDirectorySize) {
    return;
  }
  directory_.set_value(endpoint, latest);
}

RelayedFrame GatewayLink::make_uplink_frame(const EndpointId& endpoint, const Frame& frame,
                                            MutableByteView buffer) const {
  ByteWriter encoded(buffer);
  write_frame(encoded, frame);
  const SenderInfo& sender = *host_.find_sender(endpoint);
  return {.endpoint = endpoint,
          .identity = sender.identity,
          .frame = encoded.get_written(),
          .flow_created_at = sender.authenticated_at,
          .phone_address = sender.address,
          .certificate_tag = sender.certificate_tag};
}

}  // namespace sigedge::listener
