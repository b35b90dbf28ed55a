#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "checker/report.h"
#include "checker/run_result.h"

namespace sigedge::checker {
namespace {

class WindowExpectationsTest : public testing::Test {
 protected:
  WindowExpectationsTest() {
    description.expectations.window = {.start = 10s,
                                       .end = 20s,
                                       .max_undelivered = 0,
                                       .max_added_delay_p99 = 500ms,
                                       .min_handshakes_per_s = 90};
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

TEST_F(WindowExpectationsTest, FailsWithoutDeliveredMessages) {
  for (TimeBin& bin : record.bins) bin.added_delay = {};
  EXPECT_THAT(find_violations(), testing::ElementsAre(testing::HasSubstr("delivered messages")));
}

}  // namespace
}  // namespace sigedge::checker
