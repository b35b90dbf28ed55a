// Where each machine's time went, and which packets it dropped.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "checker/run_time.h"

namespace sigedge::checker {

inline constexpr auto kCpuKindNames =
    std::to_array<std::string_view>({"user", "system", "interrupt", "iowait", "steal", "idle"});
inline constexpr std::size_t kStealIndex = 4;

// What a machine used between two times.
struct MachineSample {
  Interval interval{0s, 0s};
  std::array<double, kCpuKindNames.size()> cpu_s{};
  std::map<std::string, double> thread_cpu_s;  // Of the run's processes, by ROLE/THREAD.
  std::uint64_t received_packet_count = 0;
  std::uint64_t sent_packet_count = 0;
  std::uint64_t link_drop_count = 0;    // In both directions.
  std::uint64_t socket_drop_count = 0;  // By any UDP socket whose buffer was full.

  // Adds everything but the interval.
  void add_usage(const MachineSample& other);
  [[nodiscard]] std::uint64_t count_drops() const { return link_drop_count + socket_drop_count; }
};

struct MachineRecord {
  std::string name;
  std::string role;  // "generator", or the roles of its nodes, such as "store+control".
  std::optional<Interval> connect_interval;  // Of its phones.
  std::vector<MachineSample> samples;

  // Sums the samples whose middle is in `interval`. The result's interval spans them.
  [[nodiscard]] MachineSample sum_samples(const Interval& interval) const;
};

inline constexpr std::string_view kGeneratorRole = "generator";

// The machines of one role during one phase.
struct RoleUsage {
  std::size_t machine_count = 0;
  double machine_s = 0;  // The sampled time, summed over the machines.
  MachineSample total;
  std::string most_stolen_machine;
  double max_stolen_cpus = 0;
  std::string most_dropping_machine;  // Empty if none has dropped a packet.
};

struct PhaseUsage {
  std::string name;
  Interval interval;
  std::map<std::string, RoleUsage> roles;
};

PhaseUsage measure_phase(std::string name, const Interval& interval,
                         std::span<const MachineRecord> machines);

// When half, 90% and all of the machines with phones had connected them.
struct ConnectTimes {
  RunTime start{};  // Of the first machine. The durations count from it.
  Duration half{};
  Duration ninety_percent{};
  Duration last{};
  std::string last_machine;
};

std::optional<ConnectTimes> measure_connect_times(std::span<const MachineRecord> machines);

}  // namespace sigedge::checker
