#pragma once

#include <vector>

#include "proxy/worker_types.h"
#include "service/metrics.h"

namespace sigedge::proxy {

using InputDropCounts = std::array<std::uint64_t, kTrafficClassCount>;  // By TrafficClass.

// What a worker's sockets and thread measure, as opposed to its state machine.
struct WorkerIoStatistics {
  InputDropCounts drop_counts{};
  std::uint64_t malformed_count = 0;  // Of the datagrams that the kernel has dropped for that.
  std::uint64_t send_drop_count = 0;
  std::size_t stream_count = 0;
  Duration cpu_time{};
  bool is_hint_write_failing = false;
};

// One worker's shards of the proxy metrics. The data path counts in plain integers, and publishes
// them here periodically.
class WorkerMetrics {
 public:
  explicit WorkerMetrics(service::MetricsRegistry& registry);

  void publish_statistics(const WorkerStatistics& worker, const WorkerIoStatistics& io);

 private:
  service::Gauge& flows_;
  service::Gauge& old_key_flows_;
  service::Gauge& guest_flows_;
  service::Gauge& replay_floors_;
  service::Gauge& trunks_;
  service::Gauge& streams_;
  service::Gauge& lost_proxies_;
  service::Gauge& address_hints_;
  service::Gauge& failing_hint_files_;
  service::Gauge& overloaded_workers_;
  service::Gauge& cpu_seconds_;
  service::Counter& received_datagrams_;
  service::Counter& keepalives_;
  service::Counter& uplink_frames_;
  service::Counter& downlink_frames_;
  service::Counter& record_reads_;
  service::Counter& path_validations_;
  service::Counter& resumptions_;
  service::Counter& route_alerts_;
  service::Counter& resync_prompts_;
  service::Counter& send_drops_;
  std::vector<service::Counter*> drops_by_queue_;
  std::vector<service::Counter*> drops_by_reason_;
  std::vector<service::Gauge*> shedding_workers_;  // By ShedLevel, from kNotices.
};

}  // namespace sigedge::proxy
