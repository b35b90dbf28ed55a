#include "proxy/uplink_scheduler.h"

#include <gmock/gmock.h>

namespace sigedge::proxy {
namespace {

using enum MessagePriority;
using testing::ElementsAre;
using testing::IsEmpty;

class UplinkSchedulerTest : public testing::Test, public TrunkOutput {
 protected:
  bool send_trunk_message(TrunkId /*trunk_id*/, ByteView bytes) override {
    const TrunkMessage message = decode_trunk_message(bytes).value();
    if (const auto* probe = std::get_if<DelayProbe>(&message)) {
      probes_.push_back(*probe);
    } else {
      sent_numbers_.push_back(std::stoi(std::string(find_relayed_frame(message)->identity)));
    }
    return true;
  }
  void close_trunk(TrunkId /*trunk_id*/) override {}

  // The identity is the message number.
  void submit_fragment(std::uint64_t number, std::optional<MessagePriority> priority,
                       std::uint8_t index = 0, std::uint8_t count = 1) {
    const std::string identity = std::to_string(number);
    scheduler_.submit_fragment(
        now_, writer_, {}, RelayedFrame{.identity = identity, .frame = to_byte_view("frame")},
        {.message_id = {1, number}, .index = index, .count = count}, priority);
  }

  void answer_probes(bool is_delayed) {
    for (const DelayProbe& probe : std::exchange(probes_, {})) {
      scheduler_.handle_probe_reply(now_, writer_, {probe.fragment_count, {}, is_delayed, 100ms});
    }
  }

  // Shrinks the window to 1 fragment, and sends `unread_count` fragments.
  void fill_minimum_window(int unread_count) {
    for (int number = 100; number < 116; ++number) submit_fragment(number, kNewRequest);
    answer_probes(true);
    for (int number = 200; number < 300; ++number) submit_fragment(number, kNewRequest);
    while (!probes_.empty()) answer_probes(true);
    for (int count = 1; count < unread_count; ++count) submit_fragment(300 + count, kNormal);
    sent_numbers_.clear();
  }

  void record_outcome(const FragmentOutcome& outcome) {
    if (outcome.drop_reason) ++drop_count_;
    if (outcome.refusal) refused_numbers_.push_back(outcome.refusal->message_number);
  }

  MonotonicTime now_{1h};
  std::vector<DelayProbe> probes_;
  std::vector<int> sent_numbers_;
  std::vector<std::uint64_t> refused_numbers_;
  int drop_count_ = 0;
  TrunkWriter writer_{*this, 1};
  UplinkScheduler scheduler_{std::bind_front(&UplinkSchedulerTest::record_outcome, this)};
};

TEST_F(UplinkSchedulerTest, DoesNotLimitGatewayThatIgnoresProbes) {
  for (int number = 0; number < 10'000; ++number, now_ += 1ms) submit_fragment(number, kNewCall);
  EXPECT_EQ(sent_numbers_.size(), 10'000);
}

TEST_F(UplinkSchedulerTest, SendsNewCallsLast) {
  fill_minimum_window(33);
  submit_fragment(1, kNewCall);
  submit_fragment(2, kNewRequest);
  submit_fragment(3, std::nullopt);
  submit_fragment(4, kNormal);
  EXPECT_THAT(sent_numbers_, IsEmpty());
  while (!probes_.empty()) answer_probes(true);
  EXPECT_THAT(sent_numbers_, ElementsAre(4, 3, 2, 1));
}

TEST_F(UplinkSchedulerTest, NewRequestsLeaveRoomForAdmittedCalls) {
  fill_minimum_window(1);
  submit_fragment(1, kNewRequest);
  submit_fragment(2, kNormal);
  EXPECT_THAT(sent_numbers_, ElementsAre(2));
}

TEST_F(UplinkSchedulerTest, RefusesHeavyIdentityBeforeOthers) {
  fill_minimum_window(1);
  for (std::uint64_t number = 1; number <= 5000; ++number) {
    scheduler_.submit_fragment(now_, writer_, {},
                               RelayedFrame{.identity = "0", .frame = to_byte_view("frame")},
                               {.message_id = {1, number}, .count = 1}, kNewCall);
  }
  for (int number = 6000; number < 7000; ++number) submit_fragment(number, kNewCall);
  while (sent_numbers_.size() < 1500) answer_probes(true);
  scheduler_.handle_tick(now_ += 1s, writer_);
  EXPECT_EQ(refused_numbers_.size(), 4500);
  // One identity in 4,096 shares the heavy one's limiter.
  EXPECT_LT(std::ranges::count_if(refused_numbers_, [](auto number) { return number > 5000; }), 10);
}

TEST_F(UplinkSchedulerTest, WindowGrowsAdditivelyAndShrinksMultiplicatively) {
  fill_minimum_window(1);
  for (int number = 0; number < 20'000; ++number) submit_fragment(number, kNewRequest);
  const auto measure_window = [&](int round_trip_count, bool is_delayed) {
    for (; round_trip_count > 0; --round_trip_count) {
      sent_numbers_.clear();
      answer_probes(is_delayed);
    }
    return static_cast<double>(sent_numbers_.size());
  };
  // The fragments after the latest probe are not confirmed, so it grows by less than 8.
  EXPECT_NEAR(measure_window(50, false), 375, 25);
  EXPECT_NEAR(measure_window(4, true), 100, 30);
}

TEST_F(UplinkSchedulerTest, ReopensWindowAfterLostReply) {
  fill_minimum_window(1);
  submit_fragment(1, kNewCall);
  probes_.clear();
  scheduler_.handle_tick(now_ += 50ms, writer_);
  answer_probes(false);
  EXPECT_THAT(sent_numbers_, ElementsAre(1));
}

TEST_F(UplinkSchedulerTest, RefusesRetransmissionOnlyWhileOriginalIsQueued) {
  fill_minimum_window(1);
  submit_fragment(1, kNewCall);
  submit_fragment(1, kNewCall);
  answer_probes(false);
  EXPECT_THAT(sent_numbers_, ElementsAre(1));
  submit_fragment(1, kNewCall);
  EXPECT_THAT(sent_numbers_, ElementsAre(1, 1));
  EXPECT_THAT(refused_numbers_, ElementsAre(1));
}

TEST_F(UplinkSchedulerTest, RefusesOnlyLastFragmentOfExpiredNewRequest) {
  fill_minimum_window(33);
  submit_fragment(1, kNewCall, 0, 2);
  submit_fragment(1, kNewCall, 1, 2);
  submit_fragment(2, std::nullopt);
  submit_fragment(3, kNormal);
  scheduler_.handle_tick(now_ += 90ms, writer_);
  EXPECT_EQ(drop_count_, 0);
  EXPECT_EQ(probes_.back().queue_delay, 90ms);
  scheduler_.handle_tick(now_ += 20ms, writer_);
  answer_probes(false);
  EXPECT_EQ(drop_count_, 4);
  EXPECT_THAT(refused_numbers_, ElementsAre(1));
  EXPECT_THAT(sent_numbers_, IsEmpty());
}

}  // namespace
}  // namespace sigedge::proxy
