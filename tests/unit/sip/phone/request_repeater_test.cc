#include "sip/phone/request_repeater.h"

#include "unit/sip/transaction_fixture.h"

namespace sigedge::sip {
namespace {

class RequestRepeaterTest : public TransactionTest {
 protected:
  static std::string use_tcp(const std::string& request) {
    return replace_once(request, "SIP/2.0/UDP", "SIP/2.0/TCP");
  }
  void send_message(const std::string& text, bool is_acknowledged = true) {
    repeater.record_sent_message(now, ++message_number, parse_message(text));
    repeater.complete_send(now, message_number, is_acknowledged);
  }
  void receive_response(const std::string& request, std::uint32_t status_code) {
    repeater.record_received_message(parse_message(make_answer(request, status_code)));
  }
  std::vector<std::string> collect_repetitions() {
    while (repeater.get_next_deadline() != kNoDeadline) {
      now = std::max(now, repeater.get_next_deadline());
      if (const auto request = repeater.take_due_request(now)) {
        flow_messages.push_back(copy_text(*request));
      }
    }
    return take_flow_messages();
  }

  RequestRepeater repeater;
  std::uint64_t message_number = 0;
};

TEST_F(RequestRepeaterTest, RepeatsAnUnansweredRequestWithinItsTransaction) {
  send_message(use_tcp(text_message));
  receive_response(text_message, 100);
  EXPECT_EQ(collect_repetitions(), std::vector(4, use_tcp(text_message)));
}

TEST_F(RequestRepeaterTest, RepeatsAFailureResponseToAnInviteUntilItsAck) {
  const std::string rejection = make_answer(invite, 486);
  send_message(make_answer(invite, 180));
  send_message(rejection);
  send_message(make_answer(change_branch(invite), 200));
  send_message(make_answer(text_message, 486));
  EXPECT_EQ(collect_repetitions(), std::vector(4, rejection));
  send_message(rejection);
  repeater.record_received_message(parse_message(ack));
  EXPECT_EQ(repeater.get_next_deadline(), kNoDeadline);
}

TEST_F(RequestRepeaterTest, RepeatsAFailureResponseAfterAFailedSend) {
  const std::string rejection = make_answer(invite, 603);
  send_message(rejection, /*is_acknowledged=*/false);
  EXPECT_EQ(collect_repetitions(), std::vector(4, rejection));

  // The application's second attempt can be lost between the gateway and a core on UDP.
  send_message(rejection, /*is_acknowledged=*/false);
  send_message(rejection);
  EXPECT_EQ(collect_repetitions(), std::vector(4, rejection));
}

TEST_F(RequestRepeaterTest, NeedsNoTimerOnceItsRequestsAreAnswered) {
  send_message(use_tcp(text_message));
  send_message(use_tcp(invite));
  receive_response(invite, 100);
  EXPECT_NE(repeater.get_next_deadline(), kNoDeadline);
  receive_response(text_message, 200);
  EXPECT_EQ(repeater.get_next_deadline(), kNoDeadline);
}

TEST_F(RequestRepeaterTest, IgnoresAcksFailedSendsAndWhatTheApplicationRepeats) {
  send_message(use_tcp(ack));
  send_message(use_tcp(text_message), /*is_acknowledged=*/false);
  send_message(invite);
  send_message(use_tcp(bye));
  send_message(use_tcp(bye));
  EXPECT_THAT(collect_repetitions(), testing::IsEmpty());
}

TEST_F(RequestRepeaterTest, DoesNotRepeatARequestAfterALongSuspend) {
  send_message(use_tcp(invite));
  now += 1min;
  EXPECT_THAT(collect_repetitions(), testing::IsEmpty());
}

}  // namespace
}  // namespace sigedge::sip
