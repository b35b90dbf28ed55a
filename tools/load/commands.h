// The subcommands of sigedge-load. Each returns the exit status; an error means kInvalid.
#pragma once

#include "load/run/distributed_run.h"
#include "load/run/local_run.h"

namespace sigedge::load {

enum class ExitStatus : std::uint8_t { kPassed = 0, kViolation = 1, kInvalid = 2 };

struct CommandOptions {
  std::string scenario_path;
  bool uses_default_keepalive = false;
  std::string report_path;  // Empty for no file, as are the next two.
  std::string html_path;
  std::string histories_path;
  LocalRunOptions local;  // An empty directory selects a temporary one.
  DistributedRunOptions distributed;
  std::string output_path;
  std::vector<std::string> record_paths;
};

Result<ExitStatus> execute_run(const Scenario& scenario, const CommandOptions& options);
Result<ExitStatus> execute_validate(const Scenario& scenario, const CommandOptions& options);
Result<ExitStatus> execute_plan(const Scenario& scenario, const CommandOptions& options);
Result<ExitStatus> execute_shard(const Scenario& scenario, const CommandOptions& options);
Result<ExitStatus> execute_host(const Scenario& scenario, const CommandOptions& options);
Result<ExitStatus> execute_observe(const Scenario& scenario, const CommandOptions& options);
Result<ExitStatus> execute_check(const Scenario& scenario, const CommandOptions& options);

}  // namespace sigedge::load
