#include "gateway/gateway_process.h"

#include <algorithm>
#include <latch>

#include "control/control_client.h"
#include "control/membership/member_watch.h"
#include "crypto/system_random.h"
#include "gateway/worker/worker_runtime.h"
#include "net/loop_thread.h"
#include "service/descriptor_guard.h"
#include "trunk/trunk_acceptor.h"

namespace sigedge::gateway {
namespace {

constexpr Duration kCoreResolutionInterval = 5s;

SocketAddress add_to_port(SocketAddress address, std::size_t offset) {
  address.port += offset;
  return address;
}

// Owns the workers, and runs everything else on the main loop.
class GatewayProcess {
 public:
  GatewayProcess(const GatewayConfig& config, service::Node& node)
      : config_(config),
        node_(node),
        workers_created_(static_cast<std::ptrdiff_t>(config.worker_count)),
        context_{config, node, get_system_random().generate_u64(),
                 get_system_random().generate_u64()},
        control_(node.get_loop(), config.node, node.get_tls_context()),
        drain_timer_(node.get_loop(), [this] { check_drain(); }),
        core_resolver_(config.core_resolver) {}

  ~GatewayProcess() {
    resolver_thread_.stop();
    if (context_.trunk_hubs) context_.trunk_hubs->stop_threads();
    for (const auto& thread : threads_) thread->stop();
  }

  Result<> start_services() {
    auto socket = net::listen_tcp_socket(config_.sip_listen_address);
    if (!socket) return socket.error();
    net::set_reno_enabled(*socket, true);
    sip_listener_ = std::make_unique<net::TcpListener>(
        node_.get_loop(), *std::move(socket),
        service::guard_descriptor_reserve(std::bind_front(&GatewayProcess::assign_connection, this,
                                                          &WorkerRuntime::accept_connection,
                                                          std::ref(connection_count_))));
    if (Result<> result = create_workers(); !result) return result;
    if (Result<> result = configure_hep(config_); !result) return result;
    if (Result<> result = listen_for_cells(); !result) return result;

    resolver_thread_.get_loop().post(
        [this] { resolver_timer_.start_periodic(kCoreResolutionInterval); });
    add_core_metrics();
    register_gateway();
    control_.watch_revocations([this](const std::shared_ptr<const Revocations>& revocations) {
      post_to_workers(&WorkerRuntime::set_revocations, revocations);
    });
    control_.watch_gateways(
        [this](const std::shared_ptr<const std::vector<GatewayMember>>& gateways) {
          post_to_workers(&WorkerRuntime::set_gateways, gateways);
        });
    control_.serve_admin_port(node_);
    control_.watch_drain_request([this] { node_.start_drain(); });
    node_.set_drain_hook([this] { start_drain(); });
    node_.set_readiness_check([this] { return check_readiness(); });
    node_.set_reload_hooks({.load_files = [this] { return reload_config(); },
                            .on_reloaded = [this] { apply_reloaded_files(); },
                            .blocking_loop = &resolver_thread_.get_loop()});
    service::log_info("gateway started", {{"sip_address", config_.sip_listen_address},
                                          {"workers", config_.worker_count}});
    return {};
  }

 private:
  Result<> create_workers() {
    std::vector<net::FileDescriptor> trunk_listeners;
    std::vector<net::UdpSocket> sip_sockets;
    for (std::size_t index = 0; index < config_.worker_count; ++index) {
      auto trunk_listener =
          net::listen_tcp_socket(add_to_port(config_.trunk_listen_address, index));
      if (!trunk_listener) return trunk_listener.error();
      auto sip_socket =
          sip_transport::bind_sip_socket(config_.sip_listen_address, config_.worker_count > 1);
      if (!sip_socket) return sip_socket.error();
      trunk_listeners.push_back(*std::move(trunk_listener));
      sip_sockets.push_back(*std::move(sip_socket));
    }
    // Creating a thread can throw, and the others would then wait on `workers_created_` for ever.
    for (std::size_t index = 0; index < config_.worker_count; ++index) {
      threads_.push_back(std::make_unique<net::LoopThread>(fmt::format("gateway-{}", index)));
    }
    // Without segmentation offload, trunks take half as much CPU time as the workers.
    trunk::TrunkHubs& hubs =
        context_.trunk_hubs.emplace(threads_.size() / 2 + 1, threads_.size(),
                                    threads_.front()->get_loop(), node_.get_metrics());
    node_.check_socket_buffer_size(sip_transport::kSocketBufferSize);
    context_.workers.resize(config_.worker_count);
    for (std::size_t index = 0; index < config_.worker_count; ++index) {
      net::LoopThread& thread = *threads_[index];
      thread.enable_monitoring();
      thread.get_loop().post([&, &loop = thread.get_loop(), index] {
        node_.add_worker_thread();
        loop.set_batch_interval(config_.batch_interval);
        context_.workers[index] =
            std::make_unique<WorkerRuntime>(loop, context_, index, std::move(sip_sockets[index]));
        // Workers call each other, so none may run before all exist.
        workers_created_.arrive_and_wait();
      });
    }
    workers_created_.wait();
    std::vector<net::LoopThread*> threads;
    for (const auto& thread : threads_) threads.push_back(thread.get());
    hubs.share_threads(std::move(threads));
    hubs.get_hub(0).get_loop().post(
        [this, &hubs,
         sockets = std::make_shared<std::vector<net::FileDescriptor>>(std::move(trunk_listeners))] {
          trunk_acceptor_.emplace(hubs, node_.get_tls_context(), std::move(*sockets));
        });
    return {};
  }

  // By default, it listens where the cell map says. A reload can add the map.
  Result<> listen_for_cells() {
    const std::shared_ptr<const CellMap> map = node_.get_cell_map();
    const std::vector<CellNode>& gateways = map->get_local_cell().gateways;
    const auto entry = std::ranges::find(gateways, config_.node.name, &CellNode::name);
    std::vector<SocketAddress> addresses;
    if (entry != gateways.end()) addresses = entry->addresses;
    if (config_.cell_link_listen_address) addresses = {*config_.cell_link_listen_address};
    std::erase_if(cell_listeners_, [&](const auto& listener) {
      return std::ranges::count(addresses, listener.first) == 0;
    });
    for (const SocketAddress& address : addresses) {
      if (cell_listeners_.contains(address)) continue;
      auto listener = net::TcpListener::listen(
          node_.get_loop(), address,
          std::bind_front(&GatewayProcess::assign_connection, this,
                          &WorkerRuntime::accept_cell_link, std::ref(cell_link_count_)));
      if (!listener)
        return make_error("cannot listen for other cells: {}", listener.error().message);
      cell_listeners_[address] = *std::move(listener);
    }
    return {};
  }

  void apply_reloaded_files() {
    post_to_workers(&WorkerRuntime::set_key_ring, node_.get_key_ring());
    post_to_workers(&WorkerRuntime::set_cell_map, node_.get_cell_map());
    if (const Result<> result = listen_for_cells(); !result) {
      service::log_error("other cells cannot reach this gateway", {{"error", result.error()}});
    }
  }

  Result<> configure_hep(const GatewayConfig& config) {
    if (config.hep == hep_config_) return {};
    std::shared_ptr<HepExporter> exporter;
    if (config.hep) {
      auto new_exporter = HepExporter::create(config, node_.get_metrics());
      if (!new_exporter) return new_exporter.error();
      exporter = *std::move(new_exporter);
    }
    hep_config_ = config.hep;
    post_to_workers(&WorkerRuntime::set_hep_exporter, exporter);
    return {};
  }

  // Runs on `resolver_thread_`, because loading the file resolves its host names.
  Result<> reload_config() {
    const Result<GatewayConfig> config = reload_gateway_config(config_.path, core_resolver_);
    if (!config) return config.error();
    if (Result<> result = configure_hep(*config); !result) return result;
    if (config_.core_tls_context) {
      if (Result<> result = config_.core_tls_context->reload(); !result) return result;
    }
    core_resolver_ = config->core_resolver;
    post_to_workers(&WorkerRuntime::set_core_members, core_resolver_.list_members());
    return {};
  }

  void resolve_core_names() {
    const std::vector<CoreMember> previous_members = core_resolver_.list_members();
    for (const Error& error : core_resolver_.resolve_names()) {
      service::log_warning("cannot resolve an entry of core.address", {{"error", error}});
    }
    const std::vector<CoreMember> members = core_resolver_.list_members();
    if (members != previous_members) post_to_workers(&WorkerRuntime::set_core_members, members);
  }

  // Each worker has its own view of the core, and the worst one is exported.
  void add_core_metrics() {
    service::MetricsRegistry& metrics = node_.get_metrics();
    service::Gauge& reachable = metrics.add_gauge(
        "sigedge_gateway_core_reachable", "1 if every worker can reach a node of the core.");
    std::vector<service::Gauge*> node_counts;
    node_counts.reserve(kCoreNodeStateNames.size());
    for (const char* state : kCoreNodeStateNames) {
      node_counts.push_back(&metrics.add_gauge(
          "sigedge_gateway_core_nodes", "Members of the core pool, by state.", {{"state", state}}));
    }
    metrics.add_scrape_hook([this, &reachable, node_counts] {
      const WorkerStatus& worst =
          (*std::ranges::min_element(context_.workers, {}, [](const auto& worker) {
            const WorkerStatus& status = worker->get_status();
            return std::pair<bool, std::size_t>(
                status.is_core_reachable,
                status.core_member_counts[static_cast<std::size_t>(CoreNodeState::kAvailable)]);
          }))->get_status();
      reachable.set_value(worst.is_core_reachable.load());
      for (std::size_t index = 0; index < node_counts.size(); ++index) {
        node_counts[index]->set_value(worst.core_member_counts[index].load());
      }
    });
  }

  void register_gateway() {
    GatewayMember member{.name = config_.node.name};
    for (std::size_t index = 0; index < config_.worker_count; ++index) {
      member.trunk_addresses.push_back(add_to_port(config_.trunk_advertised_address, index));
    }
    control_.register_member(std::move(member));
  }

  // A core opens few connections, which SO_REUSEPORT's hash would spread unevenly.
  void assign_connection(decltype(&WorkerRuntime::accept_connection) accept,
                         std::size_t& connection_count, net::FileDescriptor socket,
                         const SocketAddress& remote_address) {
    WorkerRuntime& worker = *context_.workers[connection_count++ % context_.workers.size()];
    worker.post_task([&worker, accept, remote_address,
                      socket = std::make_shared<net::FileDescriptor>(std::move(socket))] {
      (worker.*accept)(std::move(*socket), remote_address);
    });
  }

  void post_to_workers(auto method, const auto&... arguments) {
    for (const auto& worker : context_.workers) {
      worker->post_task(std::bind_front(method, worker.get(), arguments...));
    }
  }

  [[nodiscard]] Result<> check_readiness() const {
    const std::size_t ready_count = std::ranges::count_if(
        context_.workers, [](const auto& worker) { return worker->get_status().has_trunk.load(); });
    if (ready_count == config_.worker_count) return {};
    return make_error("{} workers have a trunk from a proxy, expected {}", ready_count,
                      config_.worker_count);
  }

  void start_drain() {
    sip_listener_.reset();
    post_to_workers(&WorkerRuntime::start_drain);
    drain_ = {net::read_monotonic_time(), config_.drain_timeout};
    drain_timer_.start_periodic(kGatewayTickInterval);
  }

  void check_drain() {
    MonotonicTime last_busy_time;
    for (const auto& worker : context_.workers) {
      last_busy_time = std::max(last_busy_time, worker->get_status().last_busy_time.load());
    }
    const DrainState state = drain_.get_state(net::read_monotonic_time(), last_busy_time);
    if (state == DrainState::kBusy) return;
    if (state == DrainState::kTimedOut) {
      service::log_warning("the gateway is not idle after drain_timeout_s");
    }
    drain_timer_.cancel();
    control_.unregister_member([this] { node_.stop(); });
  }

  const GatewayConfig& config_;
  service::Node& node_;
  std::latch workers_created_;
  std::vector<std::unique_ptr<net::LoopThread>> threads_;  // Their loops outlive the workers.
  WorkerContext context_;
  std::optional<trunk::TrunkAcceptor> trunk_acceptor_;
  std::unique_ptr<net::TcpListener> sip_listener_;
  std::size_t connection_count_ = 0;
  std::map<SocketAddress, std::unique_ptr<net::TcpListener>> cell_listeners_;
  std::size_t cell_link_count_ = 0;
  control::ControlClient control_;
  std::optional<HepConfig> hep_config_;
  Drain drain_;
  net::Timer drain_timer_;
  CoreResolver core_resolver_;  // Used on `resolver_thread_`, because it blocks.
  net::LoopThread resolver_thread_{"core-resolver"};
  net::Timer resolver_timer_{resolver_thread_.get_loop(), [this] { resolve_core_names(); }};
};

}  // namespace

Result<> run_gateway(const GatewayConfig& config) {
  const auto node = service::Node::create(config.node);
  if (!node) return node.error();
  GatewayProcess process(config, **node);
  if (Result<> result = process.start_services(); !result) return result;
  return (*node)->run();
}

}  // namespace sigedge::gateway
