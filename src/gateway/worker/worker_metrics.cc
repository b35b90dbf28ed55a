#include "gateway/worker/worker_metrics.h"

namespace sigedge::gateway {
namespace {

service::Counter& add_drop_counter(service::MetricsRegistry& registry, const char* reason) {
  return registry.add_counter("sigedge_gateway_frames_dropped_total",
                              "Trunk frames that the gateway discarded.", {{"reason", reason}});
}

}  // namespace

WorkerMetrics::WorkerMetrics(service::MetricsRegistry& registry)
    : messages(registry),
      revoked_message_count(registry.add_counter(
          "sigedge_gateway_revoked_messages_total",
          "Discarded messages of revoked phones, which a proxy should not have relayed.")),
      absorbed_request_count(
          registry.add_counter("sigedge_gateway_absorbed_requests_total",
                               "Repeated requests that were not sent to the core again.")),
      untracked_request_count(registry.add_counter(
          "sigedge_gateway_untracked_requests_total",
          "Requests that were forwarded without transaction state, for lack of memory.")),
      refused_request_count(
          registry.add_counter("sigedge_gateway_refused_requests_total",
                               "Requests of the core that an overloaded worker refused.")),
      overloaded_worker_count(registry.add_gauge("sigedge_gateway_overloaded_workers",
                                                 "Workers that cannot keep up with their input.")),
      demoted_node_count(registry.add_gauge(
          "sigedge_gateway_slow_core_nodes",
          "Core nodes that get no new requests, because they are or were slow.")),
      waiting_registration_count(
          registry.add_gauge("sigedge_gateway_waiting_registrations",
                             "REGISTERs that wait until their core node has answered others.")),
      trunk_count(registry.add_gauge("sigedge_gateway_trunks", "Live trunks from proxy workers.")),
      pending_send_count(registry.add_gauge("sigedge_gateway_pending_messages",
                                            "Messages that await a phone's acknowledgement.")),
      retransmission_count(registry.add_counter("sigedge_gateway_retransmissions_total",
                                                "Retransmissions toward phones.")),
      second_copy_count(
          registry.add_counter("sigedge_gateway_second_copies_total",
                               "Messages that were also sent on a phone's second route.")),
      diverted_fragment_count(
          registry.add_counter("sigedge_gateway_diverted_fragments_total",
                               "Fragments whose other copy may have gone to another gateway.")),
      returned_fragment_count(
          registry.add_counter("sigedge_gateway_returned_fragments_total",
                               "Fragments returned to their proxy after a delay in the trunk.")),
      avoided_worker_count(registry.add_gauge("sigedge_gateway_avoided_workers",
                                              "Workers that most proxies avoid for their delay.")),
      detoured_message_count(
          registry.add_counter("sigedge_gateway_detoured_messages_total",
                               "Messages passed on to a gateway that reaches their core node.")),
      duplicate_fragment_count(add_drop_counter(registry, "duplicate")),
      rejected_fragment_count(add_drop_counter(registry, "rejected")),
      trunk_overflow_count(add_drop_counter(registry, "trunk_overflow")) {}

void WorkerMetrics::publish_statistics(const RelayStatistics& statistics) {
  trunk_count.set_value(statistics.trunk_count);
  pending_send_count.set_value(statistics.pending_send_count);
  retransmission_count.set_total(statistics.retransmission_count);
  second_copy_count.set_total(statistics.second_copy_count);
  diverted_fragment_count.set_total(statistics.diverted_fragment_count);
  returned_fragment_count.set_total(statistics.returned_fragment_count);
  avoided_worker_count.set_value(statistics.is_avoided);
  detoured_message_count.set_total(statistics.detoured_message_count);
  duplicate_fragment_count.set_total(statistics.duplicate_fragment_count);
  rejected_fragment_count.set_total(statistics.rejected_fragment_count);
  trunk_overflow_count.set_total(statistics.trunk_overflow_count);
}

}  // namespace sigedge::gateway
