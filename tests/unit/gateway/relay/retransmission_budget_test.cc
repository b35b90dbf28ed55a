#include "gateway/relay/retransmission_budget.h"

#include <gtest/gtest.h>

namespace sigedge::gateway {
namespace {

// Each token is for another identity.
int acquire_all_tokens(RetransmissionBudget& budget, MonotonicTime now, int timeout_count) {
  int token_count = 0;
  while (budget.try_acquire(now, static_cast<IdentityHash>(token_count), timeout_count))
    ++token_count;
  return token_count;
}

TEST(RetransmissionBudgetTest, RefillsWithAcknowledgementsAndTime) {
  RetransmissionBudget budget;
  acquire_all_tokens(budget, MonotonicTime(1h), 0);
  for (int count = 0; count < 1000; ++count) budget.count_acknowledgement();
  EXPECT_NEAR(acquire_all_tokens(budget, MonotonicTime(1h), 0), 700, 1);
  EXPECT_NEAR(acquire_all_tokens(budget, MonotonicTime(1h + 1s), 0), 500, 1);
}

TEST(RetransmissionBudgetTest, RepeatedTimeoutsLeaveTokensForEarlierRetransmissions) {
  RetransmissionBudget budget;
  EXPECT_GT(acquire_all_tokens(budget, MonotonicTime(1h), 2), 0);
  EXPECT_GT(acquire_all_tokens(budget, MonotonicTime(1h), 1), 8000);
  EXPECT_GT(acquire_all_tokens(budget, MonotonicTime(1h), 0), 16'000);
}

TEST(RetransmissionBudgetTest, HundredUnreachableIdentitiesLeaveTokensForOthers) {
  RetransmissionBudget budget;
  for (std::uint64_t index = 0; index < 100; ++index) {
    while (budget.try_acquire(MonotonicTime(1h), IdentityHash{1'000'000 + index}, 0)) {
    }
  }
  EXPECT_GT(acquire_all_tokens(budget, MonotonicTime(1h), 0), 8000);
}

}  // namespace
}  // namespace sigedge::gateway
