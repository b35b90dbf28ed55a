#include <gmock/gmock.h>

#include "checker/report/report.h"
#include "unit/checker/test_faults.h"

namespace sigedge::checker {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

// A proxy fails at 10 s. In each second, phones send 8,000 control and 2,000 other packets.
class PacketRateTest : public testing::Test {
 protected:
  PacketRateTest() {
    for (RunTime time{}; time < 30s; time += 1s)
      record.add_packet_counts(time, {8000, 2000, 1000}, /*is_covered=*/true);
  }

  [[nodiscard]] std::vector<std::string> find_violations() const {
    return describe_violations(judge_run(description, record).record);
  }

  RunDescription description{.events = {{.interval = {10s, 10s}, .changes_nodes = true}}};
  RunRecord record{30s};
};

TEST_F(PacketRateTest, BoundsEveryWindowOfFiveSeconds) {
  record.add_packet_counts(14s, {.control_count = 10'000}, /*is_covered=*/true);
  record.add_packet_counts(18s, {.message_packet_count = 2500}, /*is_covered=*/true);
  EXPECT_THAT(find_violations(), IsEmpty());
  const PacketRatePeak peak = *judge_run(description, record).packet_rate_peak;
  EXPECT_EQ(peak.ratio, 1.25);
  EXPECT_EQ(peak.start, 14s);
  record.add_packet_counts(16s, {.control_count = 1}, /*is_covered=*/true);
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("P8: the phones that kept a route")));
}

TEST_F(PacketRateTest, MoreMessagesAreNoExcessButTheirRetransmissionsAre) {
  record.add_packet_counts(14s, {0, 40'000, 20'000}, /*is_covered=*/true);
  EXPECT_EQ(judge_run(description, record).packet_rate_peak->ratio, 1);
  record.add_packet_counts(15s, {0, 40'000, 0}, /*is_covered=*/true);
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("P8")));
}

TEST_F(PacketRateTest, ExpectationAlsoCoversPhonesWithoutRoute) {
  record.add_packet_counts(14s, {.control_count = 20'000}, /*is_covered=*/false);
  EXPECT_THAT(find_violations(), IsEmpty());
  description.expectations.max_packet_rate_ratio = 1.25;
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("expect.max_packet_rate_ratio")));
}

TEST(PacketRateCoverageTest, IncludesFailuresAndReturnsButNoDrain) {
  const FaultTimeline timeline(make_topology(),
                               {make_fault(Role::kProxy, 0, {10s, 20s}),
                                make_fault(Role::kProxy, 1, {30s}, FaultKind::kAbsence)});
  for (const RunTime time : {10s, 20s, 29s, 66s})
    EXPECT_TRUE(timeline.get_cell(0).covers_packet_rate(time));
  EXPECT_FALSE(timeline.get_cell(0).covers_packet_rate(65s));
}

TEST_F(PacketRateTest, ExpectationWithoutBaselineMakesRunInvalid) {
  description.events.front().interval = {1s, 1s};
  description.expectations.max_packet_rate_ratio = 1.25;
  EXPECT_THAT(judge_run(description, record).record.invalid_reasons,
              testing::Contains(StartsWith("expect.max_packet_rate_ratio")));
}

TEST_F(PacketRateTest, ShareOfPhonesWithAllRoutesCanBeExpected) {
  description.expectations.min_all_routes_percent = 99.9;
  record.final_routes = {{0, 0, 1, 999}, {1}};
  EXPECT_THAT(find_violations(), IsEmpty());
  record.final_routes = {{0, 0, 2, 998}, {2}};
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("expect.min_all_routes_percent")));
}

}  // namespace
}  // namespace sigedge::checker
