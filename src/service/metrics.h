// Prometheus metrics without contention.
//
// Every add_...() call returns a new shard on its own cache line, and a scrape sums the shards that
// have the same name and labels. Each thread therefore adds its own shards at startup. Updates are
// thread-safe and take no lock.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"

namespace sigedge::service {

using MetricLabels = std::map<std::string, std::string>;

inline constexpr std::size_t kCacheLineSize = 64;

class alignas(kCacheLineSize) Counter {
 public:
  void increment(std::uint64_t amount = 1) { value_.fetch_add(amount, std::memory_order_relaxed); }
  // Publishes a total that a state machine counts in a plain integer.
  void set_total(std::uint64_t total) { value_.store(total, std::memory_order_relaxed); }
  [[nodiscard]] std::uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

class alignas(kCacheLineSize) Gauge {
 public:
  void set_value(auto value) {
    value_.store(static_cast<double>(value), std::memory_order_relaxed);
  }
  void add_value(double amount) { value_.fetch_add(amount, std::memory_order_relaxed); }
  [[nodiscard]] double get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<double> value_ = 0;
};

class alignas(kCacheLineSize) Histogram {
 public:
  explicit Histogram(std::vector<double> upper_bounds);

  void observe_value(double value);
  // Observes `duration` in seconds.
  void observe_duration(Duration duration);

 private:
  friend class MetricsRegistry;

  std::vector<double> upper_bounds_;
  std::vector<Counter> buckets_;  // Not cumulative. The last has no upper bound.
  Gauge sum_;
};

// Returns upper bounds from 100 microseconds to 10 seconds.
std::vector<double> get_latency_buckets();

// Thread-safe. The returned references are valid for the registry's lifetime. Only a counter's
// `name` ends in "_total"; units are seconds and bytes.
class MetricsRegistry {
 public:
  MetricsRegistry();
  ~MetricsRegistry();

  Counter& add_counter(std::string_view name, std::string_view help,
                       const MetricLabels& labels = {});
  // A counter of a fractional quantity, such as seconds.
  Gauge& add_fractional_counter(std::string_view name, std::string_view help,
                                const MetricLabels& labels = {});
  Gauge& add_gauge(std::string_view name, std::string_view help, const MetricLabels& labels = {});
  Histogram& add_histogram(std::string_view name, std::string_view help,
                           const MetricLabels& labels = {},
                           std::vector<double> upper_bounds = get_latency_buckets());

  // `hook` updates metrics before each scrape. In a Node it runs on the main loop.
  void add_scrape_hook(std::function<void()> hook);

  // Returns the Prometheus text format.
  [[nodiscard]] std::string render_text() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sigedge::service
