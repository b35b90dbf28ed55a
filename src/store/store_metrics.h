#pragma once

#include "service/metrics.h"

namespace sigedge::store {

// The metrics of a store process. They outlive each Replica. Thread-safe.
struct StoreMetrics {
  explicit StoreMetrics(service::MetricsRegistry& registry);

  service::Counter& new_writes;
  service::Counter& repeated_writes;
  service::Counter& failed_writes;
  service::Counter& found_reads;
  service::Counter& absent_reads;
  service::Counter& unavailable_reads;
  service::Counter& copied_records;
  service::Counter& guest_writes;
  service::Counter& refused_copies;
  service::Counter& sent_copies;
  service::Counter& invalid_requests;
  service::Counter& request_queue_drops;
  service::Counter& send_queue_drops;
  service::Counter& quarantines;
  service::Histogram& commit_duration;
  service::Gauge& records;
  service::Gauge& guest_records;
  service::Gauge& copy_lag;
  service::Gauge& connections;
  service::Gauge& writable;
  service::Gauge& map_version;
  service::Gauge& complete_partitions;
  service::Gauge& incomplete_partitions;
  service::Gauge& joining_partitions;
  service::Gauge& clock_offset;
  service::Gauge& time_confirmed;
};

}  // namespace sigedge::store
