#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "base/time.h"

namespace sigedge {

inline constexpr std::size_t kNoTimerIndex = SIZE_MAX;

// Orders items by their `timeout_at`, and then their `number`. An item must stay at its address,
// and have a `timer_index`, which starts as kNoTimerIndex. An empty heap holds no memory.
template <typename Item>
class TimerHeap {
 public:
  // Adds `item`, or moves it after a change of its `timeout_at`.
  void update_timer(Item& item) {
    if (item.timer_index == kNoTimerIndex) {
      entries_.emplace_back();
      item.timer_index = entries_.size() - 1;
    }
    insert_entry(item.timer_index, {item.timeout_at, item.number, &item});
  }

  void remove_timer(const Item& item) {
    if (item.timer_index == kNoTimerIndex) return;
    const Entry last = entries_.back();
    entries_.pop_back();
    if (last.item != &item) insert_entry(item.timer_index, last);
    if (entries_.empty()) entries_ = std::vector<Entry>();
  }

  [[nodiscard]] Item& get_first() const { return *entries_.front().item; }
  [[nodiscard]] MonotonicTime get_next_deadline() const {
    return entries_.empty() ? kNoDeadline : entries_.front().time;
  }
  [[nodiscard]] std::size_t get_size() const { return entries_.size(); }

 private:
  // Each moved entry costs a cache miss in its item, so the heap is shallow.
  static constexpr std::size_t kArity = 8;

  struct Entry {
    bool operator<(const Entry& other) const {
      return std::tie(time, number) < std::tie(other.time, other.number);
    }

    MonotonicTime time;
    std::uint64_t number = 0;
    Item* item = nullptr;
  };

  // The entry at `index` is free.
  void insert_entry(std::size_t index, const Entry& entry) {
    for (; index != 0 && entry < entries_[(index - 1) / kArity]; index = (index - 1) / kArity) {
      set_entry(index, entries_[(index - 1) / kArity]);
    }
    while (kArity * index + 1 < entries_.size()) {
      const auto children = entries_.begin() + kArity * index + 1;
      const auto child = std::min_element(
          children, children + std::min<std::ptrdiff_t>(kArity, entries_.end() - children));
      if (entry < *child) break;
      set_entry(index, *child);
      index = child - entries_.begin();
    }
    set_entry(index, entry);
  }

  void set_entry(std::size_t index, const Entry& entry) {
    entries_[index] = entry;
    entry.item->timer_index = index;
  }

  std::vector<Entry> entries_;
};

}  // namespace sigedge
