#include "load/node_monitor.h"

#include <unistd.h>

#include <condition_variable>
#include <fstream>
#include <future>
#include <iterator>
#include <sstream>

#include "net/clock.h"
#include "service/admin_client.h"
#include "store/record_listing.h"

namespace sigedge::load {
namespace {

using cluster::Role;

constexpr Duration kScrapeTimeout = 500ms;
// A running store's compaction can remove a file during a listing.
constexpr int kMaxListingAttemptCount = 3;

struct ProcessStatus {
  bool is_runnable = false;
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
      .is_runnable = fields.at(0) != "T" && fields.at(0) != "Z",
      .cpu_s = static_cast<double>(get_field(14) + get_field(15)) / sysconf(_SC_CLK_TCK),
      .rss_bytes = get_field(24) * sysconf(_SC_PAGESIZE)};
}

Result<checker::StoreListing> list_store(const std::string& name, const std::string& directory) {
  for (int attempt_count = 1;; ++attempt_count) {
    checker::StoreListing listing{name};
    const Result<> result = store::list_records(directory, [&](const SealedRecord& record) {
      listing.records.values.push_back(checker::get_fingerprint(record.flow_id));
      listing.max_record_size = std::max(listing.max_record_size, record.get_size());
    });
    if (result) return listing;
    if (attempt_count == kMaxListingAttemptCount) return result.error();
  }
}

}  // namespace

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
        std::async(std::launch::async, list_store, node.name, *plan.get_data_directory(node)));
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

void NodeMonitor::run_sampling(const std::stop_token& stop_token, MonotonicTime origin) {
  const auto wait_until = [&](checker::RunTime time) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(
        lock, stop_token, origin + time - net::read_monotonic_time(), [] { return false; });
    return !stop_token.stop_requested();
  };
  if (!wait_until(0s)) return;
  sample_processes();

  checker::RunTime bin_end = 0s;
  for (std::size_t index = 0; index < record_.bins.size(); ++index) {
    bin_end = std::min(bin_end + record_.bin_width, record_.duration);
    if (!wait_until(bin_end)) return;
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
  for (const cluster::ProcessEntry& process : processes) {
    checker::ResourceBin& bin = bins_by_role[std::string(to_string(process.node->role))];
    if (sample_usage(process.pid, bin)) sample_metrics(process, bin);
  }
  return bins_by_role;
}

bool NodeMonitor::sample_usage(pid_t pid, checker::ResourceBin& bin) {
  const std::optional<ProcessStatus> status = read_process_status(pid);
  if (!status) return false;
  bin.cpu_s += status->cpu_s - std::exchange(counters_by_pid_[pid].cpu_s, status->cpu_s);
  bin.rss_bytes += status->rss_bytes;
  return status->is_runnable;
}

void NodeMonitor::sample_metrics(const cluster::ProcessEntry& process, checker::ResourceBin& bin) {
  const cluster::Node& node = *process.node;
  if (node.role != Role::kProxy && node.role != Role::kStore) return;
  ProcessCounters& counters = counters_by_pid_[process.pid];
  if (const auto metrics = service::fetch_metrics(node.admin_address, kScrapeTimeout)) {
    const auto read_increase = [&](std::string_view name, double& previous_value) {
      const double value = std::max(previous_value, metrics->sum_values(name));
      return static_cast<std::uint64_t>(value - std::exchange(previous_value, value));
    };
    bin.datagrams_received +=
        read_increase("sigedge_datagrams_received_total", counters.datagram_count);
    write_counts_by_store_[node.name] +=
        read_increase("sigedge_store_writes_total", counters.write_count) +
        read_increase("sigedge_store_repeated_writes_total", counters.repeated_write_count);
    counters.flow_count = metrics->sum_values("sigedge_flows");
  }
  bin.resident_flows += static_cast<std::uint64_t>(counters.flow_count);
}

}  // namespace sigedge::load
