// The part of GatewayWorker that carries messages from phones to the core.
#include <algorithm>
#include <utility>

#include "gateway/worker/gateway_worker.h"
#include "protocol/wire/core_node_header.h"
#include "sip/message/request_priority.h"

namespace sigedge::gateway {
namespace {

// An identity with a larger backlog sends its responses on an overflow connection, because other
// phones' responses share the request's connection.
constexpr std::size_t kMaxResponseBacklogSize = std::size_t{256} << 10;

sip::RequestProgress to_request_progress(DeliveryOutcome outcome) {
  if (outcome == DeliveryOutcome::kDelivered) return sip::RequestProgress::kDelivered;
  return outcome == DeliveryOutcome::kUnconfirmed ? sip::RequestProgress::kUnconfirmed
                                                  : sip::RequestProgress::kNotSent;
}

// A copy that arrives before this time is not the result of a timeout.
MonotonicTime compute_first_timeout(MonotonicTime deadline) {
  return deadline - timing::kSendTimeout + timing::kMaxRetransmissionTimeout;
}

// Returns the node that the acknowledgement of an earlier copy has named to the phone.
std::optional<CoreNodeId> find_acknowledged_node(const sip::Message& request) {
  for (const sip::Header& header : request.headers) {
    if (header.name != kCoreNodeHeaderName) continue;
    if (const auto number = sip::parse_decimal(header.value)) return CoreNodeId{*number};
  }
  return std::nullopt;
}

}  // namespace

GatewayWorker::Repeatability GatewayWorker::get_repeatability(const sip::Message& request) {
  if (sip::is_idempotent_method(request.method) || sip::is_emergency_call(request) ||
      request.method == "CANCEL") {
    return Repeatability::kAnyNode;
  }
  return request.method == "INVITE" || request.method == "ACK" ? Repeatability::kSameNode
                                                               : Repeatability::kNone;
}

void GatewayWorker::route_phone_message(const UplinkMessage& message) {
  const EndpointId& endpoint = message.key.peer;
  if (revocations_ && revocations_->is_revoked(message.identity, message.flow_created_at,
                                               message.certificate_tag)) {
    output_.report_phone_event(message.identity, endpoint, "message refused: revoked");
    return metrics_.revoked_message_count.increment();
  }
  // Only a retransmission after a timeout may reach the core twice (P5).
  if (const auto* timed_out_at = unconfirmed_messages_.find_value({endpoint, message.key.id});
      timed_out_at != nullptr && (message.is_first_transmission || now_ < *timed_out_at)) {
    return queued_cancellations_.push_back(message.key);
  }
  const std::string_view text = to_string_view(message.content);
  // A new flow's first message precedes path validation.
  if (message.flow_created_at && !message.phone_address && rules_.needs_phone_address(text)) {
    if (unaddressed_requests_.try_hold_request(now_, message)) return relay_.watch_path(message);
    return queued_cancellations_.push_back(message.key);
  }
  const sip::Message parsed = sip::parse_message(text);
  const IdentityHash identity = hash_identity(message.identity);
  // These cache misses overlap with the rules.
  if (parsed.is_request()) {
    transactions_.prefetch_request(
        sip::make_transaction_key(endpoint, parsed, sip::Side::kFlow, parsed.method), identity);
    connection_selector_.prefetch_call(sip::make_call_key(endpoint, parsed), identity);
  }
  // The phone chooses the deadline, but cannot date a message in the future.
  const sip::Submission submission{
      message.key.deadline - std::max(message.time_to_deadline, timing::kSendTimeout),
      message.key.id};
  sip::UplinkDecision decision =
      rules_.route_uplink(endpoint, message.identity, parsed,
                          {message.phone_address, message.flow_created_at, message.certificate_tag,
                           submission, cells_.record_uplink(message)});
  if (decision.is_forwarded() && try_forward_to_cell(message, decision)) return;
  if (decision.is_forwarded() && try_detour(message, decision)) return;
  metrics_.messages.count_uplink(decision.outcome);
  if (!decision.is_forwarded()) {
    if (decision.outcome != sip::Outcome::kLocal) {
      output_.report_phone_event(
          message.identity, endpoint,
          fmt::format("message refused: {}",
                      sip::kOutcomeNames[static_cast<std::size_t>(decision.outcome)]));
    }
    send_to_phone(endpoint, std::move(decision.message));
    return queued_confirmations_.push_back({message.key});
  }

  output_.trace_identity(endpoint, message.identity);
  const Delivery delivery{
      .key = message.key,
      .identity = identity,
      .size = decision.message.size(),
      .deadline = now_ + std::min(message.time_to_deadline, timing::kSendTimeout),
      .proxy_id = message.detour ? ProxyId{} : message.proxy_id};
  if (!decision.return_path) {
    forward_request(message, parsed, std::move(decision), delivery);
  } else {
    forward_response(std::move(decision), delivery);
  }
}

bool GatewayWorker::try_detour(const UplinkMessage& message, const sip::UplinkDecision& decision) {
  const PeerMessageId id{message.key.peer, message.key.id};
  if (!message.detour && pool_.has_unreachable_node() && detours_.find_value(id) == nullptr) {
    if (const auto detour = select_detour(message, decision)) detours_.set_value(id, {*detour});
  }
  const MessageDetour* entry = detours_.find_value(id);
  if (entry == nullptr) return false;
  // A third gateway's detour can lead back to the worker that has already sent a copy (I8).
  if (message.detour) return entry->has_stalled_copy;
  // A trunk can delay the second copy beyond the phone's timeout (P5).
  if (!entry->has_stalled_copy || !message.is_first_transmission) {
    relay_.send_on_detour(message, entry->detour);
  }
  queued_cancellations_.push_back(message.key);
  return true;
}

// A request outside a dialog and a transaction needs no particular node.
std::optional<Detour> GatewayWorker::select_detour(const UplinkMessage& message,
                                                   const sip::UplinkDecision& decision) {
  const EndpointId& endpoint = message.key.peer;
  std::optional<SocketAddress> address;
  bool has_transaction = false;
  if (decision.return_path) {
    address = decision.return_path->get_listening_address();
  } else {
    const sip::Message request = sip::parse_message(to_string_view(message.content));
    address = find_transaction_node(endpoint, request);
    has_transaction = address.has_value();
    if (!has_transaction && sip::is_in_dialog(request)) {
      address = pool_.find_named_node(decision.get_dialog_next_hop(request));
    }
  }
  const auto node = address ? pool_.find_unreachable_node(*address) : std::nullopt;
  const auto gateway_id =
      node ? relay_.find_detour(message.proxy_id, endpoint, *node) : std::nullopt;
  if (!gateway_id) return std::nullopt;
  return Detour{*gateway_id, has_transaction ? *node : CoreNodeId{}};
}

// The kernel holds these messages for a node behind a cut link. Their retransmissions take a
// detour. Without one, those with Repeatability::kAnyNode go to another node.
void GatewayWorker::release_stalled_deliveries() {
  if (!pool_.has_unreachable_node()) return;
  for (auto& [id, delivery] : deliveries_) {
    const std::optional<CoreNodeId> node = pool_.find_unreachable_node(delivery.node);
    if (!node || !delivery.key || delivery.is_abandoned ||
        now_ < compute_first_timeout(delivery.deadline)) {
      continue;
    }
    const MessageKey& key = *delivery.key;
    const auto gateway_id = relay_.find_detour(delivery.proxy_id, key.peer, *node);
    if (!gateway_id && delivery.repeatability == Repeatability::kAnyNode && pool_.is_reachable()) {
      complete_uplink(delivery, DeliveryOutcome::kUnconfirmed);
      delivery.is_abandoned = true;
    }
    if (!gateway_id || detours_.find_value({key.peer, key.id}) != nullptr) continue;
    detours_.set_value({key.peer, key.id}, {{*gateway_id, *node}, /*has_stalled_copy=*/true});
    queued_cancellations_.push_back(key);
  }
}

void GatewayWorker::forward_response(sip::UplinkDecision decision, Delivery delivery) {
  const sip::ReturnPath& path = *decision.return_path;
  delivery.node = path.get_listening_address();
  delivery.repeatability = Repeatability::kSameNode;
  auto response = start_uplink(delivery, std::move(decision.message));
  if (!response) return;
  const sip::Peer node{delivery.node, Transport::kTcp};
  if (path.source.transport == Transport::kTcp &&
      uplink_bytes_.get_usage(delivery.identity) > kMaxResponseBacklogSize &&
      pool_.has_node(node.address)) {
    output_.send_to_core(node, connection_selector_.select_overflow_connection(delivery.identity),
                         *std::move(response));
  } else {
    output_.send_response(path, *std::move(response));
  }
}

void GatewayWorker::forward_request(const UplinkMessage& message, const sip::Message& request,
                                    sip::UplinkDecision decision, Delivery delivery) {
  const EndpointId& endpoint = message.key.peer;
  const std::optional<CoreNodeId> acknowledged_node = find_acknowledged_node(request);
  const bool needs_removed_node = acknowledged_node &&
                                  !pool_.find_node_address(*acknowledged_node) &&
                                  !sip::is_idempotent_method(request.method);
  if (needs_removed_node || should_leave_to_majority(message, request)) {
    return queued_cancellations_.push_back(message.key);
  }
  const sip::NextHop next_hop = select_next_hop(message, request, decision);
  const bool is_registration = request.method == "REGISTER";
  std::optional<std::chrono::seconds> retry_delay;
  if (is_registration && !transactions_.find_earlier_copy(endpoint, request)) {
    retry_delay = registrations_.reserve_retry(now_, next_hop.peer.address, delivery.identity,
                                               request.find_header("Authorization") != nullptr);
  }
  const sip::Reception reception = transactions_.receive_request(now_, endpoint, request, next_hop,
                                                                 delivery.identity, retry_delay);
  // A CANCEL follows its INVITE, and any node of its dialog may relay an ACK.
  if (request.method != "CANCEL" && request.method != "ACK") {
    delivery.node_id = pool_.get_node_id(next_hop.peer.address);
  }
  if (reception == sip::Reception::kAbsorb) {
    return queued_confirmations_.push_back({*delivery.key, delivery.node_id});
  }
  if (reception == sip::Reception::kDefer) return queued_cancellations_.push_back(*delivery.key);

  delivery.node = next_hop.peer.address;
  delivery.repeatability = get_repeatability(request);
  delivery.transaction =
      sip::make_transaction_key(endpoint, request, sip::Side::kFlow, request.method);
  const bool needs_cancel_copies = request.method == "CANCEL" && !message.detour &&
                                   (!transactions_.find_transaction_peer(endpoint, request) ||
                                    !pool_.is_node_answering(delivery.node) ||
                                    transactions_.has_invite_changed_node(endpoint, request));
  if (auto message = start_uplink(delivery, std::move(decision.message))) {
    // On UDP, a cut link looks like a failed node, while a repetition may ring through a detour.
    if (request.method == "BYE" ||
        (sip::is_emergency_call(request) && next_hop.peer.transport == Transport::kTcp)) {
      bye_failover_.keep_request(now_, *delivery.transaction, *message);
    } else if (request.method == "ACK" && !transactions_.has_invite(endpoint, request)) {
      bye_failover_.keep_request(now_, *delivery.transaction, *message,
                                 ByeFailover::SentAck{delivery.node, {endpoint, delivery.key->id}});
    }
    if (needs_cancel_copies) copy_cancel_to_other_nodes(delivery, request, *message);
    // An emergency call may also have moved from another gateway, unknown to this one.
    if (request.method == "CANCEL" && (sip::has_emergency_recipient(request) ||
                                       transactions_.has_invite_changed_node(endpoint, request))) {
      for (const SocketAddress& node : pool_.list_failed_nodes()) {
        deferred_cancels_.keep_request(now_, node, *message);
      }
    }
    CoreRequest core_request{sip::make_call_key(endpoint, request), *delivery.transaction,
                             request.method == "ACK", next_hop.peer, *std::move(message)};
    if (is_registration) {
      registrations_.submit_request(std::move(core_request));
      release_registrations();
    } else {
      connection_selector_.submit_request(now_, std::move(core_request));
    }
    send_ready_requests();
  }
}

// The gateway that carried the INVITE may have selected any node, and another node may cancel the
// calls of a failed one. The phone repeats the CANCEL until it has a response, so the copies need
// no outcome.
void GatewayWorker::copy_cancel_to_other_nodes(const Delivery& delivery,
                                               const sip::Message& request, CoreMessage cancel) {
  std::vector<SocketAddress> nodes = pool_.list_reachable_nodes();
  std::erase(nodes, delivery.node);
  transactions_.record_cancel_copies(delivery.key->peer, request, nodes.size());
  cancel.id = 0;
  for (const SocketAddress& node : nodes) {
    output_.send_to_core({node, options_.sip.core_transport},
                         connection_selector_.select_overflow_connection(delivery.identity),
                         cancel);
  }
}

void GatewayWorker::send_deferred_cancels() {
  deferred_cancels_.send_requests(
      now_, pool_, [this](const SocketAddress& node, const CoreMessage& cancel) {
        output_.send_to_core(make_next_hop(node, cancel.content.size()).peer,
                             connection_selector_.select_overflow_connection(cancel.identity),
                             cancel);
      });
}

void GatewayWorker::resend_unanswered_byes() {
  bye_failover_.resend_requests(
      now_, pool_, transactions_,
      [this](const PeerMessageId& id) { return detours_.find_value(id) != nullptr; },
      [this](const sip::TransactionKey& key, const SocketAddress& node, const CoreMessage& bye) {
        const sip::NextHop next_hop = make_next_hop(node, bye.content.size());
        transactions_.record_resend(key, next_hop);
        output_.send_to_core(next_hop.peer,
                             connection_selector_.select_overflow_connection(bye.identity), bye);
      });
}

// The phone's retransmission of a withdrawn request goes to the node that is then selected.
void GatewayWorker::release_registrations() {
  registrations_.release_requests(
      now_,
      [this](CoreRequest request) {
        connection_selector_.submit_request(now_, std::move(request));
      },
      [this](const CoreRequest& request) {
        const SocketAddress& node = request.destination.address;
        return request.message.deadline <= now_ ||
               (!pool_.is_node_answering(node) &&
                pool_.select_node(request.message.endpoint) != node);
      },
      [this](const CoreRequest& request) {
        complete_delivery(now_, request.message.id, DeliveryOutcome::kUnreachable);
      });
}

void GatewayWorker::send_ready_requests() {
  connection_selector_.send_ready_requests([this](CoreRequest request) {
    output_.send_to_core(request.destination, request.connection_index, std::move(request.message));
  });
}

// A retransmission also reaches the smaller side of a partition, where another core node would
// execute it again. That side therefore serves only the requests that the other has not
// acknowledged, as when it is dead (journal/0430-end-of-a-partition.md).
bool GatewayWorker::should_leave_to_majority(const UplinkMessage& message,
                                             const sip::Message& request) {
  // The other side acknowledges nothing for this gateway until its trunks have timed out.
  constexpr Duration kHoldTime = timing::kMaxTakeoverDelay - 2 * timing::kMaxRetransmissionTimeout;
  // A phone tries all of its routes within this time.
  constexpr Duration kRouteCycleTime = 2 * timing::kMaxRetransmissionTimeout;
  if (minority_since_ == kNoDeadline || !pool_.has_unreachable_node() ||
      find_transaction_node(message.key.peer, request)) {
    return false;
  }
  const Duration age = timing::kSendTimeout - message.time_to_deadline;
  return now_ - minority_since_ < kHoldTime ||
         (!message.is_first_transmission && age < kRouteCycleTime);
}

std::optional<SocketAddress> GatewayWorker::find_transaction_node(const EndpointId& endpoint,
                                                                  const sip::Message& request) {
  // A second emergency call is better than none.
  if (sip::is_emergency_call(request)) {
    const auto copy = transactions_.find_earlier_copy(endpoint, request);
    if (copy && !copy->has_response && now_ - copy->requested_at >= kMinByeFailoverDelay &&
        !pool_.is_node_answering(copy->node)) {
      return std::nullopt;
    }
  }
  if (const auto peer = transactions_.find_transaction_peer(endpoint, request))
    return peer->address;
  const std::optional<CoreNodeId> node_id = find_acknowledged_node(request);
  std::optional<SocketAddress> node = node_id ? pool_.find_node_address(*node_id) : std::nullopt;
  if (!sip::is_idempotent_method(request.method)) return node;

  // Losing such a request is worse than repeating it, so it leaves a node that has failed.
  if (const auto copy = transactions_.find_earlier_copy(endpoint, request)) {
    node = copy->node;
    if (request.method == "BYE" && now_ - copy->requested_at < kMinByeFailoverDelay &&
        pool_.may_node_be_running(*node)) {
      return node;
    }
  }
  return node && pool_.is_node_answering(*node) ? node : std::nullopt;
}

sip::NextHop GatewayWorker::select_next_hop(const UplinkMessage& message,
                                            const sip::Message& request,
                                            const sip::UplinkDecision& decision) {
  const EndpointId& endpoint = message.key.peer;
  SocketAddress node;
  if (const auto required_node =
          message.detour ? pool_.find_node_address(message.detour->core_node) : std::nullopt) {
    node = *required_node;
  } else if (const auto transaction_node = find_transaction_node(endpoint, request)) {
    node = *transaction_node;
  } else if (sip::is_in_dialog(request)) {
    node = pool_.select_dialog_node(endpoint, decision.get_dialog_next_hop(request));
  } else {
    node = pool_.select_node(endpoint);
  }
  return make_next_hop(node, decision.message.size());
}

sip::NextHop GatewayWorker::make_next_hop(const SocketAddress& node,
                                          std::size_t message_size) const {
  return {{node, sip::select_transport(options_.sip.core_transport, message_size)},
          output_.count_lost_connections(node) + pool_.count_long_silences(node)};
}

std::optional<CoreMessage> GatewayWorker::start_uplink(const Delivery& delivery, Bytes content) {
  if (!uplink_bytes_.try_acquire(delivery.identity, delivery.size)) {
    output_.report_queue_overflow();
    complete_uplink(delivery, DeliveryOutcome::kQueueFull);
    return std::nullopt;
  }
  activity_.start_uplink_message();
  return CoreMessage{add_delivery(delivery), delivery.key->peer, std::move(content),
                     delivery.identity, delivery.deadline};
}

// A message that may not have arrived stays unacknowledged, so that its send times out (P5). It
// gets no response: a gateway of which neither etcd nor any reachable proxy knows may have
// delivered it.
void GatewayWorker::complete_uplink(const Delivery& delivery, DeliveryOutcome outcome) {
  if (delivery.is_abandoned) return;
  const MessageKey& key = *delivery.key;
  if (delivery.transaction) {
    transactions_.record_progress(*delivery.transaction, to_request_progress(outcome));
  }
  if (outcome == DeliveryOutcome::kUnconfirmed) {
    if (delivery.repeatability != Repeatability::kNone) await_retransmission(delivery);
    return;
  }
  if (outcome == DeliveryOutcome::kDelivered) {
    return queued_confirmations_.push_back({key, delivery.node_id});
  }
  if (now_ < delivery.deadline) queued_cancellations_.push_back(key);
}

void GatewayWorker::await_retransmission(const Delivery& delivery) {
  const MessageKey& key = *delivery.key;
  unconfirmed_messages_.set_value({key.peer, key.id}, compute_first_timeout(delivery.deadline));
  queued_cancellations_.push_back(key);
}

void GatewayWorker::report_response(const sip::FirstResponse& response) {
  connection_selector_.record_response(now_, response);
  registrations_.record_response(now_, response.transaction);
}

}  // namespace sigedge::gateway
