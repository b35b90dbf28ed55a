#include "proxy/worker/worker_metrics.h"

namespace sigedge::proxy {
namespace {

service::Counter& add_drop_counter(service::MetricsRegistry& registry, std::string_view reason) {
  return registry.add_counter("sigedge_datagrams_dropped_total", "Datagrams discarded, by reason.",
                              {{"reason", std::string(reason)}});
}

service::Counter& add_frame_counter(service::MetricsRegistry& registry, const char* direction) {
  return registry.add_counter("sigedge_relayed_frames_total",
                              "Message fragments relayed between phones and gateways.",
                              {{"direction", direction}});
}

}  // namespace

WorkerMetrics::WorkerMetrics(service::MetricsRegistry& registry)
    : flows_(registry.add_gauge("sigedge_flows", "Resident flows, as primary or standby.")),
      old_key_flows_(registry.add_gauge("sigedge_flows_with_old_key",
                                        "Resident flows whose cluster key is superseded.")),
      guest_flows_(registry.add_gauge("sigedge_guest_flows", "Resident flows of other cells.")),
      replay_floors_(registry.add_gauge("sigedge_replay_floors",
                                        "Evicted flows whose highest sequence number is kept.")),
      trunks_(registry.add_gauge("sigedge_trunks", "Live trunks.")),
      streams_(registry.add_gauge("sigedge_tcp_streams", "TCP connections that carry datagrams.")),
      lost_proxies_(registry.add_gauge(
          "sigedge_lost_proxies",
          "Registered proxies that no gateway reaches, summed over the workers.")),
      address_hints_(
          registry.add_gauge("sigedge_address_hints",
                             "Hints of the previous process whose phones have not yet returned.")),
      failing_hint_files_(registry.add_gauge("sigedge_address_hint_write_failing",
                                             "Workers whose latest write of hints failed.")),
      overloaded_workers_(
          registry.add_gauge("sigedge_overloaded_workers",
                             "Workers that drop keepalives or are behind with messages.")),
      cpu_seconds_(registry.add_fractional_counter("sigedge_worker_cpu_seconds_total",
                                                   "User and kernel time of the data path.")),
      received_datagrams_(registry.add_counter("sigedge_datagrams_received_total",
                                               "Datagrams received from phones.")),
      keepalives_(registry.add_counter("sigedge_keepalives_total", "Keepalives accepted.")),
      uplink_frames_(add_frame_counter(registry, "uplink")),
      downlink_frames_(add_frame_counter(registry, "downlink")),
      record_reads_(registry.add_counter("sigedge_record_reads_total",
                                         "Flow records requested from the store.")),
      path_validations_(registry.add_counter("sigedge_path_validations_total",
                                             "Phone addresses that answered a challenge.")),
      resumptions_(
          registry.add_counter("sigedge_resumptions_total",
                               "Times that another process of a phone took over its flow.")),
      route_alerts_(registry.add_counter("sigedge_route_alerts_total",
                                         "Datagrams that gave a phone another route list.")),
      resync_prompts_(
          registry.add_counter("sigedge_resync_prompts_total",
                               "Datagrams that told a phone of this proxy's new epoch.")),
      send_drops_(add_drop_counter(registry, "send_error")) {
  for (const char* work : {"notices", "handshakes", "keepalives", "second_copies"}) {
    shedding_workers_.push_back(&registry.add_gauge("sigedge_shedding_workers",
                                                    "Workers that lack the capacity for this work.",
                                                    {{"work", work}}));
  }
  for (const char* reason :
       {"receive_buffer", "keepalive_buffer", "path_check_buffer", "new_route_buffer"}) {
    drops_by_queue_.push_back(&add_drop_counter(registry, reason));
  }
  for (const std::string_view reason : kDropReasonNames) {
    drops_by_reason_.push_back(&add_drop_counter(registry, reason));
  }
}

void WorkerMetrics::publish_statistics(const WorkerStatistics& worker,
                                       const WorkerIoStatistics& io) {
  flows_.set_value(worker.flow_count);
  old_key_flows_.set_value(worker.old_key_flow_count);
  guest_flows_.set_value(worker.guest_flow_count);
  replay_floors_.set_value(worker.replay_floor_count);
  trunks_.set_value(worker.trunk_count);
  streams_.set_value(io.stream_count);
  lost_proxies_.set_value(worker.lost_proxy_count);
  address_hints_.set_value(worker.restored_hint_count);
  overloaded_workers_.set_value(worker.shed_level >= ShedLevel::kKeepalives);
  for (std::size_t index = 0; index < shedding_workers_.size(); ++index) {
    shedding_workers_[index]->set_value(static_cast<std::size_t>(worker.shed_level) > index);
  }
  failing_hint_files_.set_value(io.is_hint_write_failing);
  cpu_seconds_.set_value(io.cpu_time / 1.0s);
  received_datagrams_.set_total(worker.received_datagram_count);
  keepalives_.set_total(worker.keepalive_count);
  uplink_frames_.set_total(worker.uplink_fragment_count);
  downlink_frames_.set_total(worker.downlink_fragment_count);
  record_reads_.set_total(worker.record_read_count);
  path_validations_.set_total(worker.path_validation_count);
  resumptions_.set_total(worker.resumption_count);
  route_alerts_.set_total(worker.route_list_count);
  resync_prompts_.set_total(worker.resync_prompt_count);
  for (std::size_t index = 0; index < kTrafficClassCount; ++index) {
    drops_by_queue_[index]->set_total(io.drop_counts[index]);
  }
  send_drops_.set_total(io.send_drop_count);
  for (std::size_t reason = 0; reason < drops_by_reason_.size(); ++reason) {
    const bool is_malformed = reason == static_cast<std::size_t>(DropReason::kMalformed);
    drops_by_reason_[reason]->set_total(worker.drop_counts[reason] +
                                        (is_malformed ? io.malformed_count : 0));
  }
}

}  // namespace sigedge::proxy
