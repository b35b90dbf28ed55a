#include "checker/record/machine_record.h"

#include <algorithm>
#include <functional>

namespace sigedge::checker {

void MachineSample::add_usage(const MachineSample& other) {
  std::ranges::transform(cpu_s, other.cpu_s, cpu_s.begin(), std::plus());
  for (const auto& [name, seconds] : other.thread_cpu_s) thread_cpu_s[name] += seconds;
  received_packet_count += other.received_packet_count;
  sent_packet_count += other.sent_packet_count;
  link_drop_count += other.link_drop_count;
  socket_drop_count += other.socket_drop_count;
}

MachineSample MachineRecord::sum_samples(const Interval& interval) const {
  std::optional<MachineSample> total;
  for (const MachineSample& sample : samples) {
    const RunTime middle = (sample.interval.start + sample.interval.end) / 2;
    if (middle < interval.start || middle >= interval.end) continue;
    if (!total) total = {.interval = sample.interval};
    total->interval.end = sample.interval.end;
    total->add_usage(sample);
  }
  return total.value_or(MachineSample());
}

PhaseUsage measure_phase(std::string name, const Interval& interval,
                         std::span<const MachineRecord> machines) {
  PhaseUsage phase{std::move(name), interval};
  std::map<std::string, std::uint64_t> max_drop_counts;
  for (const MachineRecord& machine : machines) {
    const MachineSample sample = machine.sum_samples(interval);
    const double seconds = to_seconds(sample.interval.end - sample.interval.start);
    if (seconds == 0) continue;
    RoleUsage& usage = phase.roles[machine.role];
    ++usage.machine_count;
    usage.machine_s += seconds;
    usage.total.add_usage(sample);
    if (const double stolen_cpus = sample.cpu_s[kStealIndex] / seconds;
        stolen_cpus >= usage.max_stolen_cpus) {
      usage.max_stolen_cpus = stolen_cpus;
      usage.most_stolen_machine = machine.name;
    }
    if (std::uint64_t& max_count = max_drop_counts[machine.role];
        sample.count_drops() > max_count) {
      max_count = sample.count_drops();
      usage.most_dropping_machine = machine.name;
    }
  }
  return phase;
}

std::optional<ConnectTimes> measure_connect_times(std::span<const MachineRecord> machines) {
  std::vector<std::pair<RunTime, std::string>> ends;
  RunTime start = kNever;
  for (const MachineRecord& machine : machines) {
    if (!machine.connect_interval) continue;
    start = std::min(start, machine.connect_interval->start);
    ends.emplace_back(machine.connect_interval->end, machine.name);
  }
  if (ends.empty()) return std::nullopt;
  std::ranges::sort(ends);
  const auto get_time = [&](std::size_t percent) {
    return ends[(ends.size() * percent + 99) / 100 - 1].first - start;
  };
  return ConnectTimes{start, get_time(50), get_time(90), get_time(100), ends.back().second};
}

}  // namespace sigedge::checker
