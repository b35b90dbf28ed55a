#include "load/run/machine_monitor.h"

#include <ifaddrs.h>
#include <netdb.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "load/run/interruption.h"
#include "net/clock.h"

namespace sigedge::load {
namespace {

using checker::MachineSample;

bool is_loopback(const IpAddress& ip) {
  const std::string text = to_string(ip);
  return text.starts_with("127.") || text == "::1";
}

std::string find_interface_name(const IpAddress& ip) {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    std::array<char, NI_MAXHOST> host{};
    if (entry->ifa_addr != nullptr &&
        getnameinfo(entry->ifa_addr, sizeof(sockaddr_in6), host.data(), host.size(), nullptr, 0,
                    NI_NUMERICHOST) == 0 &&
        to_string(ip) == host.data()) {
      return entry->ifa_name;
    }
  }
  return {};
}

// In the order of kCpuKindNames.
decltype(MachineSample::cpu_s) read_cpu_times() {
  std::ifstream file("/proc/stat");
  std::string label;
  std::array<double, 8> ticks{};
  file >> label;
  for (double& count : ticks) file >> count;
  const auto [user, nice, system, idle, iowait, irq, softirq, steal] = ticks;
  std::array seconds = {user + nice, system, irq + softirq, iowait, steal, idle};
  for (double& value : seconds) value /= static_cast<double>(sysconf(_SC_CLK_TCK));
  return seconds;
}

// Returns the counters by a name such as "Udp:RcvbufErrors".
std::map<std::string, std::uint64_t> read_protocol_counters() {
  std::map<std::string, std::uint64_t> counters;
  std::ifstream file("/proc/thread-self/net/snmp");
  for (std::string name_line, value_line;
       std::getline(file, name_line) && std::getline(file, value_line);) {
    std::istringstream names(name_line);
    std::istringstream values(value_line);
    std::string protocol;
    names >> protocol;
    values >> protocol;
    for (std::string name; names >> name;) values >> counters[protocol + name];
  }
  return counters;
}

}  // namespace

MachineMonitor::MachineMonitor(const IpAddress& ip, Duration sample_interval,
                               bool includes_generator)
    : is_loopback_(is_loopback(ip)),
      interface_name_(is_loopback_ ? "lo" : find_interface_name(ip)),
      includes_generator_(includes_generator),
      started_at_(net::read_monotonic_time()),
      totals_(read_totals()),
      thread_([this, sample_interval](const std::stop_token& stop_token) {
        run_sampling(stop_token, sample_interval);
      }) {}

void MachineMonitor::set_processes(std::span<const cluster::ProcessEntry> processes) {
  const std::scoped_lock lock(processes_mutex_);
  roles_by_pid_.clear();
  for (const cluster::ProcessEntry& process : processes)
    roles_by_pid_[process.pid] = to_string(process.node->role);
}

checker::MachineRecord MachineMonitor::finish_record(std::string name, std::string role,
                                                     MonotonicTime origin) {
  thread_ = {};
  add_sample();
  for (MachineSample& sample : samples_) {
    sample.interval.start += started_at_ - origin;
    sample.interval.end += started_at_ - origin;
  }
  return {.name = std::move(name), .role = std::move(role), .samples = std::move(samples_)};
}

void MachineMonitor::run_sampling(const std::stop_token& stop_token, Duration sample_interval) {
  while (sleep_until(net::read_monotonic_time() + sample_interval, stop_token)) add_sample();
}

void MachineMonitor::add_sample() {
  const MachineSample previous = std::exchange(totals_, read_totals());
  MachineSample& sample = samples_.emplace_back(
      MachineSample{.interval = {previous.interval.end, totals_.interval.end}});
  std::ranges::transform(totals_.cpu_s, previous.cpu_s, sample.cpu_s.begin(), std::minus());
  for (const auto count : {&MachineSample::received_packet_count, &MachineSample::sent_packet_count,
                           &MachineSample::link_drop_count, &MachineSample::socket_drop_count}) {
    // A total falls when an interface is removed.
    sample.*count = totals_.*count - std::min(previous.*count, totals_.*count);
  }
  read_thread_times(sample);
}

MachineSample MachineMonitor::read_totals() const {
  MachineSample totals{.interval = {0s, net::read_monotonic_time() - started_at_},
                       .cpu_s = read_cpu_times()};
  std::uint64_t send_drop_count = 0;
  std::ifstream file("/proc/thread-self/net/dev");
  for (std::string line; std::getline(file, line);) {
    const std::size_t colon_index = line.find(':');
    if (colon_index == std::string::npos) continue;
    std::string name;
    std::istringstream(line.substr(0, colon_index)) >> name;
    if ((name == "lo") != is_loopback_) continue;
    std::istringstream words(line.substr(colon_index + 1));
    std::array<std::uint64_t, 12> columns{};
    for (std::uint64_t& column : columns) words >> column;
    totals.link_drop_count += columns[3];
    send_drop_count += columns[11];
    // A tunnel's packets also cross the interface below it, where they may be dropped too.
    if (name != interface_name_) continue;
    totals.received_packet_count += columns[1];
    totals.sent_packet_count += columns[9];
  }
  if (!is_loopback_) {
    auto counters = read_protocol_counters();
    // A full queueing discipline counts only in the protocol, and a full device queue in both.
    send_drop_count = std::max(send_drop_count, counters["Ip:OutDiscards"]);
    totals.socket_drop_count = counters["Udp:RcvbufErrors"];
  }
  totals.link_drop_count += send_drop_count;
  return totals;
}

void MachineMonitor::read_thread_times(MachineSample& sample) {
  std::unique_lock lock(processes_mutex_);
  std::map<pid_t, std::string> roles_by_pid = roles_by_pid_;
  lock.unlock();
  if (includes_generator_) roles_by_pid[getpid()] = checker::kGeneratorRole;

  for (const auto& [pid, role] : roles_by_pid) {
    std::error_code error;  // The process may exit at any time.
    for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), error), end;
         task != end; task.increment(error)) {
      std::string name;
      double nanoseconds = 0;
      if (!std::getline(std::ifstream(task->path() / "comm"), name) ||
          !(std::ifstream(task->path() / "schedstat") >> nanoseconds)) {
        continue;
      }
      name.erase(name.find_last_not_of("-:0123456789") + 1);
      const double cpu_s = nanoseconds / 1e9;
      sample.thread_cpu_s[fmt::format("{}/{}", role, name)] +=
          std::max(0.0, cpu_s - std::exchange(cpu_s_by_thread_[task->path()], cpu_s));
    }
  }
}

}  // namespace sigedge::load
