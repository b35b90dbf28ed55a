// Blocking requests to a node's admin endpoint. Thread-safe.
#pragma once

#include <string>
#include <vector>

#include "base/socket_address.h"
#include "service/metrics.h"

namespace sigedge::service {

struct HttpResponse {
  int status = 0;
  std::string body;
};

// GET /ready returns status 200, or 503 with the reason and a newline as its body. With
// `node_name`, a request fails if another node has taken over `address`.
Result<HttpResponse> fetch_http(const SocketAddress& address, std::string_view path,
                                Duration timeout = 2s, std::string_view node_name = {});

struct MetricSample {
  std::string name;
  MetricLabels labels;
  double value = 0;
};

struct MetricSamples {
  std::vector<MetricSample> samples;

  // Returns the sum of the samples of `name` that have all of `labels`; 0 if there is none.
  [[nodiscard]] double sum_values(std::string_view name, const MetricLabels& labels = {}) const;
};

// Parses the Prometheus text format.
Result<MetricSamples> parse_metrics(std::string_view text);
Result<MetricSamples> fetch_metrics(const SocketAddress& address, Duration timeout = 2s,
                                    std::string_view node_name = {});

}  // namespace sigedge::service
