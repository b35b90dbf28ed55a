#include "service/metrics.h"

#include <prometheus/check_names.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <cmath>
#include <list>
#include <mutex>

#include "base/check.h"

namespace sigedge::service {

using prometheus::MetricType;

Histogram::Histogram(std::vector<double> upper_bounds)
    : upper_bounds_(std::move(upper_bounds)), buckets_(upper_bounds_.size() + 1) {
  SIGEDGE_CHECK(std::is_sorted(upper_bounds_.begin(), upper_bounds_.end()));
}

void Histogram::observe_value(double value) {
  const auto bound = std::lower_bound(upper_bounds_.begin(), upper_bounds_.end(), value);
  buckets_[bound - upper_bounds_.begin()].increment();
  sum_.add_value(value);
}

void Histogram::observe_duration(Duration duration) {
  observe_value(std::chrono::duration<double>(duration).count());
}

std::vector<double> get_latency_buckets() {
  return {0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025,
          0.05,   0.1,     0.25,   0.5,   1,      2.5,   5,    10};
}

struct MetricsRegistry::State {
  // The shards of one name and label set.
  struct Series {
    std::list<Counter> counters;
    std::list<Gauge> gauges;
    std::list<Histogram> histograms;
  };

  struct Family {
    MetricType type;
    std::string help;
    std::map<MetricLabels, Series> series;
  };

  Series& get_series(MetricType type, std::string_view name, std::string_view help,
                     const MetricLabels& labels) {
    SIGEDGE_CHECK(prometheus::CheckMetricName(std::string(name)));
    Family& family =
        families.try_emplace(std::string(name), Family{type, std::string(help)}).first->second;
    SIGEDGE_CHECK(family.type == type);
    return family.series[labels];
  }

  static void add_histogram_shard(const Histogram& shard,
                                  prometheus::ClientMetric::Histogram& total) {
    total.bucket.resize(shard.buckets_.size());
    std::uint64_t cumulative_count = 0;
    for (std::size_t index = 0; index < shard.buckets_.size(); ++index) {
      cumulative_count += shard.buckets_[index].get_value();
      total.bucket[index].cumulative_count += cumulative_count;
      total.bucket[index].upper_bound =
          index < shard.upper_bounds_.size() ? shard.upper_bounds_[index] : INFINITY;
    }
    total.sample_count += cumulative_count;
    total.sample_sum += shard.sum_.get_value();
  }

  // The serializer reads only the field for the family's type.
  static prometheus::ClientMetric sum_shards(const MetricLabels& labels, const Series& series) {
    prometheus::ClientMetric metric;
    for (const auto& [name, value] : labels) metric.label.push_back({name, value});
    double total = 0;
    for (const Counter& shard : series.counters) total += static_cast<double>(shard.get_value());
    for (const Gauge& shard : series.gauges) total += shard.get_value();
    metric.counter.value = metric.gauge.value = total;
    for (const Histogram& shard : series.histograms) add_histogram_shard(shard, metric.histogram);
    return metric;
  }

  std::mutex mutex;  // Guards the containers, not the shards' values.
  std::map<std::string, Family> families;
  std::vector<std::function<void()>> scrape_hooks;
};

MetricsRegistry::MetricsRegistry() : state_(std::make_unique<State>()) {}

MetricsRegistry::~MetricsRegistry() = default;

Counter& MetricsRegistry::add_counter(std::string_view name, std::string_view help,
                                      const MetricLabels& labels) {
  const std::lock_guard lock(state_->mutex);
  return state_->get_series(MetricType::Counter, name, help, labels).counters.emplace_back();
}

Gauge& MetricsRegistry::add_fractional_counter(std::string_view name, std::string_view help,
                                               const MetricLabels& labels) {
  const std::lock_guard lock(state_->mutex);
  return state_->get_series(MetricType::Counter, name, help, labels).gauges.emplace_back();
}

Gauge& MetricsRegistry::add_gauge(std::string_view name, std::string_view help,
                                  const MetricLabels& labels) {
  const std::lock_guard lock(state_->mutex);
  return state_->get_series(MetricType::Gauge, name, help, labels).gauges.emplace_back();
}

Histogram& MetricsRegistry::add_histogram(std::string_view name, std::string_view help,
                                          const MetricLabels& labels,
                                          std::vector<double> upper_bounds) {
  const std::lock_guard lock(state_->mutex);
  auto& shards = state_->get_series(MetricType::Histogram, name, help, labels).histograms;
  SIGEDGE_CHECK(shards.empty() || shards.front().upper_bounds_ == upper_bounds);
  return shards.emplace_back(std::move(upper_bounds));
}

void MetricsRegistry::add_scrape_hook(std::function<void()> hook) {
  const std::lock_guard lock(state_->mutex);
  state_->scrape_hooks.push_back(std::move(hook));
}

std::string MetricsRegistry::render_text() const {
  std::unique_lock lock(state_->mutex);
  const auto scrape_hooks = state_->scrape_hooks;
  lock.unlock();  // A hook may add metrics.
  for (const auto& hook : scrape_hooks) hook();

  lock.lock();
  std::vector<prometheus::MetricFamily> families;
  for (const auto& [name, family] : state_->families) {
    families.push_back({name, family.help, family.type});
    for (const auto& [labels, series] : family.series) {
      families.back().metric.push_back(State::sum_shards(labels, series));
    }
  }
  lock.unlock();
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace sigedge::service
