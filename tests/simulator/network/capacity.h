#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace sigedge::simulator {

// The packet rate of a link or a thread, as a token bucket in simulated time. Unlimited by default.
class Capacity {
 public:
  // The arrivals of a few hundred phones vary far more than those of the 500,000 that they stand
  // for. This burst absorbs that variation, so that only an excess rate causes delay or loss.
  static constexpr int kBurstSize = 40;

  Capacity() = default;
  explicit Capacity(Duration service_time) : service_time_(service_time) {}

  // Returns how long the next packet must wait at `time`.
  [[nodiscard]] Duration get_wait_time(Duration time) const {
    return std::max(busy_until_ - kBurstSize * service_time_ - time, Duration::zero());
  }
  // It may overdraw the bucket.
  void add_packet(Duration time) {
    busy_until_ = std::max(busy_until_, time) + service_time_;
    ++packet_count_;
    if (get_wait_time(time) > 0s) saturated_at_ = time;
  }
  // Adds a packet unless it would have to wait.
  bool try_add_packet(Duration time) {
    if (get_wait_time(time) > 0s) {
      ++drop_count_;
      return false;
    }
    add_packet(time);
    return true;
  }

  [[nodiscard]] Duration get_service_time() const { return service_time_; }
  [[nodiscard]] std::size_t get_packet_count() const { return packet_count_; }
  std::size_t take_drop_count() { return std::exchange(drop_count_, 0); }
  // Returns when the bucket was last empty.
  [[nodiscard]] Duration get_saturation_time() const { return saturated_at_; }

 private:
  Duration service_time_{};
  Duration busy_until_{};
  Duration saturated_at_{};
  std::size_t packet_count_ = 0;
  std::size_t drop_count_ = 0;
};

}  // namespace sigedge::simulator
