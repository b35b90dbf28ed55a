#include "proxy/proxy_process.h"

#include "control/control_client.h"
#include "proxy/flows/hint_file.h"
#include "proxy/proxy_lifecycle.h"
#include "proxy/proxy_threads.h"
#include "service/log.h"

namespace sigedge::proxy {
namespace {

// The main thread of a proxy: it connects a ProxyLifecycle to etcd and to the other threads.
class ProxyProcess final : private ProxyEnvironment {
 public:
  ProxyProcess(const ProxyConfig& config, service::Node& node, ProxySockets sockets,
               std::shared_ptr<net::TlsContext> phone_tls_context)
      : config_(config),
        node_(node),
        sockets_(std::move(sockets)),
        phone_tls_context_(std::move(phone_tls_context)),
        known_proxies_(node.get_metrics().add_gauge(
            "sigedge_known_proxies", "Proxies in this proxy's view that are not draining.")),
        epoch_changes_(node.get_metrics().add_counter(
            "sigedge_epoch_changes_total", "New epochs after a pause or a full replay table.")),
        write_quorum_(node.get_metrics().add_gauge(
            "sigedge_store_write_quorum",
            "Whether a quorum of stores is reachable. Without one, every handshake is refused.")),
        lifecycle_({config.node.name, config.node.zone, config.advertised_addresses}, *this),
        control_(node.get_loop(), config.node, node.get_tls_context()),
        tick_timer_(node.get_loop(), [this] { handle_tick(); }) {
    node.set_readiness_check([this] { return lifecycle_.check_readiness(); });
    node.set_drain_hook([this] { lifecycle_.start_drain(); });
    node.set_reload_hooks({.load_files = [this] { return reload_phone_credentials(); },
                           .on_reloaded = [this] { update_inputs(); }});
    notify_startup_ = node.defer_startup_notification();
    tick_timer_.start_periodic(Worker::kTickInterval);

    control_.serve_admin_port(node);
    control_.allocate_generation([this](std::uint32_t generation) {
      inputs_.generation = generation;
      notify_startup();
      update_inputs();
    });
    control_.watch_proxies(make_view_callback(inputs_.proxies));
    control_.watch_gateways(make_view_callback(inputs_.gateways));
    control_.set_phone_crl(config.phone_crl);
    control_.watch_revocations(make_view_callback(inputs_.revocations));
    control_.watch_partition_map(make_view_callback(inputs_.partition_map));
    control_.watch_drain_request([&node] { node.start_drain(); });
  }

 private:
  template <typename View>
  control::ViewCallback<View> make_view_callback(std::shared_ptr<const View>& input) {
    return [this, &input](std::shared_ptr<const View> view) {
      input = std::move(view);
      update_inputs();
    };
  }

  Result<> reload_phone_credentials() {
    TokenVerifier* const verifier = config_.handshake.token_verifier.get();
    if (verifier == nullptr) return reload_phone_tls_context();
    const auto keys = TokenKeys::load(verifier->get_options().jwks_path);
    Result<> result = keys ? reload_phone_tls_context() : keys.error();
    if (result) verifier->set_keys(*keys);
    return result;
  }

  Result<> reload_phone_tls_context() {
    return phone_tls_context_->reload([this](const net::TlsContext& candidate) {
      const Result<> checked = check_service_name(config_, candidate);
      return checked
                 ? control_.reload_phone_crl(config_.phone_crl_path, config_.phone_tls.authority)
                 : checked;
    });
  }

  void update_inputs() {
    inputs_.key_ring = node_.get_key_ring();
    inputs_.cell_map = node_.get_cell_map();
    inputs_.store_list = control_.get_store_list();
    lifecycle_.set_inputs(net::read_monotonic_time(), inputs_);
  }

  void notify_startup() {
    if (notify_startup_) std::exchange(notify_startup_, {})();
  }

  void handle_tick() {
    if (threads_) report_thread_status(threads_->get_status());
    lifecycle_.handle_tick(net::read_monotonic_time());
  }

  void report_thread_status(const ThreadStatus& status) {
    const ThreadStatus previous = std::exchange(reported_status_, status);
    if (status.epoch != previous.epoch) {
      service::log_warning("new epoch after a pause or a full replay table",
                           {{"epoch", status.epoch}});
      epoch_changes_.increment();
    }
    write_quorum_.set_value(status.has_write_quorum);
    const bool is_refusing = !status.has_write_quorum && lifecycle_.check_readiness();
    if (is_refusing && !was_refusing_) {
      service::log_warning("no write quorum of stores; handshakes get retry hints");
    }
    was_refusing_ = is_refusing;
  }

  Epoch create_epoch(std::uint32_t generation) override {
    notify_startup();
    return reported_status_.epoch = epoch_.emplace(generation).get_epoch();
  }

  void publish_view(const ClusterView& view) override {
    known_proxies_.set_value(view.worker.route_planner->get_proxy_count());
    if (threads_) return threads_->set_view(view);
    threads_.emplace(config_, node_, *epoch_, std::move(sockets_), phone_tls_context_, view);
    service::log_info("proxy started",
                      {{"address", config_.listen_address}, {"epoch", reported_status_.epoch}});
  }

  void drain_threads() override { threads_->start_drain(); }
  void register_member(const ProxyMember& self) override { control_.register_member(self); }

  void finish_drain() override {
    tick_timer_.cancel();
    control_.unregister_member([this] { node_.stop(); });
  }

  [[nodiscard]] ThreadStatus get_thread_status() const override { return threads_->get_status(); }

  [[nodiscard]] ControlStatus get_control_status() const override {
    return {.is_connected = control_.is_connected(), .has_registered = control_.has_registered()};
  }

  const ProxyConfig& config_;
  service::Node& node_;
  ProxySockets sockets_;
  std::shared_ptr<net::TlsContext> phone_tls_context_;
  service::Gauge& known_proxies_;
  service::Counter& epoch_changes_;
  service::Gauge& write_quorum_;
  net::Task notify_startup_;
  ThreadStatus reported_status_;
  bool was_refusing_ = false;

  ControlInputs inputs_;
  ProxyLifecycle lifecycle_;
  std::optional<ProcessEpoch> epoch_;
  std::optional<ProxyThreads> threads_;
  control::ControlClient control_;
  net::Timer tick_timer_;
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
  auto tls_listener = config.tls_listen_address ? net::listen_tcp_socket(*config.tls_listen_address)
                                                : net::FileDescriptor();
  if (!tls_listener) return tls_listener.error();
  auto worker_sockets =
      bind_worker_sockets(config.listen_address, config.worker.worker_count,
                          {.receive_buffer_size = config.socket_buffer_size,
                           .send_buffer_size = config.socket_buffer_size,
                           .has_segmentation_offload = config.has_segmentation_offload});
  if (!worker_sockets) return worker_sockets.error();
  (*node)->check_socket_buffer_size(config.socket_buffer_size);
  if (const std::string& directory = config.node.state_directory; !directory.empty()) {
    const Result<> moved = redistribute_hint_files(directory, config.worker.worker_count);
    if (!moved) service::log_warning("cannot move address hints", {{"error", moved.error()}});
  }

  ProxyProcess process(config, **node,
                       {*std::move(listener), *std::move(worker_sockets), *std::move(tls_listener)},
                       *phone_tls_context);
  return (*node)->run();
}

}  // namespace sigedge::proxy
