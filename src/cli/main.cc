// The command line of `sigedge`. This file only parses arguments and prints errors.
#include <sys/prctl.h>
#include <sys/resource.h>

#include <absl/strings/ascii.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/cell_commands.h"
#include "cli/cluster_commands.h"
#include "cli/credential_commands.h"
#include "cli/diagnosis_command.h"
#include "cli/flow_commands.h"
#include "cli/key_commands.h"
#include "cli/member_commands.h"
#include "cli/node_commands.h"
#include "cli/revocation_commands.h"
#include "cli/status_command.h"
#include "cluster/operations/operations.h"
#include "crypto/aead_support.h"
#include "service/version.h"

namespace sigedge::cli {
namespace {

constexpr int kFailureStatus = 1;
constexpr int kUsageStatus = 2;
constexpr int kMaxNodeCount = 10'000;
constexpr int kMaxWorkerCount = 64;

// Lists an option's value, but not its constraints.
class HelpFormatter : public CLI::Formatter {
 public:
  HelpFormatter() { column_width(34); }

  std::string make_option_opts(const CLI::Option* option) const override {
    const std::string& text = option->get_option_text();
    return " " + (text.empty() ? option->get_type_name() : text) +
           (option->get_required() ? " (required)" : "");
  }
};

class CommandLine {
 public:
  CommandLine();
  int run_command(int argument_count, char** arguments);

 private:
  using Action = std::function<Result<>()>;
  using PlanAction = std::function<Result<>(cluster::Plan&)>;

  struct Help {
    std::string name;
    std::string description;
    std::string example_arguments;
  };

  CLI::App& add_group(const std::string& name, const std::string& description);
  CLI::App& add_command(CLI::App& parent, const Help& help, const Action& action);
  // The command has the option --dir, and `action` receives the plan in that directory.
  CLI::App& add_plan_command(CLI::App& parent, Help help, const PlanAction& action);

  void add_node_commands();
  void add_cluster_commands();
  CLI::Option* add_plan_options(CLI::App& command, int min_proxy_count);
  CLI::App& add_host_options(CLI::App& command);
  void add_cell_commands();
  void add_operation_commands();
  void add_revocation_commands();
  void add_certificate_commands();
  void add_key_commands();

  CLI::App root_{"Secure edge proxies that keep phones' signalling flows alive when a proxy fails.",
                 "sigedge"};
  Action selected_action_;

  NodeArguments node_;
  PlanArguments plan_;
  cluster::SupervisorOptions supervisor_;
  MembershipArguments membership_;
  CertificateArguments certificate_;
  std::string directory_;
  std::string output_directory_;
  std::string node_name_;
  RevocationArguments revocation_;
  KeyArguments key_;
  CellArguments cell_;
  std::uint16_t base_port_ = cluster::kDefaultBasePort;
  Duration probe_timeout_ = 10s;
  bool use_json_ = false;
  bool is_map_lost_ = false;
  bool assumes_current_ = false;
};

// `target` is a Duration or an optional one.
void add_seconds_option(CLI::App& command, const std::string& name, auto& target,
                        const std::string& description) {
  const auto assign_target = [&target](double seconds) {
    target = std::chrono::round<Duration>(seconds * 1s);
  };
  command.add_option_function<double>(name, assign_target, description)
      ->check(CLI::Range(0.001, 1e7))
      ->option_text("SECONDS");
}

// CLI11 would read "010" as 8.
std::string remove_leading_zeros(std::string& text) {
  while (text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1])) text.erase(0, 1);
  return {};
}

CLI::Validator make_decimal_range(int minimum, int maximum) {
  return CLI::Validator(remove_leading_zeros, "") & CLI::Range(minimum, maximum);
}

void add_count_option(CLI::App& command, const std::string& name, std::size_t& target, int minimum,
                      int maximum, const std::string& description) {
  command.add_option(name, target, fmt::format("{} (default {})", description, target))
      ->transform(make_decimal_range(minimum, maximum))
      ->option_text("COUNT");
}

CLI::Option* add_text_option(CLI::App& command, const std::string& name,
                             const std::string& value_name, auto& target,
                             const std::string& description) {
  const auto assign_target = [&target](const std::string& text) { target = text; };
  return command.add_option_function<std::string>(name, assign_target, description)
      ->type_name(value_name);
}

// An unset shell variable gives an empty value, which would count as an absent option or as 0.
void reject_empty_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // Unlike check(), transform() runs before the option's other validators.
    option->transform(CLI::Validator(
        [](const std::string& value) -> std::string {
          return value.empty() ? "value is empty, expected at least one character" : "";
        },
        ""));
  }
  for (CLI::App* subcommand : command.get_subcommands({})) reject_empty_values(*subcommand);
}

CommandLine::CommandLine() {
  root_.set_version_flag("--version", "sigedge " + service::get_version());
  root_.formatter(std::make_shared<HelpFormatter>());
  root_.require_subcommand(0, 1);
  supervisor_.sigedge_path = std::filesystem::read_symlink("/proc/self/exe");
  add_node_commands();
  add_cluster_commands();
  add_cell_commands();
  add_operation_commands();
  add_revocation_commands();
  add_certificate_commands();
  add_key_commands();
  reject_empty_values(root_);
  root_.footer(
      "Examples:\n"
      "  sigedge cluster up --dir edge --proxies 3 --core 127.0.0.1:5060\n"
      "  sigedge agent --config edge/agent.toml --listen 127.0.0.1:5070\n"
      "  sigedge status --dir edge");
}

int CommandLine::run_command(int argument_count, char** arguments) {
  try {
    root_.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return root_.exit(error) == 0 ? 0 : kUsageStatus;
  }
  if (!selected_action_) {
    fmt::print(stderr, "{}", root_.help());
    return kUsageStatus;
  }
  Result<> result = check_aead_support();
  if (result) result = selected_action_();
  if (!result) fmt::print(stderr, "sigedge: {}\n", result.error().message);
  return result ? 0 : kFailureStatus;
}

CLI::App& CommandLine::add_group(const std::string& name, const std::string& description) {
  return *root_.add_subcommand(name, description);
}

CLI::App& CommandLine::add_command(CLI::App& parent, const Help& help, const Action& action) {
  const std::string group = &parent == &root_ ? "" : parent.get_name() + " ";
  return *parent.add_subcommand(help.name, help.description)
              ->footer(fmt::format("Example:\n  sigedge {}{} {}", group, help.name,
                                   help.example_arguments))
              ->callback([this, action] { selected_action_ = action; });
}

CLI::App& CommandLine::add_plan_command(CLI::App& parent, Help help, const PlanAction& action) {
  help.example_arguments += help.example_arguments.empty() ? "--dir edge" : " --dir edge";
  CLI::App& command = add_command(parent, help, [this, action] {
    Result<cluster::Plan> plan = cluster::load_plan(directory_);
    return plan ? action(*plan) : plan.error();
  });
  add_text_option(command, "--dir", "DIR", directory_, "The cluster's directory")->required();
  return command;
}

void CommandLine::add_node_commands() {
  const auto add_node_command = [this](const Help& help, const Action& action) -> CLI::App& {
    CLI::App& command = add_command(root_, help, action);
    add_text_option(command, "--config", "FILE", node_.config_path, "TOML configuration")
        ->required();
    command.add_flag("--check", node_.check_only, "Validate the configuration and exit");
    return command;
  };
  add_node_command({"proxy", "Run an edge proxy", "--config edge/config/proxy-0.toml"},
                   [this] { return run_node(net::NodeRole::kProxy, node_); });
  add_node_command({"store", "Run a flow record store", "--config edge/config/store-0.toml"},
                   [this] { return run_node(net::NodeRole::kStore, node_); });
  add_node_command(
      {"gateway", "Run a gateway to the SIP core", "--config edge/config/gateway-0.toml"},
      [this] { return run_node(net::NodeRole::kGateway, node_); });
  add_node_command({"listener", "Serve standard SIP over TLS and secure WebSocket",
                    "--config edge/config/listener-0.toml"},
                   [this] { return run_node(net::NodeRole::kListener, node_); });
  CLI::App& agent = add_node_command({"agent", "Connect a local SIP phone to a cluster",
                                      "--config edge/agent.toml --listen 127.0.0.1:5070"},
                                     [this] { return run_agent(node_); });
  add_text_option(agent, "--listen", "HOST:PORT", node_.listen_address,
                  "Serve SIP over UDP and TCP");
  add_text_option(agent, "--admin-listen", "HOST:PORT", node_.admin_address,
                  "Serve /ready and /metrics");
  add_text_option(agent, "--state-file", "FILE", node_.state_path,
                  "Save the flow here, and resume it at the next start");
}

// Returns the option --core, which each of the others needs.
CLI::Option* CommandLine::add_plan_options(CLI::App& command, int min_proxy_count) {
  cluster::PlanOptions& options = plan_.options;
  CLI::Option* core = add_text_option(command, "--core", "HOST:PORT,...", plan_.core_address,
                                      "The nodes of the SIP core");
  const std::size_t first_index = command.get_options().size();
  command
      .add_option_function<std::string>(
          "--core-transport",
          [&options](const std::string& name) {
            options.core_transport = name == "udp" ? Transport::kUdp : Transport::kTcp;
            options.core_uses_tls = name == "tls";
          },
          "Transport to the core (default tcp)")
      ->transform(CLI::IsMember({"udp", "tcp", "tls"}, CLI::ignore_case))
      ->option_text("tcp|udp|tls");
  CLI::Option* regions =
      add_text_option(command, "--regions", "COUNT|NAME,...", plan_.regions,
                      "Plan cells in these regions; the other counts are then for each cell");
  add_count_option(command, "--cells-per-region", plan_.cells_per_region, 1, kMaxCellCount,
                   "Cells in each region");
  command.get_option("--cells-per-region")->needs(regions);
  command.add_option("--cell-core", plan_.cell_cores, "A cell's own core nodes; repeatable")
      ->allow_extra_args(false)
      ->option_text("CELL=HOST:PORT,...")
      ->needs(regions);
  add_count_option(command, "--proxies", options.proxies.count, min_proxy_count, kMaxNodeCount,
                   "Proxies");
  add_count_option(command, "--stores", options.stores.count, kReplicaCount, kMaxStoreCount,
                   "Stores");
  add_count_option(command, "--gateways", options.gateways.count, 1, kMaxNodeCount, "Gateways");
  add_count_option(command, "--listeners", options.listeners.count, 0, kMaxNodeCount,
                   "Listeners, for SIP over TLS and WSS");
  add_count_option(command, "--etcd-members", options.control_count, 1, 9, "etcd members");
  add_count_option(command, "--zones", options.zone_count, 1, kMaxNodeCount,
                   "Zones; node i of a role is in zone i % COUNT");
  add_count_option(command, "--proxy-workers", options.proxies.worker_count, 0, kMaxWorkerCount,
                   "Worker threads per proxy; 0 follows its CPUs");
  add_count_option(command, "--store-workers", options.stores.worker_count, 0, kMaxWorkerCount,
                   "Worker threads per store; 0 follows its CPUs");
  add_count_option(command, "--gateway-workers", options.gateways.worker_count, 0, kMaxWorkerCount,
                   "Worker threads per gateway; 0 follows its CPUs");
  add_count_option(command, "--listener-workers", options.listeners.worker_count, 0,
                   kMaxWorkerCount, "Worker threads per listener; 0 follows its CPUs");
  for (const auto& [name, role] :
       {std::pair("proxies", &options.proxies), std::pair("stores", &options.stores),
        std::pair("gateways", &options.gateways), std::pair("listeners", &options.listeners)}) {
    add_count_option(command, fmt::format("--spare-{}", name), role->spare_count, 0, kMaxNodeCount,
                     "Configured for a later `sigedge add`");
  }
  add_text_option(command, "--service-name", "NAME", options.service_name,
                  "The DNS name that phones verify");
  add_text_option(command, "--gateway-name", "HOST[:PORT]", options.gateway_name,
                  "Names all gateways in SIP headers (default: gateway:0's address)");
  command.add_flag_callback(
      "--cold-takeover", [&options] { options.standby_keepalive = false; },
      "Phones send no keepalives to their standby proxy");
  add_seconds_option(command, "--keepalive-interval-s", options.keepalive_interval,
                     "Phones' keepalive interval");
  add_seconds_option(command, "--flow-lifetime-s", options.flow_lifetime, "Lifetime of a flow");
  command.add_option("--set", options.overrides, "Set a TOML key of a role, a node or the agent")
      ->option_text("TARGET.KEY=VALUE");

  const std::vector<CLI::Option*> all_options = command.get_options();
  for (CLI::Option* option : std::span(all_options).subspan(first_index)) option->needs(core);
  return core;
}

CLI::App& CommandLine::add_host_options(CLI::App& command) {
  CLI::App& hosts = *command.add_option_group(
      "Hosts", "A host is NAME[=ADDRESS][@PUBLIC_IP][/ROLE+ROLE...+cell:ID]");
  hosts.add_option("--hosts", plan_.hosts, "Hosts; a cell's host i is in zone i % zones")
      ->delimiter(',')
      ->option_text("HOST,...");
  add_text_option(hosts, "--hosts-file", "FILE", plan_.hosts_path, "One host per line");
  return hosts;
}

void CommandLine::add_cluster_commands() {
  CLI::App& group = add_group("cluster", "Plan and start a cluster");

  CLI::App& up = add_command(group,
                             {"up", "Run a new local cluster, or without --core the one in DIR",
                              "--dir edge --proxies 3 --core 127.0.0.1:5060"},
                             [this] {
                               if (!plan_.core_address.empty()) {
                                 return run_local_cluster(directory_, plan_, supervisor_);
                               }
                               const Result<cluster::Plan> plan = cluster::load_plan(directory_);
                               return plan ? run_planned_cluster(*plan, supervisor_)
                                           : make_error("{}; a new cluster needs --core",
                                                        plan.error().message);
                             });
  add_text_option(up, "--dir", "DIR", directory_, "The cluster's directory")->required();
  CLI::Option* core = add_plan_options(up, /*min_proxy_count=*/1);
  up.add_flag("--ipv6", plan_.options.use_ipv6, "Listen on ::1")->needs(core);
  up.add_flag("--distinct-ips", plan_.options.use_distinct_ips,
              "Give each node its own loopback address")
      ->needs(core)
      ->excludes("--ipv6");
  up.add_option("--base-port", plan_.options.base_port,
                "Use consecutive ports from PORT (default: free ports)")
      ->option_text("PORT")
      ->needs(core);
  add_text_option(up, "--host", "NAME", supervisor_.host_name, "Run this host's share of the plan")
      ->excludes(core);
  add_text_option(up, "--data-dir", "DIR", supervisor_.data_directory,
                  "Where stores and etcd keep data");
  add_text_option(up, "--log-dir", "DIR", supervisor_.log_directory, "Where nodes write logs");
  add_text_option(up, "--etcd", "FILE", supervisor_.etcd_path, "The etcd executable");
  add_seconds_option(up, "--timeout-s", supervisor_.ready_timeout,
                     "Timeout for a node to become ready");

  CLI::App& plan = add_command(
      group,
      {"plan", "Write credentials and configuration for several hosts",
       "--dir edge --hosts edge0,edge1,edge2 --proxies 6 --gateways 2 --core 192.0.2.10:5060"},
      [this, &group] {
        plan_.options.base_port = base_port_;
        // One member tolerates no failure, and is only the default of a local cluster.
        if (group.get_subcommand("plan")->count("--etcd-members") == 0) {
          plan_.options.control_count = 3;
        }
        if (group.get_subcommand("plan")->count("--gateways") == 0) {
          plan_.options.gateways.count = 3;
        }
        return plan_cluster(directory_, plan_);
      });
  add_text_option(plan, "--dir", "DIR", directory_, "The directory to write")->required();
  // All of its proxies can join outside the plan.
  add_plan_options(plan, /*min_proxy_count=*/0)->required();
  plan.get_option("--etcd-members")->description("etcd members (default 3)");
  plan.get_option("--gateways")->description("Gateways (default 3)");
  plan.add_option("--base-port", base_port_,
                  "First port of each host (default 7400); 0 selects free local ports")
      ->option_text("PORT");
  add_host_options(plan).require_option(1);

  CLI::App& export_command = add_plan_command(
      group, {"export", "Copy the files that one host needs", "--host edge0 --out edge0"},
      [this](cluster::Plan& source) {
        return cluster::export_plan(source, supervisor_.host_name, output_directory_);
      });
  add_text_option(export_command, "--host", "NAME", supervisor_.host_name, "The host")->required();
  add_text_option(export_command, "--out", "DIR", output_directory_,
                  "The directory to write or update")
      ->required();

  CLI::App& exec = add_plan_command(
      group,
      {"exec", "Run one planned node in this process, as a service manager does", "control:0"},
      [this](cluster::Plan& source) { return execute_node(source, node_name_, supervisor_); });
  add_text_option(exec, "node", "ROLE:INDEX", node_name_, "The node")->required();
  add_text_option(exec, "--etcd-credential", "FILE", supervisor_.etcd_credential_path,
                  "An etcd member's certificate and key, instead of the plan's files");
  CLI::App& init = add_plan_command(
      group, {"init", "Publish or recover the partition map and the revocations"},
      [this](cluster::Plan& source) {
        return initialize_planned_cluster(source, cell_.name, is_map_lost_, assumes_current_);
      });
  add_text_option(init, "--cell", "NAME", cell_.name, "Only this cell");
  init.add_flag("--lost", is_map_lost_, "Every store of the cluster has lost its disk");
  init.add_flag("--assume-current", assumes_current_,
                "This plan and the running nodes have every revocation");
  add_plan_command(group, {"upgrade", "Update the files of an earlier release's plan"},
                   upgrade_cluster);
}

void CommandLine::add_cell_commands() {
  CLI::App& group = add_group("cell", "Add, change and remove the cells of a deployment");
  const auto add_cell_command = [&](const Help& help, const PlanAction& action) -> CLI::App& {
    CLI::App& command = add_plan_command(group, help, action);
    add_text_option(command, "cell", "NAME", cell_.name, "The cell")->required();
    return command;
  };
  CLI::App& init =
      add_cell_command({"init", "Make a cluster the first cell", "west-a --region west"},
                       [this](cluster::Plan& plan) { return initialize_cells(plan, cell_); });
  CLI::App& add = add_cell_command(
      {"add", "Add a cell", "east-a --region east --partner west-a"},
      [this](cluster::Plan& plan) { return add_cell(plan, cell_, plan_, membership_); });
  CLI::App& set =
      add_cell_command({"set", "Change a cell's weight or partner", "west-a --partner east-a"},
                       [this](cluster::Plan& plan) { return change_cell(plan, cell_); });
  CLI::App& drain = add_cell_command(
      {"drain", "Set a cell's weight to 0, and wait for its phones to leave", "west-a"},
      [this](cluster::Plan& plan) { return drain_cell(plan, cell_, membership_); });
  add_cell_command({"remove", "Remove a drained cell", "west-a"}, [this](cluster::Plan& plan) {
    return remove_cell(plan, cell_, membership_);
  }).add_flag("--lost", membership_.is_lost, "The cell is destroyed");

  add_text_option(init, "--region", "NAME", cell_.region, "Its region")->required();
  add_text_option(add, "--region", "NAME", cell_.region, "The region of a new cell");
  for (CLI::App* command : {&add, &set}) {
    command
        ->add_option("--weight", cell_.weight,
                     "Its share of its region's phones (a new cell's is 100)")
        ->transform(make_decimal_range(0, 10000))
        ->option_text("NUMBER");
    add_text_option(*command, "--partner", "NAME|none", cell_.partner_name,
                    "The cell that takes over its phones");
  }
  for (const auto& [name, role] :
       {std::pair("--proxies", cluster::Role::kProxy), std::pair("--stores", cluster::Role::kStore),
        std::pair("--gateways", cluster::Role::kGateway),
        std::pair("--listeners", cluster::Role::kListener)}) {
    add.add_option_function<std::size_t>(
           name, [this, role = role](std::size_t count) { cell_.node_counts[role] = count; },
           "The default is that of the first plan")
        ->transform(make_decimal_range(role == cluster::Role::kListener ? 0 : 1, kMaxNodeCount))
        ->option_text("COUNT");
  }
  add_text_option(add, "--core", "HOST:PORT,...", plan_.core_address,
                  "Its core nodes (default: its partner's, or cell 0's)");
  add_host_options(add).require_option(0, 1);
  for (CLI::App* command : {&add, &drain}) {
    command->add_flag_callback(
        "--no-wait", [this] { membership_.wait_until_ready = false; },
        "Only write the files; repeat the command once they are distributed");
    add_seconds_option(*command, "--timeout-s", membership_.timeout,
                       "Timeout without progress (default 300)");
  }
}

void CommandLine::add_operation_commands() {
  CLI::App& status = add_plan_command(
      root_, {"status", "Show cluster health; exit with status 1 if degraded"},
      [this](cluster::Plan& plan) { return print_status(plan, cell_.name, use_json_); });
  status.add_flag("--json", use_json_, "Print JSON");
  add_text_option(status, "--cell", "NAME", cell_.name, "Only this cell");

  CLI::App& probe = add_command(
      root_,
      {"probe", "Establish a flow and send SIP OPTIONS to the core", "--config edge/agent.toml"},
      [this] { return probe_cluster(node_.config_path, probe_timeout_); });
  add_text_option(probe, "--config", "FILE", node_.config_path, "An agent's configuration")
      ->required();
  add_seconds_option(probe, "--timeout-s", probe_timeout_, "Timeout (default 10)");

  CLI::App& add = add_plan_command(
      root_,
      {"add", "Add a proxy, gateway, listener, store or etcd member (control) to a running cluster",
       "store"},
      [this](cluster::Plan& plan) { return add_member(plan, membership_); });
  add_text_option(add, "node", "ROLE[:INDEX]", membership_.target, "A spare or new node")
      ->required();
  add_text_option(add, "--host", "NAME[=ADDRESS][@PUBLIC_IP]", membership_.host,
                  "The host of a new node");
  add_text_option(add, "--cell", "NAME", membership_.cell_name, "The cell of a new node");
  add.add_option("--zone", membership_.zone_index, "The zone of the host and the new node")
      ->option_text("INDEX")
      ->check(CLI::NonNegativeNumber)
      ->needs("--host");
  add.add_flag_callback(
      "--no-wait", [this] { membership_.wait_until_ready = false; },
      "Only write its files; repeat the command once it runs");

  CLI::App& drain =
      add_plan_command(root_, {"drain", "Move a node's flows or records to other nodes", "proxy:1"},
                       [this](cluster::Plan& plan) { return drain_member(plan, membership_); });
  add_text_option(drain, "node", "ROLE:INDEX", membership_.target, "The node")->required();
  drain.add_flag("--json", membership_.use_json, "Print JSON");
  drain.add_flag("--lost", membership_.is_lost, "The node and its disk are destroyed");
  drain.add_flag("--stopped", membership_.is_stopped, "Its process is known to be stopped");
  for (CLI::App* command : {&add, &drain}) {
    add_seconds_option(*command, "--timeout-s", membership_.timeout,
                       "Timeout without progress (default 300)");
  }
}

void CommandLine::add_revocation_commands() {
  CLI::App& exclude = add_plan_command(
      root_, {"exclude", "Close a stolen node's connections and reject it for ever", "gateway:1"},
      [this](cluster::Plan& plan) { return exclude_member(plan, revocation_); });
  add_text_option(exclude, "node", "ROLE:INDEX", revocation_.target, "The node")->required();

  CLI::App& flow = add_group("flow", "Inspect or revoke a phone's flows");
  const auto add_flow_command = [&](const char* name, const char* description,
                                    const PlanAction& action) -> CLI::App& {
    CLI::App& command =
        add_plan_command(flow, {name, description, "sip:alice@example.com"}, action);
    add_text_option(command, "identity", "TEXT", revocation_.target,
                    "As in the phone's certificate, or as the core sees it")
        ->required();
    return command;
  };
  add_flow_command(
      "show", "Show an identity's devices, and their latest refusals and failures",
      [this](cluster::Plan& plan) { return diagnose_phone(plan, revocation_.target, use_json_); })
      .add_flag("--json", use_json_, "Print JSON");
  add_flow_command(
      "records", "List an identity's stored flow records; slow on a large cluster",
      [this](cluster::Plan& plan) { return list_flow_records(plan, revocation_.target); });
  CLI::App& revoke =
      add_flow_command("revoke", "End an identity's flows and refuse its handshakes",
                       [this](cluster::Plan& plan) { return revoke_phone(plan, revocation_); });
  CLI::App& restore =
      add_flow_command("restore", "Let a revoked identity establish new flows",
                       [this](cluster::Plan& plan) { return restore_phone(plan, revocation_); });
  for (CLI::App* command : {&revoke, &restore}) {
    add_text_option(*command, "--serial", "HEX", revocation_.serial,
                    "Only the certificate with this serial number");
  }
  add_text_option(revoke, "--expires", "DATE", revocation_.expiry,
                  "That certificate's expiry, with which its revocation ends")
      ->needs("--serial");
  revoke.get_option("identity")->required(false);
  add_text_option(revoke, "--file", "FILE", revocation_.file,
                  "Revoke each line: IDENTITY [serial=HEX [expires=DATE]]")
      ->excludes("identity", "--serial");
  revoke.parse_complete_callback([&revoke] {
    if (revoke.count("identity") + revoke.count("--file") == 0)
      throw CLI::RequiredError("identity or --file");
  });
  for (CLI::App* command : {&exclude, &revoke, &restore}) {
    add_seconds_option(*command, "--timeout-s", revocation_.confirmation.timeout,
                       "Timeout for every node to confirm (default 15)");
    command
        ->add_option("--stopped", revocation_.confirmation.stopped_names,
                     "Nodes whose processes are known to be stopped")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->option_text("ROLE:INDEX,...");
  }
}

void CommandLine::add_certificate_commands() {
  CLI::App& group = add_group("cert", "Create authorities and certificates");
  CLI::App& authority = add_command(
      group, {"authority", "Create a certificate authority", "'Example phones' --out phone-ca"},
      [this] { return create_authority(certificate_); });
  CLI::App& node =
      add_command(group,
                  {"node", "Issue a node's certificate",
                   "proxy:0 --host edge.example.com --authority node-ca --out proxy-0"},
                  [this] { return issue_node_certificate(certificate_); });
  CLI::App& phone = add_command(group,
                                {"phone", "Issue a phone's certificate",
                                 "sip:alice@example.com --authority phone-ca --out alice"},
                                [this] { return issue_phone_certificate(certificate_); });
  add_text_option(authority, "name", "TEXT", certificate_.subject, "Its common name")->required();
  add_text_option(node, "node", "ROLE:INDEX", certificate_.subject,
                  "Its role and name, or ROLE:PREFIX* for a certificate that nodes share")
      ->required();
  add_text_option(phone, "identity", "TEXT", certificate_.subject,
                  "A sip:, sips: or tel: URI, or a name")
      ->required();
  node.add_option_function<int>(
          "--cell", [this](int id) { certificate_.cell_id = static_cast<CellId>(id); },
          "The ID of its cell, in a plan with cells")
      ->transform(make_decimal_range(0, static_cast<int>(kMaxCellCount) - 1))
      ->option_text("ID");
  node.add_option("--host", certificate_.hosts, "A DNS name or IP address; repeatable")
      ->allow_extra_args(false);

  const std::map<std::string, std::int64_t> seconds_by_unit = {
      {"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
  for (CLI::App* command : {&authority, &node, &phone}) {
    add_text_option(*command, "--out", "PREFIX", certificate_.output_prefix,
                    "Write PREFIX.crt and PREFIX.key, which must not exist")
        ->required();
    command
        ->add_option_function<std::int64_t>(
            "--lifetime",
            [this](std::int64_t seconds) { certificate_.lifetime = std::chrono::seconds(seconds); },
            "Such as 90d, 12h, 30m or 5s (default 365d; 3650d for an authority)")
        ->transform(CLI::Validator(remove_leading_zeros, "") &
                    CLI::AsNumberWithUnit(seconds_by_unit, CLI::AsNumberWithUnit::UNIT_REQUIRED))
        ->check(CLI::Range(std::int64_t{1}, std::chrono::seconds(std::chrono::years(100)).count()))
        ->option_text("DURATION");
  }
  for (CLI::App* command : {&node, &phone}) {
    add_text_option(*command, "--authority", "PREFIX", certificate_.authority_prefix,
                    "Sign with PREFIX.crt and PREFIX.key")
        ->required();
    add_text_option(*command, "--request", "FILE", certificate_.request_path,
                    "Sign this PKCS #10 request instead of generating a key");
  }
  add_plan_command(group, {"renew", "Replace the key and certificate of every node of a cluster"},
                   cluster::renew_node_credentials);
}

void CommandLine::add_key_commands() {
  CLI::App& group = add_group("key", "Create and rotate the cluster keys");
  add_text_option(
      add_command(group,
                  {"create", "Write a new key ring with one key", "--file cluster-keys.toml"},
                  [this] { return cluster::create_key_ring(key_.path); }),
      "--file", "FILE", key_.path, "The key ring")
      ->required();
  const auto add_key_command = [&](Help help, const Action& action) {
    const bool has_id = !help.example_arguments.empty();
    help.example_arguments += "--dir edge";
    CLI::App& command = add_command(group, help, action);
    if (has_id) command.add_option("id", key_.key_number, "The key ID")->required();
    CLI::App& rings = *command.add_option_group("Key rings")->require_option(1);
    add_text_option(rings, "--file", "FILE", key_.path, "One key ring");
    CLI::Option* directory =
        add_text_option(rings, "--dir", "DIR", key_.directory, "The rings of a plan's cells");
    command.add_option("--cell", key_.cell_names, "Only these cells")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->option_text("NAME,...")
        ->needs(directory);
  };
  add_key_command({"list", "List the key IDs"}, [this] { return list_keys(key_); });
  add_key_command({"add", "Rotation step 1: add a key that nodes accept"},
                  [this] { return add_key(key_); });
  add_key_command({"activate", "Step 2: protect new flows and tokens with a key", "2 "},
                  [this] { return activate_key(key_); });
  add_key_command(
      {"deprecate", "Optional: have phones renew a key's flows and registrations", "1 "},
      [this] { return set_key_phase(key_, service::KeyPhase::kDeprecated); });
  add_key_command({"retire", "Optional: end a key's flows, and keep its registrations", "1 "},
                  [this] { return set_key_phase(key_, service::KeyPhase::kRetired); });
  add_key_command({"remove", "Step 3: end a key's remaining flows, registrations and calls", "1 "},
                  [this] { return remove_key(key_); });
}

}  // namespace
}  // namespace sigedge::cli

int main(int argument_count, char** arguments) {
  // Nearly every command holds keys. A core_pattern that names a program ignores the limit.
  const rlimit core_size_limit{};
  setrlimit(RLIMIT_CORE, &core_size_limit);
  prctl(PR_SET_DUMPABLE, 0);
  // Nodes hold a descriptor for each connection, and commands query hundreds of nodes at once.
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
  std::signal(SIGPIPE, SIG_IGN);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  try {
    return sigedge::cli::CommandLine().run_command(argument_count, arguments);
  } catch (const std::system_error& exception) {
    // std::filesystem and fmt report I/O errors this way.
    std::fprintf(stderr, "sigedge: %s\n", exception.what());
    return sigedge::cli::kFailureStatus;
  }
}
