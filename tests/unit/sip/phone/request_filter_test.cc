#include "sip/phone/request_filter.h"

#include "unit/sip/transaction_fixture.h"

namespace sigedge::sip {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

class RequestFilterTest : public TransactionTest {
 protected:
  bool receive_message(const std::string& text) {
    const RequestFilter::Verdict verdict = filter.receive_message(now, parse_message(text));
    if (!verdict.response.empty()) flow_messages.push_back(copy_text(verdict.response));
    return verdict.is_delivered;
  }
  // flow_messages gets only what the filter adds.
  void send_message(const std::string& text) {
    for (const Bytes& response : filter.record_sent_message(now, parse_message(text))) {
      flow_messages.push_back(copy_text(response));
    }
  }
  // Returns the number of answered requests before the first that is not delivered.
  int fill_table(int first_call_number = 0) {
    int count = 0;
    for (; receive_message(change_call_id(text_message, first_call_number + count)); ++count) {
      send_message(make_answer(change_call_id(text_message, first_call_number + count), 200));
    }
    return count;
  }

  RequestFilter filter{50'000};
};

TEST_F(RequestFilterTest, DeliversARepeatedRequestOnceAndReplaysItsResponse) {
  EXPECT_TRUE(receive_message(text_message));
  EXPECT_FALSE(receive_message(text_message));
  const std::string response = make_answer(text_message, 200);
  send_message(response);
  now += 40s;
  EXPECT_FALSE(receive_message(replace_once(text_message, "127.0.0.1:5070", "other-gateway")));
  EXPECT_THAT(flow_messages, ElementsAre(response));
}

TEST_F(RequestFilterTest, AbsorbsAByeThatAGatewayResubmittedAfterTheCoresLastCopy) {
  EXPECT_TRUE(receive_message(bye));
  now += 32s + 32s;
  EXPECT_FALSE(receive_message(bye));
}

TEST_F(RequestFilterTest, AbsorbsAByeOfAnyAgeUntil1024LaterRequestsHaveExpired) {
  EXPECT_TRUE(receive_message(bye));
  for (int count = 0; count < 1024; ++count) {
    now += 1h;
    ASSERT_FALSE(receive_message(bye));
    ASSERT_TRUE(receive_message(change_call_id(text_message, count)));
  }
  now += 1h;
  EXPECT_TRUE(receive_message(bye));
}

TEST_F(RequestFilterTest, DeliversWhatIsNotARequestEveryTime) {
  for (const std::string& text : {make_answer(invite, 200), std::string("not SIP")}) {
    EXPECT_TRUE(receive_message(text));
    EXPECT_TRUE(receive_message(text));
  }
}

TEST_F(RequestFilterTest, RejectsAnInviteThatItsCancelOvertook) {
  EXPECT_TRUE(receive_message(cancel));
  EXPECT_FALSE(receive_message(invite));
  EXPECT_FALSE(receive_message(ack));
  EXPECT_THAT(flow_messages, ElementsAre(StartsWith("SIP/2.0 487 ")));
}

TEST_F(RequestFilterTest, DoesNotRingAgainAfterALongCallIsCancelled) {
  EXPECT_TRUE(receive_message(invite));
  send_message(make_answer(invite, 180));
  now += 180s;
  EXPECT_FALSE(receive_message(invite));
  EXPECT_TRUE(receive_message(cancel));
  send_message(make_answer(invite, 487));
  now += 30s;
  EXPECT_FALSE(receive_message(cancel));
  EXPECT_FALSE(receive_message(invite));
  EXPECT_THAT(flow_messages, ElementsAre(make_answer(invite, 180), make_answer(invite, 487)));
}

TEST_F(RequestFilterTest, DeliversACancelOnceForAsLongAsItsCallCouldRing) {
  EXPECT_TRUE(receive_message(cancel));
  send_message(make_answer(cancel, 200));
  now += 190s;
  EXPECT_FALSE(receive_message(cancel));
  EXPECT_THAT(flow_messages, ElementsAre(make_answer(cancel, 200)));
}

TEST_F(RequestFilterTest, DeliversAnAckAgainOnlyAfterTheApplicationRepeatsItsResponse) {
  EXPECT_TRUE(receive_message(change_branch(ack, 2)));
  EXPECT_FALSE(receive_message(change_branch(ack, 3)));
  send_message(make_answer(invite, 200));
  EXPECT_TRUE(receive_message(change_branch(ack, 2)));
}

TEST_F(RequestFilterTest, AnswersEachBranchOfARequestThatItDeliversOnce) {
  for (const auto& [request, status_code] : {std::pair(bye, 200), std::pair(text_message, 415)}) {
    EXPECT_TRUE(receive_message(request));
    EXPECT_FALSE(receive_message(change_branch(request, 2)));
    EXPECT_FALSE(receive_message(change_branch(request, 3)));
    send_message(make_answer(request, status_code));
    EXPECT_FALSE(receive_message(change_branch(request, 4)));
    EXPECT_FALSE(receive_message(change_branch(request, 2)));
    std::vector<std::string> expected_responses;
    for (const int branch : {2, 3, 4, 2}) {
      expected_responses.push_back(make_answer(change_branch(request, branch), status_code));
    }
    EXPECT_EQ(take_flow_messages(), expected_responses);
  }
}

TEST_F(RequestFilterTest, DeliversTheBranchesOfAForkToTwoOfItsContacts) {
  EXPECT_TRUE(receive_message(invite));
  EXPECT_TRUE(receive_message(change_branch(make_request({.uri = "sip:carol@example.net"}))));
}

TEST_F(RequestFilterTest, RingsAgainOnANewBranchOnlyAfterTheFirstHasFailed) {
  EXPECT_TRUE(receive_message(invite));
  EXPECT_FALSE(receive_message(change_branch(invite, 2)));
  EXPECT_THAT(flow_messages, ElementsAre(StartsWith("SIP/2.0 482 ")));
  send_message(make_answer(invite, 486));
  EXPECT_FALSE(receive_message(change_branch(invite, 2)));
  EXPECT_TRUE(receive_message(change_branch(invite, 3)));
}

TEST_F(RequestFilterTest, RefusesNewRequestsButAnswersCopiesAndEndsCallsWhenFull) {
  fill_table();
  EXPECT_THAT(take_flow_messages(), ElementsAre(StartsWith("SIP/2.0 480 ")));
  EXPECT_EQ(filter.get_statistics().refused_count, 1);
  EXPECT_FALSE(receive_message(change_call_id(text_message, 0)));
  EXPECT_THAT(take_flow_messages(), ElementsAre(StartsWith("SIP/2.0 200 ")));
  for (const std::string& request : {cancel, ack, bye}) {
    EXPECT_TRUE(receive_message(request));
    EXPECT_FALSE(receive_message(request));
  }
}

TEST_F(RequestFilterTest, NeverDeliversARequestThatItHasRefused) {
  const int request_count = fill_table(1000);
  now += 30s;
  EXPECT_FALSE(receive_message(text_message));
  now += 20s;
  EXPECT_FALSE(receive_message(text_message));
  EXPECT_TRUE(receive_message(change_call_id(text_message, -1)));
  now += 80s;
  EXPECT_EQ(fill_table(2000), request_count);
}

TEST_F(RequestFilterTest, AcceptsOnlyResponsesWhileItsReserveIsExhausted) {
  for (int number = 0; number < 1000; ++number) receive_message(change_call_id(bye, number));
  EXPECT_FALSE(filter.can_accept_message(now, text_message));
  EXPECT_TRUE(filter.can_accept_message(now, make_answer(text_message, 200)));
  EXPECT_TRUE(filter.can_accept_message(now + 2min, text_message));
}

TEST_F(RequestFilterTest, DiscardsWhatItCannotRemember) {
  for (int number = 0; number < 1000; ++number) receive_message(change_call_id(bye, number));
  for (const std::string& request : {text_message, ack, bye}) {
    EXPECT_FALSE(receive_message(request));
  }
  EXPECT_THAT(flow_messages, IsEmpty());
}

}  // namespace
}  // namespace sigedge::sip
