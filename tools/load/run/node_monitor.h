#pragma once

#include <mutex>
#include <thread>

#include "checker/record/run_record.h"
#include "cluster/operations/supervisor.h"
#include "cluster/plan/plan_file.h"
#include "service/admin_client.h"

namespace sigedge::load {

std::vector<cluster::ProcessEntry> list_running_processes(cluster::Supervisor& supervisor);
// Waits until no store reports a copy lag above `max_lag`, as each does until its first comparison
// with the partner. After a timeout the run goes on, and its check reports the lag.
Result<> wait_for_copies(const cluster::Plan& plan, Duration max_lag);

// Samples the CPU time, memory and metrics of this machine's nodes on its own thread, and lists the
// stores' disks afterwards.
class NodeMonitor {
 public:
  // Samples from `origin` for `duration`. With `includes_generator`, this process counts as the
  // role "generator".
  NodeMonitor(MonotonicTime origin, Duration duration, bool includes_generator,
              std::vector<cluster::ProcessEntry> processes);

  // The nodes of `processes` must outlive the monitor. Thread-safe.
  void set_processes(std::vector<cluster::ProcessEntry> processes);

  // Stops sampling, and reads the stores' final write counts.
  void stop_sampling();
  // Returns the samples, with a listing of each store of `plan` whose disk is on this machine.
  // Requires stop_sampling().
  checker::RunRecord list_stores(const cluster::Plan& plan);
  // Does both for the nodes of `host_name`, or all if it is empty. They are killed in between, so
  // that the listing has only what the stores had written before.
  checker::RunRecord kill_nodes_and_list_stores(cluster::Supervisor& supervisor,
                                                std::string_view host_name = {});

 private:
  // The values at the latest sample. Counters start at 0 in each process.
  struct ProcessCounters {
    double cpu_s = 0;
    std::uint64_t flow_count = 0;
    std::map<std::string, std::uint64_t> values_by_name;
  };

  void run_sampling(const std::stop_token& stop_token, MonotonicTime origin);
  // Returns each role's usage since the previous call.
  std::map<std::string, checker::ResourceBin> sample_processes();
  void sample_usage(pid_t pid, checker::ResourceBin& bin);
  void add_metrics(const cluster::ProcessEntry& process, const service::MetricSamples& metrics,
                   checker::ResourceBin& bin);

  const bool includes_generator_;
  std::mutex processes_mutex_;
  std::vector<cluster::ProcessEntry> processes_;
  checker::RunRecord record_;
  std::map<pid_t, ProcessCounters> counters_by_pid_;
  std::map<std::pair<std::string, std::string>, std::uint64_t> link_counts_;  // By node and name.
  std::map<std::string, std::uint64_t> write_counts_by_store_;
  std::jthread thread_;
};

}  // namespace sigedge::load
