#pragma once

#include "gateway/relay/relay.h"
#include "service/metrics.h"
#include "sip_transport/message_metrics.h"

namespace sigedge::gateway {

// One worker's shards of the gateway's metrics.
struct WorkerMetrics {
  explicit WorkerMetrics(service::MetricsRegistry& registry);

  void publish_statistics(const RelayStatistics& statistics);

  sip_transport::MessageMetrics messages;
  service::Counter& revoked_message_count;
  service::Counter& absorbed_request_count;
  service::Counter& untracked_request_count;
  service::Counter& refused_request_count;
  service::Gauge& overloaded_worker_count;
  service::Gauge& demoted_node_count;
  service::Gauge& waiting_registration_count;
  service::Gauge& trunk_count;
  service::Gauge& pending_send_count;
  service::Counter& retransmission_count;
  service::Counter& second_copy_count;
  service::Counter& diverted_fragment_count;
  service::Counter& returned_fragment_count;
  service::Gauge& avoided_worker_count;
  service::Counter& detoured_message_count;
  service::Counter& duplicate_fragment_count;
  service::Counter& rejected_fragment_count;
  service::Counter& trunk_overflow_count;
};

}  // namespace sigedge::gateway
