#pragma once

#include <mutex>
#include <thread>

#include "checker/record/machine_record.h"
#include "cluster/plan/plan_file.h"

namespace sigedge::load {

// Samples this machine's CPU time, packets and drops on its own thread, from its construction.
class MachineMonitor {
 public:
  // With a loopback `ip`, the link is the loopback interface, and other programs' UDP sockets do
  // not count. Otherwise it is every other interface. With `includes_generator`, this process has
  // the role "generator".
  MachineMonitor(const IpAddress& ip, Duration sample_interval, bool includes_generator);

  // Thread-safe.
  void set_processes(std::span<const cluster::ProcessEntry> processes);
  // Stops sampling. Call it once.
  checker::MachineRecord finish_record(std::string name, std::string role, MonotonicTime origin);

 private:
  void run_sampling(const std::stop_token& stop_token, Duration sample_interval);
  void add_sample();
  [[nodiscard]] checker::MachineSample read_totals() const;
  void read_thread_times(checker::MachineSample& sample);

  const bool is_loopback_;
  const std::string interface_name_;
  const bool includes_generator_;
  const MonotonicTime started_at_;
  std::mutex processes_mutex_;
  std::map<pid_t, std::string> roles_by_pid_;
  std::map<std::filesystem::path, double> cpu_s_by_thread_;
  checker::MachineSample totals_;
  std::vector<checker::MachineSample> samples_;  // Their times count from `started_at_`.
  std::jthread thread_;
};

}  // namespace sigedge::load
