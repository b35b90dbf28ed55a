#include "load/run/host_run.h"

#include <fmt/format.h>
#include <poll.h>

#include <set>

#include "load/faults/fault_injector.h"
#include "load/run/interruption.h"
#include "load/run/machine_monitor.h"
#include "load/run/node_monitor.h"
#include "load/scenario/scenario_events.h"

namespace sigedge::load {
namespace {

// Returns `scenario` with only the node actions on `nodes`.
Scenario select_host_events(Scenario scenario, const std::vector<const cluster::Node*>& nodes) {
  for (Event& event : scenario.events) {
    std::erase_if(event.nodes, [&](const NodeId& id) {
      return std::ranges::none_of(nodes, [&](const cluster::Node* node) {
        return id == NodeId{node->role, node->index};
      });
    });
  }
  std::erase_if(scenario.events,
                [](const Event& event) { return !event.is_node_action() || event.nodes.empty(); });
  return scenario;
}

std::string describe_roles(const std::vector<const cluster::Node*>& nodes) {
  std::set<std::string_view> names;
  for (const cluster::Node* node : nodes) names.insert(to_string(node->role));
  return fmt::format("{}", fmt::join(names, "+"));
}

// Returns the shortest time in which `address` accepts or refuses a connection.
Duration measure_rtt(const SocketAddress& address, const IpAddress& source_ip) {
  constexpr int kAttemptCount = 3;
  Duration rtt = 2s;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const MonotonicTime start = net::read_monotonic_time();
    if (const auto socket = net::connect_tcp_socket(address, source_ip)) {
      pollfd request{.fd = socket->get(), .events = POLLOUT};
      poll(&request, 1, static_cast<int>(rtt / 1ms) + 1);
    }
    rtt = std::min(rtt, net::read_monotonic_time() - start);
  }
  return rtt;
}

// The network between the machines must provide the delay between regions.
Result<> check_region_delay(const checker::Topology& topology, const cluster::Plan& plan,
                            const cluster::Node& own_node) {
  const auto get_region = [&](const cluster::Node& node) {
    return topology.get_region_index({node.role, node.index});
  };
  std::set<std::size_t> measured_regions = {get_region(own_node)};
  for (const cluster::Node& node : plan.nodes) {
    if (!measured_regions.insert(get_region(node)).second) continue;
    const Duration rtt = measure_rtt(node.admin_address, own_node.address.ip);
    if (rtt >= topology.region_rtt * 9 / 10) continue;
    return make_error(
        "the round trip to {} in region {} takes {:.1f} ms, expected {:g} ms "
        "(cluster.region_rtt_ms)",
        node.name, get_region(node), checker::to_milliseconds(rtt),
        checker::to_milliseconds(topology.region_rtt));
  }
  return {};
}

// Returns once every shard has stopped.
Result<> inject_faults(const Scenario& scenario, MonotonicTime origin, FaultInjector& injector,
                       const std::function<void()>& on_poll) {
  auto event = scenario.events.begin();
  return wait_until([&]() -> Result<bool> {
    const RunTime time = net::read_monotonic_time() - origin;
    for (; event != scenario.events.end() && event->time <= time; ++event) {
      fmt::print(stderr, "{:7.1f} s  {}\n", checker::to_seconds(time), describe_event(*event));
      if (const Result<> applied = injector.apply_event(*event); !applied) return applied.error();
    }
    if (const Result<> polled = injector.poll_operations(); !polled) return polled.error();
    on_poll();
    return time > scenario.duration + kObserverDelay;
  });
}

}  // namespace

Result<checker::RunRecord> run_host(const Scenario& scenario,
                                    const DistributedRunOptions& options) {
  if (scenario.has_action(Action::kIsolate) || scenario.has_action(Action::kLimitPacketRate)) {
    return Error{
        "the scenario has isolate or limit_packet_rate, expected `sigedge-load observe` and faults "
        "that are injected from outside"};
  }
  const MonotonicTime start_time = get_start_time(options);
  if (start_time <= net::read_monotonic_time()) return Error{"--start-time has passed"};
  const Result<cluster::Plan> plan = load_matching_plan(scenario, options.plan_directory);
  if (!plan) return plan.error();
  const std::string& host_name = options.supervisor.host_name;
  const auto nodes = plan->find_host_nodes(host_name);
  if (!nodes) return nodes.error();

  MachineMonitor machine(nodes->front()->address.ip, checker::get_bin_width(scenario.duration),
                         /*includes_generator=*/false);
  cluster::SupervisorOptions supervisor_options = options.supervisor;
  supervisor_options.ready_timeout =
      std::min<Duration>(start_time - net::read_monotonic_time(), 1h);
  supervisor_options.is_cancelled = is_interrupted;
  supervisor_options.get_command_prefix = std::bind_front(make_clock_prefix, std::cref(scenario));
  cluster::Supervisor supervisor(*plan, supervisor_options);
  if (const Result<> started = supervisor.start_cluster(); !started) return started.error();
  if (const Result<> checked = check_region_delay(scenario.topology, *plan, *nodes->front());
      !checked)
    return checked.error();
  fmt::print(stderr, "{} nodes are ready\n", nodes->size());
  machine.set_processes(list_running_processes(supervisor));
  const Result<MonotonicTime> completed_time = complete_start_time(start_time);
  if (!completed_time) return completed_time.error();
  const MonotonicTime origin = *completed_time;

  const Scenario host_scenario = select_host_events(scenario, *nodes);
  FaultInjector injector(host_scenario, supervisor, nullptr, nullptr);
  injector.set_origin(origin);
  NodeMonitor monitor(origin, scenario.duration, /*includes_generator=*/false,
                      list_running_processes(supervisor));
  Result<> result = wait_until([&] { return net::read_monotonic_time() >= origin; });
  if (result) result = injector.save_disks();
  if (result) {
    result = inject_faults(host_scenario, origin, injector, [&] {
      monitor.set_processes(list_running_processes(supervisor));
      machine.set_processes(list_running_processes(supervisor));
    });
  }

  checker::RunRecord record(scenario.duration);
  if (!result) record.add_invalid_reason(fmt::format("{}: {}", host_name, result.error().message));
  injector.report_violations(record);
  record.machines = {machine.finish_record(host_name, describe_roles(*nodes), origin)};
  record.merge_from(monitor.kill_nodes_and_list_stores(supervisor, host_name));
  return record;
}

}  // namespace sigedge::load
