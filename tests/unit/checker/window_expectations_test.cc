#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "checker/checks/run_result.h"
#include "checker/report/report.h"

namespace sigedge::checker {
namespace {

class WindowExpectationsTest : public testing::Test {
 protected:
  WindowExpectationsTest() {
    description.expectations.windows = {{.start = 10s,
                                         .end = 20s,
                                         .max_undelivered = 0,
                                         .max_added_delay_p99 = 500ms,
                                         .min_handshakes_per_s = 90}};
    for (TimeBin& bin : record.bins) {
      bin.established_count = 90;
      bin.added_delay.add_value(1ms);
    }
  }

  [[nodiscard]] std::vector<std::string> find_violations() const {
    return describe_violations(judge_run(description, record).record);
  }

  RunDescription description;
  RunRecord record{30s};
};

TEST_F(WindowExpectationsTest, TakeoverCanBeLimitedRelativeToFaultFreeDelay) {
  description.expectations = {.max_takeover_p999_ratio = 1.5};
  record.fault_free_added_delay.add_value(10ms);
  record.takeover_by_event[0].delays[Direction::kDownlink].add_value(15ms);
  EXPECT_THAT(find_violations(), testing::IsEmpty());
  record.takeover_by_event[0].delays[Direction::kDownlink].add_value(16ms);
  EXPECT_THAT(find_violations(), testing::SizeIs(1));
}

TEST_F(WindowExpectationsTest, IgnoresBinsOutsideWindow) {
  for (const std::size_t index : {9U, 20U}) {
    record.bins[index] = {.undelivered_count = 1};
    record.bins[index].added_delay.add_value(1s);
  }
  EXPECT_THAT(find_violations(), testing::IsEmpty());
}

TEST_F(WindowExpectationsTest, DetectsEachExceededLimit) {
  record.bins[10].undelivered_count = 1;
  record.bins[15].established_count = 89;
  record.bins[19].added_delay.add_value(1s);
  EXPECT_THAT(find_violations(),
              testing::UnorderedElementsAre(testing::HasSubstr("window.max_undelivered"),
                                            testing::HasSubstr("window.min_handshakes_per_s"),
                                            testing::HasSubstr("window.max_added_delay_p99_ms")));
}

TEST_F(WindowExpectationsTest, LimitsGoodputRefusalsDatagramsAndTakeoverInEachWindow) {
  description.events = {{"kill", {5s, 5s}}, {"kill", {20s, 20s}}};
  description.expectations.windows.push_back({.start = 20s,
                                              .end = 21s,
                                              .max_takeover_p999 = 10ms,
                                              .max_refusal_delay_p99 = 1s,
                                              .min_delivered_per_s = 90,
                                              .max_datagram_increase_percent = 10});
  for (TimeBin& bin : record.bins) bin.datagram_counts[Direction::kUplink] = bin.sent_count = 100;
  record.takeover_by_event[0].delays[Direction::kUplink].add_value(11ms);
  EXPECT_THAT(find_violations(), testing::IsEmpty());

  record.takeover_by_event[1].delays[Direction::kUplink].add_value(11ms);
  record.bins[20].undelivered_count = 11;
  record.bins[20].refusal_delay.add_value(2s);
  record.bins[20].datagram_counts[Direction::kDownlink] = 11;
  EXPECT_THAT(find_violations(), testing::SizeIs(4));
}

TEST_F(WindowExpectationsTest, FailsWithoutDeliveredMessages) {
  for (TimeBin& bin : record.bins) bin.added_delay = {};
  EXPECT_THAT(find_violations(), testing::ElementsAre(testing::HasSubstr("delivered messages")));
}

}  // namespace
}  // namespace sigedge::checker
