#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "protocol/routing/route_capacity.h"

namespace sigedge::proxy {

// What a proxy has counted since the previous sample.
struct LoadSample {
  std::uint64_t packet_count = 0;          // Received and sent, because a link may limit their sum.
  std::uint64_t opening_packet_count = 0;  // The part that handshakes and new routes caused.
  // Of the TCP segments on its trunks, in both directions.
  std::uint64_t segment_count = 0;
  std::uint64_t lost_segment_count = 0;
  bool is_worker_overloaded = false;
  // The least queueing delay of any trunk that has received a segment.
  std::optional<Duration> trunk_delay;
  std::optional<Duration> keepalive_delay;  // The least of any worker's KeepaliveDelayMeter.
};

// Derives a proxy's RouteCapacity. Its capacity is the packet rate at which its trunks lose
// or delay segments, keepalives queue, or a worker falls behind, and is unknown before that.
// Admission fills the capacity that open routes leave, and the share changes only if they alone
// need too much or little of it (journal/1001-admission-and-shares.md). It performs no I/O and
// reads no clock.
class CapacityController {
 public:
  static constexpr Duration kSampleInterval = 1s;
  // Beyond its first keepalive: a read, a challenge, its answer and a reply.
  static constexpr int kPacketsPerRoute = 4;

  CapacityController(std::uint16_t weight, Duration keepalive_interval)
      : weight_(weight), keepalive_interval_(keepalive_interval) {}

  // `sample` covers the last `elapsed`.
  void add_sample(Duration elapsed, const LoadSample& sample);

  [[nodiscard]] RouteCapacity get_capacity() const;
  [[nodiscard]] double get_handshake_probability() const;
  // Returns 0 while it is unknown.
  [[nodiscard]] double get_max_packet_rate() const { return max_rate_; }
  [[nodiscard]] Duration get_keepalive_delay() const { return keepalive_delay_; }

 private:
  void update_estimate(double step_s, bool is_saturated);
  void update_share(double interval_count, double utilization, double steady_utilization,
                    bool is_evicting);

  const std::uint16_t weight_;
  const Duration keepalive_interval_;

  // In packets per second. The first two are smoothed.
  double rate_ = 0;
  double steady_rate_ = 0;  // Without opening packets.
  double max_rate_ = 0;
  double saturated_rate_ = 0;    // The value of `max_rate_` at the latest saturation.
  double saturated_time_s_ = 0;  // Since the capacity was last unknown.
  bool was_sample_saturated_ = false;
  bool has_long_queue_ = false;  // At the latest saturation.
  Duration keepalive_delay_{};

  double share_ = 1;
  double max_share_ = 1;
  double followed_share_ = 1;  // That which phones have learned so far, on average.
  // Second routes are admitted from 0 to 1, handshakes from 1 to 2, and third routes from 2.
  // Open third routes are given up below 1, and second ones below 0.
  double level_ = 3;
};

}  // namespace sigedge::proxy
