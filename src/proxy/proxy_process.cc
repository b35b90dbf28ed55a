#include "proxy/proxy_process.h"

#include "control/control_client.h"
#include "proxy/proxy_threads.h"
#include "service/log.h"

namespace sigedge::proxy {
namespace {

// How long after its first store reply a proxy without a write quorum stays unready. It can serve
// established flows without one, so the wait is bounded (journal/0025-proxy-readiness.md).
constexpr Duration kWriteQuorumTimeout = 10s;

// The main thread of a proxy: it follows the control plane, and publishes views to the others.
class ProxyProcess {
 public:
  ProxyProcess(const ProxyConfig& config, service::Node& node, ProxySockets sockets,
               std::shared_ptr<net::TlsContext> phone_tls_context)
      : config_(config),
        node_(node),
        sockets_(std::move(sockets)),
        phone_tls_context_(std::move(phone_tls_context)),
        self_{config.node.name, config.node.zone, config.advertised_addresses},
        known_proxies_(node.get_metrics().add_gauge(
            "sigedge_known_proxies", "Proxies in this proxy's view, including itself.")),
        epoch_changes_(node.get_metrics().add_counter(
            "sigedge_epoch_changes_total", "New epochs after a pause or a full replay table.")),
        control_(node.get_loop(), config.node, node.get_tls_context()),
        poll_timer_(node.get_loop(), [this] { poll_threads(); }) {
    node.set_readiness_check([this] { return check_readiness(); });
    node.set_drain_hook([this] { start_drain(); });
    node.add_reload_hook([this] {
      publish_view();
      return phone_tls_context_->reload();
    });

    control_.add_metrics(node.get_metrics());
    const net::Task notify_startup = node.defer_startup_notification();
    control_.allocate_generation([this, notify_startup](std::uint32_t generation) {
      self_.epoch = epoch_.emplace(generation).get_epoch();
      notify_startup();
      publish_view();
    });
    control_.watch_proxies(make_view_callback(proxies_));
    control_.watch_gateways(make_view_callback(gateways_));
    control_.watch_revocations(make_view_callback(revocations_));
    control_.watch_partition_map(make_view_callback(partition_map_));
    control_.watch_drain_request([&node] { node.start_drain(); });
  }

 private:
  template <typename View>
  control::ViewCallback<View> make_view_callback(std::shared_ptr<const View>& member) {
    return [this, &member](std::shared_ptr<const View> view) {
      member = std::move(view);
      publish_view();
    };
  }

  // The first complete view starts the threads.
  void publish_view() {
    if (!epoch_ || !proxies_ || !gateways_ || !revocations_ || !partition_map_) return;

    // This proxy knows its own state better than etcd does, and also while etcd is down.
    std::vector<ProxyMember> proxies = *proxies_;
    std::erase_if(proxies, [&](const ProxyMember& proxy) { return proxy.name == self_.name; });
    proxies.push_back(self_);
    known_proxies_.set_value(proxies.size());

    ClusterView view{.partition_map = partition_map_};
    for (const GatewayMember& gateway : *gateways_) {
      view.trunk_addresses.insert(gateway.trunk_addresses.begin(), gateway.trunk_addresses.end());
    }
    view.worker = {.key_ring = node_.get_key_ring(),
                   .route_planner = std::make_shared<RoutePlanner>(proxies),
                   .revocations = revocations_,
                   .expected_trunk_count = view.trunk_addresses.size()};

    if (threads_) return threads_->set_view(view);
    threads_.emplace(config_, node_, *epoch_, std::move(sockets_), phone_tls_context_, view);
    poll_timer_.start_periodic(Worker::kTickInterval);
    service::log_info("proxy started",
                      {{"address", config_.listen_address}, {"epoch", self_.epoch}});
  }

  void poll_threads() {
    const WorkerRuntime::State state = threads_->get_state();
    if (state == WorkerRuntime::State::kDrained) {
      poll_timer_.cancel();
      return control_.unregister_member([this] { node_.stop(); });
    }
    if (const Epoch epoch = epoch_->get_epoch(); epoch != self_.epoch) {
      service::log_warning("new epoch after a pause or a full replay table", {{"epoch", epoch}});
      epoch_changes_.increment();
      self_.epoch = epoch;
      publish_view();
    }
    // A proxy enters phones' routes only once it can load their flows.
    if (state == WorkerRuntime::State::kWaitingForStore) return;
    if (registered_self_ != self_) {
      registered_self_ = self_;
      control_.register_member(self_);
    }
    if (is_waiting_for_write_quorum_) poll_write_quorum();
  }

  void poll_write_quorum() {
    const MonotonicTime now = net::read_monotonic_time();
    write_quorum_deadline_ = std::min(write_quorum_deadline_, now + kWriteQuorumTimeout);
    if (threads_->has_reached_write_quorum()) {
      is_waiting_for_write_quorum_ = false;
    } else if (now >= write_quorum_deadline_) {
      service::log_warning("no write quorum of stores; handshakes get retry hints");
      is_waiting_for_write_quorum_ = false;
    }
  }

  void start_drain() {
    if (!threads_) return node_.stop();
    self_.is_draining = true;
    publish_view();
    threads_->start_drain();
  }

  Result<> check_readiness() const {
    if (!threads_) return Error{"waiting for a generation and the partition map from etcd"};
    const WorkerRuntime::State state = threads_->get_state();
    if (state == WorkerRuntime::State::kWaitingForStore) return Error{"no store has answered"};
    if (state == WorkerRuntime::State::kWaitingForGateway) return Error{"no trunk is live"};
    if (!control_.has_registered()) return Error{"not yet registered in etcd"};
    if (is_waiting_for_write_quorum_) return Error{"waiting for a write quorum of stores"};
    return {};
  }

  const ProxyConfig& config_;
  service::Node& node_;
  ProxySockets sockets_;
  std::shared_ptr<net::TlsContext> phone_tls_context_;
  ProxyMember self_;
  std::optional<ProxyMember> registered_self_;
  bool is_waiting_for_write_quorum_ = true;
  MonotonicTime write_quorum_deadline_ = kNoDeadline;
  service::Gauge& known_proxies_;
  service::Counter& epoch_changes_;

  std::shared_ptr<const std::vector<ProxyMember>> proxies_;
  std::shared_ptr<const std::vector<GatewayMember>> gateways_;
  std::shared_ptr<const Revocations> revocations_;
  std::shared_ptr<const PartitionMap> partition_map_;

  std::optional<ProcessEpoch> epoch_;
  std::optional<ProxyThreads> threads_;
  control::ControlClient control_;
  net::Timer poll_timer_;
};

}  // namespace

Result<> run_proxy(const ProxyConfig& config) {
  const auto node = service::Node::create(config.node);
  if (!node) return node.error();
  const auto phone_tls_context = net::TlsContext::load(config.phone_tls);
  if (!phone_tls_context) return phone_tls_context.error();

  // TCP first: its bind fails if another proxy has the port, whereas SO_REUSEPORT would let this
  // process join that proxy's UDP sockets.
  auto listener = net::listen_tcp_socket(config.listen_address);
  if (!listener) return listener.error();
  auto worker_sockets =
      bind_worker_sockets(config.listen_address, config.worker.worker_count,
                          {.receive_buffer_size = config.socket_buffer_size,
                           .send_buffer_size = config.socket_buffer_size,
                           .has_segmentation_offload = config.has_segmentation_offload});
  if (!worker_sockets) return worker_sockets.error();

  ProxyProcess process(config, **node, {*std::move(listener), *std::move(worker_sockets)},
                       *phone_tls_context);
  return (*node)->run();
}

}  // namespace sigedge::proxy
