#pragma once

#include <cstdint>
#include <vector>

#include "base/prefetch.h"
#include "base/time.h"

namespace sigedge::load {

// One timer for each of many objects, with millisecond resolution and constant cost per operation.
// A timer never expires early. Not thread-safe.
class TimerWheel {
 public:
  TimerWheel(std::size_t timer_count, MonotonicTime now);

  // Replaces the timer's deadline. kNoDeadline cancels the timer.
  void set_deadline(std::uint32_t timer_index, MonotonicTime deadline);
  void prefetch_timer(std::uint32_t timer_index) const {
    prefetch_memory(&expiry_ticks_[timer_index], 1);
  }

  [[nodiscard]] MonotonicTime get_next_tick_time() const { return origin_ + next_tick_ * kTick; }
  // Returns the timers that expire at get_next_tick_time(), and moves on to the following tick.
  std::vector<std::uint32_t> advance_tick();

 private:
  static constexpr Duration kTick = 1ms;
  static constexpr std::uint32_t kSlotCount = 1 << 16;
  static constexpr std::uint32_t kCancelled = 0;

  void insert_changed_timers();

  MonotonicTime origin_;
  std::uint32_t next_tick_ = 1;
  std::vector<std::uint32_t> expiry_ticks_;
  // A replaced deadline leaves a stale entry, which is discarded when its slot is visited.
  std::vector<std::vector<std::uint32_t>> slots_;
  // Inserted together before the next tick, so that the cache misses on their slots overlap.
  std::vector<std::uint32_t> changed_timers_;
};

}  // namespace sigedge::load
