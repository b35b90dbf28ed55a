#include "base/fair_pool.h"

#include <gmock/gmock.h>

#include <string>

#include "base/fair_queue.h"

namespace sigedge {
namespace {

constexpr IdentityHash kHeavyUser{1'000'001};
constexpr IdentityHash kLightUser{1'000'002};

std::size_t acquire_whole_share(FairPool& pool, IdentityHash identity) {
  while (pool.try_acquire(identity)) {
  }
  return pool.get_usage(identity);
}

TEST(FairPoolTest, HalvesShareForEachEighthThatOthersHold) {
  FairPool pool({.capacity = 8192});
  std::vector<std::size_t> shares(8);
  for (std::size_t index = 0; index < shares.size(); ++index) {
    shares[index] = acquire_whole_share(pool, IdentityHash{index});
  }
  EXPECT_THAT(shares, testing::ElementsAre(1024, 512, 512, 256, 256, 256, 256, 128));
}

TEST(FairPoolTest, IsFullOnlyAfter255Identities) {
  FairPool pool({.capacity = 8192});
  std::uint64_t identity_count = 0;
  while (acquire_whole_share(pool, IdentityHash{identity_count}) != 0) ++identity_count;
  EXPECT_EQ(identity_count, 255);
  EXPECT_EQ(pool.get_total_usage(), 8192);
}

TEST(FairPoolTest, AdmitsFirstAmountAboveShareUpToCapacity) {
  FairPool pool({.capacity = 100, .max_share = 10});
  EXPECT_FALSE(pool.try_acquire(kHeavyUser, 101));
  EXPECT_TRUE(pool.try_acquire(kHeavyUser, 60));
  EXPECT_FALSE(pool.try_acquire(kHeavyUser, 1));
  EXPECT_FALSE(pool.try_acquire(kLightUser, 41));
  pool.release(kHeavyUser, 60);
  EXPECT_TRUE(pool.try_acquire(kLightUser, 41));
}

TEST(FairRateLimiterTest, LimitsTotalRateAndLeavesTokensForLightUser) {
  FairRateLimiter limiter({.rate_per_s = 100, .burst = 80}, 10);
  int admitted_count = 0;
  MonotonicTime now(1h);
  for (; now <= MonotonicTime(1h + 1s); now += 100us) {
    admitted_count += limiter.try_acquire(now, kHeavyUser) ? 1 : 0;
  }
  EXPECT_EQ(admitted_count, 110);
  EXPECT_TRUE(limiter.try_acquire(now, kLightUser));
}

TEST(FairQueueTest, ServesLightUserBeforeBacklogAndKeepsOrderPerIdentity) {
  FairQueue<char> queue({.capacity = 4000, .max_share = 500});
  for (const char value : std::string("abcde")) {
    EXPECT_TRUE(queue.try_push(kHeavyUser, 100, char{value}));
  }
  EXPECT_FALSE(queue.try_push(kHeavyUser, 100, 'f'));
  std::string order(1, queue.pop_front());
  EXPECT_TRUE(queue.try_push(kLightUser, 100, 'X'));
  EXPECT_TRUE(queue.try_push(kLightUser, 100, 'Y'));
  while (!queue.is_empty()) order += queue.pop_front();
  EXPECT_EQ(order, "abXcYde");
}

TEST(FairQueueTest, ServesBacklogWhileAnotherIdentityRefillsOneEntryAtATime) {
  FairQueue<char> queue({.capacity = 80'000});
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(queue.try_push(kHeavyUser, 100, 'h'));
  ASSERT_TRUE(queue.try_push(kLightUser, 100, 'l'));
  int backlog_pop_count = 0;
  for (int count = 0; count < 90; ++count) {
    if (queue.pop_front() == 'h') {
      ++backlog_pop_count;
    } else {
      ASSERT_TRUE(queue.try_push(kLightUser, 100, 'l'));
    }
  }
  EXPECT_GE(backlog_pop_count, 30);
}

}  // namespace
}  // namespace sigedge
