#include "client/client.h"

#include "base/prefetch.h"
#include "client/flow.h"

namespace sigedge::client {
namespace {

// A phone has one peer: whichever gateway answers.
constexpr EndpointId kGatewayPeer{};

constexpr std::size_t kMaxPendingSendBytes = std::size_t{16} << 20;
constexpr ReceiverLimits kReceiverLimits{.max_message_count = 100'000,
                                         .max_reassembly_bytes = std::size_t{16} << 20,
                                         .max_reassembly_bytes_per_peer = std::size_t{16} << 20,
                                         .max_sender_count = 1024};

constexpr Duration kPreviousFlowLifetime = 5s;
constexpr Duration kMinHandshakeDelay = 100ms;
constexpr Duration kMaxHandshakeBackoff = 20s;
// The verdict is not authenticated, so a forged hint must not disable the phone for long.
constexpr Duration kMaxRetryHint = 60s;
// Allows three keepalives on each route of a silent flow, and a slow read of its record.
constexpr Duration kSilentFlowRetryTime = 4s;

}  // namespace

Client::Client(const ClientOptions& options, RandomSource& random, ClientOutput& output)
    : options_(options),
      random_(random),
      output_(output),
      handshake_address_number_(random.generate_u64()),
      sender_(random.generate_u64(), kMaxPendingSendBytes, *this),
      receiver_(kReceiverLimits) {
  SIGEDGE_CHECK(!options.proxy_addresses.empty());
}

Client::~Client() = default;

Result<std::uint64_t, SendError> Client::send_message(MonotonicTime now, Bytes message) {
  return sender_.send_message(now, kGatewayPeer, std::move(message));
}

std::optional<DropReason> Client::handle_datagram(MonotonicTime now, ByteView datagram,
                                                  ArrivalPath path) {
  const std::optional<DatagramHeader> header = decode_datagram_header(datagram);
  if (!header || header->direction != Direction::kDownlink) return DropReason::kMalformed;

  for (Flow* flow : {current_flow_.get(), next_flow_.get(), previous_flow_.get()}) {
    if (flow == nullptr || flow->get_id() != header->flow_id) continue;
    PlaintextBuffer buffer;
    const auto received = flow->receive_datagram(now, *header, datagram, path, buffer);
    if (!received) return received.error();
    handle_frames(now, *flow, *received);
    if (flow == next_flow_.get() && flow->is_connected()) promote_next_flow(now);
    return std::nullopt;
  }
  return DropReason::kInvalidFlowId;
}

void Client::handle_handshake_success(MonotonicTime now, const FlowGrant& grant,
                                      const SecretKey& secret) {
  handshake_failure_count_ = 0;
  handshake_allowed_at_ = now + kMinHandshakeDelay;
  const std::vector<SocketAddress>& addresses = options_.proxy_addresses;
  next_flow_ = std::make_unique<Flow>(
      now, grant, secret, options_, random_, output_,
      get_ip_version(addresses[(handshake_address_number_ - 1) % addresses.size()]));
  if (current_flow_) next_flow_->inherit_state(*current_flow_);
  if (!current_flow_) promote_next_flow(now);
}

void Client::handle_handshake_failure(MonotonicTime now, std::optional<Duration> retry_after) {
  // Backs off only after every configured address, or 3 of many, has failed.
  const std::size_t backoff_count =
      ++handshake_failure_count_ / std::min<std::size_t>(options_.proxy_addresses.size(), 3);
  const Duration backoff = std::min(
      kMinHandshakeDelay * (1 << std::min<std::size_t>(backoff_count, 8)), kMaxHandshakeBackoff);
  const Duration delay =
      retry_after ? std::clamp(*retry_after, kMinHandshakeDelay, kMaxRetryHint) : backoff;
  handshake_allowed_at_ = now + random_.generate_duration(delay, delay * 3 / 2);

  if (!retry_after) admitted_at_ = {};
  const Flow* flow = get_newest_flow();
  if (flow != nullptr && flow->get_silence_deadline() <= admitted_at_) retry_silent_flow(now);
}

void Client::handle_admission(MonotonicTime now) {
  admitted_at_ = now;
  handshake_allowed_at_ = now;
  retry_silent_flow(now);
  --handshake_address_number_;  // The handshake goes to the proxy that would admit it.
}

void Client::handle_network_change(MonotonicTime now) {
  // Failures on the previous network do not delay the next handshake.
  reset_handshake_backoff(now);
  for (Flow* flow : {current_flow_.get(), next_flow_.get()}) {
    if (flow != nullptr) flow->handle_network_change(now);
  }
}

void Client::renew_flow(MonotonicTime now) {
  reset_handshake_backoff(now);
  if (Flow* flow = get_newest_flow()) flow->request_renewal();
}

void Client::handle_timeout(MonotonicTime now) {
  if (previous_flow_deadline_ <= now) {
    previous_flow_->close_routes();
    previous_flow_.reset();
    previous_flow_deadline_ = kNoDeadline;
  }
  for (std::unique_ptr<Flow>* flow : {&current_flow_, &next_flow_}) {
    if (*flow && (*flow)->is_expired(now)) flow->reset();
    if (*flow) (*flow)->handle_timeout(now);
  }
  if (!current_flow_ && next_flow_) promote_next_flow(now);
  if (get_handshake_deadline() <= now) start_handshake(now);

  sender_.handle_timeout(now);
  if (current_flow_) receiver_.forget_expired(current_flow_->get_cluster_time(now));
}

MonotonicTime Client::get_next_deadline() const {
  MonotonicTime deadline =
      std::min({sender_.get_next_deadline(), get_handshake_deadline(), previous_flow_deadline_});
  for (const Flow* flow : {current_flow_.get(), next_flow_.get()}) {
    if (flow != nullptr) deadline = std::min(deadline, flow->get_next_deadline());
  }
  return deadline;
}

void Client::close_flow() {
  for (Flow* flow : {current_flow_.get(), next_flow_.get(), previous_flow_.get()}) {
    if (flow != nullptr) flow->close_routes();
  }
}

void Client::erase_keys() {
  for (std::unique_ptr<Flow>* flow : {&current_flow_, &next_flow_, &previous_flow_}) flow->reset();
}

void Client::prefetch_flow() const {
  if (current_flow_) prefetch_memory(current_flow_.get(), sizeof(Flow));
}

void Client::prefetch_routes() const {
  if (!current_flow_) return;
  for (const Route& route : current_flow_->get_route_table())
    prefetch_memory(&route, sizeof(Route));
}

ClientStatus Client::get_status() const {
  return current_flow_ ? current_flow_->get_status() : ClientStatus{};
}

const RouteTable* Client::find_route_table() const {
  return current_flow_ ? &current_flow_->get_route_table() : nullptr;
}

PeerRoutes Client::get_routes(MonotonicTime now, const EndpointId& /*peer*/) {
  transmission_time_ = now;
  return current_flow_ ? current_flow_->get_routes(now) : PeerRoutes{};
}

void Client::send_frame(const EndpointId& /*peer*/, ProxyId proxy_id, const Frame& frame) {
  if (!current_flow_) return;
  current_flow_->send_frame(proxy_id, frame);
  current_flow_->expect_ack(transmission_time_, proxy_id);
}

void Client::handle_route_timeout(MonotonicTime now, const EndpointId& /*peer*/, ProxyId proxy_id) {
  if (current_flow_) current_flow_->suspect_route(now, proxy_id);
}

void Client::handle_routes_exhausted(MonotonicTime now, const EndpointId& /*peer*/) {
  if (!current_flow_) return;
  current_flow_->discover_route(now);
  current_flow_->suspect_mtu(now);
}

void Client::complete_send(const EndpointId& /*peer*/, std::uint64_t message_number,
                           SendOutcome outcome, Bytes /*message*/) {
  output_.complete_send(message_number, outcome);
}

void Client::handle_frames(MonotonicTime now, Flow& flow, const ReceivedFrames& received) {
  const ProxyId proxy_id = received.proxy_id;
  if (received.has_changed_epoch || received.has_recovered) {
    sender_.retry_route(now, kGatewayPeer, proxy_id);
  }
  for (const Frame& frame : received.frames) {
    if (const auto* fragment = std::get_if<FragmentFrame>(&frame)) {
      handle_fragment(now, flow, proxy_id, *fragment);
    } else if (const auto* ack = std::get_if<AckFrame>(&frame)) {
      const std::optional<Duration> rtt = sender_.handle_ack(now, kGatewayPeer, proxy_id, *ack);
      if (rtt) flow.add_rtt_sample(proxy_id, *rtt);
    } else if (std::holds_alternative<UnavailableFrame>(frame)) {
      sender_.skip_route(now, kGatewayPeer, proxy_id);
    }
  }
}

void Client::handle_fragment(MonotonicTime now, Flow& flow, ProxyId proxy_id,
                             const FragmentFrame& fragment) {
  const ClusterTime cluster_time = flow.get_cluster_time(now);
  receiver_.forget_expired(cluster_time);
  FragmentResult result =
      receiver_.receive_fragment(cluster_time, kGatewayPeer, proxy_id, fragment);
  if (result.status == FragmentResult::Status::kComplete) {
    output_.deliver_message(result.get_message());
    receiver_.confirm_delivery({kGatewayPeer, fragment.message_id, fragment.deadline});
    result.ack = AckFrame{fragment.message_id};
  }
  if (result.ack) flow.send_frame(proxy_id, *result.ack);
}

void Client::promote_next_flow(MonotonicTime now) {
  const bool was_connected = current_flow_ && current_flow_->is_connected();
  if (previous_flow_) previous_flow_->close_routes();
  previous_flow_ = std::exchange(current_flow_, std::move(next_flow_));
  previous_flow_deadline_ = previous_flow_ ? now + kPreviousFlowLifetime : kNoDeadline;
  if (!was_connected) sender_.restart_messages(now, kGatewayPeer);
}

void Client::start_handshake(MonotonicTime now) {
  const std::vector<SocketAddress>& addresses = options_.proxy_addresses;
  HandshakeRequest request{
      .proxy_address = addresses[handshake_address_number_++ % addresses.size()],
      .reason = HandshakeReason::kInitial};
  if (const Flow* flow = get_newest_flow()) {
    const MonotonicTime silence_deadline = flow->get_silence_deadline();
    if (silence_deadline > now) {
      // Priority is for flows that work. After a mass outage it would cover every phone.
      request.reason = HandshakeReason::kRenewal;
      request.preamble = flow->make_preamble(now);
    } else {
      request.reason = silence_deadline <= admitted_at_ ? HandshakeReason::kSilence
                                                        : HandshakeReason::kAdmissionCheck;
    }
  }
  handshake_allowed_at_ = kNoDeadline;
  output_.start_handshake(request);
}

void Client::reset_handshake_backoff(MonotonicTime now) {
  if (handshake_allowed_at_ != kNoDeadline) handshake_allowed_at_ = now;
  handshake_failure_count_ = 0;
}

// Silence usually means that the network was down, and the flow's record is then intact. If phones
// handshook as soon as a proxy is reachable, the end of an outage would be a handshake storm.
void Client::retry_silent_flow(MonotonicTime now) {
  Flow* flow = get_newest_flow();
  if (flow == nullptr || flow->get_silence_deadline() > now) return;
  flow->retry_routes(now, handshake_address_number_ - 1);
  handshake_allowed_at_ = std::max(handshake_allowed_at_, now + kSilentFlowRetryTime);
}

Flow* Client::get_newest_flow() const {
  return next_flow_ ? next_flow_.get() : current_flow_.get();
}

MonotonicTime Client::get_handshake_deadline() const {
  const Flow* flow = get_newest_flow();
  if (flow == nullptr) return handshake_allowed_at_;
  return std::max(handshake_allowed_at_,
                  std::min(flow->get_renewal_deadline(), flow->get_silence_deadline()));
}

}  // namespace sigedge::client
