#include "listener/listener_process.h"

#include "control/control_client.h"
#include "listener/worker.h"
#include "net/loop_thread.h"
#include "proxy/gateways/trunk_connector.h"

namespace sigedge::listener {
namespace {

constexpr Duration kDrainPollInterval = 200ms;

// For each worker, a socket for each port.
using WorkerSockets = std::vector<std::vector<net::FileDescriptor>>;

Result<WorkerSockets> bind_worker_sockets(const ListenerConfig& config) {
  WorkerSockets sockets(config.worker_count);
  for (const PortConfig& port : config.ports) {
    // With SO_REUSEPORT alone, this process would join the sockets of another listener.
    if (const auto probe = net::listen_tcp_socket(port.listen_address); !probe)
      return probe.error();
    for (auto& worker_sockets : sockets) {
      auto socket = net::listen_tcp_socket(port.listen_address, {.reuse_port = true});
      if (!socket) return socket.error();
      worker_sockets.push_back(*std::move(socket));
    }
  }
  return sockets;
}

// The main thread of a listener: it connects the workers to etcd and to the node's signals.
class ListenerProcess {
 public:
  ListenerProcess(const ListenerConfig& config, service::Node& node, WorkerSockets sockets,
                  std::shared_ptr<const TlsServerContext> tls_context)
      : config_(config),
        node_(node),
        tls_context_(std::move(tls_context)),
        certificate_expiry_(node.get_metrics().add_gauge(
            "sigedge_listener_certificate_expiry_timestamp_seconds",
            "Unix time at which the certificate that clients see expires.")),
        diagnostics_(node),
        control_(node.get_loop(), config.node, node.get_tls_context()),
        drain_timer_(node.get_loop(), [this] { finish_drain(); }) {
    start_workers(std::move(sockets));
    node.set_readiness_check([this] { return check_readiness(); });
    node.set_drain_hook([this] { start_drain(); });
    node.set_reload_hooks({.load_files = [this] { return reload_tls_context(); },
                           .on_reloaded = [this] { publish_view(); }});
    control_.serve_admin_port(node);
    control_.register_member(ListenerMember{config.node.name, config.node.zone,
                                            config.ports.front().listen_address,
                                            config.worker_count});
    control_.watch_gateways(make_view_callback(gateways_));
    control_.watch_listeners(make_view_callback(listeners_));
    control_.set_phone_crl(config.phone_crl);
    control_.watch_revocations(make_view_callback(revocations_));
    control_.watch_drain_request([&node] { node.start_drain(); });
    publish_view();
  }

  ~ListenerProcess() {
    trunk_hubs_->stop_threads();
    for (WorkerThread& worker : workers_) worker.thread.stop();
  }

 private:
  struct WorkerThread {
    explicit WorkerThread(const std::string& name) : thread(name) {}

    net::LoopThread thread;
    std::optional<Worker> worker;
  };

  void start_workers(WorkerSockets sockets) {
    // Creating a thread can throw, which must not destroy the worker of a running one.
    for (std::size_t index = 0; index < sockets.size(); ++index) {
      workers_.emplace_back(fmt::format("worker-{}", index));
    }
    trunk_hubs_.emplace(1, workers_.size(), workers_.front().thread.get_loop(),
                        node_.get_metrics());
    trunk_connector_.emplace(trunk_hubs_->get_hub(0), node_.get_tls_context());
    for (std::size_t index = 0; index < sockets.size(); ++index) {
      WorkerThread& entry = workers_[index];
      entry.thread.enable_monitoring();
      entry.thread.run_and_wait([&] {
        node_.add_worker_thread();
        entry.worker.emplace(entry.thread.get_loop(), index, config_, std::move(sockets[index]),
                             node_, diagnostics_, *trunk_hubs_);
      });
      diagnostics_.add_flow_source([&entry](const std::string& identity, auto callback) {
        entry.thread.get_loop().post(
            [&entry, identity, callback] { callback(entry.worker->find_flows(identity)); });
      });
    }
    std::vector<net::LoopThread*> threads;
    for (WorkerThread& entry : workers_) threads.push_back(&entry.thread);
    trunk_hubs_->share_threads(std::move(threads));
  }

  template <typename View>
  control::ViewCallback<View> make_view_callback(std::shared_ptr<const View>& input) {
    return [this, &input](std::shared_ptr<const View> view) {
      input = std::move(view);
      publish_view();
    };
  }

  Result<> reload_tls_context() {
    auto context = TlsServerContext::load(config_.client_tls);
    if (!context) return context.error();
    if ((*context)->get_expiry_time() < net::read_wall_time()) {
      return make_error("cannot load {}: certificate has expired", config_.client_tls.certificate);
    }
    Result<> result =
        control_.reload_phone_crl(config_.phone_crl_path, config_.client_tls.authority);
    if (result) tls_context_ = *std::move(context);
    return result;
  }

  // No client is admitted before the revocations are known.
  void publish_view() {
    certificate_expiry_.set_value(tls_context_->get_expiry_time().time_since_epoch() / 1s);
    if (!gateways_ || !revocations_) return;
    WorkerView view{.link = {.revocations = revocations_},
                    .keys = {tls_context_, node_.get_key_ring()}};
    const proxy::TrunkAddresses trunk_addresses = proxy::list_trunk_addresses(*gateways_);
    view.link.gateway_worker_count = proxy::count_gateway_workers(trunk_addresses);
    for (const ListenerMember& listener :
         listeners_ ? *listeners_ : std::vector<ListenerMember>()) {
      view.link.listener_worker_count += listener.worker_count;
    }
    for (std::size_t index = 0; index < workers_.size(); ++index) {
      WorkerThread& entry = workers_[index];
      entry.thread.get_loop().post([&entry, view] { entry.worker->set_view(view); });
      trunk_connector_->set_gateways(index, trunk_addresses);
    }
  }

  [[nodiscard]] Result<> check_readiness() const {
    if (!revocations_) return Error{"waiting for the revocations"};
    const bool is_serving = std::ranges::all_of(
        workers_, [](const WorkerThread& entry) { return entry.worker->is_serving(); });
    if (!is_serving) return Error{"no trunk to a gateway that has the cluster time"};
    if (control_.is_connected() && !control_.has_registered()) return Error{"registering"};
    return {};
  }

  void start_drain() {
    for (WorkerThread& entry : workers_) {
      entry.thread.get_loop().post([&entry] { entry.worker->start_drain(); });
    }
    drain_timer_.start_periodic(kDrainPollInterval);
  }

  void finish_drain() {
    if (std::ranges::any_of(
            workers_, [](const WorkerThread& entry) { return entry.worker->has_connections(); })) {
      return;
    }
    drain_timer_.cancel();
    control_.unregister_member([this] { node_.stop(); });
  }

  const ListenerConfig& config_;
  service::Node& node_;
  std::shared_ptr<const TlsServerContext> tls_context_;
  service::Gauge& certificate_expiry_;
  std::shared_ptr<const std::vector<GatewayMember>> gateways_;
  std::shared_ptr<const std::vector<ListenerMember>> listeners_;
  std::shared_ptr<const Revocations> revocations_;
  control::PhoneDiagnostics diagnostics_;
  std::deque<WorkerThread> workers_;
  std::optional<trunk::TrunkHubs> trunk_hubs_;
  std::optional<proxy::TrunkConnector> trunk_connector_;
  control::ControlClient control_;
  net::Timer drain_timer_;
};

}  // namespace

Result<> run_listener(const ListenerConfig& config) {
  const auto node = service::Node::create(config.node);
  if (!node) return node.error();
  auto tls_context = TlsServerContext::load(config.client_tls);
  if (!tls_context) return tls_context.error();
  auto sockets = bind_worker_sockets(config);
  if (!sockets) return sockets.error();
  ListenerProcess process(config, **node, *std::move(sockets), *std::move(tls_context));
  return (*node)->run();
}

}  // namespace sigedge::listener
