#include "load/run/local_run.h"

#include <absl/algorithm/container.h>

#include "load/faults/fault_injector.h"
#include "load/run/interruption.h"
#include "load/run/machine_monitor.h"
#include "load/run/memory_prefault.h"
#include "load/run/node_monitor.h"
#include "load/run/plan_options.h"
#include "load/run/run_phases.h"

namespace sigedge::load {
namespace {

// After the scenario's duration, for nodes that are still starting, joining or draining.
constexpr Duration kTaskTimeout = kMaxListingDelay / 2;

Result<> wait_for_fault_tasks(FaultInjector& injector, MonotonicTime deadline) {
  return wait_until([&]() -> Result<bool> {
    if (const Result<> polled = injector.poll_operations(); !polled) return polled.error();
    return !injector.has_running_task() || net::read_monotonic_time() > deadline;
  });
}

Result<checker::RunRecord> run_against_cluster(const Scenario& scenario,
                                               cluster::Supervisor& supervisor,
                                               VirtualNetwork* network, KamailioPool* core_pool,
                                               Generator& generator) {
  MachineMonitor machine(IpAddress::from_ipv4({127, 0, 0, 1}),
                         checker::get_bin_width(scenario.duration), /*includes_generator=*/true);
  machine.set_processes(list_running_processes(supervisor));
  const ConnectPhase connection = wait_for_phones(generator);
  if (connection.error) return *connection.error;
  const Result<bool> has_routes = wait_for_routes(scenario, generator);
  if (!has_routes) return has_routes.error();
  const Result<> copied = wait_for_copies(supervisor.get_plan(), scenario.topology.max_copy_lag);
  if (!copied) return copied.error();
  FaultInjector injector(scenario, supervisor, network, core_pool);
  if (const Result<> saved = injector.save_disks(); !saved) return saved.error();
  const Result<> prefaulted = prefault_memory(scenario.generator.prefault_byte_count);
  if (!prefaulted) return prefaulted.error();

  const MonotonicTime origin = net::read_monotonic_time();
  injector.set_origin(origin);
  NodeMonitor monitor(origin, scenario.duration, /*includes_generator=*/true,
                      list_running_processes(supervisor));
  Result<checker::RunRecord> record = run_timed_phase(scenario, origin, generator, injector, [&] {
    monitor.set_processes(list_running_processes(supervisor));
    machine.set_processes(list_running_processes(supervisor));
  });
  Result<> completion;
  if (record) {
    completion = wait_for_fault_tasks(injector, origin + scenario.duration + kTaskTimeout);
  } else {
    completion = record.error();
    record = generator.finish_run(scenario.duration + kMaxListingDelay);
  }
  // A run that ends early still reports what it has measured.
  if (!completion) {
    record->invalid_reasons.push_back(
        fmt::format("at {:.1f} s: {}", checker::to_seconds(net::read_monotonic_time() - origin),
                    completion.error().message));
  }
  injector.report_violations(*record);
  if (!*has_routes) {
    record->add_violation("P2: the phones did not get all routes after they connected",
                          "over 0.1% of them still lacked one at time 0");
  }
  connection.add_to_record(*record, machine.finish_record("local", "all", origin), origin);
  record->merge_from(monitor.kill_nodes_and_list_stores(supervisor));
  return record;
}

}  // namespace

Result<checker::RunRecord> run_locally(const Scenario& scenario, const LocalRunOptions& options) {
  std::unique_ptr<VirtualNetwork> network;
  IpAddress core_ip = IpAddress::from_ipv4({127, 0, 0, 1});
  AddressPool phone_addresses{IpAddress::from_ipv4({127, 64, 0, 1}), 1 << 16};
  if (scenario.calls || scenario.topology.region_count > 1 ||
      scenario.has_action(Action::kIsolate) || scenario.has_action(Action::kLimitPacketRate)) {
    Result<VirtualNetwork> entered = VirtualNetwork::enter(scenario);
    if (!entered) return entered.error();
    network = std::make_unique<VirtualNetwork>(*std::move(entered));
    core_ip = VirtualNetwork::get_core_ip();
    phone_addresses = VirtualNetwork::get_phone_addresses();
  }
  Result<net::FileDescriptor> core_socket = net::listen_tcp_socket({core_ip});
  if (!core_socket) return core_socket.error();
  const SocketAddress core_address = net::get_local_address(*core_socket);

  cluster::PlanOptions plan_options = make_plan_options(scenario, core_address);
  cluster::SupervisorOptions supervisor_options{.sigedge_path = options.sigedge_path,
                                                .is_cancelled = is_interrupted};
  if (network) {
    plan_options.hosts = network->get_hosts();
    plan_options.base_port = kHostBasePort;
  }
  supervisor_options.get_command_prefix = [&](const cluster::Node& node) {
    cluster::Command prefix = make_clock_prefix(scenario, node);
    if (network)
      absl::c_move(network->get_command_prefix({node.role, node.index}),
                   std::back_inserter(prefix));
    return prefix;
  };
  if (scenario.calls) KamailioPool::set_core_addresses(scenario, plan_options);
  const Result<cluster::Plan> plan = cluster::create_plan(plan_options, options.directory);
  if (!plan) return plan.error();
  Result<GeneratorContext> context =
      make_generator_context(scenario, *plan, {0, {core_address}, phone_addresses});
  if (!context) return context.error();

  fmt::print(stderr, "Starting {} nodes in {}\n", plan->nodes.size(), plan->directory.string());
  std::unique_ptr<KamailioPool> core_pool;
  if (scenario.calls) {
    auto started = KamailioPool::start(*scenario.calls, *plan, *network);
    if (!started) return started.error();
    core_pool = *std::move(started);
  }
  cluster::Supervisor supervisor(*plan, supervisor_options);
  if (const Result<> started = supervisor.start_cluster(); !started) return started.error();
  const auto generator = Generator::start(*std::move(context), *std::move(core_socket));
  if (!generator) return generator.error();
  return run_against_cluster(scenario, supervisor, network.get(), core_pool.get(), **generator);
}

}  // namespace sigedge::load
