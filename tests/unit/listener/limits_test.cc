#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "listener/admission.h"
#include "listener/drain.h"
#include "listener/input_limiter.h"

namespace sigedge::listener {
namespace {

using testing::ElementsAre;

constexpr MonotonicTime kStart{100s};
constexpr IdentityHash kFloodingSource{1};
constexpr IdentityHash kOtherSource{2};
constexpr AdmissionOptions kOptions{{.capacity = 100, .max_share = 4}};

TEST(AdmissionTest, SourceAtItsLimitReplacesOnlyItsOwnOldConnection) {
  Admission admission(kOptions);
  EXPECT_TRUE(admission.admit_connection(kStart, 1, kOtherSource).is_admitted);
  for (ConnectionId connection = 2; connection <= 5; ++connection) {
    EXPECT_TRUE(admission.admit_connection(kStart, connection, kFloodingSource).is_admitted);
  }
  EXPECT_FALSE(admission.admit_connection(kStart + 1s, 6, kFloodingSource).is_admitted);
  EXPECT_TRUE(admission.admit_connection(kStart + 1s, 7, kOtherSource).is_admitted);

  const Admission::Verdict verdict = admission.admit_connection(kStart + 3s, 8, kFloodingSource);
  EXPECT_TRUE(verdict.is_admitted);
  EXPECT_EQ(verdict.evicted_connection, 2);
  admission.release_connection(2, kFloodingSource);
  EXPECT_EQ(admission.get_connection_count(), 6);
}

TEST(AdmissionTest, LaterStepsComeFirstAndSourcesAlternate) {
  Admission admission(kOptions);
  for (ConnectionId connection = 1; connection <= 4; ++connection) {
    ASSERT_TRUE(admission.queue_step(kStart, connection, kFloodingSource, true));
  }
  ASSERT_TRUE(admission.queue_step(kStart, 5, kOtherSource, true));
  ASSERT_TRUE(admission.queue_step(kStart, 6, kFloodingSource, false));

  EXPECT_EQ(admission.take_step(kStart)->connection, 6);
  const std::vector next_connections{admission.take_step(kStart)->connection,
                                     admission.take_step(kStart)->connection};
  EXPECT_THAT(next_connections, testing::UnorderedElementsAre(1, 5));
  EXPECT_FALSE(admission.take_step(kStart + Admission::kMaxQueueDelay)->is_overdue);
  EXPECT_TRUE(admission.take_step(kStart + Admission::kMaxQueueDelay + 1ms)->is_overdue);
}

TEST(DrainTest, SpreadsClosesAndPostponesBusyConnectionUntilItsEnd) {
  Drain drain(kStart, 200ms, {1, 2, 3, 4});
  const auto close_due = [&](Duration elapsed) {
    std::vector<ConnectionId> closed;
    drain.close_due_connections(kStart + elapsed, [&](ConnectionId connection, bool is_forced) {
      if (connection == 2 && !is_forced) return false;
      closed.push_back(connection);
      return true;
    });
    return closed;
  };
  EXPECT_THAT(close_due(0ms), ElementsAre(1));
  EXPECT_THAT(close_due(39ms), ElementsAre());
  EXPECT_THAT(close_due(80ms), ElementsAre(3, 4));
  EXPECT_THAT(close_due(199ms), ElementsAre());
  EXPECT_THAT(close_due(200ms), ElementsAre(2));
}

TEST(InputLimiterTest, DelaysOnlyTheIdentityAboveItsRate) {
  InputLimiter limiter({.capacity = 100, .max_share = 2}, 100);
  EXPECT_LE(limiter.charge_input(kStart, kFloodingSource, 100), kStart);
  EXPECT_EQ(limiter.charge_input(kStart, kFloodingSource, 50), kStart + 500ms);
  EXPECT_LE(limiter.charge_input(kStart, kOtherSource, 1), kStart);
  limiter.remove_full_buckets(kStart + 1s);
  EXPECT_EQ(limiter.charge_input(kStart + 1s, kFloodingSource, 100), kStart + 1500ms);
}

}  // namespace
}  // namespace sigedge::listener
