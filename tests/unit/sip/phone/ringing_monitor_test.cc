#include "sip/phone/ringing_monitor.h"

#include "unit/sip/transaction_fixture.h"

namespace sigedge::sip {
namespace {

class RingingMonitorTest : public TransactionTest {
 protected:
  RingingMonitorTest() { EXPECT_TRUE(monitor.receive_message(now, parse_message(invite))); }

  std::string take_request(Side expected_destination) {
    now = monitor.get_next_deadline();
    const RingingMonitor::Request request = monitor.take_due_request(now).value();
    EXPECT_EQ(request.destination, expected_destination);
    return copy_text(request.content);
  }
  void answer_query(const std::string& query, bool is_call_lost) {
    const Bytes response = make_response(parse_message(query), {483, "Too Many Hops"}, "core",
                                         is_call_lost ? make_reason_header("call-lost") : "");
    EXPECT_FALSE(monitor.receive_message(now, parse_message(to_string_view(response))));
  }

  RingingMonitor monitor;
};

TEST_F(RingingMonitorTest, CancelsCallAfterTwoConsecutiveLossReports) {
  const MonotonicTime started_at = now;
  for (int count = 0; count < 2; ++count) answer_query(take_request(Side::kFlow), true);
  EXPECT_EQ(take_request(Side::kPeer), copy_text(make_cancel(parse_message(invite))));
  EXPECT_EQ(now - started_at, 15s);
  EXPECT_EQ(monitor.get_next_deadline(), kNoDeadline);
}

TEST_F(RingingMonitorTest, CancelsCallAfterOneReportOfALostCancel) {
  const std::string query = take_request(Side::kFlow);
  const Bytes response = make_response(parse_message(query), {483, "Too Many Hops"}, "core",
                                       make_reason_header("call-cancelled"));
  EXPECT_FALSE(monitor.receive_message(now, parse_message(to_string_view(response))));
  EXPECT_EQ(monitor.get_next_deadline(), now);
  EXPECT_EQ(take_request(Side::kPeer), copy_text(make_cancel(parse_message(invite))));
}

TEST_F(RingingMonitorTest, KeepsCallWhoseNodeResumes) {
  for (const bool is_call_lost : {true, false, true, false}) {
    const std::string query = take_request(Side::kFlow);
    for (int copy_count = 0; copy_count < 2; ++copy_count) answer_query(query, is_call_lost);
  }
}

TEST_F(RingingMonitorTest, KeepsCallIfNoQueryIsAnswered) {
  for (int count = 0; count < 18; ++count) take_request(Side::kFlow);
  EXPECT_FALSE(monitor.take_due_request(now + 1h));
  EXPECT_EQ(monitor.get_next_deadline(), kNoDeadline);
}

TEST_F(RingingMonitorTest, StopsAtFinalResponse) {
  monitor.record_sent_message(parse_message(make_answer(invite, 180)));
  EXPECT_EQ(monitor.get_next_deadline(), now + 10s);
  monitor.record_sent_message(parse_message(make_answer(invite, 200)));
  EXPECT_EQ(monitor.get_next_deadline(), kNoDeadline);
}

}  // namespace
}  // namespace sigedge::sip
