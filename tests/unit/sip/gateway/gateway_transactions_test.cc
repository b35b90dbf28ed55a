#include "sip/gateway/gateway_transactions.h"

#include <malloc.h>

#include <variant>

#include "unit/sip/transaction_fixture.h"

namespace sigedge::sip {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;
using testing::StartsWith;
using enum Reception;
using enum Transport;

class GatewayTransactionTest : public TransactionTest, private GatewayTransactionOutput {
 protected:
  void send_message(const std::string& text) {
    layer.send_message(now, {}, copy_bytes(to_byte_view(text)));
  }
  Reception receive_message(const std::string& text, Transport transport = kTcp) {
    next_hop.peer.transport = transport;
    return layer.receive_request(now, {}, parse_message(text), next_hop, {});
  }
  bool record_progress(const std::string& text, RequestProgress progress) {
    const Message request = parse_message(text);
    return layer.record_progress(make_transaction_key({}, request, Side::kFlow, request.method),
                                 progress);
  }
  // Returns the messages that have failed for good.
  std::vector<std::string> complete_sends(SendOutcome outcome = SendOutcome::kAcknowledged) {
    std::vector<std::string> failed_messages;
    for (FlowMessage& message : std::exchange(pending_messages, {})) {
      const auto undelivered =
          layer.complete_send(now, message.key, outcome, std::move(message.content));
      if (undelivered) failed_messages.push_back(copy_text(undelivered->content));
    }
    return failed_messages;
  }

  NextHop next_hop;
  std::vector<FlowMessage> pending_messages;
  GatewayTransactions layer{*this};

 private:
  bool send_on_flow(FlowMessage message) override {
    flow_messages.push_back(copy_text(message.content));
    pending_messages.push_back(std::move(message));
    return true;
  }
  void report_response(const FirstResponse& /*response*/) override {}
};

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

TEST_F(GatewayTransactionTest, CountsTheAbsorbedCopiesOfAnUndeliveredRequest) {
  for (int count = 0; count < 3; ++count) send_message(text_message);
  ASSERT_THAT(pending_messages, SizeIs(1));
  const auto undelivered =
      layer.complete_send(now, pending_messages[0].key, SendOutcome::kNoTrunk, {});
  EXPECT_EQ(undelivered.value().copy_count, 3);
}

TEST_F(GatewayTransactionTest, KeepsLittleMemoryBesideWhatTheFlowAccountsFor) {
  const std::string body(60'000, 'x');
  const std::size_t initial_heap_size = mallinfo2().uordblks;
  for (int number = 0; number < 500; ++number) {
    send_message(change_branch(make_request({.body = body}), number));
    send_message(change_branch(make_request({.method = "CANCEL", .body = body}), number));
    flow_messages.clear();
    pending_messages.clear();
  }
  EXPECT_LT(mallinfo2().uordblks, initial_heap_size + 3'000'000);
}

TEST_F(GatewayTransactionTest, AcknowledgesACopyOnlyOnceTheCoreHasTheRequest) {
  EXPECT_EQ(receive_message(text_message), kForward);
  EXPECT_EQ(receive_message(text_message), kDefer);
  EXPECT_FALSE(record_progress(text_message, RequestProgress::kNotSent));
  EXPECT_EQ(receive_message(text_message), kForward);
  EXPECT_TRUE(record_progress(text_message, RequestProgress::kUnconfirmed));
  EXPECT_EQ(receive_message(text_message), kForward);
  EXPECT_TRUE(record_progress(text_message, RequestProgress::kNotSent));
  send_message(make_answer(text_message, 200));
  EXPECT_EQ(receive_message(text_message), kAbsorb);
}

TEST_F(GatewayTransactionTest, RejectsAnInviteThatItsCancelOvertook) {
  EXPECT_EQ(receive_message(cancel), kForward);
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(receive_message(invite), kAbsorb);
    EXPECT_THAT(take_flow_messages(), ElementsAre(StartsWith("SIP/2.0 487 ")));
    complete_sends();
  }
  EXPECT_EQ(receive_message(ack), kAbsorb);
}

TEST_F(GatewayTransactionTest, ForwardsACopyToAUdpCore) {
  EXPECT_EQ(receive_message(text_message, kUdp), kForward);
  record_progress(text_message, RequestProgress::kDelivered);
  EXPECT_EQ(receive_message(text_message, kUdp), kForward);
}

TEST_F(GatewayTransactionTest, RepeatsAnUnansweredRequestOnceForEachLostConnection) {
  for (const std::string& request : {text_message, bye, invite}) {
    for (int count = 0; count < 3; ++count, ++next_hop.connection_generation) {
      EXPECT_EQ(receive_message(request), kForward);
      record_progress(request, RequestProgress::kDelivered);
      EXPECT_EQ(receive_message(request), kAbsorb);
    }
  }
}

TEST_F(GatewayTransactionTest, RepeatsOnlyHarmlessRequestsThatTheCoreReadBeforeALostConnection) {
  for (const std::string& request : {text_message, bye, invite}) {
    EXPECT_EQ(receive_message(request), kForward);
    record_progress(request, RequestProgress::kDelivered);
    send_message(make_answer(request, 100));
    ++next_hop.connection_generation;
    EXPECT_EQ(receive_message(request), request == text_message ? kAbsorb : kForward);
  }
}

TEST_F(GatewayTransactionTest, RepeatsOnlyHarmlessRequestsWhoseResponseIsOverdue) {
  for (const std::string& request : {text_message, bye, invite}) {
    EXPECT_EQ(receive_message(request), kForward);
    record_progress(request, RequestProgress::kDelivered);
    now += 7500ms;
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
  TransactionTable<std::monostate> table({.capacity = 1 << 20}, 4);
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
