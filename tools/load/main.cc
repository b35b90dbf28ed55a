#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "load/commands.h"
#include "load/run/interruption.h"

namespace sigedge::load {
namespace {

using Subcommand = Result<ExitStatus> (*)(const Scenario&, const CommandOptions&);

constexpr const char* kHelpFooter = R"(Example:
  sigedge-load run scenarios/faults/proxy-kill.toml --report report.json --html report.html

Exit status: 0 if every promise held, 1 on a violation, 2 for an invalid scenario or run.)";

void add_report_options(CLI::App& command, CommandOptions& options) {
  command.add_option("--report", options.report_path, "Write the report to this JSON file");
  command.add_option("--html", options.html_path, "Write a self-contained page with plots");
}

void add_distributed_options(CLI::App& command, CommandOptions& options) {
  command
      .add_option("--dir", options.distributed.plan_directory, "This machine's copy of the plan")
      ->required();
  command
      .add_option("--start-time", options.distributed.start_unix_time_s,
                  "Time 0, in Unix seconds; by default, read from standard input when this machine "
                  "is ready")
      ->check(CLI::Range(1e9, 1e10));
  command.add_option("--output", options.output_path, "Write the record for `check` to this file")
      ->required();
}

void add_cores_option(CLI::App& command, CommandOptions& options) {
  command
      .add_option("--cores", options.distributed.core_addresses,
                  "HOST:PORT of every shard's simulated core, in shard order")
      ->delimiter(',')
      ->required();
}

void define_subcommands(CLI::App& app, CommandOptions& options, Subcommand& selected) {
  const auto add_subcommand = [&](const char* name, Subcommand subcommand,
                                  const char* description) -> CLI::App& {
    CLI::App& command = *app.add_subcommand(name, description);
    command.add_option("scenario", options.scenario_path, "The scenario's TOML file")->required();
    command.callback([&selected, subcommand] { selected = subcommand; });
    return command;
  };

  CLI::App& run = add_subcommand("run", execute_run, "Run a scenario on a new local cluster");
  add_report_options(run, options);
  run.add_option("--histories", options.histories_path,
                 "Write the datagrams and route changes of phones with a violation to this file");
  run.add_option("--dir", options.local.directory, "Keep the cluster's files in this directory");
  run.add_option("--sigedge", options.local.sigedge_path, "The sigedge executable under test");
  run.add_flag("--default-keepalive", options.uses_default_keepalive,
               "Use the default keepalive interval and NAT timeouts instead of the scenario's");

  add_subcommand("validate", execute_validate, "Check a scenario file and print its events");

  CLI::App& plan =
      add_subcommand("plan", execute_plan, "Plan the scenario's cluster on several machines");
  plan.add_option("--dir", options.distributed.plan_directory, "The directory to write")
      ->required();
  plan.add_option("--hosts", options.distributed.hosts, "As for `sigedge cluster plan`")
      ->delimiter(',')
      ->required();
  plan.add_option("--base-port", options.distributed.base_port, "As for `sigedge cluster plan`");
  add_cores_option(plan, options);

  CLI::App& shard = add_subcommand(
      "shard", execute_shard, "Run a share of the phones against a cluster on several machines");
  add_distributed_options(shard, options);
  add_cores_option(shard, options);
  shard.add_option("--index", options.distributed.shard_index, "This shard's index in --cores")
      ->required();
  shard
      .add_option("--connect-time", options.distributed.connect_unix_time_s,
                  "When the phones start to connect, in Unix seconds; by default at once")
      ->check(CLI::Range(1e9, 1e10));

  CLI::App& host = add_subcommand("host", execute_host,
                                  "Run one host's nodes, inject their faults, and sample them");
  add_distributed_options(host, options);
  cluster::SupervisorOptions& supervisor = options.distributed.supervisor;
  host.add_option("--host", supervisor.host_name, "This host's name in the plan")->required();
  host.add_option("--data-dir", supervisor.data_directory, "As for `sigedge cluster up`");
  host.add_option("--log-dir", supervisor.log_directory, "As for `sigedge cluster up`");
  host.add_option("--sigedge", supervisor.sigedge_path, "The sigedge executable under test");

  add_distributed_options(
      add_subcommand("observe", execute_observe, "Sample nodes that another program runs"),
      options);

  CLI::App& check = add_subcommand("check", execute_check, "Merge and judge the records of a run");
  check.add_option("records", options.record_paths, "The output of every shard, host and observer")
      ->required();
  add_report_options(check, options);
}

void prepare_process() {
  install_interruption_handler();
  std::signal(SIGPIPE, SIG_IGN);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

Result<ExitStatus> run_command_line(int argc, char** argv) {
  CLI::App app(
      "Runs simulated phones and a SIP core against a sigedge cluster, injects faults, and "
      "checks every promise.",
      "sigedge-load");
  app.require_subcommand(1)->footer(kHelpFooter);
  CommandOptions options;
  Subcommand subcommand = nullptr;
  define_subcommands(app, options, subcommand);
  try {
    app.parse(argc, argv);
    Result<Scenario> scenario =
        load_scenario(options.scenario_path, options.uses_default_keepalive);
    if (!scenario) return scenario.error();
    scenario->records_histories = !options.histories_path.empty();
    prepare_process();
    return subcommand(*scenario, options);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitStatus::kPassed : ExitStatus::kInvalid;
  } catch (const std::system_error& error) {
    return Error{error.what()};
  }
}

}  // namespace
}  // namespace sigedge::load

int main(int argc, char** argv) {
  const auto status = sigedge::load::run_command_line(argc, argv);
  if (!status) fmt::print(stderr, "sigedge-load: {}\n", status.error().message);
  return static_cast<int>(status ? *status : sigedge::load::ExitStatus::kInvalid);
}
