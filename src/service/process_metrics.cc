#include "service/process_metrics.h"

#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>

#include "net/clock.h"
#include "service/version.h"

namespace sigedge::service {
namespace {

std::int64_t read_resident_bytes() {
  std::int64_t total_page_count = 0;
  std::int64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
}

// Returns 0 if no descriptor is free for the directory itself.
std::ptrdiff_t count_open_descriptors() {
  std::error_code error;
  return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd", error));
}

}  // namespace

void add_process_metrics(MetricsRegistry& metrics, MetricLabels build_info_labels) {
  build_info_labels["version"] = get_version();
  metrics.add_gauge("sigedge_build_info", "Identity and version of the node.", build_info_labels)
      .set_value(1);
  metrics.add_gauge("process_start_time_seconds", "Unix time at which the process started.")
      .set_value(net::read_wall_time().time_since_epoch() / 1s);
  Gauge& cpu_time =
      metrics.add_fractional_counter("process_cpu_seconds_total", "User and system CPU time.");
  Gauge& memory = metrics.add_gauge("process_resident_memory_bytes", "Resident memory size.");
  Gauge& descriptors = metrics.add_gauge("process_open_fds", "Open file descriptors.");
  metrics.add_scrape_hook([&cpu_time, &memory, &descriptors] {
    descriptors.set_value(count_open_descriptors());
    cpu_time.set_value(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
    memory.set_value(read_resident_bytes());
  });
}

}  // namespace sigedge::service
