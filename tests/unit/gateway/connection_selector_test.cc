#include "gateway/connection_selector.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

namespace sigedge::gateway {
namespace {

TEST(ConnectionSelectorTest, SpreadsABusyIdentityWhoseRequestsAreAnswered) {
  ConnectionSelector selector(8);
  const IdentityHash identity{1};
  MonotonicTime now{1h};
  for (std::size_t call_number = 0; call_number < 1000; ++call_number, now += 2ms) {
    ASSERT_EQ(selector.select_connection(now, identity, call_number, 500, true), call_number % 8);
    if (call_number >= 10) selector.record_response(now, identity, 20ms);
    selector.select_connection(now, identity, call_number, 500, /*awaits_response=*/false);
  }
}

TEST(ConnectionSelectorTest, BoundsTheDelayThatALastingFloodCausesOnCommonConnections) {
  ConnectionSelector selector(8);
  const IdentityHash identity{1};
  std::deque<MonotonicTime> request_times;
  // The identity sends 4,000 requests a second, and the core answers 1,000.
  for (MonotonicTime now{1h}; now < MonotonicTime(1h + 60s); now += 1ms) {
    for (int count = 0; count < 4; ++count) {
      if (selector.is_common(selector.select_connection(now, identity, 0, 500, true))) {
        request_times.push_back(now);
      }
    }
    ASSERT_LT(request_times.size(), 130);
    if (request_times.empty()) continue;
    selector.record_response(now, identity, now - request_times.front());
    request_times.pop_front();
  }
}

TEST(ConnectionSelectorTest, MovesOnlyAnIdentitysUnansweredBacklogToOneOverflowConnection) {
  ConnectionSelector selector(8);
  const MonotonicTime now{1h};
  std::multiset<std::size_t> overflow_indexes;
  for (std::size_t call_number = 0; call_number < 1000; ++call_number) {
    const std::size_t index =
        selector.select_connection(now, IdentityHash{1}, call_number, 500, true);
    ASSERT_LT(index, selector.get_connection_count());
    if (!selector.is_common(index)) overflow_indexes.insert(index);
  }
  ASSERT_FALSE(overflow_indexes.empty());
  EXPECT_EQ(overflow_indexes.count(*overflow_indexes.begin()), 976);
  EXPECT_TRUE(selector.is_common(selector.select_connection(now, IdentityHash{2}, 0, 500, true)));
}

}  // namespace
}  // namespace sigedge::gateway
