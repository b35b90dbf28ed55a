#include "client/client.h"

#include <random>

#include "base/prefetch.h"
#include "client/flow.h"
#include "client/handshake/home_selector.h"
#include "protocol/wire/core_node_header.h"

namespace sigedge::client {
namespace {

// A phone has one peer: whichever gateway answers.
constexpr EndpointId kGatewayPeer{};

constexpr std::size_t kMaxPendingSendBytes = std::size_t{16} << 20;
constexpr ReceiverLimits kReceiverLimits{.max_message_count = 100'000,
                                         .max_reassembly_bytes = std::size_t{16} << 20,
                                         .max_reassembly_bytes_per_peer = std::size_t{16} << 20,
                                         .max_sender_count = 1024};

constexpr int kTimeoutsBeforeMtuCheck = 2;
// So many failed handshakes suggest that two round trips exceed kVerdictTimeout.
constexpr std::uint32_t kFailuresBeforeLongVerdictTimeout = 3;

constexpr Duration kPreviousFlowLifetime = 5s;
constexpr Duration kMinHandshakeDelay = 100ms;
constexpr Duration kMaxHandshakeBackoff = 20s;
// The verdict is not authenticated, so a forged hint must not disable the phone for long.
constexpr Duration kMaxRetryHint = 60s;
// Allows several attempts of a silent flow, and a slow read of its record.
constexpr Duration kSilentFlowRetryTime = 6s;
// A SIP stack repeats a request for this long (timers B and F of RFC 3261).
constexpr Duration kMessageRepetitionPeriod = 32s;
// The default session interval of RFC 4028.
constexpr Duration kMaxCallSilence = 30min;

std::size_t hash_message(ByteView message) {
  return std::hash<std::string_view>()(to_string_view(message));
}

// The keepalives of a flow that no proxy accepts are worth less than its replacement. A
// renewal's first attempt must come before the flow expires, and its success refills the budget.
Priority select_handshake_priority(Flow* flow, std::uint32_t failure_count) {
  return flow == nullptr || (failure_count == 0 && flow->is_connected()) || flow->is_retired() ||
                 flow->get_replacement_deadline() != kNoDeadline ||
                 flow->get_paths().get_search().is_admitted()
             ? Priority::kPeriodic
             : Priority::kNeeded;
}

// If all phones had one order, a proxy's refusals would double the load of the next.
std::vector<SocketAddress> shuffle_addresses(std::vector<SocketAddress> addresses,
                                             std::uint32_t seed) {
  std::minstd_rand generator(seed);
  for (std::size_t count = addresses.size(); count > 1; --count)
    std::swap(addresses[count - 1], addresses[generator() % count]);
  return addresses;
}

// An admission check is an attempt to find a path.
int count_handshake_tokens(HandshakeReason reason) {
  return reason == HandshakeReason::kAdmissionCheck ? kTokensForAttempt : 1;
}

}  // namespace

Client::Client(const ClientOptions& options, RandomSource& random, ClientOutput& output)
    : options_(options),
      random_(random),
      output_(output),
      address_order_seed_(random.generate_u64()),
      sender_(random.generate_u64(), kMaxPendingSendBytes, *this),
      receiver_(kReceiverLimits) {}

Client::~Client() = default;

Result<> Client::resume_flow(const DeviceTime& now, const SavedFlow& saved) {
  if (get_newest_flow() != nullptr || handshake_allowed_at_ == kNoDeadline) {
    return make_error("the client has already started to connect");
  }
  current_flow_ = Flow::resume_flow(now, saved, options_, random_, output_, budget_);
  record_homes(saved.grant);
  if (!current_flow_) return make_error("the saved flow has expired");
  // A RefusalFrame names no sender instance, and can be meant for another process of the flow. A
  // registrar compares message numbers as 32-bit integers.
  sender_.skip_message_numbers(random_.generate_u64() % (1 << 30));
  send_due_datagrams(now.monotonic);
  sender_.resend_overdue_messages(now.monotonic, kGatewayPeer);
  return {};
}

std::optional<SavedFlow> Client::save_flow(const DeviceTime& now) const {
  std::optional<SavedFlow> saved = current_flow_ ? current_flow_->save_flow(now) : std::nullopt;
  if (saved && homes_) saved->grant.extension = {.homes = homes_->list_homes()};
  return saved;
}

Result<std::uint64_t, SendError> Client::send_message(MonotonicTime now, Bytes message,
                                                      MessagePriority priority,
                                                      std::optional<std::uint64_t> ordering_key) {
  record_call_activity(now, message, priority);
  // Whichever gateway gets a request's repetition must send it to the core node of the first copy.
  if (const Destination previous = get_destination(message); previous.core_node != CoreNodeId{}) {
    add_core_node_header(message, previous.core_node);
    if (get_destination(message).gateway_id == GatewayId{}) set_destination(message, previous);
  }
  return sender_.send_message(now, kGatewayPeer, std::move(message),
                              {.priority = priority, .ordering_key = ordering_key});
}

std::optional<DropReason> Client::handle_datagram(MonotonicTime now, ByteView datagram,
                                                  ArrivalPath path) {
  const std::optional<DatagramHeader> header = decode_datagram_header(datagram);
  if (!header || header->direction != Direction::kDownlink) return DropReason::kMalformed;

  for (Flow* flow : {current_flow_.get(), next_flow_.get(), previous_flow_.get()}) {
    if (flow == nullptr || flow->get_id() != header->flow_id) continue;
    PlaintextBuffer buffer;
    const bool was_guest = flow->is_guest();
    const auto received = flow->receive_datagram(now, *header, datagram, path, buffer);
    if (flow == current_flow_.get() && flow->is_guest() != was_guest)
      sender_.redate_messages(now, kGatewayPeer, flow->get_cluster_time(now));
    if (received) handle_frames(now, *flow, *received);
    flow->send_due_datagrams(now, sender_.get_pending_count() != 0);
    if (!received) return received.error();
    if (received->has_changed_paths) sender_.resend_overdue_messages(now, kGatewayPeer);
    if (flow == next_flow_.get() && flow->is_connected()) promote_next_flow(now);
    return std::nullopt;
  }
  return DropReason::kInvalidFlowId;
}

void Client::handle_handshake_success(MonotonicTime now, const FlowGrant& grant,
                                      const SecretKey& secret) {
  handshake_address_number_ += std::exchange(handshake_failure_count_, 0) + 1;
  failed_addresses_.clear();
  handshake_allowed_at_ = now + kMinHandshakeDelay;
  record_homes(grant);
  next_flow_ = std::make_unique<Flow>(now, grant, secret, options_, random_, output_, budget_,
                                      handshake_ip_version_, current_flow_.get());
  next_flow_->send_due_datagrams(now, sender_.get_pending_count() != 0);
  if (!current_flow_ || handshake_reason_ == HandshakeReason::kSilence ||
      current_flow_->get_replacement_deadline() != kNoDeadline) {
    promote_next_flow(now);
  }
}

void Client::handle_handshake_failure(MonotonicTime now, std::optional<Duration> retry_after,
                                      bool is_unavailable) {
  failed_addresses_.push_back(handshake_address_);
  if (homes_ && handshake_reason_ != HandshakeReason::kAdmissionCheck)
    homes_->record_failure(/*is_overload=*/retry_after && !is_unavailable);
  // Backs off only after every configured address, or 3 of many, has failed.
  const std::size_t backoff_count =
      ++handshake_failure_count_ / std::min<std::size_t>(options_.proxy_addresses.size(), 3);
  const Duration backoff = std::min(
      kMinHandshakeDelay * (1 << std::min<std::size_t>(backoff_count, 8)), kMaxHandshakeBackoff);
  const Duration delay =
      retry_after ? std::clamp(*retry_after, kMinHandshakeDelay, kMaxRetryHint) : backoff;
  handshake_allowed_at_ = now + random_.generate_duration(delay, delay * 3 / 2);

  Flow* flow = get_newest_flow();
  if (flow == nullptr || handshake_reason_ <= HandshakeReason::kRenewal) return;
  // Neither an outage nor congestion refuses a connection, so the next address need not wait.
  const bool is_check = handshake_reason_ == HandshakeReason::kAdmissionCheck;
  const bool tries_next_address = is_check && !retry_after && now < verdict_deadline_ &&
                                  failed_addresses_.size() < list_handshake_addresses().size();
  if (is_check ? !tries_next_address : !retry_after) {
    flow->get_paths().get_search().record_failed_check();
  }
  if (retry_after) record_verdict(now, /*is_admission=*/!is_check);
}

void Client::handle_handshake_connection(std::size_t index) {
  if (!homes_ || !homes_->is_racing() || handshake_reason_ == HandshakeReason::kAdmissionCheck)
    return;
  homes_->record_connection(index);
  handshake_address_ = homes_->get_address(index);
  handshake_ip_version_ = get_ip_version(translate_handshake_address(handshake_address_));
}

void Client::handle_redirect(MonotonicTime now, HomeList homes) {
  if (!homes_) homes_ = std::make_unique<HomeSelector>();
  if (handshake_reason_ == HandshakeReason::kAdmissionCheck ||
      !homes_->record_redirect(std::move(homes))) {
    return handle_handshake_failure(now, std::nullopt);
  }
  handshake_allowed_at_ = now;
}

bool Client::try_renew_early(MonotonicTime now) {
  if (!homes_ || homes_->list_homes().size() < 2 || !current_flow_ || next_flow_ ||
      handshake_allowed_at_ > now || handshake_failure_count_ != 0 ||
      !current_flow_->is_renewal_near(now)) {
    return false;
  }
  current_flow_->request_renewal();
  return true;
}

void Client::discard_next_flow(MonotonicTime now) {
  if (next_flow_) std::exchange(next_flow_, nullptr)->close_routes(now);
}

void Client::handle_admission(MonotonicTime now) {
  handshake_allowed_at_ = now;
  admitted_address_ = handshake_address_;
  record_verdict(now, /*is_admission=*/true);
}

void Client::handle_network_change(MonotonicTime now) {
  // Failures on the previous network do not delay the next handshake.
  reset_handshake_backoff(now);
  if (homes_) homes_->record_network_change();
  for (Flow* flow : {current_flow_.get(), next_flow_.get()}) {
    if (flow != nullptr) flow->get_paths().record_network_change(now, random_);
  }
  send_due_datagrams(now);
}

void Client::handle_stream_loss(MonotonicTime now, const SocketAddress& address) {
  if (current_flow_) current_flow_->record_stream_loss(address);
  send_due_datagrams(now);
}

void Client::renew_flow(MonotonicTime now) {
  reset_handshake_backoff(now);
  if (Flow* flow = get_newest_flow()) flow->request_renewal();
}

void Client::handle_timeout(MonotonicTime now) {
  if (previous_flow_deadline_ <= now) {
    previous_flow_->close_routes(now);
    previous_flow_.reset();
    previous_flow_deadline_ = kNoDeadline;
  }
  for (std::unique_ptr<Flow>* flow : {&current_flow_, &next_flow_}) {
    if (*flow && (*flow)->is_expired(now)) flow->reset();
  }
  send_due_datagrams(now);
  // The budget pays for the search of one silent flow only.
  const auto is_silent = [](Flow& flow) { return flow.get_paths().get_search().is_silent(); };
  if (next_flow_ && (!current_flow_ || (is_silent(*current_flow_) && is_silent(*next_flow_)))) {
    promote_next_flow(now);
  }
  if (get_handshake_deadline() <= now) start_handshake(now);

  if (sender_.get_next_deadline() <= now) {
    sender_.handle_timeout(now);
    send_due_datagrams(now);
  }
  if (current_flow_) receiver_.forget_expired(current_flow_->get_cluster_time(now));
  if (destinations_by_message_hash_) {
    destinations_by_message_hash_->remove_expired(now);
    if (destinations_by_message_hash_->get_size() == 0) destinations_by_message_hash_.reset();
  }
}

MonotonicTime Client::get_next_deadline() const {
  MonotonicTime deadline =
      std::min({sender_.get_next_deadline(), get_handshake_deadline(), previous_flow_deadline_});
  for (const Flow* flow : {current_flow_.get(), next_flow_.get()}) {
    if (flow != nullptr) deadline = std::min(deadline, flow->get_next_deadline());
  }
  return deadline;
}

void Client::close_flow(MonotonicTime now) {
  for (Flow* flow : {current_flow_.get(), next_flow_.get(), previous_flow_.get()}) {
    if (flow != nullptr) flow->close_routes(now);
  }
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
  ClientStatus status = current_flow_ ? current_flow_->get_status() : ClientStatus{};
  status.requested_renewal_count = requested_renewal_count_;
  return status;
}

std::vector<RouteStatus> Client::list_routes() const {
  return current_flow_ ? current_flow_->list_routes() : std::vector<RouteStatus>();
}

const RouteTable* Client::find_route_table() const {
  return current_flow_ ? &current_flow_->get_route_table() : nullptr;
}

PeerRoutes Client::get_routes(MonotonicTime now, const EndpointId& /*peer*/) {
  transmission_time_ = now;
  PeerRoutes routes = current_flow_ ? current_flow_->get_routes(now) : PeerRoutes{};
  if (routes.is_redundant && route_loads_.is_busy(now, routes.proxies[0]) &&
      route_loads_.is_busy(now, routes.proxies[1])) {
    routes.is_redundant = false;
  }
  return routes;
}

std::optional<AdmissionLevel> Client::get_admission_level(MonotonicTime now,
                                                          const EndpointId& /*peer*/,
                                                          ProxyId proxy_id, bool is_forwarded) {
  const AdmissionLevel level = route_loads_.get_level(now, proxy_id, is_forwarded);
  const bool is_answering =
      current_flow_ &&
      std::ranges::any_of(current_flow_->get_route_table(), [&](const Route& route) {
        return route.entry.proxy_id == proxy_id && route.path.is_answering();
      });
  return is_answering || !level.admits_all() ? std::optional(level) : std::nullopt;
}

// Only the gateway that forwarded a SIP request knows which core node has it, so its SIP
// retransmissions must not follow a new offer (journal/0346-retransmissions-and-new-offers.md).
std::optional<GatewayId> Client::select_gateway(ByteView message, const PeerRoutes& routes) {
  if (!routes.gateway_id || *routes.gateway_id == GatewayId{}) return routes.gateway_id;
  const Destination previous = get_destination(message);
  if (previous.gateway_id != GatewayId{} &&
      may_reach_gateway(current_flow_->get_route_table(), routes, previous.gateway_id)) {
    return previous.gateway_id;
  }
  set_destination(message, {*routes.gateway_id, previous.core_node});
  return routes.gateway_id;
}

Client::Destination Client::get_destination(ByteView message) const {
  const auto& destinations = destinations_by_message_hash_;
  const Destination* destination =
      destinations ? destinations->find_value(hash_message(message)) : nullptr;
  return destination != nullptr ? *destination : Destination{};
}

void Client::set_destination(ByteView message, const Destination& destination) {
  auto& destinations = destinations_by_message_hash_;
  if (!destinations) {
    destinations =
        std::make_unique<ExpiringMap<std::size_t, Destination>>(kMessageRepetitionPeriod);
  }
  destinations->set_value(hash_message(message), destination);
}

void Client::handle_transmission(const EndpointId& /*peer*/, const Transmission& transmission) {
  if (!current_flow_) return;
  if (transmission.timeout_count == kTimeoutsBeforeMtuCheck &&
      transmission.message.size() >= kMinSizeForMtuLoss) {
    current_flow_->get_paths().record_large_message_loss();
  }
  const RouteTable& routes = current_flow_->get_route_table();
  Transmission routed = transmission;
  routed.proxy_id = transmission_proxy_id_ = select_transmission_proxy(routes, transmission);
  gateway_name_.reset();
  if (transmission.gateway_id) gateway_name_ = make_gateway_name(routes, routed);
}

bool Client::admit_retransmission(MonotonicTime /*now*/, const EndpointId& /*peer*/,
                                  int previous_timeout_count, bool /*is_overdue*/) {
  return previous_timeout_count != 0 || !current_flow_ || !current_flow_->awaits_held_frames();
}

void Client::send_frame(const EndpointId& /*peer*/, ProxyId /*proxy_id*/, const Frame& frame) {
  if (current_flow_)
    current_flow_->send_fragment(transmission_time_, transmission_proxy_id_, frame, gateway_name_);
}

void Client::complete_send(const EndpointId& /*peer*/, std::uint64_t message_number,
                           SendOutcome outcome, Bytes message) {
  if (outcome == SendOutcome::kAcknowledged && acknowledged_core_node_ != CoreNodeId{}) {
    set_destination(message, {get_destination(message).gateway_id, acknowledged_core_node_});
  }
  output_.complete_send(message_number, outcome);
}

void Client::handle_frames(MonotonicTime now, Flow& flow, const ReceivedFrames& received) {
  const ProxyId proxy_id = received.proxy_id;
  route_loads_.record_datagram(now, proxy_id, find_frame<OverloadFrame>(received.frames));
  for (const Frame& frame : received.frames) {
    if (const auto* fragment = std::get_if<FragmentFrame>(&frame)) {
      handle_fragment(now, flow, proxy_id, *fragment);
    } else if (const auto* floor = std::get_if<SequenceFloorFrame>(&frame)) {
      flow.handle_sequence_floor(now, proxy_id, *floor, random_);
    } else if (const auto* refusal = std::get_if<RefusalFrame>(&frame)) {
      sender_.handle_refusal(now, kGatewayPeer, refusal->message_number);
    } else if (const auto* ack = std::get_if<AckFrame>(&frame)) {
      acknowledged_core_node_ = ack->core_node;
      const std::optional<Duration> rtt = sender_.handle_ack(now, kGatewayPeer, proxy_id, *ack);
      if (rtt) flow.add_rtt_sample(proxy_id, *rtt);
    }
  }
}

void Client::handle_fragment(MonotonicTime now, Flow& flow, ProxyId proxy_id,
                             const FragmentFrame& fragment) {
  const ClusterTime cluster_time = flow.get_cluster_time(now);
  receiver_.forget_expired(cluster_time);
  FragmentResult result =
      receiver_.receive_fragment(cluster_time, kGatewayPeer, proxy_id, fragment);
  if (result.status == FragmentResult::Status::kRejected) ++dropped_fragment_count_;
  if (result.status == FragmentResult::Status::kComplete) {
    const MessageKey key{kGatewayPeer, fragment.message_id, fragment.deadline};
    if (!output_.can_accept_message(result.get_message())) return receiver_.cancel_delivery(key);
    if (try_record_delivery(now, fragment.message_id.number)) {
      record_call_activity(now, result.get_message(), MessagePriority::kNewRequest);
      output_.deliver_message(result.get_message());
    }
    receiver_.confirm_delivery(key);
    result.ack = AckFrame{fragment.message_id};
  }
  if (result.ack) flow.send_ack(proxy_id, *result.ack);
}

bool Client::try_record_delivery(MonotonicTime now, std::uint64_t message_number) {
  if (message_number < kFirstGlobalMessageNumber) return true;
  if (!delivered_numbers_) {
    delivered_numbers_ =
        std::make_unique<ExpiringMap<std::uint64_t, bool>>(timing::kMaxTimeToDeadline);
  }
  if (delivered_numbers_->find_value(message_number) != nullptr) return false;
  delivered_numbers_->remove_expired(now);
  delivered_numbers_->set_value(message_number, true);
  return true;
}

// A message without a lower priority belongs to a call or a transaction, or is an emergency call.
void Client::record_call_activity(MonotonicTime now, ByteView message, MessagePriority priority) {
  if (!current_flow_) return;
  PathModel& paths = current_flow_->get_paths();
  if (to_string_view(message).starts_with("ACK ")) return paths.record_call(now + kMaxCallSilence);
  if (to_string_view(message).starts_with("BYE ")) paths.record_call(now);
  if (priority == MessagePriority::kNormal)
    paths.record_call(std::max(paths.get_call_deadline(), now + timing::kSendTimeout));
}

void Client::send_due_datagrams(MonotonicTime now) {
  for (Flow* flow : {current_flow_.get(), next_flow_.get()}) {
    if (flow != nullptr && flow->send_due_datagrams(now, sender_.get_pending_count() != 0))
      sender_.resend_overdue_messages(now, kGatewayPeer);
  }
}

void Client::promote_next_flow(MonotonicTime now) {
  if (current_flow_ && current_flow_->is_retired()) ++requested_renewal_count_;
  if (previous_flow_) previous_flow_->close_routes(now);
  previous_flow_ = std::exchange(current_flow_, std::move(next_flow_));
  previous_flow_deadline_ = previous_flow_ ? now + kPreviousFlowLifetime : kNoDeadline;
  sender_.resend_overdue_messages(now, kGatewayPeer);
}

void Client::start_handshake(MonotonicTime now) {
  Flow* const flow = get_newest_flow();
  handshake_reason_ = select_handshake_reason(now);
  if (handshake_reason_ == HandshakeReason::kInitial ||
      handshake_reason_ == HandshakeReason::kRenewal) {
    failed_addresses_.clear();
  }
  if (!budget_.try_spend(now, select_handshake_priority(flow, handshake_failure_count_),
                         count_handshake_tokens(handshake_reason_))) {
    handshake_allowed_at_ = now;
    return;
  }
  HandshakeRequest request{.reason = handshake_reason_};
  select_handshake_destinations(now, request);
  if (request.reason == HandshakeReason::kRenewal) request.preamble = flow->make_preamble(now);
  const RttEstimator rtt = flow != nullptr ? flow->get_routes(now).rtt : RttEstimator{};
  // On a network that has been fast, an outage explains more failed checks than a slow link does.
  const bool is_outage_likely = request.stops_at_verdict() && flow != nullptr &&
                                !flow->get_paths().get_search().is_new_network() &&
                                rtt.get_latest_sample() <= kVerdictTimeout / 3;
  if (handshake_failure_count_ >= kFailuresBeforeLongVerdictTimeout * (is_outage_likely ? 2 : 1)) {
    request.verdict_timeout = timing::kHandshakeStepTimeout;
  }
  // The SYNs that TCP retransmits would all arrive together when an outage ends. Every fourth check
  // allows for a round-trip time that has grown.
  if (is_outage_likely && handshake_failure_count_ % 4 != 3 && rtt.has_estimate()) {
    request.verdict_timeout = 2 * rtt.get_timeout(0) + 500ms;
  }
  // TCP reaches a proxy and UDP does not, so a firewall or NAT may be blocking this source port.
  if (request.reason == HandshakeReason::kSilence) output_.replace_udp_sockets();
  handshake_ip_version_ = get_ip_version(request.proxy_address);
  verdict_deadline_ = now + request.verdict_timeout;
  handshake_allowed_at_ = kNoDeadline;
  output_.start_handshake(request);
}

void Client::select_handshake_destinations(MonotonicTime now, HandshakeRequest& request) {
  Flow* const flow = get_newest_flow();
  const bool is_renewal = request.reason == HandshakeReason::kRenewal;
  CellSelector* const cells = flow != nullptr ? flow->get_paths().find_cell_selector() : nullptr;
  const auto partner_address = cells != nullptr ? cells->take_handshake_address() : std::nullopt;
  if (partner_address && request.reason == HandshakeReason::kInitial) {
    if (!homes_) homes_ = std::make_unique<HomeSelector>();
    homes_->record_partner(*partner_address);
  }
  std::vector<ConnectionAttempt> attempts;
  if (request.stops_at_verdict()) {
    request.home_scope = HomeScope::kThisCell;
  } else if (homes_) {
    std::vector<SocketAddress> routes;
    if (is_renewal && flow->is_connected()) {
      for (const RouteStatus& route : flow->list_routes()) routes.push_back(route.address);
    }
    attempts = homes_->start_race(routes, is_region_pinned_);
    request.home_scope = homes_->get_scope();
  } else if (!is_renewal || flow->has_traffic_classes()) {
    // A proxy of release 0.4.0 gives no priority to a renewal with a HomeRequest.
    request.home_scope = HomeScope::kAnyRegion;
  }
  // Some retries use IPv4, because a network may have both, and NAT64 reaches no private address.
  uses_nat64_ =
      options_.nat64_prefix && (handshake_failure_count_ == 0 || random_.generate_u64() % 4 != 0);
  handshake_address_ = attempts.empty() ? select_handshake_address() : attempts.front().address;
  request.proxy_address = translate_handshake_address(handshake_address_);
  const Priority priority = flow != nullptr ? Priority::kNeeded : Priority::kPeriodic;
  for (std::size_t index = 1; index < attempts.size() && budget_.try_spend(now, priority);
       ++index) {
    request.other_attempts.push_back(
        {translate_handshake_address(attempts[index].address), attempts[index].delay});
  }
}

SocketAddress Client::translate_handshake_address(const SocketAddress& address) const {
  return uses_nat64_ && options_.nat64_prefix ? options_.nat64_prefix->translate_address(address)
                                              : address;
}

void Client::record_homes(const FlowGrant& grant) {
  if (!grant.extension || grant.extension->homes.empty()) return homes_.reset();
  homes_ = std::make_unique<HomeSelector>();
  homes_->record_grant(grant.extension->homes);
}

HandshakeReason Client::select_handshake_reason(MonotonicTime now) const {
  Flow* const flow = get_newest_flow();
  if (flow == nullptr || flow->get_replacement_deadline() <= now) return HandshakeReason::kInitial;
  // A renewal's priority is for flows that work. After a mass outage it would cover every phone.
  if (flow->get_silence_deadline() > now) return HandshakeReason::kRenewal;
  return flow->get_paths().get_search().is_admitted() ? HandshakeReason::kSilence
                                                      : HandshakeReason::kAdmissionCheck;
}

// The configured proxies may have left the cluster, so the attempts after a failure alternate
// between them and the flow's routes. A silent flow's routes get no more attempts than other
// addresses.
std::vector<SocketAddress> Client::list_handshake_addresses() const {
  const std::vector<SocketAddress> configured =
      shuffle_addresses(options_.proxy_addresses, address_order_seed_);
  Flow* const flow = get_newest_flow();
  const RouteIndexes ranked =
      flow != nullptr ? rank_routes(flow->get_route_table()) : RouteIndexes{};
  std::vector<SocketAddress> addresses;
  const auto add_address = [&](const SocketAddress& address) {
    if (handshake_reason_ == HandshakeReason::kRenewal ||
        std::ranges::count(addresses, address) == 0) {
      addresses.push_back(address);
    }
  };
  for (std::size_t index = 0; index < std::max(configured.size(), ranked.size()); ++index) {
    add_address(configured[(handshake_address_number_ + index) % configured.size()]);
    if (ranked.empty()) continue;
    add_address(flow->get_address(flow->get_route_table()[ranked[index % ranked.size()]],
                                  flow->get_paths().get_carrier().ip_version));
  }
  return addresses;
}

// The ranking and DNS change the list between two admission checks, which must still reach every
// address before they repeat one.
SocketAddress Client::select_handshake_address() {
  const auto has_failed = [&](const SocketAddress& address) {
    return std::ranges::count(failed_addresses_, address) != 0;
  };
  if (handshake_reason_ == HandshakeReason::kSilence && !has_failed(admitted_address_))
    return admitted_address_;
  const std::vector<SocketAddress> addresses = list_handshake_addresses();
  for (std::size_t offset = 0; offset < addresses.size(); ++offset) {
    const SocketAddress& address =
        addresses[(handshake_failure_count_ + offset) % addresses.size()];
    if (!has_failed(address)) return address;
  }
  failed_addresses_.clear();
  return addresses[handshake_failure_count_ % addresses.size()];
}

void Client::reset_handshake_backoff(MonotonicTime now) {
  if (handshake_allowed_at_ != kNoDeadline) handshake_allowed_at_ = now;
  budget_.add_change(now, Change::kNetwork);
  handshake_address_number_ += std::exchange(handshake_failure_count_, 0);
  failed_addresses_.clear();
}

// Silence usually means that the network was down, and the flow's record is then intact. If phones
// handshook as soon as a proxy is reachable, the end of an outage would be a handshake storm.
void Client::record_verdict(MonotonicTime now, bool is_admission) {
  Flow* flow = get_newest_flow();
  if (flow == nullptr || !flow->get_paths().get_search().is_silent()) return;
  flow->record_verdict(handshake_address_, is_admission);
  send_due_datagrams(now);
  handshake_allowed_at_ = std::max(handshake_allowed_at_, now + kSilentFlowRetryTime);
}

Flow* Client::get_newest_flow() const {
  return next_flow_ ? next_flow_.get() : current_flow_.get();
}

MonotonicTime Client::get_handshake_deadline() const {
  if (options_.proxy_addresses.empty()) return kNoDeadline;
  Flow* const flow = get_newest_flow();
  const MonotonicTime due_at =
      flow == nullptr ? MonotonicTime{}
                      : std::min({flow->get_renewal_deadline(), flow->get_silence_deadline(),
                                  flow->get_replacement_deadline()});
  const MonotonicTime allowed_at = std::max(handshake_allowed_at_, due_at);
  return budget_.get_spending_time(allowed_at,
                                   select_handshake_priority(flow, handshake_failure_count_),
                                   count_handshake_tokens(select_handshake_reason(allowed_at)));
}

}  // namespace sigedge::client
