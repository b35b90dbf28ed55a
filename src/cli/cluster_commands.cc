#include "cli/cluster_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "cli/node_commands.h"
#include "cli/supervision.h"
#include "cli/table.h"
#include "cluster/operations/cell_tasks.h"
#include "cluster/operations/exclusion.h"
#include "cluster/operations/initial_map.h"
#include "cluster/operations/record_distribution.h"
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

}  // namespace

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

}  // namespace sigedge::cli
