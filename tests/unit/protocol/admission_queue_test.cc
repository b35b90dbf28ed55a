#include "protocol/admission_queue.h"

#include <gmock/gmock.h>

namespace sigedge {
namespace {

using enum MessagePriority;
using testing::ElementsAre;

class AdmissionQueueTest : public testing::Test {
 protected:
  // The value is also the key.
  bool try_push(std::uint64_t value, std::optional<MessagePriority> priority,
                std::uint64_t identity = 0, std::size_t size = 1) {
    return queue_.try_push(now_, {value, IdentityHash{identity}, priority, size}, value);
  }

  std::vector<std::uint64_t> pop_values(bool admits_new_work) {
    std::vector<std::uint64_t> values;
    while (const auto value = queue_.pop_next(admits_new_work)) values.push_back(*value);
    return values;
  }

  MonotonicTime now_{1h};
  AdmissionQueue<std::uint64_t> queue_{{.capacity = 100'000, .max_share = 10'000}};
};

TEST_F(AdmissionQueueTest, ServesByPriorityAndThenByAge) {
  ASSERT_TRUE(try_push(1, kNewCall) && try_push(2, kNewRequest) && try_push(3, std::nullopt) &&
              try_push(4, kNormal) && try_push(5, kNormal));
  EXPECT_THAT(pop_values(false), ElementsAre(4, 5, 3));
  EXPECT_THAT(pop_values(true), ElementsAre(2, 1));
  EXPECT_TRUE(queue_.is_empty());
}

TEST_F(AdmissionQueueTest, ExpiresOnlyEntriesOlderThanTimeout) {
  ASSERT_TRUE(try_push(1, kNewCall));
  now_ += 40ms;
  ASSERT_TRUE(try_push(2, kNormal));
  now_ += 40ms;
  EXPECT_EQ(queue_.get_delay(now_), 80ms);
  EXPECT_EQ(queue_.pop_expired(now_, 50ms), 1);
  EXPECT_EQ(queue_.pop_expired(now_, 50ms), std::nullopt);
}

TEST_F(AdmissionQueueTest, HeavyUserCannotStarveNewCallsWithHighestPriority) {
  for (std::uint64_t value = 1; value <= 5000; ++value) ASSERT_TRUE(try_push(value, kNormal));
  ASSERT_TRUE(try_push(0, kNewCall, /*identity=*/1));
  EXPECT_EQ(pop_values(false).size(), 2000);
  EXPECT_EQ(queue_.pop_next(), 0);
}

TEST_F(AdmissionQueueTest, NewRequestsOfHeavyUserDoNotDelayItsCalls) {
  for (std::uint64_t value = 1; value <= 5000; ++value) ASSERT_TRUE(try_push(value, kNewCall));
  ASSERT_TRUE(try_push(0, kNormal));
  EXPECT_THAT(pop_values(false), ElementsAre(0));
}

TEST_F(AdmissionQueueTest, ReleasesKeyAndShareOfPoppedEntry) {
  ASSERT_TRUE(try_push(1, kNewCall, 0, /*size=*/10'000));
  EXPECT_FALSE(try_push(2, kNewCall));
  EXPECT_EQ(*queue_.find_value(1), 1);
  EXPECT_EQ(queue_.pop_next(), 1);
  EXPECT_EQ(queue_.find_value(1), nullptr);
  EXPECT_TRUE(try_push(2, kNewCall));
}

}  // namespace
}  // namespace sigedge
