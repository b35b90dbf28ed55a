#include "load/generator/timer_wheel.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace sigedge::load {

TimerWheel::TimerWheel(std::size_t timer_count, MonotonicTime now)
    : origin_(now), expiry_ticks_(timer_count, kCancelled), slots_(kSlotCount) {}

void TimerWheel::set_deadline(std::uint32_t timer_index, MonotonicTime deadline) {
  if (deadline == kNoDeadline) {
    expiry_ticks_[timer_index] = kCancelled;
    return;
  }
  const std::uint32_t tick =
      (std::max(deadline, get_next_tick_time()) - origin_ + kTick - 1us) / kTick;
  if (std::exchange(expiry_ticks_[timer_index], tick) != tick) {
    changed_timers_.push_back(timer_index);
  }
}

std::vector<std::uint32_t> TimerWheel::advance_tick() {
  insert_changed_timers();
  const std::uint32_t tick = next_tick_++;
  std::vector<std::uint32_t>& slot = slots_[tick % kSlotCount];
  std::vector<std::uint32_t> timer_indexes = std::exchange(slot, {});
  for (const std::uint32_t timer_index : timer_indexes) prefetch_timer(timer_index);
  std::size_t expired_count = 0;
  for (const std::uint32_t timer_index : timer_indexes) {
    std::uint32_t& expiry_tick = expiry_ticks_[timer_index];
    if (expiry_tick == tick) {
      expiry_tick = kCancelled;
      timer_indexes[expired_count++] = timer_index;
    } else if (expiry_tick > tick && (expiry_tick - tick) % kSlotCount == 0) {
      slot.push_back(timer_index);
    }
  }
  timer_indexes.resize(expired_count);
  return timer_indexes;
}

void TimerWheel::insert_changed_timers() {
  std::erase_if(changed_timers_,
                [&](std::uint32_t index) { return expiry_ticks_[index] == kCancelled; });
  const auto get_slot = [&](std::uint32_t index) -> std::vector<std::uint32_t>& {
    return slots_[expiry_ticks_[index] % kSlotCount];
  };
  for (const std::uint32_t index : changed_timers_)
    prefetch_memory(&get_slot(index), sizeof(std::vector<std::uint32_t>));
  for (const std::uint32_t index : changed_timers_)
    prefetch_memory(std::to_address(get_slot(index).end()), 1);
  for (const std::uint32_t index : changed_timers_) get_slot(index).push_back(index);
  changed_timers_.clear();
}

}  // namespace sigedge::load
