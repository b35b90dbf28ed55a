#include "proxy/overload/keepalive_delay_meter.h"

#include <gtest/gtest.h>

#include <functional>

#include "fault_model/seeded_random.h"

namespace sigedge::proxy {
namespace {

constexpr Duration kKeepaliveInterval = 30s;
constexpr int kFlowCount = 20'000;

// Each phone has its own clock offset and network delay.
class KeepaliveDelayMeterTest : public testing::Test {
 protected:
  KeepaliveDelayMeterTest() {
    for (int index = 0; index < kFlowCount; ++index) {
      flow_ids_.push_back({random_.generate_array<FlowId::kSize>()});
      clock_offsets_ms_.push_back(static_cast<std::uint32_t>(random_.generate_u64()));
    }
    for (int count = 0; count < 2; ++count) run_round([](int /*index*/) { return 0ms; });
  }

  void send_keepalive(int index, Duration delay, bool is_quiet = true) {
    const auto sent_at_ms = static_cast<std::uint32_t>((now_ - delay).time_since_epoch() / 1ms);
    meter_.add_keepalive(now_, flow_ids_[index], sent_at_ms + clock_offsets_ms_[index], is_quiet);
  }

  std::optional<Duration> run_round(const std::function<Duration(int)>& get_delay,
                                    bool is_quiet = true) {
    now_ += kKeepaliveInterval;
    for (int index = 0; index < kFlowCount; ++index)
      send_keepalive(index, get_delay(index), is_quiet);
    return meter_.take_delay();
  }

  fault_model::SeededRandom random_{1};
  KeepaliveDelayMeter meter_{kKeepaliveInterval};
  MonotonicTime now_{1h};
  std::vector<FlowId> flow_ids_;
  std::vector<std::uint32_t> clock_offsets_ms_;
};

TEST_F(KeepaliveDelayMeterTest, MeasuresACommonQueueForAsLongAsItLasts) {
  for (int count = 0; count < 5; ++count) {
    const std::optional<Duration> delay = run_round([](int /*index*/) { return 500ms; });
    EXPECT_GT(delay, 450ms);
    EXPECT_LE(delay, 500ms);
  }
  EXPECT_EQ(run_round([](int /*index*/) { return 0ms; }), 0ms);
}

TEST_F(KeepaliveDelayMeterTest, IgnoresTwoThirdsOfThePhones) {
  EXPECT_EQ(run_round([](int index) { return index % 3 == 0 ? 0s : 2s; }), 0ms);
}

TEST_F(KeepaliveDelayMeterTest, CountsAPhoneOnceInAnInterval) {
  now_ += kKeepaliveInterval;
  for (int count = 0; count < 100; ++count) {
    now_ += 10ms;
    for (int index = 0; index < kFlowCount / 2; ++index) send_keepalive(index, 2s);
  }
  for (int index = kFlowCount / 2; index < kFlowCount; ++index) send_keepalive(index, 0s);
  EXPECT_EQ(meter_.take_delay(), 0ms);
}

TEST_F(KeepaliveDelayMeterTest, IgnoresSlowClocksAndTheTimeThatARadioTakesToWake) {
  for (int count = 1; count <= 100; ++count) {
    EXPECT_EQ(run_round([&](int /*index*/) { return count * kKeepaliveInterval / 10'000; }), 0ms);
  }
  run_round([](int /*index*/) { return 2s; }, /*is_quiet=*/false);
  EXPECT_EQ(run_round([](int /*index*/) { return 2s; }, /*is_quiet=*/false), 0ms);
}

TEST_F(KeepaliveDelayMeterTest, HasNoResultIfTimestampsAreNoTimes) {
  for (int count = 1; count <= 3; ++count) {
    EXPECT_EQ(run_round([&](int /*index*/) { return count * kKeepaliveInterval; }), std::nullopt);
  }
}

}  // namespace
}  // namespace sigedge::proxy
