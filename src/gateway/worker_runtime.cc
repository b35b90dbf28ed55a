#include "gateway/worker_runtime.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <utility>

namespace sigedge::gateway {
namespace {

using sip_transport::DeliveryOutcome;
using sip_transport::OutgoingMessage;

// An identity with a larger backlog sends its responses on an overflow connection, because other
// phones' responses share the request's connection.
constexpr std::size_t kMaxResponseBacklogSize = std::size_t{256} << 10;

sip::RequestProgress to_request_progress(DeliveryOutcome outcome) {
  if (outcome == DeliveryOutcome::kDelivered) return sip::RequestProgress::kDelivered;
  return outcome == DeliveryOutcome::kUnconfirmed ? sip::RequestProgress::kUnconfirmed
                                                  : sip::RequestProgress::kNotSent;
}

sip::Status get_probe_status(bool is_draining, bool has_trunk) {
  if (is_draining) return {503, "Draining"};
  return has_trunk ? sip::Status{200, "OK"} : sip::Status{503, "No Trunk"};
}

}  // namespace

WorkerRuntime::WorkerRuntime(net::EventLoop& loop, WorkerContext& context, std::uint8_t index,
                             net::FileDescriptor trunk_listener, net::UdpSocket sip_socket)
    : loop_(loop),
      context_(context),
      rules_(context.config.sip, context.node.get_key_ring(), index),
      metrics_(context.node.get_metrics()),
      revoked_message_count_(context.node.get_metrics().add_counter(
          "sigedge_gateway_revoked_messages_total",
          "Discarded messages of revoked phones, which a proxy should not have relayed.")),
      absorbed_request_count_(context.node.get_metrics().add_counter(
          "sigedge_gateway_absorbed_requests_total",
          "Repeated requests that were not sent to the core again.")),
      untracked_request_count_(context.node.get_metrics().add_counter(
          "sigedge_gateway_untracked_requests_total",
          "Requests that were forwarded without transaction state, for lack of memory.")),
      relay_(
          loop, context.node, index, context.config.worker_count, std::move(trunk_listener),
          {.on_message = std::bind_front(&WorkerRuntime::handle_uplink, this),
           .on_transmission =
               [this](ByteView message) {
                 if (to_string_view(message).starts_with("INVITE ")) {
                   answer_core_request(message, kTryingResponse);
                 }
               },
           .on_send_complete = std::bind_front(&WorkerRuntime::complete_downlink, this),
           .on_throttle_change =
               [this](bool is_throttled) { core_.get_transport().set_read_paused(is_throttled); }}),
      core_(loop, context.config, context.node.get_metrics(), std::move(sip_socket),
            {.on_frame = std::bind_front(&WorkerRuntime::handle_downlink, this),
             .on_reachability_change =
                 std::bind_front(&WorkerRuntime::handle_reachability_change, this)}),
      last_tick_at_(net::read_monotonic_time()),
      trunks_expected_at_(last_tick_at_ + timing::kJoinPropagationTime),
      tick_timer_(loop, [this] { handle_tick(); }) {
  handle_tick();
  tick_timer_.start_periodic(kGatewayTickInterval);
}

void WorkerRuntime::accept_connection(net::FileDescriptor socket,
                                      const SocketAddress& remote_address) {
  core_.get_transport().accept_connection(std::move(socket), remote_address);
}

void WorkerRuntime::set_key_ring(std::shared_ptr<const KeyRing> key_ring) {
  rules_.set_key_ring(std::move(key_ring));
}

void WorkerRuntime::set_revocations(std::shared_ptr<const Revocations> revocations) {
  revocations_ = std::move(revocations);
}

void WorkerRuntime::set_gateways(
    const std::shared_ptr<const std::vector<GatewayMember>>& gateways) {
  has_other_gateway_ = std::ranges::any_of(*gateways, [&](const GatewayMember& gateway) {
    return gateway.name != context_.config.node.name;
  });
  rules_.set_legacy_gateway_present(std::ranges::any_of(
      *gateways,
      [](const GatewayMember& gateway) { return gateway.sip_token_version < sip::kTokenVersion; }));
}

void WorkerRuntime::set_core_members(const std::vector<CoreMember>& members) {
  core_.get_pool().set_members(net::read_monotonic_time(), members);
}

void WorkerRuntime::set_hep_exporter(std::shared_ptr<HepExporter> exporter) {
  hep_exporter_ = std::move(exporter);
}

void WorkerRuntime::start_drain() {
  is_draining_ = true;
  rules_.set_probe_status(get_probe_status(is_draining_, has_trunk_));
  relay_.start_drain();
}

void WorkerRuntime::handle_uplink(const UplinkMessage& message) {
  if (revocations_ && (message.flow_created_at
                           ? revocations_->is_revoked(message.identity, *message.flow_created_at)
                           : revocations_->is_blocked(message.identity))) {
    context_.diagnostics.record_event(message.identity, message.key.peer,
                                      "message refused: revoked");
    return revoked_message_count_.increment();
  }
  const EndpointId& endpoint = message.key.peer;
  const std::string_view text = to_string_view(message.content);
  // A new flow's first message precedes path validation, which its retransmission follows. A proxy
  // of version 1 reports neither field.
  if (message.flow_created_at && !message.phone_address && rules_.needs_phone_address(text)) {
    return relay_.cancel_delivery(message.key);
  }
  sip::UplinkDecision decision =
      rules_.route_uplink(endpoint, message.identity, text, message.phone_address);
  metrics_.count_uplink(decision.outcome);
  if (!decision.is_forwarded()) {
    if (decision.outcome != sip::Outcome::kLocal) {
      context_.diagnostics.record_event(
          message.identity, endpoint,
          fmt::format("message refused: {}",
                      sip::kOutcomeNames[static_cast<std::size_t>(decision.outcome)]));
    }
    send_to_phone(endpoint, std::move(decision.message));
    return relay_.confirm_delivery(message.key);
  }

  if (hep_exporter_) hep_exporter_->record_identity(endpoint, message.identity);
  const MonotonicTime now = net::read_monotonic_time();
  const UplinkDelivery delivery{message.key, hash_identity(message.identity),
                                decision.message.size(),
                                now + std::min(message.time_to_deadline, timing::kSendTimeout)};
  if (!decision.return_path) {
    forward_request(now, sip::parse_message(text), std::move(decision), delivery);
  } else {
    forward_response(std::move(decision), delivery);
  }
}

void WorkerRuntime::forward_response(sip::UplinkDecision decision, const UplinkDelivery& delivery) {
  auto response = admit_uplink(delivery, std::move(decision.message));
  if (!response) return;
  const sip::ReturnPath& path = *decision.return_path;
  const sip::Peer node{{path.source.address.ip, path.listening_port}, Transport::kTcp};
  if (path.source.transport == Transport::kTcp &&
      uplink_bytes_.get_usage(delivery.identity) > kMaxResponseBacklogSize &&
      core_.get_pool().has_node(node.address)) {
    send_to_core(delivery.key.peer, node, *std::move(response),
                 core_.get_connection_selector().select_overflow_connection(delivery.identity));
  } else {
    send_response(delivery.key.peer, path, *std::move(response));
  }
}

void WorkerRuntime::forward_request(MonotonicTime now, const sip::Message& request,
                                    sip::UplinkDecision decision, UplinkDelivery delivery) {
  const EndpointId& endpoint = delivery.key.peer;
  const sip::NextHop next_hop = core_.select_next_hop(
      endpoint, request, transactions_.find_transaction_peer(endpoint, request), decision);
  const sip::Reception reception =
      transactions_.receive_message(now, endpoint, request, next_hop, delivery.identity);
  if (reception == sip::Reception::kAbsorb) return relay_.confirm_delivery(delivery.key);
  if (reception == sip::Reception::kDefer) return relay_.cancel_delivery(delivery.key);

  delivery.node = next_hop.peer.address;
  delivery.transaction =
      sip::make_transaction_key(endpoint, request, sip::Side::kFlow, request.method);
  ConnectionSelector& selector = core_.get_connection_selector();
  const std::size_t connection_index = selector.select_connection(
      now, delivery.identity, absl::HashOf(request.get_value(sip::HeaderType::kCallId)),
      delivery.size, request.method != "ACK");
  if (selector.is_common(connection_index)) transactions_.watch_response(*delivery.transaction);
  if (auto message = admit_uplink(delivery, std::move(decision.message))) {
    send_to_core(endpoint, next_hop.peer, *std::move(message), connection_index);
  }
}

std::optional<OutgoingMessage> WorkerRuntime::admit_uplink(const UplinkDelivery& delivery,
                                                           Bytes content) {
  if (!uplink_bytes_.try_acquire(delivery.identity, delivery.size)) {
    core_.get_transport().count_delivery(DeliveryOutcome::kQueueFull);
    complete_uplink(delivery, DeliveryOutcome::kQueueFull, {});
    return std::nullopt;
  }
  activity_.start_uplink_message();
  const auto on_complete = [this, delivery](DeliveryOutcome outcome, ByteView unsent_message) {
    activity_.finish_uplink_message();
    uplink_bytes_.release(delivery.identity, delivery.size);
    complete_uplink(delivery, outcome, unsent_message);
  };
  return OutgoingMessage{std::move(content), on_complete, delivery.identity, delivery.deadline};
}

// A message that may not have arrived stays unacknowledged, so that its send times out (P5).
void WorkerRuntime::complete_uplink(const UplinkDelivery& delivery, DeliveryOutcome outcome,
                                    ByteView unsent_message) {
  if (delivery.transaction) {
    transactions_.record_progress(*delivery.transaction, to_request_progress(outcome));
  }
  if (outcome == DeliveryOutcome::kUnconfirmed) return;
  if (outcome == DeliveryOutcome::kDelivered) {
    core_.get_pool().record_tcp_acknowledgement(delivery.node);
    return relay_.confirm_delivery(delivery.key);
  }

  const auto answer_request = [&](sip::Status status, std::string_view reason) {
    context_.diagnostics.record_event({}, delivery.key.peer,
                                      fmt::format("message not sent to the core: {}", reason));
    send_to_phone(delivery.key.peer, sip::answer_undelivered_request(
                                         sip::parse_message(to_string_view(unsent_message)), status,
                                         sip::make_reason_header(reason)));
  };
  if (delivery.transaction && context_.config.sip.core_transport == Transport::kUdp &&
      unsent_message.size() > sip::kMaxUdpMessageSize) {
    answer_request(sip::kMessageTooLarge, "core-has-no-tcp");
    relay_.confirm_delivery(delivery.key);
  } else if (net::read_monotonic_time() < delivery.deadline) {
    relay_.cancel_delivery(delivery.key);
  } else {
    // Before the deadline, another gateway could still have delivered a retransmission.
    answer_request({503, "Service Unavailable"}, "no-core");
  }
}

void WorkerRuntime::report_response(MonotonicTime now, IdentityHash identity,
                                    Duration response_time) {
  core_.get_connection_selector().record_response(now, identity, response_time);
}

void WorkerRuntime::send_to_phone(const EndpointId& endpoint, Bytes message) {
  if (message.empty()) return;
  transactions_.send_message(net::read_monotonic_time(), endpoint, Transport::kUdp,
                             std::move(message));
}

void WorkerRuntime::send_to_core(const EndpointId& endpoint, const sip::Peer& destination,
                                 OutgoingMessage message, std::size_t connection_hash) {
  if (hep_exporter_) {
    hep_exporter_->export_uplink(endpoint, message.identity, destination, message.content);
  }
  core_.get_transport().send_message(destination, std::move(message), connection_hash);
}

void WorkerRuntime::send_response(const EndpointId& endpoint, const sip::ReturnPath& path,
                                  OutgoingMessage response) {
  const bool is_tcp = path.source.transport == Transport::kTcp;
  // The index may be that of another gateway's worker.
  WorkerRuntime& owner = *context_.workers[path.worker_index % context_.workers.size()];
  if (is_tcp && &owner != this) {
    if (response.on_complete) {
      response.on_complete = [this, on_complete = std::move(response.on_complete)](
                                 DeliveryOutcome outcome, ByteView) mutable {
        post_task(std::bind_front(std::move(on_complete), outcome, ByteView()));
      };
    }
    return owner.post_task([&owner, endpoint, path, response = std::move(response)]() mutable {
      owner.send_response(endpoint, path, std::move(response));
    });
  }
  sip::Peer destination = path.source;
  if (is_tcp && !core_.get_transport().is_connected(destination.address)) {
    destination.address.port = path.listening_port;
  }
  send_to_core(endpoint, destination, std::move(response),
               absl::HashOf(endpoint) % context_.config.core_connection_count);
}

void WorkerRuntime::answer_core_request(ByteView forwarded_message, const LocalResponse& response) {
  auto decision = sip::GatewayRules::answer_undelivered_downlink(
      forwarded_message, response.status, sip::make_reason_header(response.reason));
  if (decision && decision->return_path) {
    send_response({}, *decision->return_path, {std::move(decision->message)});
  }
}

void WorkerRuntime::handle_downlink(const sip::Peer& source, const sip::Frame& frame) {
  const MonotonicTime now = net::read_monotonic_time();
  const bool is_request = !frame.text.starts_with("SIP/");
  // The core has given up a request that waited for this long a pause.
  if (is_request && now - last_tick_at_ > timing::kSendTimeout) return;

  sip::DownlinkDecision decision = rules_.route_downlink(source, frame);
  if (!decision.is_forwarded() && !is_request) {
    if (const auto response = parse_probe_response(frame.text)) {
      return handle_probe_response(source.transport, *response);
    }
  }
  metrics_.count_downlink(decision.outcome);
  const EndpointId& endpoint = decision.endpoint;
  if (hep_exporter_) {
    hep_exporter_->export_downlink(endpoint, relay_.find_identity(endpoint), source,
                                   to_byte_view(frame.text));
  }
  if (decision.is_forwarded()) {
    activity_.record_downlink_message();
    if (decision.status_code != 0) {
      activity_.record_invite_response(decision.invite_branch, decision.status_code);
    }
    if (is_request && source.transport == Transport::kTcp) relay_.count_core_request();
    transactions_.send_message(now, endpoint, source.transport,
                               replace_timeout_ack(std::move(decision.message)));
  } else if (!decision.message.empty()) {
    send_to_core(endpoint, decision.return_path.source, {std::move(decision.message)}, 0);
  }
}

// The kernel gives all of a node's datagrams to one worker, whichever sent the probe.
void WorkerRuntime::handle_probe_response(Transport transport, const ProbeResponse& response) {
  for (const auto& worker : context_.workers) {
    const auto record_response = [&pool = worker->core_.get_pool(), response] {
      pool.record_probe_response(response.node, response.status_code);
    };
    if (worker.get() == this) {
      record_response();
    } else if (transport == Transport::kUdp) {
      worker->post_task(record_response);
    }
  }
}

bool WorkerRuntime::send_on_flow(sip::FlowMessage message) {
  // While proxies are connecting, a missing trunk is about to open. After a pause, a 503 could also
  // end a transaction that the core has meanwhile continued through another gateway.
  if (message.fails_fast) {
    const MonotonicTime now = net::read_monotonic_time();
    message.fails_fast =
        now >= trunks_expected_at_ && now - last_tick_at_ <= timing::kPauseThreshold;
  }
  relay_.queue_message(std::move(message));
  return true;
}

void WorkerRuntime::complete_downlink(const sip::TransactionKey& key,
                                      std::optional<SendOutcome> outcome) {
  metrics_.count_send(outcome);
  const auto message = transactions_.complete_send(last_tick_at_, key, outcome);
  if (!message) return;
  const sip::Message parsed = sip::parse_message(to_string_view(message->content));
  const LocalResponse response = select_failure_response(parsed, message->outcome);
  context_.diagnostics.record_event(
      {}, key.endpoint,
      fmt::format("{} not delivered: {}", parsed.is_request() ? parsed.method : "response",
                  response.reason));
  if (message->outcome != SendOutcome::kTimedOut || !sip::is_initial_invite(parsed)) {
    answer_core_request(message->content, response);
  } else if (has_other_gateway_) {
    answer_core_request(add_timeout_tag(parsed), response);
  } else {
    answer_core_request(message->content, response);
    send_to_phone(key.endpoint, sip::make_cancel(parsed));
  }
}

void WorkerRuntime::handle_reachability_change(bool is_reachable) {
  relay_.set_core_reachable(is_reachable);
  // Another gateway now delivers the phones' retransmissions, so the kernel must not deliver the
  // first copies when the network heals.
  if (!is_reachable && has_other_gateway_) {
    core_.get_transport().reset_connections(1us, {"the core is unreachable"});
  }
}

void WorkerRuntime::handle_tick() {
  const MonotonicTime now = net::read_monotonic_time();
  const Duration gap = now - std::exchange(last_tick_at_, now);
  if (gap > timing::kPauseThreshold) trunks_expected_at_ = now + timing::kJoinPropagationTime;
  if (gap > timing::kSendTimeout) {
    core_.get_transport().reset_connections(0us, {"its input is too old after a pause"});
  }
  rules_.advance_time(now);
  core_.handle_tick(now);
  transactions_.handle_timeout(now);

  has_trunk_ = relay_.has_trunk();
  rules_.set_probe_status(get_probe_status(is_draining_, has_trunk_));
  absorbed_request_count_.set_total(transactions_.get_statistics().absorbed_count);
  untracked_request_count_.set_total(transactions_.get_statistics().overflow_count);
  last_busy_time_ = activity_.update_last_busy_time(now, relay_.publish_statistics());
}

}  // namespace sigedge::gateway
