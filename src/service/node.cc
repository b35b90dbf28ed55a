#include "service/node.h"

#include <systemd/sd-daemon.h>

#include <csignal>

#include "net/loop_thread.h"
#include "net/signal_watcher.h"
#include "net/socket.h"
#include "service/cell_map_file.h"
#include "service/descriptor_guard.h"
#include "service/key_ring_file.h"
#include "service/node_credentials.h"
#include "service/process_metrics.h"
#include "service/state_directory.h"
#include "service/version.h"
#include "service/worker_monitor.h"

namespace sigedge::service {

struct Node::State {
  State(NodeConfig node_config, NodeCredentials node_credentials, net::FileDescriptor admin_socket)
      : config(std::move(node_config)),
        credentials(std::move(node_credentials)),
        admin_server(loop, std::move(admin_socket), metrics, [this] { return check_readiness(); }) {
    admin_server.set_node_name(config.name);
    admin_server.set_tls_handler(
        std::bind_front(&AdminChannels::accept_connection, &admin_channels));
    add_process_metrics(metrics, {{"role", std::string(to_string(config.role))},
                                  {"name", config.name},
                                  {"zone", config.zone}});
    add_sampled_gauge("sigedge_ready", "Whether /ready reports success.",
                      [this] { return static_cast<bool>(check_readiness()); });
    add_sampled_gauge("sigedge_draining", "Whether the node is draining.",
                      [this] { return is_draining; });
    add_sampled_gauge("sigedge_last_reload_successful",
                      "Whether the last SIGHUP loaded every file.",
                      [this] { return is_last_reload_successful; });
    add_sampled_gauge("sigedge_certificate_expiry_timestamp_seconds",
                      "Unix time at which the node's certificate expires.", [this] {
                        const auto certificate = credentials.tls_context->get_certificate_info();
                        return certificate.not_after.time_since_epoch() / 1s;
                      });
    if (config.role != net::NodeRole::kStore)
      worker_monitor.emplace(loop, metrics, config.cpu_share);
    add_sampled_gauge(kCellMapDigestMetric, "Hash of the loaded cell map.",
                      [this] { return compute_cell_map_digest(*credentials.cell_map); });
    if (credentials.key_ring) {
      add_sampled_gauge("sigedge_active_key_id", "ID of the cluster key that protects new data.",
                        [this] { return credentials.key_ring->get_active_key_id(); });
    }
  }

  void add_sampled_gauge(std::string_view name, std::string_view help,
                         std::function<double()> read_value) {
    metrics.add_scrape_hook(
        [&gauge = metrics.add_gauge(name, help), read_value = std::move(read_value)] {
          gauge.set_value(read_value());
        });
  }

  [[nodiscard]] Result<> check_readiness() const {
    if (is_draining) return Error{"draining"};
    return readiness_check ? readiness_check() : Error{"starting"};
  }

  // Returns the new credentials, which only the main loop may put in force.
  [[nodiscard]] Result<NodeCredentials> load_files() {
    const auto cell_map = load_cell_map(config);
    if (!cell_map) return cell_map.error();
    if (const CellId id = (*cell_map)->get_local_cell().id; id != cell_id) {
      return make_error("{}: cell \"{}\" has ID {}, expected {} as before", config.cell_map_path,
                        config.cell_name, static_cast<int>(id), static_cast<int>(cell_id));
    }
    const auto key_rings = NodeKeyRings::load(config, **cell_map, credentials.key_rings);
    if (!key_rings) return key_rings.error();
    net::TlsContext& tls_context = *credentials.tls_context;
    const Result<> reloaded = tls_context.reload([&](const net::TlsContext& candidate) {
      const Result<> checked = check_replacement_certificate(config, tls_context, candidate);
      return checked ? reload_hooks.load_files() : checked;
    });
    if (!reloaded) return reloaded.error();
    credentials.key_rings = *key_rings;
    key_rings->save_history();
    return NodeCredentials{.key_ring = key_rings->merge_rings(), .cell_map = *cell_map};
  }

  void finish_reload(const Result<NodeCredentials>& loaded) {
    is_last_reload_successful = static_cast<bool>(loaded);
    if (loaded) {
      credentials.key_ring = loaded->key_ring;
      credentials.cell_map = loaded->cell_map;
      reload_hooks.on_reloaded();
      log_info("credentials reloaded");
    } else {
      log_error("reload failed; the previous files stay in force", {{"error", loaded.error()}});
    }
    reload_count.increment();
  }

  void reload_files() {
    if (reload_hooks.blocking_loop == nullptr) return finish_reload(load_files());
    reload_hooks.blocking_loop->post(
        [this] { loop.post([this, loaded = load_files()] { finish_reload(loaded); }); });
  }

  void start_drain() {
    if (std::exchange(is_draining, true)) return;
    log_info("draining");
    sd_notify(0, "STATUS=draining");
    drain_hook();
  }

  void handle_termination_signal() {
    if (std::exchange(has_received_termination_signal, true)) return stop({});
    start_drain();
  }

  void stop(Result<> result) {
    loop.post([this, result = std::move(result)] {
      if (!exit_result) exit_result = result;
      loop.stop();
    });
  }

  NodeConfig config;
  NodeCredentials credentials;  // Only load_files() uses its `key_rings`.
  const CellId cell_id = credentials.cell_map->get_local_cell().id;
  MetricsRegistry metrics;
  Counter& reload_count = metrics.add_counter("sigedge_reloads_total", "SIGHUP signals handled.");

  ReadinessCheck readiness_check;
  ReloadHooks reload_hooks;
  net::Task drain_hook = [this] { stop({}); };
  bool is_startup_notification_deferred = false;
  bool is_draining = false;
  bool is_last_reload_successful = true;
  bool has_received_termination_signal = false;
  std::optional<Result<>> exit_result;

  net::EventLoop loop;
  AdminServer admin_server;
  AdminChannels admin_channels{loop, credentials.tls_context};
  DescriptorMonitor descriptor_monitor{loop};
  std::optional<WorkerMonitor> worker_monitor;
  net::SignalWatcher hangup_watcher{loop, SIGHUP, [this] { reload_files(); }};
  net::SignalWatcher interrupt_watcher{loop, SIGINT, [this] { handle_termination_signal(); }};
  net::SignalWatcher termination_watcher{loop, SIGTERM, [this] { handle_termination_signal(); }};
};

Result<std::unique_ptr<Node>> Node::create(const NodeConfig& config) {
  set_log_level(config.log_level);
  // The exit of a log collector must not end the process.
  SIGEDGE_CHECK(std::signal(SIGPIPE, SIG_IGN) != SIG_ERR);
  Result<NodeCredentials> credentials = load_node_credentials(config);
  if (!credentials) return credentials.error();
  Result<net::FileDescriptor> socket = net::listen_tcp_socket(config.admin_address);
  if (!socket) return make_error("admin_address: {}", socket.error().message);
  create_state_directory(config);
  credentials->key_rings.save_history();
  return std::unique_ptr<Node>(
      new Node(std::make_unique<State>(config, *std::move(credentials), *std::move(socket))));
}

Node::Node(std::unique_ptr<State> state) : state_(std::move(state)) {}

Node::~Node() = default;

net::EventLoop& Node::get_loop() { return state_->loop; }

MetricsRegistry& Node::get_metrics() { return state_->metrics; }

std::shared_ptr<net::TlsContext> Node::get_tls_context() const {
  return state_->credentials.tls_context;
}

void Node::add_worker_thread() { state_->worker_monitor->add_current_thread(); }

void Node::check_socket_buffer_size(int size) {
  const int granted_size = net::probe_socket_buffer_size(size);
  state_->metrics
      .add_gauge("sigedge_socket_buffers_capped",
                 "Whether net.core.rmem_max or wmem_max caps the UDP socket buffers.")
      .set_value(granted_size < size);
  if (granted_size == size) return;
  log_warning("socket buffers are capped; raise net.core.rmem_max and net.core.wmem_max",
              {{"granted_bytes", granted_size}, {"requested_bytes", size}});
}

std::shared_ptr<const KeyRing> Node::get_key_ring() const { return state_->credentials.key_ring; }

std::shared_ptr<const CellMap> Node::get_cell_map() const { return state_->credentials.cell_map; }

net::Task Node::defer_startup_notification() {
  state_->is_startup_notification_deferred = true;
  return [] { sd_notify(0, "READY=1"); };
}

void Node::set_readiness_check(ReadinessCheck check) { state_->readiness_check = std::move(check); }

void Node::set_admin_service(const std::string& alpn, AdminService service) {
  state_->admin_channels.set_service(alpn, std::move(service));
}

void Node::set_reload_hooks(ReloadHooks hooks) { state_->reload_hooks = std::move(hooks); }

void Node::set_drain_hook(net::Task hook) { state_->drain_hook = std::move(hook); }

void Node::start_drain() { state_->start_drain(); }

bool Node::is_draining() const { return state_->is_draining; }

Result<> Node::run() {
  log_info("started", {{"role", state_->config.role},
                       {"name", state_->config.name},
                       {"version", get_version()},
                       {"admin_address", state_->admin_server.get_local_address()}});
  if (!state_->is_startup_notification_deferred) sd_notify(0, "READY=1");
  net::Timer watchdog_timer(state_->loop, [] {
    if (net::LoopThread::ping_monitored_threads()) sd_notify(0, "WATCHDOG=1");
  });
  if (std::uint64_t timeout_us = 0; sd_watchdog_enabled(0, &timeout_us) > 0) {
    watchdog_timer.start_periodic(std::max<Duration>(Duration(timeout_us / 20), 1ms));
  }
  state_->loop.run();
  sd_notify(0, "STOPPING=1");
  log_info("stopping");
  return state_->exit_result.value_or(Result<>());
}

void Node::stop(Result<> result) { state_->stop(std::move(result)); }

}  // namespace sigedge::service
