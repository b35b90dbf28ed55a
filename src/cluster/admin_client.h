// Reads a node's admin endpoint. The functions block, and are thread-safe.
#pragma once

#include <map>
#include <string>

#include "cluster/plan.h"

namespace sigedge::cluster {

struct MetricSamples {
  // Keyed by name and labels as exposed: sigedge_handshakes_total{result="refused"}.
  std::map<std::string, double, std::less<>> values;

  // Sums the series of metric `name` that have `label`, such as result="refused", if it is given.
  [[nodiscard]] double sum_series(std::string_view name, std::string_view label = {}) const;
};

// The error says why `node` is unreachable or not ready.
Result<> check_readiness(const Node& node, Duration timeout = 2s);
Result<MetricSamples> fetch_metrics(const Node& node, Duration timeout = 2s);

}  // namespace sigedge::cluster
