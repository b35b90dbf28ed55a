#include "gateway/worker/worker_runtime.h"

#include <absl/hash/hash.h>

#include <utility>

#include "crypto/system_random.h"

namespace sigedge::gateway {
namespace {

using sip_transport::OutgoingMessage;

GatewayWorkerOptions make_worker_options(const WorkerContext& context, std::uint8_t index) {
  const GatewayConfig& config = context.config;
  return {.gateway_name = config.node.name,
          .zone = config.node.zone,
          .id = {context.process_id, index, static_cast<std::uint16_t>(config.worker_count)},
          .probe_secret = context.probe_secret,
          .sip = config.sip,
          .sip_port = config.sip_listen_address.port,
          .core_connection_count = config.core_connection_count,
          .additional_core_ips = config.additional_core_ips};
}

}  // namespace

WorkerRuntime::WorkerRuntime(net::EventLoop& loop, WorkerContext& context, std::uint8_t index,
                             net::UdpSocket sip_socket)
    : loop_(loop),
      context_(context),
      cell_channels_(loop, context.node.get_tls_context(), make_cell_callbacks()),
      worker_(net::read_monotonic_time(), make_worker_options(context, index),
              context.node.get_key_ring(), get_system_random(), context.node.get_metrics(), *this),
      trunks_(loop, *context.trunk_hubs, index, make_trunk_callbacks()),
      transport_(loop, std::move(sip_socket), context.node.get_metrics(),
                 make_transport_callbacks(),
                 {context.config.core_tls_context, context.config.core_name}),
      connection_count_(context.node.get_metrics().add_gauge(
          "sigedge_gateway_core_connections",
          "Open TCP connections to the nodes of core.address.")) {
  set_core_members(context.config.core_resolver.list_members());
  set_cell_map(context.node.get_cell_map());
}

void WorkerRuntime::set_cell_map(std::shared_ptr<const CellMap> map) {
  worker_.set_cell_map(prepare_worker_call(), std::move(map));
}

void WorkerRuntime::accept_connection(net::FileDescriptor socket,
                                      const SocketAddress& remote_address) {
  // The core has given up the requests that waited in the listen queue during a long pause.
  if (const Duration age = net::read_connection_age(socket); age > timing::kSendTimeout) {
    return service::log_warning("closed a SIP connection that waited too long to be accepted",
                                {{"peer", remote_address}, {"age_ms", age / 1ms}});
  }
  transport_.accept_connection(std::move(socket), remote_address);
}

void WorkerRuntime::set_key_ring(std::shared_ptr<const KeyRing> key_ring) {
  worker_.set_key_ring(std::move(key_ring));
}

void WorkerRuntime::set_revocations(std::shared_ptr<const Revocations> revocations) {
  worker_.set_revocations(std::move(revocations));
}

void WorkerRuntime::set_gateways(
    const std::shared_ptr<const std::vector<GatewayMember>>& gateways) {
  worker_.set_gateways(*gateways);
}

void WorkerRuntime::set_core_members(const std::vector<CoreMember>& members) {
  worker_.set_core_members(prepare_worker_call(), members);
}

void WorkerRuntime::set_hep_exporter(std::shared_ptr<HepExporter> exporter) {
  hep_exporter_ = std::move(exporter);
}

void WorkerRuntime::start_drain() { worker_.start_drain(prepare_worker_call()); }

bool WorkerRuntime::send_trunk_message(TrunkId trunk_id, ByteView message) {
  return trunks_.send_message(trunk_id, message);
}

void WorkerRuntime::close_trunk(TrunkId trunk_id) { trunks_.close_trunk(trunk_id); }

TrunkLoad WorkerRuntime::get_trunk_load(TrunkId trunk_id) const {
  return trunks_.get_load(trunk_id);
}

void WorkerRuntime::maintain_connections(const SocketAddress& node, std::size_t count) {
  transport_.maintain_connections(node, count);
}

void WorkerRuntime::release_connections(const SocketAddress& node) {
  transport_.release_connections(node);
}

std::uint32_t WorkerRuntime::count_lost_connections(const SocketAddress& node) const {
  return transport_.count_lost_connections(node);
}

void WorkerRuntime::send_to_core(const sip::Peer& destination, std::size_t connection_index,
                                 CoreMessage message) {
  const EndpointId endpoint = message.endpoint;
  write_message(endpoint, destination, make_outgoing_message(std::move(message)), connection_index);
}

void WorkerRuntime::send_response(const sip::ReturnPath& path, CoreMessage response) {
  const EndpointId endpoint = response.endpoint;
  OutgoingMessage message = make_outgoing_message(std::move(response));
  // The index may be that of another gateway's worker.
  WorkerRuntime& owner = *context_.workers[path.worker_index % context_.workers.size()];
  if (path.source.transport != Transport::kTcp || &owner == this) {
    return write_response(endpoint, path, std::move(message));
  }
  if (message.on_complete) {
    message.on_complete = [this, on_complete = std::move(message.on_complete)](
                              DeliveryOutcome outcome, ByteView) mutable {
      post_task(std::bind_front(std::move(on_complete), outcome, ByteView()));
    };
  }
  owner.post_task([&owner, endpoint, path, message = std::move(message)]() mutable {
    owner.write_response(endpoint, path, std::move(message));
  });
}

void WorkerRuntime::fail_unsent_messages(const SocketAddress& node) {
  transport_.fail_unsent_messages(node);
}

void WorkerRuntime::reset_connections(Duration min_stall_duration, const Error& reason) {
  transport_.reset_connections(min_stall_duration, reason);
}

void WorkerRuntime::share_probe_response(const ProbeResponse& response) {
  for (const auto& runtime : context_.workers) {
    if (runtime.get() == this) continue;
    runtime->post_task([&worker = runtime->worker_, response] {
      worker.handle_probe_response(net::read_monotonic_time(), response);
    });
  }
}

void WorkerRuntime::share_response(std::size_t worker_index, const sip::TransactionKey& key,
                                   std::uint16_t status_code) {
  WorkerRuntime& runtime = *context_.workers[worker_index];
  runtime.post_task([&runtime, key, status_code] {
    runtime.worker_.handle_shared_response(runtime.prepare_worker_call(), key, status_code);
  });
}

void WorkerRuntime::report_node_state(const SocketAddress& node, CoreNodeState state) {
  (state == CoreNodeState::kAvailable ? service::log_info : service::log_warning)(
      "core node changed its state",
      {{"node", node}, {"state", kCoreNodeStateNames[static_cast<std::size_t>(state)]}});
}

void WorkerRuntime::report_queue_overflow() {
  transport_.count_delivery(DeliveryOutcome::kQueueFull);
}

void WorkerRuntime::report_phone_event(std::string_view identity, const EndpointId& endpoint,
                                       std::string_view text) {
  context_.diagnostics.record_event(identity, endpoint, text);
}

void WorkerRuntime::trace_identity(const EndpointId& endpoint, std::string_view identity) {
  if (hep_exporter_) hep_exporter_->record_identity(endpoint, identity);
}

void WorkerRuntime::trace_downlink(const EndpointId& endpoint, const sip::Peer& source,
                                   std::string_view text) {
  if (!hep_exporter_) return;
  hep_exporter_->export_downlink(endpoint, worker_.find_identity(endpoint), source,
                                 to_byte_view(text));
}

CellChannelCallbacks WorkerRuntime::make_cell_callbacks() {
  const auto bind_method = [this](auto method) {
    return [this, method](auto... arguments) {
      (worker_.*method)(prepare_worker_call(), arguments...);
    };
  };
  return {bind_method(&GatewayWorker::handle_link_accept),
          bind_method(&GatewayWorker::handle_link_message),
          bind_method(&GatewayWorker::handle_link_close)};
}

trunk::TrunkCallbacks WorkerRuntime::make_trunk_callbacks() {
  trunk::TrunkCallbacks callbacks;
  callbacks.on_open = [this](TrunkId trunk_id, const net::CertificateInfo& peer) {
    worker_.handle_trunk_open(
        prepare_worker_call(), trunk_id, make_proxy_id(peer.identity),
        peer.role == net::NodeRole::kListener ? PeerRole::kListener : PeerRole::kProxy);
  };
  callbacks.on_message = [this](TrunkId trunk_id, ByteView message) {
    worker_.handle_trunk_message(prepare_worker_call(), trunk_id, message);
  };
  callbacks.on_close = [this](TrunkId trunk_id) {
    worker_.handle_trunk_close(prepare_worker_call(), trunk_id);
  };
  callbacks.on_batch = [this](std::span<const ByteView> messages) {
    for (const ByteView message : messages) worker_.prefetch_for_trunk_message(message);
  };
  return callbacks;
}

sip_transport::TransportCallbacks WorkerRuntime::make_transport_callbacks() {
  return {.is_trusted_source = std::bind_front(&GatewayWorker::is_core, &worker_),
          .on_frame =
              [this](const sip::Peer& source, const sip::Frame& frame) {
                worker_.handle_core_frame(prepare_worker_call(), source, frame);
              },
          .on_connect_failure = std::bind_front(&GatewayWorker::handle_connect_failure, &worker_)};
}

OutgoingMessage WorkerRuntime::make_outgoing_message(CoreMessage message) {
  sip_transport::DeliveryCallback on_complete;
  if (message.id != 0) {
    on_complete = [this, id = message.id](DeliveryOutcome outcome, ByteView /*unsent_message*/) {
      worker_.complete_delivery(prepare_worker_call(), id, outcome);
    };
  }
  return {std::move(message.content), std::move(on_complete), message.identity, message.deadline,
          message.is_probe};
}

void WorkerRuntime::write_response(const EndpointId& endpoint, const sip::ReturnPath& path,
                                   OutgoingMessage response) {
  sip::Peer destination = path.source;
  if (destination.transport == Transport::kTcp && !transport_.is_connected(destination.address)) {
    destination.address.port = path.listening_port;
  }
  write_message(endpoint, destination, std::move(response),
                absl::HashOf(endpoint) % context_.config.core_connection_count);
}

void WorkerRuntime::write_message(const EndpointId& endpoint, const sip::Peer& destination,
                                  OutgoingMessage message, std::size_t connection_index) {
  if (hep_exporter_ && !message.is_probe) {
    hep_exporter_->export_uplink(endpoint, message.identity, destination, message.content);
  }
  transport_.send_message(destination, std::move(message), connection_index);
}

MonotonicTime WorkerRuntime::prepare_worker_call() {
  batch_task_.schedule();
  return net::read_monotonic_time();
}

void WorkerRuntime::finish_batch() {
  worker_.finish_batch(net::read_monotonic_time(), loop_.has_backlog());
  timer_.start_at(worker_.get_next_deadline());
  if (worker_.has_queued_requests()) loop_.report_backlog();
}

void WorkerRuntime::handle_timeout() {
  const MonotonicTime now = prepare_worker_call();
  worker_.handle_timeout(now);
  if (now >= next_backlog_sample_at_) {
    next_backlog_sample_at_ = now + timing::kPingInterval;
    worker_.set_core_send_delay(transport_.measure_peer_backlog(now));
  }
  loop_.set_batch_interval(std::max(context_.config.batch_interval,
                                    context_.trunk_hubs->get_hub(0).get_batch_interval()));
  connection_count_.set_value(transport_.count_open_maintained_connections());
  const CorePool& pool = worker_.get_core_pool();
  status_.has_trunk = worker_.has_trunk();
  status_.is_core_reachable = pool.is_reachable();
  status_.last_busy_time = worker_.get_last_busy_time();
  for (std::size_t index = 0; index < status_.core_member_counts.size(); ++index) {
    status_.core_member_counts[index] = pool.count_members(static_cast<CoreNodeState>(index));
  }
}

}  // namespace sigedge::gateway
