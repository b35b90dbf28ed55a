#include "store/store_metrics.h"

namespace sigedge::store {
namespace {

service::Counter& add_read_counter(service::MetricsRegistry& registry, const char* result) {
  return registry.add_counter("sigedge_store_reads_total",
                              "Records that proxies and other stores asked for.",
                              {{"result", result}});
}

service::Counter& add_drop_counter(service::MetricsRegistry& registry, const char* reason) {
  return registry.add_counter("sigedge_store_messages_dropped_total",
                              "Requests and replies that were dropped.", {{"reason", reason}});
}

service::Gauge& add_partition_gauge(service::MetricsRegistry& registry, const char* state) {
  return registry.add_gauge("sigedge_store_partitions",
                            "Partitions by state. A complete one was synced with every peer.",
                            {{"state", state}});
}

}  // namespace

StoreMetrics::StoreMetrics(service::MetricsRegistry& registry)
    : new_writes(
          registry.add_counter("sigedge_store_writes_total", "New records that clients wrote.")),
      repeated_writes(registry.add_counter("sigedge_store_repeated_writes_total",
                                           "Client writes of a record that was already stored.")),
      failed_writes(
          registry.add_counter("sigedge_store_failed_writes_total",
                               "Client writes that conflicted or did not reach the disk.")),
      found_reads(add_read_counter(registry, "found")),
      absent_reads(add_read_counter(registry, "absent")),
      unavailable_reads(add_read_counter(registry, "unavailable")),
      copied_records(
          registry.add_counter("sigedge_store_copied_records_total",
                               "Records copied from peers by catch-up, repair or moves.")),
      guest_writes(registry.add_counter("sigedge_store_guest_writes_total",
                                        "New copies of other cells' records.")),
      refused_copies(registry.add_counter("sigedge_store_copies_refused_total",
                                          "Records that a guest cell has to send again.")),
      sent_copies(registry.add_counter("sigedge_store_copies_sent_total",
                                       "Records that were sent to the partner.")),
      invalid_requests(add_drop_counter(registry, "invalid")),
      request_queue_drops(add_drop_counter(registry, "request_queue_full")),
      send_queue_drops(add_drop_counter(registry, "send_queue_full")),
      quarantines(registry.add_counter("sigedge_store_quarantines_total",
                                       "Corrupt databases that were replaced by an empty one.")),
      commit_duration(registry.add_histogram("sigedge_store_commit_duration_seconds",
                                             "Time to write and sync one batch.")),
      records(registry.add_gauge("sigedge_store_records",
                                 "The cell's unexpired records in this store's partitions.")),
      guest_records(
          registry.add_gauge("sigedge_store_guest_records",
                             "Other cells' unexpired records in this store's partitions.")),
      copy_lag(
          registry.add_gauge("sigedge_store_copy_lag_seconds",
                             "The partner has every older record of this store's partitions.")),
      connections(registry.add_gauge("sigedge_store_connections", "Incoming connections.")),
      writable(
          registry.add_gauge("sigedge_store_writable", "0 while the disk is full or failing.")),
      map_version(registry.add_gauge("sigedge_store_map_version", "The partition map's version.")),
      complete_partitions(add_partition_gauge(registry, "complete")),
      incomplete_partitions(add_partition_gauge(registry, "incomplete")),
      joining_partitions(add_partition_gauge(registry, "joining")),
      clock_offset(registry.add_gauge("sigedge_store_clock_offset_seconds",
                                      "Cluster time minus this machine's wall clock.")),
      time_confirmed(
          registry.add_gauge("sigedge_store_time_confirmed",
                             "Whether a majority of the stores has this store's cluster time.")) {}

}  // namespace sigedge::store
