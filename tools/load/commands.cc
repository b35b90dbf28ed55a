#include "load/commands.h"

#include <unistd.h>

#include "checker/report/report.h"
#include "load/run/calibration.h"
#include "load/run/host_run.h"
#include "load/scenario/scenario_events.h"
#include "net/file.h"
#include "net/socket.h"

namespace sigedge::load {
namespace {

// Fails before a long run whose results could not be saved.
Result<> check_output_paths(const CommandOptions& options) {
  for (const std::string& path :
       {options.report_path, options.html_path, options.histories_path, options.output_path}) {
    if (!path.empty() && access(std::filesystem::absolute(path).parent_path().c_str(), W_OK) != 0) {
      return make_error("cannot write {}: {}", path, net::describe_errno(errno));
    }
  }
  return {};
}

Result<> write_report_file(const std::string& path, const std::string& contents) {
  if (path.empty()) return {};
  return net::write_file_atomically(path, contents, 0644, net::IfExists::kReplace);
}

Result<ExitStatus> report_result(const Scenario& scenario, const CommandOptions& options,
                                 Result<checker::RunRecord> record) {
  if (!record) return record.error();
  const checker::RunDescription description = describe_scenario(scenario);
  const checker::RunResult result = judge_run(description, *std::move(record));
  fmt::print("\n{}", format_summary_table(description, result));
  std::fflush(stdout);

  Result<> written =
      write_report_file(options.report_path, format_json_report(description, result));
  if (written)
    written = write_report_file(options.html_path, format_html_report(description, result));
  if (written) written = write_report_file(options.histories_path, result.record.histories);
  if (!written) return written.error();
  if (!result.is_valid()) return ExitStatus::kInvalid;
  return result.has_passed() ? ExitStatus::kPassed : ExitStatus::kViolation;
}

Result<ExitStatus> calibrate_and_run(const Scenario& scenario, const CommandOptions& options,
                                     const LocalRunOptions& local) {
  const Result<Scenario> calibrated = calibrate_scenario(scenario, local);
  if (!calibrated) return calibrated.error();
  return report_result(*calibrated, options, run_locally(*calibrated, local));
}

Result<ExitStatus> save_output(const CommandOptions& options,
                               const Result<checker::RunRecord>& record) {
  if (!record) return record.error();
  if (const Result<> saved = save_run_record(*record, options.output_path); !saved) {
    return saved.error();
  }
  return ExitStatus::kPassed;
}

}  // namespace

Result<ExitStatus> execute_run(const Scenario& scenario, const CommandOptions& options) {
  if (const Result<> checked = check_output_paths(options); !checked) return checked.error();
  LocalRunOptions local = options.local;
  if (!local.directory.empty()) return calibrate_and_run(scenario, options, local);

  std::string directory = std::filesystem::temp_directory_path() / "sigedge-load-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) {
    return make_error("cannot create {}: {}", directory, net::describe_errno(errno));
  }
  local.directory = directory;
  const Result<ExitStatus> status = calibrate_and_run(scenario, options, local);
  if ((status && *status == ExitStatus::kPassed) || !exists(local.directory / "logs")) {
    std::filesystem::remove_all(local.directory);
  } else {
    std::filesystem::remove_all(local.directory / "data");
    fmt::print(stderr, "The nodes' logs are in {}/logs\n", directory);
  }
  return status;
}

Result<ExitStatus> execute_validate(const Scenario& scenario, const CommandOptions& /*options*/) {
  for (const Event& event : scenario.events) {
    fmt::print("{:7.1f} s  {}\n", checker::to_seconds(event.time), describe_event(event));
  }
  return ExitStatus::kPassed;
}

Result<ExitStatus> execute_plan(const Scenario& scenario, const CommandOptions& options) {
  if (const Result<> planned = plan_cluster(scenario, options.distributed); !planned) {
    return planned.error();
  }
  return ExitStatus::kPassed;
}

Result<ExitStatus> execute_shard(const Scenario& scenario, const CommandOptions& options) {
  if (const Result<> checked = check_output_paths(options); !checked) return checked.error();
  return save_output(options, run_shard(scenario, options.distributed));
}

Result<ExitStatus> execute_host(const Scenario& scenario, const CommandOptions& options) {
  if (const Result<> checked = check_output_paths(options); !checked) return checked.error();
  return save_output(options, run_host(scenario, options.distributed));
}

Result<ExitStatus> execute_observe(const Scenario& scenario, const CommandOptions& options) {
  if (const Result<> checked = check_output_paths(options); !checked) return checked.error();
  return save_output(options, observe_nodes(scenario, options.distributed));
}

Result<ExitStatus> execute_check(const Scenario& scenario, const CommandOptions& options) {
  return report_result(scenario, options, merge_run_records(scenario, options.record_paths));
}

}  // namespace sigedge::load
