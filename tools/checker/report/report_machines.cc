// The table of where the time goes.
#include <fmt/format.h>

#include "checker/report/report.h"

namespace sigedge::checker {
namespace {

// A thread with less does not explain where the time goes.
constexpr double kMinListedCpus = 0.05;

std::string describe_usage(const RoleUsage& usage) {
  const MachineSample& total = usage.total;
  std::vector<std::string> kinds;
  kinds.reserve(kCpuKindNames.size());
  for (std::size_t index = 0; index < kCpuKindNames.size(); ++index) {
    kinds.push_back(
        fmt::format("{:.2f} {}", total.cpu_s[index] / usage.machine_s, kCpuKindNames[index]));
  }
  std::string text =
      fmt::format("{}; most steal {:.2f} on {}; {:.0f} packets/s in, {:.0f} out",
                  fmt::join(kinds, ", "), usage.max_stolen_cpus, usage.most_stolen_machine,
                  static_cast<double>(total.received_packet_count) / usage.machine_s,
                  static_cast<double>(total.sent_packet_count) / usage.machine_s);
  if (total.count_drops() > 0) {
    text +=
        fmt::format("; in all {} dropped at links and {} at sockets, most on {}",
                    total.link_drop_count, total.socket_drop_count, usage.most_dropping_machine);
  }
  std::string_view separator = "; threads: ";
  for (const auto& [name, cpu_s] : total.thread_cpu_s) {
    if (cpu_s < kMinListedCpus * usage.machine_s) continue;
    text +=
        fmt::format("{}{:.2f} {}", std::exchange(separator, ", "), cpu_s / usage.machine_s, name);
  }
  return text;
}

}  // namespace

std::vector<PhaseUsage> measure_phases(const RunDescription& description, const RunRecord& record) {
  std::vector<PhaseUsage> phases;
  if (const std::optional<ConnectTimes> times = measure_connect_times(record.machines)) {
    phases.push_back(measure_phase("connect, until 90% of the shards have",
                                   {times->start, times->start + times->ninety_percent},
                                   record.machines));
  }
  std::map<RunTime, std::string> names_by_start;
  for (const EventSummary& event : description.events) {
    std::string& name = names_by_start[event.interval.start];
    name += (name.empty() ? "" : ", ") + event.description;
  }
  names_by_start.try_emplace(0s, "steady state");
  for (auto entry = names_by_start.begin(); entry != names_by_start.end(); ++entry) {
    const auto next = std::next(entry);
    const RunTime end = next == names_by_start.end() ? record.duration : next->first;
    phases.push_back(measure_phase(entry->second, {entry->first, end}, record.machines));
  }
  return phases;
}

std::vector<SummaryRow> summarize_machines(const RunDescription& description,
                                           const RunRecord& record) {
  std::vector<SummaryRow> rows;
  for (const PhaseUsage& phase : measure_phases(description, record)) {
    if (phase.roles.empty()) continue;
    rows.push_back({fmt::format("{:.0f} to {:.0f} s", to_seconds(phase.interval.start),
                                to_seconds(phase.interval.end)),
                    phase.name});
    for (const auto& [role, usage] : phase.roles)
      rows.push_back({fmt::format("  {} {}", usage.machine_count, role), describe_usage(usage)});
  }
  return rows;
}

}  // namespace sigedge::checker
