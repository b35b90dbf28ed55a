#include "load/run/node_monitor.h"

#include <absl/strings/strip.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <iterator>
#include <sstream>

#include "load/network/virtual_network.h"
#include "load/run/interruption.h"
#include "net/clock.h"
#include "store/disk/record_listing.h"

namespace sigedge::load {
namespace {

using cluster::Role;

constexpr const char* kCopyLagMetricName = "sigedge_store_copy_lag_seconds";
constexpr Duration kScrapeTimeout = 500ms;
// A running store's compaction can remove a file during a listing.
constexpr int kMaxListingAttemptCount = 3;

struct ProcessStatus {
  double cpu_s = 0;
  std::uint64_t rss_bytes = 0;
};

std::optional<ProcessStatus> read_process_status(pid_t pid) {
  std::string line;
  if (!std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line)) return std::nullopt;
  // These are fields 3 and up of proc(5). The name before them can contain spaces.
  std::istringstream words(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(words), {});
  const auto get_field = [&](std::size_t number) { return std::stoull(fields.at(number - 3)); };
  return ProcessStatus{
      .cpu_s = static_cast<double>(get_field(14) + get_field(15)) / sysconf(_SC_CLK_TCK),
      .rss_bytes = get_field(24) * sysconf(_SC_PAGESIZE)};
}

// Returns the node's metrics, with the packet counters of its link if it has its own network
// namespace.
Result<service::MetricSamples> read_node_metrics(const cluster::ProcessEntry& process) {
  auto metrics = service::fetch_metrics(process.node->admin_address, kScrapeTimeout);
  std::ifstream file(fmt::format("/proc/{}/net/dev", process.pid));
  for (std::string word; metrics && file >> word;) {
    if (word != fmt::format("{}:", VirtualNetwork::kNodeInterfaceName)) continue;
    std::array<double, 10> columns{};
    for (double& column : columns) file >> column;
    metrics->samples.push_back({.name = "link_packets_received_total", .value = columns[1]});
    metrics->samples.push_back({.name = "link_packets_sent_total", .value = columns[9]});
  }
  return metrics;
}

std::string format_counter_name(const service::MetricSample& sample) {
  std::string name(absl::StripPrefix(absl::StripSuffix(sample.name, "_total"), "sigedge_"));
  for (const auto& [label, value] : sample.labels) name += "." + value;
  return name;
}

Result<checker::StoreListing> list_store(const cluster::Plan& plan, const cluster::Node& store) {
  for (int attempt_count = 1;; ++attempt_count) {
    checker::StoreListing listing{store.name};
    const Result<> result =
        store::list_records(*plan.get_data_directory(store), [&](const SealedRecord& record) {
          const CellId home = get_key_cell(get_record_key_id(record));
          const checker::Fingerprint fingerprint = checker::get_fingerprint(record.flow_id);
          if (home == store.cell_id) {
            listing.records.values.push_back(fingerprint);
          } else if (static_cast<std::size_t>(home) < plan.options.cells.size() &&
                     plan.get_cell(home).partner == store.cell_id) {
            listing.copied_records.values.push_back(fingerprint);
          } else {
            ++listing.foreign_record_count;
          }
          listing.max_record_size = std::max(listing.max_record_size, record.get_size());
        });
    if (result) return listing;
    if (attempt_count == kMaxListingAttemptCount) return result.error();
  }
}

}  // namespace

std::vector<cluster::ProcessEntry> list_running_processes(cluster::Supervisor& supervisor) {
  std::vector<cluster::ProcessEntry> processes;
  for (const cluster::Node& node : supervisor.get_plan().nodes) {
    if (const std::optional<pid_t> pid = supervisor.find_pid(node))
      processes.push_back({&node, *pid});
  }
  return processes;
}

Result<> wait_for_copies(const cluster::Plan& plan, Duration max_lag) {
  constexpr Duration kTimeout = 30s;
  const MonotonicTime deadline = net::read_monotonic_time() + kTimeout;
  const auto has_lag = [&](const cluster::Node& node) {
    if (node.role != Role::kStore || node.is_spare) return false;
    const auto metrics = service::fetch_metrics(node.admin_address, kScrapeTimeout);
    return !metrics || metrics->sum_values(kCopyLagMetricName) > checker::to_seconds(max_lag);
  };
  return wait_until([&] {
    return std::ranges::none_of(plan.nodes, has_lag) || net::read_monotonic_time() > deadline;
  });
}

NodeMonitor::NodeMonitor(MonotonicTime origin, Duration duration, bool includes_generator,
                         std::vector<cluster::ProcessEntry> processes)
    : includes_generator_(includes_generator),
      processes_(std::move(processes)),
      record_(duration),
      thread_([this, origin](const std::stop_token& token) { run_sampling(token, origin); }) {}

void NodeMonitor::set_processes(std::vector<cluster::ProcessEntry> processes) {
  const std::scoped_lock lock(processes_mutex_);
  processes_ = std::move(processes);
}

void NodeMonitor::stop_sampling() {
  thread_ = {};
  sample_processes();
}

checker::RunRecord NodeMonitor::list_stores(const cluster::Plan& plan) {
  std::vector<std::future<Result<checker::StoreListing>>> listings;
  for (const cluster::Node& node : plan.nodes) {
    if (node.role != Role::kStore || !std::filesystem::exists(*plan.get_data_directory(node)))
      continue;
    listings.push_back(
        std::async(std::launch::async, list_store, std::cref(plan), std::cref(node)));
  }
  for (auto& future : listings) {
    Result<checker::StoreListing> listing = future.get();
    if (!listing) {
      // Its records count as missing, which the other replicas must make up for.
      fmt::print(stderr, "warning: {}\n", listing.error().message);
      continue;
    }
    listing->write_count = write_counts_by_store_[listing->name];
    record_.stores.push_back(*std::move(listing));
  }
  return std::move(record_);
}

checker::RunRecord NodeMonitor::kill_nodes_and_list_stores(cluster::Supervisor& supervisor,
                                                           std::string_view host_name) {
  stop_sampling();
  cluster::Plan plan = supervisor.get_plan();
  std::erase_if(plan.nodes, [&](const cluster::Node& node) {
    return !host_name.empty() && node.host_name != host_name;
  });
  for (const cluster::Node& node : plan.nodes) supervisor.send_signal(node, SIGKILL);
  for (const cluster::Node& node : plan.nodes) supervisor.kill_node(node);
  return list_stores(plan);
}

void NodeMonitor::run_sampling(const std::stop_token& stop_token, MonotonicTime origin) {
  if (!sleep_until(origin, stop_token)) return;
  sample_processes();

  checker::RunTime bin_end = 0s;
  for (std::size_t index = 0; index < record_.bins.size(); ++index) {
    bin_end = std::min(bin_end + record_.bin_width, record_.duration);
    if (!sleep_until(origin + bin_end, stop_token)) return;
    // A monitor that starts late has no samples for the bins that it missed.
    if (net::read_monotonic_time() > origin + bin_end + 2 * record_.bin_width) continue;
    for (const auto& [role, bin] : sample_processes()) {
      std::vector<checker::ResourceBin>& bins = record_.resources_by_role[role];
      bins.resize(record_.bins.size());
      bins[index] = bin;
    }
  }
}

std::map<std::string, checker::ResourceBin> NodeMonitor::sample_processes() {
  std::unique_lock lock(processes_mutex_);
  const std::vector<cluster::ProcessEntry> processes = processes_;
  lock.unlock();

  std::map<std::string, checker::ResourceBin> bins_by_role;
  if (includes_generator_) sample_usage(getpid(), bins_by_role["generator"]);
  // The scrapes are concurrent, because that of a paused node times out.
  std::map<pid_t, std::future<Result<service::MetricSamples>>> scrapes;
  for (const cluster::ProcessEntry& process : processes) {
    sample_usage(process.pid, bins_by_role[std::string(to_string(process.node->role))]);
    if (process.node->role == Role::kControl) continue;
    scrapes[process.pid] = std::async(std::launch::async, read_node_metrics, process);
  }
  for (const cluster::ProcessEntry& process : processes) {
    if (process.node->role == Role::kControl) continue;
    checker::ResourceBin& bin = bins_by_role[std::string(to_string(process.node->role))];
    if (const auto metrics = scrapes[process.pid].get()) add_metrics(process, *metrics, bin);
    bin.resident_flows += counters_by_pid_[process.pid].flow_count;
  }
  return bins_by_role;
}

void NodeMonitor::sample_usage(pid_t pid, checker::ResourceBin& bin) {
  const std::optional<ProcessStatus> status = read_process_status(pid);
  if (!status) return;
  bin.cpu_s += status->cpu_s - std::exchange(counters_by_pid_[pid].cpu_s, status->cpu_s);
  bin.rss_bytes += status->rss_bytes;
}

void NodeMonitor::add_metrics(const cluster::ProcessEntry& process,
                              const service::MetricSamples& metrics, checker::ResourceBin& bin) {
  ProcessCounters& counters = counters_by_pid_[process.pid];
  counters.flow_count = static_cast<std::uint64_t>(metrics.sum_values("sigedge_flows"));
  bin.copy_lag_s = std::max(bin.copy_lag_s, metrics.sum_values(kCopyLagMetricName));
  for (const service::MetricSample& sample : metrics.samples) {
    if (!sample.name.ends_with("_total") || sample.name.ends_with("_seconds_total")) continue;
    const std::string name = format_counter_name(sample);
    // A link's counters outlive the node's process.
    std::uint64_t& previous_value = name.starts_with("link_")
                                        ? link_counts_[std::pair(process.node->name, name)]
                                        : counters.values_by_name[name];
    const auto value = static_cast<std::uint64_t>(sample.value);
    if (value <= previous_value) continue;
    const std::uint64_t increase = value - std::exchange(previous_value, value);
    bin.counters[name] += increase;
    if (name == "datagrams_received") bin.datagrams_received += increase;
    if (sample.name == "sigedge_store_writes_total" ||
        sample.name == "sigedge_store_repeated_writes_total") {
      write_counts_by_store_[process.node->name] += increase;
    }
  }
}

}  // namespace sigedge::load
