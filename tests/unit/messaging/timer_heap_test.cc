#include "messaging/timer_heap.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace sigedge {
namespace {

TEST(TimerHeapTest, FirstItemHasLeastTimeAndThenLeastNumber) {
  struct Item {
    MonotonicTime timeout_at;
    std::uint64_t number = 0;
    std::size_t timer_index = kNoTimerIndex;
  };
  std::vector<Item> items(300);
  TimerHeap<Item> heap;
  std::set<std::pair<MonotonicTime, std::uint64_t>> expected;
  std::mt19937 random(1);
  for (int step = 0; step < 20'000; ++step) {
    const bool takes_first = !expected.empty() && step % 2 == 0;
    const std::size_t number = takes_first ? expected.begin()->second : random() % items.size();
    Item& item = items[number];
    expected.erase({item.timeout_at, number});
    if (random() % 5 == 0) {
      heap.remove_timer(item);
      item = {};
    } else {
      item = {MonotonicTime(1ms * (step / 10 + random() % 100)), number, item.timer_index};
      heap.update_timer(item);
      expected.emplace(item.timeout_at, number);
    }
    ASSERT_EQ(heap.get_size(), expected.size());
    ASSERT_EQ(heap.get_next_deadline(), expected.empty() ? kNoDeadline : expected.begin()->first);
    ASSERT_TRUE(expected.empty() || heap.get_first().number == expected.begin()->second);
  }
}

}  // namespace
}  // namespace sigedge
