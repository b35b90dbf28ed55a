#include "proxy/overload/link_admission.h"

#include <gtest/gtest.h>

#include "proxy/overload/sender_admission.h"

namespace sigedge::proxy {
namespace {

struct LinkState {
  int fragments_per_tick = 100;  // Beside 100 keepalives.
  Duration round_trip = 600ms;
  Duration keepalive_delay = 300ms;
};

class LinkAdmissionTest : public testing::Test {
 protected:
  // Returns the fraction at the end.
  double run_ticks(Duration duration, const LinkState& state) {
    LinkAdmission& link = admission_.get_link();
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 50ms) {
      for (int count = 0; count < 100; ++count) link.count_keepalive();
      for (int count = 0; count < state.fragments_per_tick; ++count) link.count_fragment();
      link.update_fraction(now_, state.round_trip, state.keepalive_delay);
      admission_.update_levels(now_, {});
      admission_.update_filter(0s);
    }
    return link.get_fraction();
  }

  MonotonicTime now_{1h};
  SenderAdmission admission_;
};

TEST_F(LinkAdmissionTest, RefusesAtOnceBehindAQueueOfMessagesAndRecovers) {
  EXPECT_LT(run_ticks(100ms, {}), 0.5);
  const AdmissionLevel& level = admission_.get_sender_level();
  EXPECT_LT(level.get_fraction(WorkClass::kNewRequest), AdmissionLevel::kAll / 2);
  EXPECT_EQ(level.get_fraction(WorkClass::kEstablished), AdmissionLevel::kAll);
  EXPECT_EQ(level.queue_delay, 600ms);

  // The refusals lower the number of fragments, which must not end them.
  EXPECT_LT(run_ticks(20s, {.fragments_per_tick = 1}), 0.05);
  EXPECT_EQ(run_ticks(4s, {.round_trip = 1ms, .keepalive_delay = 0s}), 1);
  EXPECT_EQ(admission_.get_sender_level(), AdmissionLevel{});
}

TEST_F(LinkAdmissionTest, AnswersEveryRefusedRequest) {
  run_ticks(1s, {});
  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(admission_.try_send_refusal()) << count;
}

TEST_F(LinkAdmissionTest, IgnoresAQueueThatKeepalivesCause) {
  EXPECT_EQ(run_ticks(10s, {.fragments_per_tick = 20}), 1);
}

TEST_F(LinkAdmissionTest, IgnoresSlowGatewaysAndSlowAccessNetworks) {
  EXPECT_EQ(run_ticks(10s, {.round_trip = 5s, .keepalive_delay = 10ms}), 1);
  EXPECT_EQ(run_ticks(10s, {.round_trip = 10ms, .keepalive_delay = 5s}), 1);
}

}  // namespace
}  // namespace sigedge::proxy
