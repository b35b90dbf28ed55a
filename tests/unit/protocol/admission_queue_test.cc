#include "protocol/admission_queue.h"

#include <gtest/gtest.h>

#include <map>

namespace sigedge {
namespace {

// The server takes 20 entries per millisecond.
class AdmissionQueueTest : public testing::Test {
 protected:
  struct Request {
    MonotonicTime pushed_at;
    bool is_heavy_user;
  };
  struct Totals {
    int served_count = 0;
    int expired_count = 0;
    Duration max_delay{};
  };

  void push_requests(int count, bool is_heavy_user = false) {
    for (; count > 0; --count) {
      ++last_key_;
      ASSERT_TRUE(queue_.try_push(now_, IdentityHash{is_heavy_user ? 0 : last_key_}, last_key_, 1,
                                  {now_, is_heavy_user}));
    }
  }

  // Returns the totals by Request::is_heavy_user.
  std::map<bool, Totals> offer_load(Duration duration, int count_per_ms,
                                    int heavy_user_count_per_ms = 0) {
    std::map<bool, Totals> totals;
    const auto record_delay = [&](const Request& request) -> Totals& {
      Totals& entry = totals[request.is_heavy_user];
      entry.max_delay = std::max(entry.max_delay, now_ - request.pushed_at);
      return entry;
    };
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 1ms) {
      push_requests(heavy_user_count_per_ms, /*is_heavy_user=*/true);
      push_requests(count_per_ms);
      while (const auto request = queue_.pop_expired(now_)) ++record_delay(*request).expired_count;
      for (int count = 0; count < 20 && !queue_.is_empty(); ++count) {
        ++record_delay(queue_.pop_next()).served_count;
      }
    }
    return totals;
  }

  MonotonicTime now_{1h};
  std::uint64_t last_key_ = 0;
  AdmissionQueue<Request> queue_{{.capacity = 10'000'000}};
};

TEST_F(AdmissionQueueTest, ServesWholeBurstWithinTakeoverBound) {
  push_requests(20 * 4700);
  EXPECT_EQ(offer_load(5s, 0)[false].served_count, 20 * 4700);
}

TEST_F(AdmissionQueueTest, ExpiresRemainderOfLargerBurstWithinTakeoverBound) {
  push_requests(20 * 6000);
  EXPECT_LT(offer_load(7s, 0)[false].max_delay, timing::kMaxTakeoverDelay);
}

TEST_F(AdmissionQueueTest, RefusesLastingExcessPromptlyAndRecovers) {
  offer_load(10s, 40);
  const Totals overload = offer_load(1s, 40)[false];
  EXPECT_EQ(overload.served_count, 20'000);
  EXPECT_LT(overload.max_delay, 60ms);

  offer_load(500ms, 17);
  push_requests(20 * 400);
  EXPECT_EQ(offer_load(3s, 17)[false].expired_count, 0);
  now_ += 10s;
  push_requests(20 * 4700);
  EXPECT_EQ(offer_load(5s, 0)[false].expired_count, 0);
}

TEST_F(AdmissionQueueTest, ExpiresOnlyExcessOfHeavyUser) {
  offer_load(10s, 15, 10);
  auto totals = offer_load(1s, 15, 10);
  EXPECT_EQ(totals[false].expired_count, 0);
  EXPECT_LT(totals[false].max_delay, 5ms);
  EXPECT_NEAR(totals[true].served_count, 5000, 50);
  EXPECT_LT(totals[true].max_delay, 60ms);
}

TEST_F(AdmissionQueueTest, ReleasesKeyAndShareOfPoppedEntry) {
  AdmissionQueue<int> queue({.capacity = 100, .max_share = 10});
  ASSERT_TRUE(queue.try_push(now_, {}, 1, 10, 7));
  EXPECT_FALSE(queue.try_push(now_, {}, 2, 10, 8));
  EXPECT_EQ(*queue.find_value(1), 7);
  EXPECT_EQ(queue.pop_next(), 7);
  EXPECT_EQ(queue.find_value(1), nullptr);
  EXPECT_TRUE(queue.try_push(now_, {}, 2, 10, 8));
}

}  // namespace
}  // namespace sigedge
