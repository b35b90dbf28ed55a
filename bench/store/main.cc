// Measures store processes through the production client.

#include <absl/strings/str_split.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>
#include <thread>

#include "cluster/operations/initial_map.h"
#include "cluster/operations/polling.h"
#include "cluster/operations/supervisor.h"
#include "cluster/plan/cell_files.h"
#include "load_client.h"
#include "region_link.h"
#include "service/admin_client.h"
#include "service/cell_map_file.h"
#include "service/log.h"

namespace sigedge::bench {
namespace {

struct BenchmarkOptions {
  std::string directory = "build/store-benchmark";
  std::uint64_t record_count = 86'000'000;
  bool should_only_prepare = false;
  double writes_per_s = 40'000;
  double reads_per_s = 900'000;
  int duration_s = 20;
  int outage_s = 10;
  bool should_wipe = false;
  bool is_cold = false;
  int partner_rtt_ms = 0;
  std::size_t reads_per_write = 0;
  std::size_t proxy_count = 8;
  std::size_t store_count = 3;
  std::size_t store_worker_count = 8;
};

constexpr Duration kReadyTimeout = 15min;
constexpr CellId kPartnerId{1};
constexpr std::string_view kLagMetric = "sigedge_store_copy_lag_seconds";

// Returns 0 for a store that is down.
double fetch_metric(const cluster::Node& store, std::string_view name) {
  const auto samples = service::fetch_metrics(store.admin_address);
  return samples ? samples->sum_values(name) : 0;
}

double read_own_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Counts those of the whole network namespace, in both directions.
double read_tcp_segment_count() {
  std::ifstream file("/proc/net/snmp");
  std::vector<std::vector<std::string>> rows;  // The names, and then the values.
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("Tcp:")) rows.push_back(absl::StrSplit(line, ' '));
  }
  return std::stod(rows.at(1).at(std::ranges::find(rows[0], "OutSegs") - rows[0].begin()));
}

std::string format_operations(const checker::Histogram& latency, double elapsed_s) {
  return fmt::format("{:.0f}/s p50 {:.1f} p99 {:.1f} max {:.0f} ms",
                     static_cast<double>(latency.get_count()) / elapsed_s,
                     latency.get_quantile(0.5) / 1.0ms, latency.get_quantile(0.99) / 1.0ms,
                     latency.maximum / 1.0ms);
}

class StoreBenchmark {
 public:
  StoreBenchmark(const BenchmarkOptions& options, const DataSet& data_set, cluster::Plan plan)
      : options_(options),
        data_set_(data_set),
        supervisor_(std::move(plan), {.ready_timeout = kReadyTimeout}) {
    if (options.partner_rtt_ms > 0) link_.emplace(options.partner_rtt_ms * 1ms);
  }

  Result<> start_stores() {
    const cluster::Plan& plan = supervisor_.get_plan();
    if (Result<> delayed = link_ ? delay_partner() : Result<>(); !delayed) return delayed;
    for (const cluster::Node& node : plan.nodes) {
      if (node.role == cluster::Role::kStore) {
        stores_.push_back(node);
        if (node.cell_id != kPartnerId) data_set_.copy_to(plan.get_data_directory(node).value());
      } else if (node.role != cluster::Role::kControl) {
        continue;
      }
      if (Result<> started = supervisor_.start_node(node); !started) return started;
    }
    Result<> result;
    for (const cluster::Plan& cell : plan.list_cell_plans()) {
      if (result)
        result = cluster::poll_until_success(
            [&] { return cluster::publish_initial_partition_map(cell); }, 1min);
    }
    for (const cluster::Node& store : stores_) {
      if (result) result = supervisor_.wait_until_ready(store);
    }
    return result;
  }

  Result<> connect_clients(const cluster::Plan& cell) {
    Result<cluster::AdminConnection> admin = cluster::open_admin_connection(cell);
    if (!admin) return admin.error();
    const Result<std::optional<PartitionMap>> map = admin->control.read_partition_map();
    if (!map) return map.error();
    const auto shared_map = std::make_shared<const PartitionMap>(map->value());
    return run_phase("connect", [&] {
      for (std::size_t index = 0; index < options_.proxy_count; ++index) {
        clients_.emplace_back(clients_.size(), cell.get_cell_id(), data_set_, shared_map,
                              admin->tls_context);
      }
      const auto check_clients = [&]() -> Result<> {
        if (std::ranges::all_of(clients_, &LoadClient::is_connected)) return {};
        return make_error("a client has no write quorum");
      };
      return cluster::poll_until_success(check_clients, 2min);
    });
  }

  Result<> run_load() {
    data_set_.set_page_cache_state(!options_.is_cold);
    set_rates({options_.writes_per_s, options_.reads_per_s, options_.reads_per_write});
    Result<> result = link_ ? run_phase("fill", [&] { return wait_for_copies(); }) : Result<>();
    if (result) result = run_timed_phase("steady", options_.duration_s * 1s);
    if (result && options_.outage_s > 0) result = run_outage();
    if (result && options_.outage_s > 0 && link_) result = run_cut();
    set_rates({});
    std::this_thread::sleep_for(store::kOperationTimeout);
    take_results();
    if (result) result = cluster::poll_until_success([&] { return check_record_counts(); }, 30s);
    if (!result || totals_.failed_count + totals_.wrong_count == 0) return result;
    return make_error("{} operations failed and {} reads were wrong, expected 0",
                      totals_.failed_count, totals_.wrong_count);
  }

 private:
  // Replaces the addresses of the partner's stores in the cell map.
  Result<> delay_partner() {
    const cluster::Plan& plan = supervisor_.get_plan();
    std::vector<Cell> cells = cluster::make_cell_map(plan)->get_cells();
    for (CellNode& store : cells.back().stores) {
      const Result<SocketAddress> address = link_->add_target(store.addresses.front());
      if (!address) return address.error();
      store.addresses = {*address};
    }
    std::ofstream(plan.directory / cluster::kCellMapFileName)
        << service::format_cell_map(*CellMap::create(cells, {}));
    return {};
  }

  double sample_lag() {
    double lag_s = 0;
    for (const cluster::Node& store : stores_)
      lag_s = std::max(lag_s, fetch_metric(store, kLagMetric));
    lag_.add_value(std::chrono::round<Duration>(1s * lag_s));
    return lag_s;
  }

  Result<> wait_for_copies() {
    for (const MonotonicTime end = net::read_monotonic_time() + kReadyTimeout; sample_lag() > 2;
         std::this_thread::sleep_for(330ms)) {
      if (net::read_monotonic_time() > end) return make_error("the copies' lag stays above 2 s");
    }
    return {};
  }

  Result<> run_cut() {
    link_->set_cut(true);
    if (Result<> result = run_timed_phase("cut", options_.outage_s * 1s); !result) return result;
    link_->set_cut(false);
    return run_phase("refill", [&] { return wait_for_copies(); });
  }

  Result<> run_outage() {
    const cluster::Node& store = stores_.front();
    supervisor_.kill_node(store);
    if (options_.should_wipe) {
      std::filesystem::remove_all(supervisor_.get_plan().get_data_directory(store).value());
    }
    if (Result<> result = run_timed_phase("outage", options_.outage_s * 1s); !result) return result;
    return run_phase("catch-up", [&] {
      const Result<> started = supervisor_.start_node(store);
      return started ? supervisor_.wait_until_ready(store) : started;
    });
  }

  Result<> run_timed_phase(std::string_view name, Duration duration) {
    return run_phase(name, [&] {
      for (const MonotonicTime end = net::read_monotonic_time() + duration;
           net::read_monotonic_time() < end; std::this_thread::sleep_for(330ms)) {
        if (link_) sample_lag();
      }
      return Result<>();
    });
  }

  // Runs `body` and prints the figures of that period.
  Result<> run_phase(std::string_view name, const std::function<Result<>()>& body) {
    const auto fetch_usage = [](const cluster::Node& store) {
      return std::pair(fetch_metric(store, "process_cpu_seconds_total"),
                       fetch_metric(store, "sigedge_store_reads_total"));
    };
    const MonotonicTime started_at = net::read_monotonic_time();
    const double initial_cpu_s = read_own_cpu_seconds();
    const double initial_segment_count = read_tcp_segment_count();
    std::vector<std::pair<double, double>> initial_usage(stores_.size());
    std::ranges::transform(stores_, initial_usage.begin(), fetch_usage);

    const double initial_copy_count = sum_metric("sigedge_store_copies_sent_total");
    const std::uint64_t initial_byte_count = link_ ? link_->get_byte_count() : 0;
    lag_ = {};

    Result<> result = body();
    const double elapsed_s = (net::read_monotonic_time() - started_at) / 1.0s;
    const double segment_count = read_tcp_segment_count() - initial_segment_count;
    std::string store_lines;
    for (const cluster::Node& store : stores_) {
      const auto [cpu_s, read_count] = fetch_usage(store);
      store_lines += fmt::format("  {}: {:.0f} reads/s, {:.3f} cores, {:.0f} MB\n", store.name,
                                 (read_count - initial_usage[store.index].second) / elapsed_s,
                                 (cpu_s - initial_usage[store.index].first) / elapsed_s,
                                 fetch_metric(store, "process_resident_memory_bytes") / 1e6);
    }
    if (link_) {
      store_lines += fmt::format(
          "  copies {:.0f}/s, {:.0f} kB/s, lag p50 {:.2f} max {:.2f} s\n",
          (sum_metric("sigedge_store_copies_sent_total") - initial_copy_count) / elapsed_s,
          static_cast<double>(link_->get_byte_count() - initial_byte_count) / 1e3 / elapsed_s,
          lag_.get_quantile(0.5) / 1.0s, lag_.maximum / 1.0s);
    }
    const LoadResults results = take_results();
    const double load_s = (net::read_monotonic_time() - started_at) / 1.0s;
    fmt::print(
        "{} {:.2f} s: {} failed, {} wrong, clients {:.2f} cores, {:.0f} TCP segments/s\n  writes "
        "{}\n  reads {}\n{}",
        name, elapsed_s, results.failed_count, results.wrong_count,
        (read_own_cpu_seconds() - initial_cpu_s) / load_s, segment_count / elapsed_s,
        format_operations(results.write_latency, load_s),
        format_operations(results.read_latency, load_s), store_lines);
    return result;
  }

  void set_rates(LoadRates total) {
    const auto count = static_cast<double>(options_.proxy_count);
    for (std::size_t index = 0; index < clients_.size(); ++index) {
      // The partner lacks the data set at first.
      const double reads_per_s = index < options_.proxy_count ? total.reads_per_s : 0;
      clients_[index].set_rates(
          {total.writes_per_s / count, reads_per_s / count, total.reads_per_write});
    }
  }

  LoadResults take_results() {
    LoadResults results;
    for (LoadClient& client : clients_) results.merge_from(client.take_results());
    totals_.merge_from(results);
    return results;
  }

  [[nodiscard]] double sum_metric(std::string_view name, std::optional<CellId> cell = {}) const {
    double sum = 0;
    for (const cluster::Node& store : stores_)
      sum += cell.value_or(store.cell_id) == store.cell_id ? fetch_metric(store, name) : 0;
    return sum;
  }

  Result<> check_record_counts() const {
    if (link_ &&
        sum_metric("sigedge_store_guest_records") != sum_metric("sigedge_store_records", CellId{}))
      return make_error("the partner's count of guest records differs from the home's records");
    const std::uint64_t expected_count = data_set_.record_count + totals_.write_latency.get_count();
    const auto count = static_cast<std::uint64_t>(sum_metric("sigedge_store_records"));
    if (count >= kReplicaCount * expected_count) return {};
    return make_error("the stores have {} records, expected at least {}", count,
                      kReplicaCount * expected_count);
  }

  const BenchmarkOptions& options_;
  const DataSet& data_set_;
  std::optional<RegionLink> link_;
  checker::Histogram lag_;  // Of the current phase.
  cluster::Supervisor supervisor_;
  std::vector<cluster::Node> stores_;
  std::deque<LoadClient> clients_;
  LoadResults totals_;
};

Result<> run_benchmark(const BenchmarkOptions& options) {
  const std::filesystem::path directory = std::filesystem::absolute(options.directory);
  const Result<DataSet> data_set = DataSet::prepare(directory / "data-set", options.record_count);
  if (!data_set) return data_set.error();
  if (options.should_only_prepare) return {};

  cluster::PlanOptions plan_options;
  plan_options.stores.count = options.store_count;
  plan_options.stores.worker_count = options.store_worker_count;
  plan_options.core_addresses = {"127.0.0.1:5060"};  // No gateway is started.
  if (options.partner_rtt_ms > 0) {
    plan_options.cells = cluster::make_cell_ring(2);
    plan_options.cells.back().partner.reset();
  }
  std::filesystem::remove_all(directory / "cluster");
  Result<cluster::Plan> plan = cluster::create_plan(plan_options, directory / "cluster");
  if (!plan) return plan.error();

  StoreBenchmark benchmark(options, *data_set, *plan);
  Result<> result = benchmark.start_stores();
  for (const cluster::Plan& cell : plan->list_cell_plans()) {
    if (result) result = benchmark.connect_clients(cell);
  }
  return result ? benchmark.run_load() : result;
}

}  // namespace
}  // namespace sigedge::bench

int main(int argc, char** argv) {
  sigedge::bench::BenchmarkOptions options;
  CLI::App command("Benchmark of the flow record store");
  command.option_defaults()->always_capture_default();
  command.add_option("--directory", options.directory,
                     "Its subdirectories data-set and cluster are replaced");
  command.add_option("--records", options.record_count, "Records on each store at the start")
      ->check(CLI::PositiveNumber);
  command.add_flag("--prepare-only", options.should_only_prepare,
                   "Write the data set, which later runs reuse, and exit");
  command.add_option("--writes-per-s", options.writes_per_s, "Each goes to three stores");
  command.add_option("--reads-per-s", options.reads_per_s, "Of the data set, over all stores");
  command.add_option("--reads-per-write", options.reads_per_write,
                     "Further reads of each new record");
  command.add_option("--duration-s", options.duration_s, "Of the steady phase");
  command.add_option("--outage-s", options.outage_s,
                     "How long one store is down; 0 ends the run after the steady phase");
  command.add_flag("--wipe", options.should_wipe, "The store returns with an empty disk");
  command.add_flag("--cold", options.is_cold,
                   "Evict the data set from the page cache before the steady phase");
  command.add_option(
      "--partner-rtt-ms", options.partner_rtt_ms,
      "Adds a partner cell at this distance, with as many stores, proxies and writes");
  command.add_option("--proxies", options.proxy_count, "Threads that offer load")
      ->check(CLI::PositiveNumber);
  command.add_option("--stores", options.store_count, "In three zones")->check(CLI::Range(3, 192));
  command.add_option("--store-workers", options.store_worker_count,
                     "The `workers` setting of each store");
  CLI11_PARSE(command, argc, argv);

  sigedge::service::set_log_level(sigedge::service::LogLevel::kError);
  const sigedge::Result<> result = sigedge::bench::run_benchmark(options);
  if (!result) fmt::print("store_benchmark: {}\n", result.error().message);
  return result ? 0 : 1;
}
