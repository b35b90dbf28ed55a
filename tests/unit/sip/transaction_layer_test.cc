#include "sip/transaction_layer.h"

#include <gmock/gmock.h>

#include <string>
#include <utility>
#include <vector>

#include "unit/sip/test_messages.h"

namespace sigedge::sip {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::StartsWith;
using enum Reception;
using enum Transport;

std::string make_answer(const std::string& request, std::uint32_t status_code) {
  return copy_text(make_response(parse_message(request), {status_code, "Test"}, "callee"));
}

std::string change_branch(const std::string& request, int number = 2) {
  return replace_once(request, "z9hG4bKphone", fmt::format("z9hG4bK{}", number));
}

template <TransactionRole Role>
class TransactionTest : public testing::Test, private TransactionOutput {
 protected:
  void send_message(const std::string& text, Transport transport = kTcp) {
    layer.send_message(now, {}, transport, copy_bytes(to_byte_view(text)));
  }
  Reception receive_message(const std::string& text, Transport transport = kTcp) {
    next_hop.peer.transport = transport;
    return layer.receive_message(now, {}, parse_message(text), next_hop, identity);
  }
  void record_progress(const std::string& text, RequestProgress progress) {
    const Message request = parse_message(text);
    layer.record_progress(make_transaction_key({}, request, Side::kFlow, request.method), progress);
  }
  // Returns the messages that have failed for good.
  std::vector<std::string> complete_sends(SendOutcome outcome = SendOutcome::kAcknowledged) {
    std::vector<std::string> failed_messages;
    for (const TransactionKey& key : std::exchange(pending_keys, {})) {
      const auto undelivered = layer.complete_send(now, key, outcome);
      if (undelivered) failed_messages.push_back(copy_text(undelivered->content));
    }
    return failed_messages;
  }
  // The flow acknowledges everything meanwhile.
  void advance_time(Duration duration) {
    for (const MonotonicTime end = now + duration; now < end;) {
      complete_sends();
      now = std::min(end, layer.get_next_deadline());
      layer.handle_timeout(now);
    }
  }
  std::vector<std::string> take_flow_messages() { return std::exchange(flow_messages, {}); }
  std::vector<std::string> take_peer_messages() { return std::exchange(peer_messages, {}); }

  const std::string invite = make_request();
  const std::string cancel = make_request({.method = "CANCEL"});
  const std::string ack = make_request({.method = "ACK", .to = "<sip:bob@example.net>;tag=callee"});
  const std::string bye = make_request({.method = "BYE", .to = "<sip:bob@example.net>;tag=callee"});
  const std::string text_message = make_request({.method = "MESSAGE"});

  MonotonicTime now{1h};
  NextHop next_hop;
  IdentityHash identity{};
  std::vector<TransactionKey> pending_keys;
  std::vector<std::string> flow_messages;
  std::vector<std::string> peer_messages;
  TransactionLayer layer{Role, *this};

 private:
  bool send_on_flow(FlowMessage message) override {
    pending_keys.push_back(message.key);
    flow_messages.push_back(copy_text(message.content));
    return true;
  }
  void send_to_peer(ByteView message) override { peer_messages.push_back(copy_text(message)); }
};

using AgentTransactionTest = TransactionTest<TransactionRole::kAgent>;
using GatewayTransactionTest = TransactionTest<TransactionRole::kGateway>;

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
  EXPECT_EQ(receive_message(response, kUdp), kForward);
  EXPECT_EQ(receive_message(response, kUdp), kAbsorb);
  send_message(text_message, kUdp);
  EXPECT_THAT(flow_messages, SizeIs(1));
  EXPECT_THAT(peer_messages, ElementsAre(response));
}

TEST_F(AgentTransactionTest, DeliversARepeatedRequestOnceAndReplaysItsResponse) {
  EXPECT_EQ(receive_message(text_message), kForward);
  EXPECT_EQ(receive_message(text_message), kAbsorb);
  const std::string response = make_answer(text_message, 200);
  send_message(response);
  advance_time(40s);
  EXPECT_EQ(receive_message(text_message), kAbsorb);
  EXPECT_THAT(flow_messages, ElementsAre(response, response));
  advance_time(20s);
  EXPECT_EQ(layer.get_next_deadline(), kNoDeadline);
}

TEST_F(AgentTransactionTest, RepeatsATcpPhonesInviteAndThenAnswersAndCancelsIt) {
  send_message(invite);
  advance_time(29s);
  EXPECT_THAT(take_flow_messages(), SizeIs(6));  // At 0, 0.5, 1.5, 3.5, 7.5 and 15.5 s.
  EXPECT_THAT(peer_messages, IsEmpty());
  advance_time(2s);
  EXPECT_THAT(peer_messages, ElementsAre(StartsWith("SIP/2.0 504 ")));
  send_message(ack);
  EXPECT_THAT(flow_messages, ElementsAre(cancel));
}

TEST_F(AgentTransactionTest, LetsACallRingBeyondTheTransactionTimeout) {
  send_message(invite);
  EXPECT_EQ(receive_message(make_answer(invite, 180)), kForward);
  advance_time(170s);
  EXPECT_EQ(receive_message(make_answer(invite, 200)), kForward);
  EXPECT_EQ(receive_message(make_answer(invite, 200)), kForward);
  EXPECT_EQ(receive_message(make_answer(invite, 180)), kAbsorb);
  EXPECT_THAT(flow_messages, SizeIs(1));
  EXPECT_THAT(peer_messages, IsEmpty());
}

TEST_F(AgentTransactionTest, EndsAPlacedCallThatHasHadNoResponseForTimerC) {
  send_message(invite);
  for (int count = 0; count < 2; ++count) {
    receive_message(make_answer(invite, 180));
    advance_time(185s);
  }
  EXPECT_THAT(peer_messages, IsEmpty());
  advance_time(10s);
  EXPECT_THAT(peer_messages, ElementsAre(StartsWith("SIP/2.0 504 ")));
  EXPECT_THAT(flow_messages, ElementsAre(invite, cancel));
}

TEST_F(AgentTransactionTest, StopsAPhoneThatHasRungForTimerC) {
  receive_message(invite, kUdp);
  send_message(make_answer(invite, 180), kUdp);
  advance_time(185s);
  EXPECT_THAT(peer_messages, IsEmpty());
  advance_time(10s);
  EXPECT_THAT(peer_messages, ElementsAre(cancel));
  EXPECT_THAT(flow_messages, ElementsAre(HasSubstr(" 180 "), StartsWith("SIP/2.0 480 ")));
}

TEST_F(AgentTransactionTest, RetransmitsToAUdpPhoneAndReportsItsSilence) {
  EXPECT_EQ(receive_message(invite, kUdp), kForward);
  advance_time(6s);
  EXPECT_THAT(peer_messages, ElementsAre(invite, invite, invite, cancel));
  EXPECT_THAT(flow_messages, ElementsAre(StartsWith("SIP/2.0 480 ")));
  EXPECT_EQ(receive_message(ack, kUdp), kAbsorb);
}

TEST_F(AgentTransactionTest, RepeatsARejectionToAUdpPhoneUntilItsAck) {
  send_message(invite, kUdp);
  const std::string rejection = make_answer(invite, 486);
  EXPECT_EQ(receive_message(rejection, kUdp), kForward);
  advance_time(2s);
  send_message(ack, kUdp);
  advance_time(40s);
  EXPECT_THAT(peer_messages, ElementsAre(rejection, rejection));
  EXPECT_THAT(flow_messages, ElementsAre(invite, ack));
}

TEST_F(AgentTransactionTest, RejectsAnInviteThatItsCancelOvertook) {
  EXPECT_EQ(receive_message(cancel), kForward);
  EXPECT_EQ(receive_message(invite), kAbsorb);
  EXPECT_THAT(flow_messages, ElementsAre(StartsWith("SIP/2.0 487 ")));
}

TEST_F(AgentTransactionTest, AnswersEachBranchOfARequestThatItDeliversOnce) {
  EXPECT_EQ(receive_message(bye), kForward);
  EXPECT_EQ(receive_message(change_branch(bye, 2)), kAbsorb);
  send_message(make_answer(bye, 200));
  EXPECT_EQ(receive_message(change_branch(bye, 3)), kAbsorb);
  EXPECT_THAT(flow_messages, testing::UnorderedElementsAre(
                                 make_answer(bye, 200), make_answer(change_branch(bye, 2), 200),
                                 make_answer(change_branch(bye, 3), 200)));
}

TEST_F(AgentTransactionTest, RingsAgainOnANewBranchOnlyAfterTheFirstHasFailed) {
  EXPECT_EQ(receive_message(invite), kForward);
  EXPECT_EQ(receive_message(change_branch(invite, 2)), kAbsorb);
  EXPECT_THAT(flow_messages, ElementsAre(StartsWith("SIP/2.0 482 ")));
  send_message(make_answer(invite, 486));
  EXPECT_EQ(receive_message(change_branch(invite, 3)), kForward);
}

TEST_F(GatewayTransactionTest, ResubmitsAFinalResponseForThirtySeconds) {
  const std::string rejection = make_answer(invite, 486);
  send_message(make_answer(invite, 180));
  send_message(rejection);
  for (const std::size_t expected_failure_count : {1, 0, 1}) {
    now += timing::kSendTimeout;
    EXPECT_THAT(complete_sends(SendOutcome::kTimedOut), SizeIs(expected_failure_count));
  }
  EXPECT_THAT(flow_messages, ElementsAre(HasSubstr(" 180 "), rejection, rejection, rejection));
}

TEST_F(GatewayTransactionTest, HoldsACancelWhileItsInviteIsOnTheFlow) {
  send_message(invite);
  send_message(cancel);
  EXPECT_THAT(take_flow_messages(), ElementsAre(invite));
  complete_sends();
  EXPECT_THAT(take_flow_messages(), ElementsAre(cancel));
}

TEST_F(GatewayTransactionTest, AcknowledgesACopyOnlyOnceTheCoreHasTheRequest) {
  EXPECT_EQ(receive_message(text_message), kForward);
  EXPECT_EQ(receive_message(text_message), kDefer);
  record_progress(text_message, RequestProgress::kNotSent);
  EXPECT_EQ(receive_message(text_message), kForward);
  record_progress(text_message, RequestProgress::kUnconfirmed);
  EXPECT_EQ(receive_message(text_message), kDefer);
  send_message(make_answer(text_message, 200));
  EXPECT_EQ(receive_message(text_message), kAbsorb);
}

TEST_F(GatewayTransactionTest, ForwardsACopyToAUdpCore) {
  EXPECT_EQ(receive_message(text_message, kUdp), kForward);
  record_progress(text_message, RequestProgress::kDelivered);
  EXPECT_EQ(receive_message(text_message, kUdp), kForward);
}

TEST_F(GatewayTransactionTest, RepeatsOnlyHarmlessRequestsAfterALostConnection) {
  for (const auto& [request, expected_reception] :
       {std::pair(text_message, kAbsorb), std::pair(bye, kForward), std::pair(invite, kForward)}) {
    EXPECT_EQ(receive_message(request), kForward);
    record_progress(request, RequestProgress::kDelivered);
    EXPECT_EQ(receive_message(request), kAbsorb);
    ++next_hop.connection_generation;
    EXPECT_EQ(receive_message(request), expected_reception);
  }
}

TEST_F(GatewayTransactionTest, RepeatsOnlyHarmlessRequestsWhoseResponseIsOverdue) {
  for (const std::string& request : {text_message, bye, invite}) {
    EXPECT_EQ(receive_message(request), kForward);
    record_progress(request, RequestProgress::kDelivered);
    advance_time(7500ms);
    EXPECT_EQ(receive_message(request), request == bye ? kForward : kAbsorb);
  }
}

TEST_F(GatewayTransactionTest, FindsTheNodeOfAnInviteForItsCancelAndAck) {
  next_hop.peer.address.port = 5062;
  receive_message(invite);
  EXPECT_EQ(layer.find_transaction_peer({}, parse_message(cancel)), next_hop.peer);
  EXPECT_EQ(layer.find_transaction_peer({}, parse_message(ack)), next_hop.peer);
  EXPECT_EQ(layer.find_transaction_peer({}, parse_message(change_branch(ack))), std::nullopt);
  EXPECT_EQ(layer.find_transaction_peer({{1}}, parse_message(cancel)), std::nullopt);
}

TEST(TransactionTableTest, LeavesRoomForOtherIdentitiesAndReleasesExpiredRecords) {
  TransactionTable table({.capacity = 1 << 20}, 4);
  MonotonicTime now;
  std::uint64_t record_count = 0;
  while (table.add_record(now, {{}, record_count}, IdentityHash{1}, 32s)) ++record_count;
  EXPECT_EQ(record_count, 1024);
  EXPECT_NE(table.add_record(now, {{{1}}, 0}, IdentityHash{2}, 32s), nullptr);
  while (table.get_next_deadline() != kNoDeadline) {
    now = table.get_next_deadline();
    table.remove_expired_records(now);
  }
  EXPECT_LE(now, MonotonicTime(42s));
  EXPECT_EQ(table.find_record({{}, 0}), nullptr);
}

}  // namespace
}  // namespace sigedge::sip
