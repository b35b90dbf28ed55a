#pragma once

#include <cstdint>

#include "base/time.h"

namespace sigedge::client {

// A flow's keepalive interval. It falls below the cluster's while a NAT expires idle mappings
// sooner, and rises again step by step (journal/0162-adaptive-keepalive.md).
class AdaptiveInterval {
 public:
  explicit AdaptiveInterval(Duration max_interval);

  // Continues with what the previous flow has learned.
  void inherit_state(const AdaptiveInterval& previous);
  // Until the cluster has set this floor, the interval does not fall.
  void set_min_interval(Duration min_interval);

  // The phone's public address changed after `idle_time` without a datagram or a timeout.
  void handle_address_change(Duration idle_time);
  void handle_periodic_round();

  [[nodiscard]] Duration get_interval() const { return interval_; }
  [[nodiscard]] Duration get_max_interval() const { return max_interval_; }

 private:
  using Milliseconds = std::chrono::duration<std::uint32_t, std::milli>;

  void set_interval(Duration interval);

  Milliseconds max_interval_;
  Milliseconds min_interval_ = max_interval_;
  Milliseconds interval_ = max_interval_;
  std::uint16_t round_count_ = 0;  // Since the latest expiry or change of `interval_`.
  std::uint8_t failed_increase_count_ = 0;
  enum class LatestEvent : std::uint8_t { kNone, kExpiry, kIncrease };
  LatestEvent latest_event_ = LatestEvent::kNone;
};

}  // namespace sigedge::client
