#include "cli/cluster_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "cli/node_commands.h"
#include "cli/table.h"
#include "cluster/operations/cell_tasks.h"
#include "cluster/operations/etcd_members.h"
#include "cluster/operations/exclusion.h"
#include "cluster/operations/initial_map.h"
#include "cluster/operations/operations.h"
#include "cluster/operations/record_distribution.h"
#include "cluster/operations/running_nodes.h"
#include "cluster/operations/upgrade.h"
#include "cluster/plan/cell_files.h"
#include "cluster/plan/config_files.h"
#include "cluster/plan/core_files.h"
#include "cluster/plan/plan_file.h"
#include "cluster/plan/redundancy.h"
#include "net/file.h"
#include "net/socket.h"

namespace sigedge::cli {
namespace {

namespace fs = std::filesystem;
using cluster::Node;
using cluster::Plan;

constexpr Duration kStopTimeout = 2s;
constexpr timespec kStartPollInterval{.tv_sec = 1};
// `cluster up` holds a record lock on this file, which also tells `add` its PID.
constexpr std::string_view kLockFileName = "cluster-up.lock";

sigset_t make_signal_set(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  return signals;
}

Result<net::FileDescriptor> lock_cluster_directory(const fs::path& directory) {
  // The holder of the lock can receive SIGUSR1 at any time.
  const sigset_t signals = make_signal_set({SIGUSR1});
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::error_code error;
  fs::create_directories(directory, error);
  if (error) return make_error("cannot create {}: {}", directory.string(), error.message());
  const std::string path = directory / kLockFileName;
  net::FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return make_error("cannot create {}: {}", path, net::describe_errno(errno));
  const struct flock lock = {.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_SETLK, &lock) != 0) {
    return make_error("a cluster is running in {}, expected another --dir", directory.string());
  }
  return file;
}

// Moves the files of an earlier local cluster to DIRECTORY/previous-N.
Result<> archive_local_plan(const fs::path& directory) {
  const Result<Plan> previous = cluster::load_plan(directory);
  if (!previous || !previous->options.hosts.empty()) return {};
  std::error_code error;
  fs::path archive;
  for (int number = 1; !error; ++number) {
    archive = directory / fmt::format("previous-{}", number);
    if (fs::create_directory(archive, error)) break;
  }
  for (const fs::path& entry : cluster::list_plan_entries(directory)) {
    if (!error) fs::rename(entry, archive / entry.filename(), error);
  }
  if (error) return make_error("cannot move files to {}: {}", archive.string(), error.message());
  fmt::print("Moved the previous cluster's files to {}\n", archive.string());
  return {};
}

// A new cluster cannot start on an earlier one's data, whose partition map has other ports.
Result<> check_data_directory_unused(const fs::path& data_directory) {
  const fs::path etcd_path = data_directory / Node{.role = cluster::Role::kControl}.get_file_stem();
  if (data_directory.empty() || !fs::exists(etcd_path)) return {};
  return make_error(
      "--data-dir {} has another cluster's data, expected an unused directory; omit --core to run "
      "that cluster again",
      data_directory.string());
}

// Uses a temporary file, because a local cluster has no agent.toml until it is ready.
Result<> check_agent_config(const Plan& plan) {
  const fs::path path = plan.directory / "config" / cluster::kAgentConfigFileName;
  Result<> result = cluster::write_agent_config(plan, path);
  if (result) result = run_agent({.config_path = path, .check_only = true});
  fs::remove(path);
  return result;
}

Result<> check_plan_configs(const Plan& plan) {
  Result<> result = check_agent_config(plan);
  for (const Node& node : plan.nodes) {
    // Other nodes differ from the first of their role only in generated values.
    const bool has_own_settings =
        plan.get_index_in_cell(node) == 0 ||
        std::ranges::any_of(plan.options.overrides, [&](const std::string& text) {
          return text.starts_with(node.name + ".");
        });
    if (result && has_own_settings && node.role != cluster::Role::kControl &&
        !node.has_unresolved_name()) {
      result = run_node(node.role, {.config_path = plan.get_config_path(node), .check_only = true});
    }
  }
  return result;
}

Result<> add_cell_options(const PlanArguments& arguments, cluster::PlanOptions& options) {
  if (arguments.regions.empty()) return {};
  std::size_t count = 0;
  if (!absl::SimpleAtoi(arguments.regions, &count)) {
    const std::vector<std::string> names = absl::StrSplit(arguments.regions, ',');
    options.cells = cluster::make_cell_ring(names, arguments.cells_per_region);
  } else if (count >= 1 && count <= kMaxRegionCount) {
    options.cells = cluster::make_cell_ring(count, arguments.cells_per_region);
  } else {
    return make_error("--regions is {}, expected 1 to {}", count, kMaxRegionCount);
  }
  for (const std::string& text : arguments.cell_cores) {
    const std::pair<std::string, std::string> fields =
        absl::StrSplit(text, absl::MaxSplits('=', 1));
    const Result<CellId> cell_id = Plan{.options = options}.find_cell(fields.first);
    if (!cell_id) return make_error("--cell-core: {}", cell_id.error().message);
    const Result<std::vector<std::string>> addresses = parse_core_addresses(fields.second);
    if (!addresses) return addresses.error();
    options.cells[static_cast<std::size_t>(*cell_id)].core_addresses = *addresses;
  }
  return {};
}

Result<cluster::PlanOptions> resolve_plan_options(const PlanArguments& arguments) {
  cluster::PlanOptions options = arguments.options;
  const Result<std::vector<std::string>> addresses = parse_core_addresses(arguments.core_address);
  if (!addresses) return addresses.error();
  options.core_addresses = *addresses;
  if (Result<> added = add_cell_options(arguments, options); !added) return added.error();
  const Result<std::vector<cluster::Host>> hosts = resolve_hosts(arguments);
  if (!hosts) return hosts.error();
  options.hosts = *hosts;
  return options;
}

Result<Plan> create_checked_plan(const fs::path& directory, const cluster::PlanOptions& options) {
  Result<Plan> plan = cluster::create_plan(options, directory);
  if (!plan) return plan;
  if (const Result<> checked = check_plan_configs(*plan); !checked) {
    // create_plan() made all of these entries, so the corrected command can reuse the directory.
    for (const fs::path& entry : cluster::list_plan_entries(directory)) fs::remove_all(entry);
    return checked.error();
  }
  return plan;
}

bool has_controlling_terminal() {
  return static_cast<bool>(
      net::FileDescriptor(::open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC)));
}

Result<> supervise_cluster(const Plan& plan, cluster::SupervisorOptions options) {
  const sigset_t stop_signals = make_signal_set({SIGINT, SIGTERM});
  sigset_t signals = make_signal_set({SIGINT, SIGTERM, SIGUSR1, SIGCHLD});
  // A blocked signal is queued even if it is ignored, as SIGHUP is under nohup.
  struct sigaction hangup_action {};
  ::sigaction(SIGHUP, nullptr, &hangup_action);
  if (hangup_action.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);
  const bool had_terminal = has_controlling_terminal();
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  bool is_stopping = false;
  options.is_cancelled = [&] {
    const timespec no_wait{};
    is_stopping = is_stopping || ::sigtimedwait(&stop_signals, nullptr, &no_wait) > 0;
    return is_stopping;
  };
  options.report_warning = [](const std::string& text) {
    fmt::print(stderr, "Warning: {}\n", text);
  };

  cluster::Supervisor supervisor(plan, options);
  Result<> start_result = supervisor.start_cluster();
  if (is_stopping) return {};
  const auto report_readiness = [&] {
    print_nodes(plan, *plan.find_host_nodes(options.host_name));
    fmt::print("\nThe cluster in {} is ready. Press Ctrl-C to stop it.\n", plan.directory.string());
  };
  if (start_result) {
    report_readiness();
  } else {
    if (!supervisor.continue_start()) return start_result;
    options.report_warning("the start is incomplete, and the nodes keep running: " +
                           start_result.error().message);
  }

  std::set<std::string> running_names;
  while (!is_stopping) {
    for (const Node& node : supervisor.get_plan().nodes) {
      if (supervisor.find_pid(node)) {
        running_names.insert(node.name);
      } else if (running_names.erase(node.name) != 0) {
        Plan stored_plan = supervisor.get_plan();
        if (const Result<> saved = cluster::deactivate_drained_nodes(stored_plan); !saved)
          options.report_warning(saved.error().message);
        fmt::print("{} exited\n", node.name);
      }
    }
    if (!start_result && running_names.empty()) return start_result;
    if (!start_result && supervisor.try_finish_start()) {
      start_result = {};
      report_readiness();
    }
    const bool is_complete = supervisor.stop_drained_nodes() && start_result;
    const int signal_number =
        ::sigtimedwait(&signals, nullptr, is_complete ? nullptr : &kStartPollInterval);
    is_stopping = signal_number == SIGINT || signal_number == SIGTERM;
    if (signal_number == SIGHUP) {
      is_stopping = had_terminal && !has_controlling_terminal();
      if (!is_stopping) {
        options.report_warning(
            fmt::format("SIGHUP ignored; to reload a node, send it to its PID in {}",
                        cluster::kProcessListFileName));
      }
    }
    if (signal_number == SIGUSR1) {
      const Result<> started = supervisor.start_added_nodes();
      if (!started) fmt::print(stderr, "{}\n", started.error().message);
    }
  }
  supervisor.stop_cluster(kStopTimeout);
  return {};
}

Result<CellId> select_member_cell(const Plan& plan, const MembershipArguments& arguments) {
  const Result<const Node*> node = plan.find_node(arguments.target);
  if (arguments.cell_name.empty() && !node && plan.list_cell_ids().size() > 1)
    return Error{"--cell is missing, expected the cell of the new node"};
  if (!plan.has_cells() && arguments.cell_name.empty()) return CellId{};
  const CellId default_id = node ? (*node)->cell_id : plan.list_cell_ids().front();
  Result<CellId> cell_id = plan.find_cell(
      arguments.cell_name.empty() ? plan.get_cell(default_id).name : arguments.cell_name);
  if (!cell_id || !node || *cell_id == default_id) return cell_id;
  return make_error("cell is {}, expected {} for {}", arguments.cell_name,
                    plan.get_cell(default_id).name, arguments.target);
}

Result<> drain_planned_node(Plan& plan, const std::string& name,
                            const cluster::OperationOptions& options) {
  const Node node = **plan.find_node(name);
  if (node.role == cluster::Role::kControl) {
    if (Result<> lost = options.is_lost ? cluster::check_node_lost(node) : Result<>(); !lost)
      return lost;
    return cluster::remove_etcd_member(plan, name, options);
  }
  if (Result<> drained = cluster::drain_node(plan, node, options); !drained) return drained;
  const std::size_t activation_count = node.make_next_activation_count();
  Result<cluster::AdminConnection> admin =
      cluster::open_admin_connection(plan.select_cell(node.cell_id));
  const Result<> written =
      admin ? admin->control.write_deactivation(name, activation_count) : admin.error();
  if (!written) {
    fmt::print(stderr, "Warning: export the files of host {} before its next start: {}\n",
               node.host_name, written.error().message);
  }
  return cluster::deactivate_node(plan, name, activation_count);
}

Result<> drain_unplanned_node(const Plan& plan, const std::string& name,
                              const cluster::OperationOptions& options) {
  const Result<Plan> cell_plan = cluster::find_running_node(plan, name);
  if (!cell_plan) return cell_plan.error();
  const Node& node = **cell_plan->find_node(name);
  // The partition map's stores must stay those of the plan.
  if (node.role == cluster::Role::kStore) return plan.find_node(name).error();
  return cluster::drain_node(*cell_plan, node, options);
}

}  // namespace

void notify_supervisor(const fs::path& directory) {
  const net::FileDescriptor file(::open((directory / kLockFileName).c_str(), O_RDWR | O_CLOEXEC));
  struct flock lock = {.l_type = F_WRLCK};
  if (file && ::fcntl(file.get(), F_GETLK, &lock) == 0 && lock.l_pid > 0) {
    ::kill(lock.l_pid, SIGUSR1);
  }
}

Result<std::vector<cluster::Host>> resolve_hosts(const PlanArguments& arguments) {
  std::vector<std::string> entries = arguments.hosts;
  if (!arguments.hosts_path.empty()) {
    const Result<std::string> text = net::read_text_file(arguments.hosts_path);
    if (!text) return text.error();
    std::istringstream lines(*text);
    for (std::string line; std::getline(lines, line);) {
      line = line.substr(0, line.find('#'));
      absl::StripAsciiWhitespace(&line);
      if (!line.empty()) entries.push_back(line);
    }
    if (entries.empty()) {
      return make_error("{} is empty, expected one host per line", arguments.hosts_path);
    }
  }
  std::vector<cluster::Host> hosts;
  for (const std::string& entry : entries) {
    const Result<cluster::Host> host = cluster::resolve_host(entry);
    if (!host) return host.error();
    hosts.push_back(*host);
  }
  return hosts;
}

Result<std::vector<std::string>> parse_core_addresses(const std::string& text) {
  std::vector<std::string> addresses = absl::StrSplit(text, ',');
  for (std::string& address : addresses) {
    absl::StripAsciiWhitespace(&address);
    const auto resolved = net::resolve_addresses(address);
    if (!resolved) return make_error("--core: {}", resolved.error().message);
  }
  return addresses;
}

void print_nodes(const Plan& plan, const std::vector<const Node*>& nodes) {
  Table table = {{"NAME", "HOST", "ZONE", "ADDRESS", "ADMIN"}};
  if (plan.has_cells()) table.back().emplace_back("CELL");
  for (const Node* node : nodes) {
    table.push_back({node->name + (node->is_spare ? " (spare)" : ""), node->host_name,
                     node->get_zone_name(), node->format_address(node->address),
                     node->format_address(node->admin_address)});
    if (plan.has_cells()) table.back().push_back(plan.get_cell(node->cell_id).name);
  }
  print_table(table);
}

cluster::OperationOptions make_operation_options(const MembershipArguments& arguments) {
  return {.timeout = arguments.timeout,
          .report_progress = [](const std::string& line) { fmt::print("{}\n", line); },
          .is_lost = arguments.is_lost,
          .is_stopped = arguments.is_stopped};
}

void report_differing_key(const std::string& key) {
  fmt::print(stderr, "Warning: {} differs among the role's nodes, and was not copied.\n", key);
}

Result<Plan> select_named_cell(const Plan& plan, const std::string& cell_name) {
  if (cell_name.empty()) return plan;
  const Result<CellId> cell_id = plan.find_cell(cell_name);
  if (!cell_id) return cell_id.error();
  return plan.select_cell(*cell_id);
}

Result<> plan_cluster(const std::string& directory, const PlanArguments& arguments) {
  const Result<cluster::PlanOptions> plan_options = resolve_plan_options(arguments);
  if (!plan_options) return plan_options.error();
  const Result<Plan> plan = create_checked_plan(directory, *plan_options);
  if (!plan) return plan.error();
  print_nodes(*plan, *plan->find_host_nodes({}));
  fmt::print(stderr, "\nThe Kamailio configuration of each core node is in {}\n",
             (plan->directory / cluster::kCoreDirectoryName).string());
  for (const Plan& cell_plan : plan->list_cell_plans()) {
    const std::string suffix =
        plan->has_cells() ? " in " + plan->get_cell(cell_plan.get_cell_id()).name : "";
    for (const std::string& sentence : cluster::find_single_points_of_failure(cell_plan))
      fmt::print(stderr, "Single point of failure{}: {}\n", suffix, sentence);
  }
  return {};
}

Result<> run_local_cluster(const std::string& directory, const PlanArguments& arguments,
                           const cluster::SupervisorOptions& options) {
  const Result<cluster::PlanOptions> plan_options = resolve_plan_options(arguments);
  if (!plan_options) return plan_options.error();
  const Result<net::FileDescriptor> lock = lock_cluster_directory(directory);
  if (!lock) return lock.error();
  if (Result<> unused = check_data_directory_unused(options.data_directory); !unused) return unused;
  if (Result<> archived = archive_local_plan(directory); !archived) return archived;
  const Result<Plan> plan = create_checked_plan(directory, *plan_options);
  return plan ? supervise_cluster(*plan, options) : plan.error();
}

Result<> run_planned_cluster(Plan plan, const cluster::SupervisorOptions& options) {
  if (options.host_name.empty() && plan.options.hosts.size() > 1) {
    return make_error("--host is missing, expected one of the plan's {} hosts",
                      plan.options.hosts.size());
  }
  const Result<net::FileDescriptor> lock = lock_cluster_directory(plan.directory);
  if (!lock) return lock.error();
  const Result<> deactivated = cluster::deactivate_drained_nodes(plan);
  return deactivated ? supervise_cluster(plan, options) : deactivated;
}

Result<> execute_node(const Plan& plan, const std::string& name,
                      const cluster::SupervisorOptions& options) {
  const Result<const Node*> node = plan.find_node(name);
  if (!node) return node.error();
  if ((*node)->has_unresolved_name())
    return make_error("cannot start {}: cannot resolve {}", name, (*node)->dns_name);
  const cluster::Supervisor supervisor(plan, options);
  if (Result<> checked = supervisor.check_etcd_key_mode(**node); !checked) return checked;
  if (Result<> checked = supervisor.check_etcd_authority(**node); !checked) return checked;
  cluster::Command command = supervisor.make_command(**node);
  ::execvp(command.front().c_str(), cluster::make_argument_vector(command).data());
  return make_error("cannot run {}: {}", command.front(), net::describe_errno(errno));
}

Result<> initialize_planned_cluster(Plan& plan, const std::string& cell_name, bool is_map_lost,
                                    bool assumes_current) {
  if (cell_name.empty() && (is_map_lost || assumes_current) && plan.list_cell_ids().size() > 1)
    return Error{
        "--cell is missing, expected the cell to which --lost or --assume-current applies"};
  const Result<Plan> selected = select_named_cell(plan, cell_name);
  if (!selected) return selected.error();
  // A cell that has lost its records gets those of the others.
  if (plan.list_cell_ids().size() > 1 && !cell_name.empty()) cluster::fetch_records(plan);
  Result<> result = cluster::join_cell_errors(
      plan, cluster::run_in_cells(*selected, [&](const Plan& cell_plan) {
        return cluster::initialize_cluster(cell_plan, is_map_lost, assumes_current);
      }));
  if (!result) return result;
  const Result<std::set<std::string>> names = cluster::read_excluded_names(plan);
  if (!names) return names.error();
  for (const std::string& name : *names) {
    if (const auto node = plan.find_node(name);
        net::is_name_pattern(name) || (node && (*node)->is_excluded))
      continue;
    if (const Result<> adopted = cluster::adopt_exclusion(plan, name); !adopted)
      fmt::print(stderr, "Warning: cannot mark {} as excluded: {}\n", name,
                 adopted.error().message);
    fmt::print(stderr,
               "Warning: the plan's {} lacks {}; copy that file from an etcd host before the next "
               "export.\n",
               cluster::kNodeRevocationListFileName, name);
  }
  return {};
}

Result<> upgrade_cluster(Plan& plan) {
  const Result<bool> has_changed = cluster::upgrade_plan(plan);
  if (!has_changed) return has_changed.error();
  fmt::print("{}\n", *has_changed ? "The plan is upgraded. Export it, and restart the nodes one at "
                                    "a time. For the core, see kamailio.md#upgrading."
                                  : "The plan is up to date.");
  return {};
}

Result<> add_member(Plan& plan, const MembershipArguments& arguments) {
  const Result<CellId> cell_id = select_member_cell(plan, arguments);
  if (!cell_id) return cell_id.error();
  std::optional<cluster::Host> host;
  if (!arguments.host.empty()) {
    const Result<cluster::Host> resolved =
        cluster::resolve_host(arguments.host, plan.options.hosts);
    if (!resolved) return resolved.error();
    host = *resolved;
    host->zone_index = arguments.zone_index;
    host->cell_id = *cell_id;
  }
  const Result<cluster::ActivatedNode> activated = cluster::activate_node(
      plan, arguments.target, *cell_id, host, report_differing_key,
      [&](const Node& node) { return cluster::check_node_name_unused(plan, node); });
  if (!activated) return activated.error();
  const Node& node = activated->node;
  print_nodes(plan, {&node});
  const cluster::OperationOptions options = make_operation_options(arguments);
  // In a host's export, which has no administrator's key, the command only starts the node.
  if (node.role == cluster::Role::kControl && node.is_joining &&
      fs::exists(plan.get_credential_path("admin.key"))) {
    if (Result<> added = cluster::announce_etcd_members(plan.select_cell(node.cell_id), options);
        !added)
      return added;
  }
  notify_supervisor(plan.directory);
  if (!arguments.wait_until_ready) return {};
  const Result<> joined = cluster::join_node(plan, node, options);
  return joined && node.is_joining ? cluster::finish_join(plan, node.name) : joined;
}

Result<> drain_member(Plan& plan, const MembershipArguments& arguments) {
  cluster::OperationOptions options = make_operation_options(arguments);
  std::vector<std::string> steps;
  if (arguments.use_json)
    options.report_progress = [&](const std::string& line) { steps.push_back(line); };
  Result<> result = plan.find_node(arguments.target)
                        ? drain_planned_node(plan, arguments.target, options)
                        : drain_unplanned_node(plan, arguments.target, options);
  if (result && plan.has_cells()) notify_supervisor(plan.directory);
  if (arguments.use_json) {
    nlohmann::json document = {
        {"name", arguments.target}, {"drained", static_cast<bool>(result)}, {"steps", steps}};
    if (!result) document["error"] = result.error().message;
    print_json(document);
  }
  return result;
}

}  // namespace sigedge::cli
