#include "load/run/distributed_run.h"

#include <poll.h>
#include <unistd.h>

#include <fstream>
#include <iostream>

#include "base/quote.h"
#include "load/run/interruption.h"
#include "load/run/machine_monitor.h"
#include "load/run/node_monitor.h"
#include "load/run/run_phases.h"
#include "net/file.h"

namespace sigedge::load {
namespace {

constexpr Duration kProcessListInterval = 500ms;

Result<ShardLayout> make_shard_layout(const DistributedRunOptions& options) {
  if (options.shard_index >= options.core_addresses.size()) {
    return make_error("--index is {}, expected less than the number of --cores ({})",
                      options.shard_index, options.core_addresses.size());
  }
  ShardLayout shard{.index = options.shard_index};
  for (const std::string& text : options.core_addresses) {
    const Result<std::vector<SocketAddress>> addresses = net::resolve_addresses(text);
    if (!addresses) return addresses.error();
    shard.core_addresses.push_back(addresses->front());
  }
  shard.phone_addresses = {shard.get_core_address().ip};
  return shard;
}

MonotonicTime to_monotonic_time(double unix_time_s) {
  const ClusterTime time(checker::from_seconds(unix_time_s));
  return net::read_monotonic_time() + (time - net::read_wall_time());
}

}  // namespace

MonotonicTime get_start_time(const DistributedRunOptions& options) {
  return options.start_unix_time_s == 0 ? kNoDeadline
                                        : to_monotonic_time(options.start_unix_time_s);
}

Result<MonotonicTime> complete_start_time(MonotonicTime start_time) {
  if (start_time != kNoDeadline) return start_time;
  fmt::print(stderr, "ready; waiting for the start time on standard input\n");
  const Result<> waited = wait_until([] {
    pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
    return poll(&input, 1, 0) > 0;
  });
  if (!waited) return waited.error();
  double unix_time_s = 0;
  std::cin >> unix_time_s;
  const double remaining_s = unix_time_s - net::read_wall_time().time_since_epoch() / 1.0s;
  if (!(remaining_s > 0 && remaining_s < 86'400)) {
    return Error{"standard input has no start time, expected one of the next day in Unix seconds"};
  }
  return to_monotonic_time(unix_time_s);
}

Result<cluster::Plan> load_matching_plan(const Scenario& scenario,
                                         const std::filesystem::path& directory) {
  Result<cluster::Plan> plan = cluster::load_plan(directory);
  if (!plan) return plan;
  for (const Role role : {Role::kProxy, Role::kStore, Role::kGateway}) {
    const std::size_t count = std::ranges::count(plan->nodes, role, &cluster::Node::role);
    if (count != scenario.topology.get_total_node_count(role)) {
      return make_error("the plan in {} has {} {} nodes, expected {} as in the scenario",
                        directory.string(), count, to_string(role),
                        scenario.topology.get_total_node_count(role));
    }
  }
  if (plan->options.zone_count != scenario.topology.zone_count) {
    return make_error("the plan in {} has {} zones, expected {} as in the scenario",
                      directory.string(), plan->options.zone_count, scenario.topology.zone_count);
  }
  return plan;
}

Result<> plan_cluster(const Scenario& scenario, const DistributedRunOptions& options) {
  if (scenario.calls) return Error{"the scenario has calls, expected `sigedge-load run` for it"};
  if (scenario.listener_phones) {
    return Error{"the scenario has listener_phones, expected `sigedge-load run` for it"};
  }
  const Result<ShardLayout> shards = make_shard_layout(options);
  if (!shards) return shards.error();
  const std::vector<SocketAddress>& cores = shards->core_addresses;
  cluster::PlanOptions plan_options = make_plan_options(scenario, cores.front());
  plan_options.base_port = options.base_port;
  for (const std::string& text : options.hosts) {
    const Result<cluster::Host> host = cluster::resolve_host(text);
    if (!host) return host.error();
    plan_options.hosts.push_back(*host);
  }

  std::string core_ips;
  for (const SocketAddress& core : cores)
    core_ips += fmt::format("{},", quote_text(to_string(core.ip)));
  std::vector<std::string> overrides = {fmt::format("gateway.core.additional_ips=[{}]", core_ips)};
  const std::size_t gateway_count = scenario.topology.get_total_node_count(Role::kGateway);
  for (std::size_t index = 0; index < gateway_count; ++index) {
    overrides.push_back(fmt::format("gateway:{}.core.address={}", index,
                                    quote_text(to_string(cores[index % cores.size()]))));
  }
  plan_options.overrides.insert(plan_options.overrides.begin(), overrides.begin(), overrides.end());
  const Result<cluster::Plan> plan = cluster::create_plan(plan_options, options.plan_directory);
  if (!plan) return plan.error();
  return {};
}

Result<checker::RunRecord> run_shard(const Scenario& scenario,
                                     const DistributedRunOptions& options) {
  const MonotonicTime start_time = get_start_time(options);
  const Result<cluster::Plan> plan = load_matching_plan(scenario, options.plan_directory);
  if (!plan) return plan.error();
  const Result<ShardLayout> shard = make_shard_layout(options);
  if (!shard) return shard.error();
  Result<net::FileDescriptor> core_socket = net::listen_tcp_socket(shard->get_core_address());
  if (!core_socket) return core_socket.error();
  Result<GeneratorContext> context = make_generator_context(scenario, *plan, *shard);
  if (!context) return context.error();

  const MonotonicTime connect_time = to_monotonic_time(options.connect_unix_time_s);
  if (std::max(connect_time, net::read_monotonic_time()) >= start_time)
    return Error{"--start-time has passed, or is not after --connect-time"};
  const Result<> waited = wait_until([&] { return net::read_monotonic_time() >= connect_time; });
  if (!waited) return waited.error();
  MachineMonitor machine(shard->get_core_address().ip, checker::get_bin_width(scenario.duration),
                         /*includes_generator=*/true);
  const auto generator = Generator::start(*std::move(context), *std::move(core_socket));
  if (!generator) return generator.error();
  const ConnectPhase connection = wait_for_phones(**generator, start_time);
  const Result<MonotonicTime> completed_time = complete_start_time(start_time);
  if (!completed_time) return completed_time.error();
  const MonotonicTime origin = *completed_time;

  DeclaredFaults faults(scenario);
  NodeMonitor monitor(origin, scenario.duration, /*includes_generator=*/true, {});
  Result<checker::RunRecord> record = run_timed_phase(scenario, origin, **generator, faults, [] {});
  if (!record) return record;
  connection.add_to_record(*record,
                           machine.finish_record(fmt::format("shard:{}", shard->index),
                                                 std::string(checker::kGeneratorRole), origin),
                           origin);
  monitor.stop_sampling();
  record->merge_from(monitor.list_stores({}));
  return record;
}

Result<checker::RunRecord> observe_nodes(const Scenario& scenario,
                                         const DistributedRunOptions& options) {
  const Result<MonotonicTime> start_time = complete_start_time(get_start_time(options));
  if (!start_time) return start_time.error();
  const MonotonicTime origin = *start_time;
  const Result<cluster::Plan> plan = load_matching_plan(scenario, options.plan_directory);
  if (!plan) return plan.error();

  // The list is missing while this machine's nodes restart.
  const auto read_processes = [&] {
    auto processes = cluster::load_process_list(*plan);
    return processes ? *std::move(processes) : std::vector<cluster::ProcessEntry>();
  };
  NodeMonitor monitor(origin, scenario.duration, /*includes_generator=*/false, read_processes());
  MonotonicTime next_read_time;
  const Result<> result = wait_until([&] {
    const MonotonicTime now = net::read_monotonic_time();
    if (now >= next_read_time) {
      monitor.set_processes(read_processes());
      next_read_time = now + kProcessListInterval;
    }
    return now > origin + scenario.duration + kObserverDelay;
  });
  if (!result) return result.error();
  monitor.stop_sampling();
  return monitor.list_stores(*plan);
}

Result<> save_run_record(const checker::RunRecord& record, const std::string& path) {
  return net::write_file_atomically(path, to_string_view(encode_run_record(record)), 0644,
                                    net::IfExists::kReplace);
}

Result<checker::RunRecord> merge_run_records(const Scenario& scenario,
                                             const std::vector<std::string>& paths) {
  checker::RunRecord total(scenario.duration);
  for (const std::string& path : paths) {
    std::ifstream file(path, std::ios::binary);
    if (!file) return make_error("cannot read {}: {}", path, net::describe_errno(errno));
    const Bytes encoding(std::istreambuf_iterator<char>(file), {});
    Result<checker::RunRecord> record = checker::decode_run_record(encoding);
    if (!record) return make_error("cannot read {}: {}", path, record.error().message);
    if (record->duration != scenario.duration ||
        record->takeover_by_event.lower_bound(scenario.events.size()) !=
            record->takeover_by_event.end()) {
      return make_error("{} is a record of another scenario than {}", path, scenario.name);
    }
    total.merge_from(*std::move(record));
  }
  return total;
}

}  // namespace sigedge::load
