#include "control/diagnostics/phone_event_log.h"

#include <gtest/gtest.h>

namespace sigedge::control {
namespace {

TEST(PhoneEventLogTest, BoundsEachPhoneAndForgetsTheLeastRecent) {
  PhoneEventLog log(2);
  const EndpointId endpoint{{1}};
  log.add_event(MonotonicTime(1s), "", endpoint, "failed");
  log.add_event(MonotonicTime(2s), "", endpoint, "failed");
  for (int index = 0; index < 100; ++index)
    log.add_event(MonotonicTime(3s), "sip:busy@example.org", {}, std::to_string(index));

  const std::vector<EventReport> events = log.find_events(MonotonicTime(5s), {"other", {endpoint}});
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].count, 2);
  EXPECT_EQ(events[0].age, 3s);

  log.add_event(MonotonicTime(6s), "third", {}, "refused");
  const std::vector<EventReport> remaining =
      log.find_events(MonotonicTime(6s), {"busy@example.org", {endpoint}});
  ASSERT_EQ(remaining.size(), PhoneEventLog::kMaxEventsPerPhone);
  EXPECT_EQ(remaining.back().text, "99");
}

}  // namespace
}  // namespace sigedge::control
