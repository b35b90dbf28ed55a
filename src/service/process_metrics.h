#pragma once

#include "service/metrics.h"

namespace sigedge::service {

// Adds sigedge_build_info and Prometheus's standard CPU, memory and start time metrics.
void add_process_metrics(MetricsRegistry& metrics, MetricLabels build_info_labels);

}  // namespace sigedge::service
