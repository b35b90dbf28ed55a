#include "load/run/plan_options.h"

#include "cluster/plan/cell_files.h"

namespace sigedge::load {

cluster::PlanOptions make_plan_options(const Scenario& scenario,
                                       const SocketAddress& core_address) {
  const ClusterSettings& settings = scenario.cluster;
  const auto make_role_options = [&](Role role, std::size_t worker_count) {
    const std::size_t count = settings.initial_node_counts[role];
    return cluster::RoleOptions{count, scenario.topology.node_counts[role] - count, worker_count};
  };
  cluster::PlanOptions options;
  options.proxies = make_role_options(Role::kProxy, settings.proxy_worker_count);
  options.stores = make_role_options(Role::kStore, settings.store_worker_count);
  options.gateways = make_role_options(Role::kGateway, settings.gateway_worker_count);
  options.listeners = make_role_options(Role::kListener, settings.listener_worker_count);
  if (const checker::Topology& topology = scenario.topology; topology.get_cell_count() > 1) {
    options.cells = cluster::make_cell_ring(topology.region_count, topology.cells_per_region);
    for (std::size_t index = 0; index < options.cells.size(); ++index)
      options.cells[index].weight = settings.cell_weights[index];
  }
  options.control_count = options.zone_count = scenario.topology.zone_count;
  options.core_addresses = {to_string(core_address)};
  options.core_transport = Transport::kTcp;
  options.standby_keepalive = scenario.topology.route_count > 1;
  options.keepalive_interval = scenario.topology.keepalive_interval;
  options.flow_lifetime = settings.flow_lifetime;
  // Phones handshake from the few addresses of their UDP sockets, or their address tokens would
  // fail.
  options.overrides = {"proxy.handshake.source_rate_per_s=1000000",
                       "proxy.handshake.source_burst=1000000",
                       fmt::format("proxy.handshake.threads={}", settings.handshake_thread_count)};
  if (scenario.topology.route_count == 2)
    options.overrides.emplace_back("proxy.flow.routes_per_phone=2");
  if (settings.has_segmentation_offload) {
    options.overrides.emplace_back("proxy.worker.segmentation_offload=true");
  }
  if (scenario.listener_phones && scenario.listener_phones->password_probability > 0) {
    options.overrides.emplace_back("listener.client_authentication=\"core\"");
  }
  options.overrides.insert(options.overrides.end(), settings.overrides.begin(),
                           settings.overrides.end());
  return options;
}

cluster::Command make_clock_prefix(const Scenario& scenario, const cluster::Node& node) {
  const std::chrono::seconds offset =
      scenario.cluster.clock_offsets[static_cast<std::size_t>(node.cell_id)];
  if (offset == 0s) return {};
  const auto library_path =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("sigedge-clock-offset.so");
  return {"env", "LD_PRELOAD=" + library_path.string(),
          fmt::format("SIGEDGE_CLOCK_OFFSET_S={}", offset.count())};
}

}  // namespace sigedge::load
