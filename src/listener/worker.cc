#include "listener/worker.h"

#include "crypto/system_random.h"
#include "protocol/listener_endpoint.h"

namespace sigedge::listener {
namespace {

constexpr Duration kTickInterval = 50ms;

RouterOptions make_router_options(const ListenerConfig& config, std::size_t worker_index) {
  RouterOptions options = config.router;
  options.link = {make_listener_worker_id(make_proxy_id(config.node.name), worker_index),
                  config.node.zone};
  return options;
}

}  // namespace

Worker::Worker(net::EventLoop& loop, std::size_t index, const ListenerConfig& config,
               std::vector<net::FileDescriptor> sockets, service::Node& node,
               control::PhoneDiagnostics& diagnostics, trunk::TrunkHubs& trunk_hubs)
    : node_name_(config.node.name),
      tls_context_(node.get_tls_context()),
      trunks_(loop, trunk_hubs, index, make_trunk_callbacks()),
      server_(loop, config, std::move(sockets), router_, node.get_metrics(), diagnostics),
      router_(make_router_options(config, index), get_system_random(), node.get_metrics(), *this,
              server_),
      trunk_count_(node.get_metrics().add_gauge("sigedge_listener_trunks",
                                                "Live trunks from this listener's workers.")),
      directory_size_(
          node.get_metrics().add_gauge("sigedge_listener_directory_entries",
                                       "Endpoints of any listener whose location this one keeps.")),
      tick_timer_(loop, [this] { handle_tick(); }) {
  loop.set_batch_interval(config.batch_interval);
  router_.set_view({.revocations = std::make_shared<Revocations>()});
  tick_timer_.start_periodic(kTickInterval, trunk_hubs.get_tick_origin());
}

void Worker::set_view(const WorkerView& view) {
  router_.set_view(view.link);
  server_.set_keys(view.keys);
}

void Worker::start_drain() { server_.start_drain(net::read_monotonic_time()); }

std::vector<control::FlowReport> Worker::find_flows(std::string_view identity) const {
  std::vector<control::FlowReport> flows;
  for (const Router::EndpointSummary& summary : router_.find_endpoints(identity)) {
    flows.push_back(
        {.endpoint = summary.endpoint,
         .address = to_string(summary.address),
         .transport = Transport::kTcp,
         .idle_time = server_.get_idle_time(net::read_monotonic_time(), summary.connection),
         .created_at = summary.authenticated_at,
         .certificate_expires_at = summary.certificate_expires_at,
         .uses_websocket = summary.transport == ClientTransport::kWebSocket});
  }
  return flows;
}

trunk::TrunkCallbacks Worker::make_trunk_callbacks() {
  trunk::TrunkCallbacks callbacks;
  callbacks.on_open = [this](TrunkId trunk_id, const net::CertificateInfo& /*peer*/) {
    router_.handle_trunk_open(net::read_monotonic_time(), trunk_id);
  };
  callbacks.on_message = [this](TrunkId trunk_id, ByteView message) {
    router_.handle_trunk_message(net::read_monotonic_time(), trunk_id, message);
  };
  callbacks.on_close = [this](TrunkId trunk_id) { router_.handle_trunk_close(trunk_id); };
  return callbacks;
}

void Worker::handle_tick() {
  const MonotonicTime now = net::read_monotonic_time();
  router_.handle_tick(now);
  server_.handle_tick(now, tls_context_->is_excluded(node_name_));
  const GatewayLink& link = router_.get_link();
  trunk_count_.set_value(link.count_live_trunks());
  directory_size_.set_value(link.get_directory_size());
  is_serving_ = link.is_serving();
  has_connections_ = server_.has_connections();
}

}  // namespace sigedge::listener
