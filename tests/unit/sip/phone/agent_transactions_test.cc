#include "sip/phone/agent_transactions.h"

#include "unit/sip/transaction_fixture.h"

namespace sigedge::sip {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::StartsWith;
using enum Transport;

class AgentTransactionTest : public TransactionTest, private AgentTransactionOutput {
 protected:
  void send_message(const std::string& text, Transport transport = kTcp) {
    layer.send_message(now, transport, copy_bytes(to_byte_view(text)));
  }
  bool receive_message(const std::string& text, Transport transport = kTcp) {
    return layer.receive_message(now, parse_message(text), transport);
  }
  void complete_sends(SendOutcome outcome = SendOutcome::kAcknowledged) {
    for (const std::uint64_t end = sent_count; completed_count < end;) {
      layer.complete_send(now, completed_count++, outcome);
    }
  }
  // The flow acknowledges everything meanwhile.
  void advance_time(Duration duration) {
    for (const MonotonicTime end = now + duration; now < end;) {
      complete_sends();
      now = std::min(end, layer.get_next_deadline());
      layer.handle_timeout(now);
    }
  }

  std::uint64_t sent_count = 0;
  std::uint64_t completed_count = 0;
  std::vector<std::string> phone_messages;
  AgentTransactions layer{*this};

 private:
  std::optional<std::uint64_t> send_on_flow(Bytes message) override {
    flow_messages.push_back(copy_text(message));
    return sent_count++;
  }
  void send_to_phone(ByteView message) override { phone_messages.push_back(copy_text(message)); }
};

constexpr const char* kPushedInvite =
    "INVITE sip:a@h;pn-prid=1 SIP/2.0\r\nVia: SIP/2.0/UDP g;branch=z9hG4bK1\r\n"
    "From: <sip:b@h>;tag=1\r\nTo: <sip:a@h>\r\nCall-ID: 1\r\nCSeq: 1 INVITE\r\n\r\n";

TEST_F(AgentTransactionTest, RepeatsAPushedCallAfterEachFailedDeliveryFor20Seconds) {
  const Bytes failure = make_response(parse_message(kPushedInvite), {480, "Unavailable"}, "2",
                                      make_reason_header("phone-silent"));
  receive_message(kPushedInvite);
  for (int attempt_count = 1; attempt_count < 40; ++attempt_count) {
    send_message(copy_text(failure), kUdp);
    advance_time(500ms);
    ASSERT_THAT(phone_messages, SizeIs(attempt_count));
  }
  EXPECT_THAT(flow_messages, IsEmpty());
  advance_time(500ms);
  EXPECT_THAT(flow_messages, ElementsAre(HasSubstr("phone-silent")));
}

TEST_F(AgentTransactionTest, DoesNotRepeatAPushedCallAfterItsCancel) {
  receive_message(kPushedInvite, kUdp);
  advance_time(10s);
  EXPECT_THAT(phone_messages, SizeIs(10));
  phone_messages.clear();
  receive_message(copy_text(make_cancel(parse_message(kPushedInvite))), kUdp);
  advance_time(10s);
  EXPECT_THAT(phone_messages, testing::Each(StartsWith("CANCEL")));
}

TEST_F(AgentTransactionTest, KeepsOneCopyOnTheFlowDuringAnOutage) {
  for (int count = 0; count < 4; ++count) send_message(text_message, kUdp);
  EXPECT_THAT(take_flow_messages(), ElementsAre(text_message));
  complete_sends(SendOutcome::kTimedOut);
  send_message(text_message, kUdp);
  EXPECT_THAT(take_flow_messages(), ElementsAre(text_message));
}

TEST_F(AgentTransactionTest, ReplaysTheResponseThatAUdpPhoneMissed) {
  send_message(text_message, kUdp);
  complete_sends();
  const std::string response = make_answer(text_message, 200);
  EXPECT_TRUE(receive_message(response, kUdp));
  EXPECT_FALSE(receive_message(response, kUdp));
  send_message(text_message, kUdp);
  EXPECT_THAT(flow_messages, SizeIs(1));
  EXPECT_THAT(phone_messages, ElementsAre(response));
  advance_time(60s);
  EXPECT_EQ(layer.get_next_deadline(), kNoDeadline);
}

TEST_F(AgentTransactionTest, RepeatsATcpPhonesInviteAndThenAnswersAndCancelsIt) {
  send_message(invite);
  advance_time(29s);
  EXPECT_THAT(take_flow_messages(), SizeIs(6));  // At 0, 0.5, 1.5, 3.5, 7.5 and 15.5 s.
  EXPECT_THAT(phone_messages, IsEmpty());
  advance_time(2s);
  EXPECT_THAT(phone_messages, ElementsAre(StartsWith("SIP/2.0 504 ")));
  send_message(ack);
  EXPECT_THAT(flow_messages, ElementsAre(cancel));
}

TEST_F(AgentTransactionTest, LetsACallRingBeyondTheTransactionTimeout) {
  send_message(invite);
  EXPECT_TRUE(receive_message(make_answer(invite, 180)));
  advance_time(170s);
  EXPECT_TRUE(receive_message(make_answer(invite, 200)));
  EXPECT_TRUE(receive_message(make_answer(invite, 200)));
  EXPECT_FALSE(receive_message(make_answer(invite, 180)));
  EXPECT_THAT(flow_messages, SizeIs(1));
  EXPECT_THAT(phone_messages, IsEmpty());
}

TEST_F(AgentTransactionTest, EndsAPlacedCallThatHasHadNoResponseForTimerC) {
  send_message(invite);
  for (int count = 0; count < 2; ++count) {
    receive_message(make_answer(invite, 180));
    advance_time(185s);
  }
  EXPECT_THAT(phone_messages, IsEmpty());
  advance_time(10s);
  EXPECT_THAT(phone_messages, ElementsAre(StartsWith("SIP/2.0 504 ")));
  EXPECT_THAT(flow_messages, ElementsAre(invite, cancel));
}

TEST_F(AgentTransactionTest, StopsAPhoneThatHasRungForTimerC) {
  receive_message(invite, kUdp);
  send_message(make_answer(invite, 180), kUdp);
  advance_time(185s);
  EXPECT_THAT(phone_messages, IsEmpty());
  advance_time(10s);
  EXPECT_THAT(phone_messages, ElementsAre(cancel));
  EXPECT_THAT(flow_messages, ElementsAre(HasSubstr(" 180 "), StartsWith("SIP/2.0 480 ")));
}

TEST_F(AgentTransactionTest, RetransmitsToAUdpPhoneAndReportsItsSilence) {
  EXPECT_TRUE(receive_message(invite, kUdp));
  advance_time(6s);
  EXPECT_THAT(phone_messages, ElementsAre(invite, invite, invite, cancel));
  EXPECT_THAT(flow_messages, ElementsAre(StartsWith("SIP/2.0 480 ")));
  EXPECT_FALSE(receive_message(ack, kUdp));
}

TEST_F(AgentTransactionTest, RepeatsARejectionToAUdpPhoneUntilItsAck) {
  send_message(invite, kUdp);
  const std::string rejection = make_answer(invite, 486);
  EXPECT_TRUE(receive_message(rejection, kUdp));
  advance_time(2s);
  send_message(ack, kUdp);
  advance_time(40s);
  EXPECT_THAT(phone_messages, ElementsAre(rejection, rejection));
  EXPECT_THAT(flow_messages, ElementsAre(invite, ack));
}

}  // namespace
}  // namespace sigedge::sip
