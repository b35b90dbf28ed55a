#include "gateway/worker.h"

#include <algorithm>

namespace sigedge::gateway {
namespace {

using sip_transport::DeliveryCallback;
using sip_transport::DeliveryOutcome;

constexpr Duration kStatusInterval = 50ms;
// Allows three TCP retransmissions, and still moves a message to another gateway within 5 s (P2).
constexpr Duration kCoreStallTimeout = 1500ms;
constexpr std::size_t kMaxPostedByteCount = std::size_t{32} << 20;

}  // namespace

Worker::Worker(net::EventLoop& loop, WorkerContext& context, std::uint8_t index,
               net::FileDescriptor trunk_listener, net::UdpSocket sip_socket)
    : loop_(loop),
      context_(context),
      rules_(context.config.sip, context.node.get_key_ring(), index),
      metrics_(context.node.get_metrics()),
      core_connection_count_(context.node.get_metrics().add_gauge(
          "sigedge_gateway_core_connections", "Open TCP connections to core.address.")),
      relay_(loop, context.node, index, context.config.worker_count, std::move(trunk_listener),
             {.on_message = std::bind_front(&Worker::handle_uplink, this),
              .on_send_complete = std::bind_front(&Worker::complete_downlink, this),
              .on_throttle_change =
                  [this](bool is_throttled) { transport_.set_read_paused(is_throttled); }}),
      transport_(loop, std::move(sip_socket), context.node.get_metrics(),
                 {.is_trusted_source = std::bind_front(&Worker::is_core, this),
                  .on_frame = std::bind_front(&Worker::handle_downlink, this)}),
      status_timer_(loop, [this] { publish_status(); }) {
  if (context.config.sip.core_transport == Transport::kTcp) {
    transport_.maintain_connection(context.config.core_address);
  }
  status_timer_.start_periodic(kStatusInterval);
}

void Worker::accept_connection(net::FileDescriptor socket, const SocketAddress& remote_address) {
  transport_.accept_connection(std::move(socket), remote_address);
}

void Worker::set_key_ring(std::shared_ptr<const KeyRing> key_ring) {
  rules_.set_key_ring(std::move(key_ring));
}

void Worker::start_drain() {
  rules_.start_drain();
  relay_.start_drain();
}

void Worker::handle_uplink(const UplinkMessage& message) {
  const EndpointId& endpoint = message.key.peer;
  sip::UplinkDecision decision =
      rules_.route_uplink(endpoint, message.identity, to_string_view(message.content));
  metrics_.count_uplink(decision.outcome);
  if (!decision.is_forwarded()) {
    if (!decision.message.empty()) relay_.queue_message(endpoint, std::move(decision.message));
    return relay_.confirm_delivery(message.key);
  }

  if (context_.hep_exporter) context_.hep_exporter->record_identity(endpoint, message.identity);
  has_forwarded_ = true;
  ++pending_uplink_count_;
  DeliveryCallback on_complete = std::bind_front(&Worker::complete_uplink, this, message.key);
  if (decision.return_path) {
    send_response(endpoint, *decision.return_path, std::move(decision.message),
                  std::move(on_complete));
  } else {
    send_to_core(endpoint, {context_.config.core_address, context_.config.sip.core_transport},
                 std::move(decision.message), std::move(on_complete));
  }
}

// A message that is neither delivered nor answered stays unacknowledged, so that the phone's send
// times out (P5).
void Worker::complete_uplink(const MessageKey& key, DeliveryOutcome outcome,
                             ByteView unsent_message) {
  --pending_uplink_count_;
  if (outcome == DeliveryOutcome::kDelivered) return relay_.confirm_delivery(key);
  if (outcome == DeliveryOutcome::kQueueFull) return relay_.cancel_delivery(key);
  if (context_.config.sip.core_transport == Transport::kTcp ||
      unsent_message.size() <= sip::kMaxUdpMessageSize) {
    return;
  }
  // The message is too large for UDP, and the core accepts no TCP connection.
  Bytes response = sip::answer_undelivered_request(
      sip::parse_message(to_string_view(unsent_message)), sip::kMessageTooLarge);
  if (response.empty()) return;
  relay_.queue_message(key.peer, std::move(response));
  relay_.confirm_delivery(key);
}

void Worker::send_to_core(const EndpointId& endpoint, const sip::Peer& destination, Bytes message,
                          DeliveryCallback on_complete) {
  if (context_.hep_exporter) context_.hep_exporter->export_uplink(endpoint, destination, message);
  transport_.send_message(destination, std::move(message), std::move(on_complete));
}

void Worker::send_response(const EndpointId& endpoint, const sip::ReturnPath& path, Bytes response,
                           DeliveryCallback on_complete) {
  const bool is_tcp = path.source.transport == Transport::kTcp;
  // The index may be that of another gateway's worker.
  Worker& owner = *context_.workers[path.worker_index % context_.workers.size()];
  if (is_tcp && &owner != this) {
    return post_response(owner, endpoint, path, std::move(response), std::move(on_complete));
  }
  sip::Peer destination = path.source;
  if (is_tcp && !transport_.is_connected(destination.address)) {
    destination.address.port = path.listening_port;
  }
  send_to_core(endpoint, destination, std::move(response), std::move(on_complete));
}

void Worker::post_response(Worker& owner, const EndpointId& endpoint, const sip::ReturnPath& path,
                           Bytes response, DeliveryCallback on_complete) {
  DeliveryCallback post_completion = [this, on_complete = std::move(on_complete)](
                                         DeliveryOutcome outcome, ByteView) mutable {
    if (on_complete) post_task(std::bind_front(std::move(on_complete), outcome, ByteView()));
  };
  if (owner.posted_byte_count_ > kMaxPostedByteCount) {
    transport_.count_delivery(DeliveryOutcome::kQueueFull);
    return post_completion(DeliveryOutcome::kQueueFull, {});
  }
  owner.posted_byte_count_ += response.size();
  owner.post_task([&owner, endpoint, path, response = std::move(response),
                   post_completion = std::move(post_completion)]() mutable {
    owner.posted_byte_count_ -= response.size();
    owner.send_response(endpoint, path, std::move(response), std::move(post_completion));
  });
}

// The source port of a TCP connection is arbitrary, so only a datagram's port is checked.
bool Worker::is_core(const sip::Peer& source) const {
  const GatewayConfig& config = context_.config;
  return source.address == config.core_address ||
         (source.transport == Transport::kTcp && source.address.ip == config.core_address.ip) ||
         std::ranges::count(config.additional_core_ips, source.address.ip) > 0;
}

void Worker::handle_downlink(const sip::Peer& source, const sip::Frame& frame) {
  sip::DownlinkDecision decision = rules_.route_downlink(source, frame);
  metrics_.count_downlink(decision.outcome);
  if (context_.hep_exporter) {
    context_.hep_exporter->export_downlink(decision.endpoint, source, to_byte_view(frame.text));
  }
  if (decision.is_forwarded()) {
    has_forwarded_ = true;
    if (decision.status_code != 0) {
      ringing_calls_.record_response(decision.invite_branch, decision.status_code);
    }
    if (source.transport == Transport::kTcp && !frame.text.starts_with("SIP/")) {
      relay_.count_core_request();
    }
    relay_.queue_message(decision.endpoint, std::move(decision.message));
  } else if (!decision.message.empty()) {
    send_to_core(decision.endpoint, source, std::move(decision.message));
  }
}

void Worker::complete_downlink(std::optional<SendOutcome> outcome, ByteView message) {
  metrics_.count_send(outcome);
  if (outcome == SendOutcome::kAcknowledged) return;
  auto response = sip::GatewayRules::answer_undelivered_downlink(message);
  if (response && response->return_path) {
    send_response({}, *response->return_path, std::move(response->message));
  }
}

void Worker::publish_status() {
  const RelayStatistics statistics = relay_.publish_statistics();
  has_trunk_ = statistics.trunk_count > 0;
  const MonotonicTime now = net::read_monotonic_time();
  publish_core_status(now);
  ringing_calls_.remove_expired(now);
  const bool has_received_duplicate =
      statistics.duplicate_fragment_count != published_duplicate_count_;
  published_duplicate_count_ = statistics.duplicate_fragment_count;
  if (std::exchange(has_forwarded_, false) || has_received_duplicate || pending_uplink_count_ > 0 ||
      statistics.pending_send_count > 0 || !ringing_calls_.is_empty()) {
    last_busy_time_ = now;
  }
}

void Worker::publish_core_status(MonotonicTime now) {
  const SocketAddress& address = context_.config.core_address;
  core_connection_count_.set_value(transport_.is_connected(address));
  if (context_.config.sip.core_transport == Transport::kTcp) {
    relay_.set_core_reachable(transport_.get_stall_duration(now, address) < kCoreStallTimeout);
  }
}

}  // namespace sigedge::gateway
