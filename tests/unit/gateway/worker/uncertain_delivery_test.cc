// A gateway's handling of messages that the core may or may not have.

#include <absl/strings/str_replace.h>
#include <gtest/gtest-spi.h>

#include "unit/gateway/gateway_cluster.h"

namespace sigedge::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::StartsWith;

std::string make_emergency_request(std::string_view method) {
  return absl::StrReplaceAll(make_test_request(method), {{"bob@", "911@"}});
}

class UncertainDeliveryTest : public GatewayWorkerTest {
 protected:
  void SetUp() override { start_gateways(1); }

  // The gateway finds `node` unreachable at its next tick.
  void fail_node(const SocketAddress& node) {
    gateways_[0].cut_nodes = {node};
    advance_time(10ms);
    gateways_[0].worker.handle_connect_failure(node);
  }

  // The next message of the phone for node 0 ends with `outcome`.
  void fail_next_delivery(DeliveryOutcome outcome) {
    Gateway& gateway = gateways_[0];
    gateway.cut_nodes = {get_node_address(0)};
    if (std::ranges::all_of(gateway.stalled_messages, &CoreMessage::is_probe)) {
      tasks_.emplace_back([=, this] { fail_next_delivery(outcome); });
      return;
    }
    gateway.cut_nodes.clear();
    for (const CoreMessage& message : std::exchange(gateway.stalled_messages, {})) {
      gateway.worker.complete_delivery(now_, message.id, outcome);
    }
  }
};

TEST_F(UncertainDeliveryTest, RetransmissionOfCallMessageIsForwardedAfterConnectionReset) {
  send_from_node(0, "INVITE");
  advance_time(50ms);
  const Bytes response =
      sip::make_response(sip::parse_message(phone_input_), {603, "Decline"}, "2");
  for (const std::string& text :
       {std::string(to_string_view(response)), make_test_request("INVITE", ";tag=2"),
        make_test_request("CANCEL", ";tag=2"), make_test_request("ACK", ";tag=2"),
        make_test_request("BYE", ";tag=2")}) {
    fail_next_delivery(DeliveryOutcome::kUnconfirmed);
    EXPECT_TRUE(send_from_phone(text)) << text;
  }
  EXPECT_THAT(core_input_, testing::IsSupersetOf(
                               {"603 from gateway 0 at node 0", "INVITE from gateway 0 at node 0",
                                "CANCEL from gateway 0 at node 0", "ACK from gateway 0 at node 0",
                                "BYE from gateway 0 at node 0"}));
}

TEST_F(UncertainDeliveryTest, NeitherInfoNorFirstTransmissionIsForwardedAgainAfterConnectionReset) {
  fail_next_delivery(DeliveryOutcome::kUnconfirmed);
  EXPECT_FALSE(send_from_phone(make_test_request("INFO", ";tag=2")));
  fail_next_delivery(DeliveryOutcome::kUnconfirmed);
  EXPECT_FALSE(
      send_from_phone(make_test_request("BYE", ";tag=2"), /*marks_retransmissions=*/false));
  EXPECT_THAT(core_input_, IsEmpty());
}

TEST_F(UncertainDeliveryTest, ByeThatStallsTowardsDeadNodeReachesAnotherBeforeItsDeadline) {
  gateways_[0].cut_nodes = {get_node_address(0)};
  EXPECT_TRUE(send_from_phone(make_test_request("BYE", ";tag=2")));
  EXPECT_THAT(core_input_, ElementsAre("BYE from gateway 0 at node 1"));
}

TEST_F(GatewayWorkerTest, EmergencyCallLeavesDeadNodeAndItsCancelReachesBoth) {
  start_gateways(2);
  Gateway& gateway = gateways_[0];
  const SocketAddress first_node = gateway.worker.get_core_pool().select_node(endpoint_);
  gateway.cut_nodes = gateways_[1].cut_nodes = {first_node};
  EXPECT_TRUE(send_from_phone(make_emergency_request("INVITE")));
  ASSERT_THAT(core_input_, SizeIs(1));

  // This gateway has no record of the INVITE.
  const Bytes response =
      sip::make_response(sip::parse_message(last_core_message_), {482, "Loop Detected"}, "2");
  gateways_[1].worker.handle_core_frame(now_, {first_node, Transport::kTcp},
                                        {sip::FrameType::kMessage, to_string_view(response)});
  advance_time(100ms);
  EXPECT_THAT(phone_input_, IsEmpty());

  gateway.cut_nodes.clear();
  advance_time(1s);
  core_input_.clear();
  EXPECT_TRUE(send_from_phone(make_emergency_request("CANCEL")));
  EXPECT_THAT(core_input_, testing::UnorderedElementsAre("CANCEL from gateway 0 at node 0",
                                                         "CANCEL from gateway 0 at node 1"));
}

TEST_F(UncertainDeliveryTest, CancelOfMovedEmergencyCallReachesFirstNodeAfterCut) {
  Gateway& gateway = gateways_[0];
  const SocketAddress first_node = gateway.worker.get_core_pool().select_node(endpoint_);
  gateway.cut_nodes = {first_node};
  EXPECT_TRUE(send_from_phone(make_emergency_request("INVITE")));
  EXPECT_TRUE(send_from_phone(make_emergency_request("CANCEL")));
  EXPECT_THAT(core_input_, ElementsAre(StartsWith("INVITE"), StartsWith("CANCEL")));

  core_input_.clear();
  gateway.cut_nodes.clear();
  advance_time(2s);
  EXPECT_THAT(core_input_, ElementsAre(fmt::format("CANCEL from gateway 0 at node {}",
                                                   first_node.ip.bytes.back())));
}

TEST_F(UncertainDeliveryTest, AckIsCopiedToAnotherNodeOnlyIfItsNodeFails) {
  EXPECT_TRUE(send_from_phone(make_test_request("ACK", ";tag=2")));
  advance_time(10s);
  EXPECT_THAT(std::exchange(core_input_, {}), ElementsAre("ACK from gateway 0 at node 0"));

  EXPECT_TRUE(send_from_phone(make_test_request("ACK", ";tag=2")));
  fail_node(get_node_address(0));
  advance_time(10s);
  EXPECT_THAT(core_input_,
              ElementsAre("ACK from gateway 0 at node 0", "ACK from gateway 0 at node 1"));
}

TEST_F(UncertainDeliveryTest, AckThatStallsTowardsDeadNodeReachesAnother) {
  gateways_[0].cut_nodes = {get_node_address(0)};
  send_from_phone(make_test_request("ACK", ";tag=2"));
  EXPECT_THAT(core_input_, ElementsAre("ACK from gateway 0 at node 1"));
}

TEST_F(UncertainDeliveryTest, EmergencyCallLeavesFailedNodeWithoutRepetition) {
  EXPECT_TRUE(send_from_phone(make_emergency_request("INVITE")));
  fail_node(gateways_[0].worker.get_core_pool().select_node(endpoint_));
  advance_time(2200ms);
  EXPECT_THAT(core_input_, testing::UnorderedElementsAre("INVITE from gateway 0 at node 0",
                                                         "INVITE from gateway 0 at node 1"));
}

class InterruptedEmergencyCallTest : public UncertainDeliveryTest {
 protected:
  // The call's node fails, and answers probes again before kMinByeFailoverDelay has passed.
  void interrupt_call(bool is_node_refusing) {
    const CorePool& pool = gateways_[0].worker.get_core_pool();
    const SocketAddress node = pool.select_node(endpoint_);
    EXPECT_TRUE(send_from_phone(make_emergency_request("INVITE")));
    fail_node(node);
    advance_time(500ms);
    gateways_[0].cut_nodes.clear();
    if (is_node_refusing) refusing_node_ = node;
    advance_time(1400ms);
    ASSERT_THAT(pool.list_failed_nodes(), IsEmpty());
    EXPECT_THAT(core_input_, SizeIs(1));
    advance_time(300ms);
  }
};

TEST_F(InterruptedEmergencyCallTest, LeavesNodeThatHasResumed) {
  interrupt_call(/*is_node_refusing=*/true);
  EXPECT_THAT(core_input_, testing::UnorderedElementsAre("INVITE from gateway 0 at node 0",
                                                         "INVITE from gateway 0 at node 1"));
}

TEST_F(InterruptedEmergencyCallTest, StaysOnNodeThatIsAvailableAgain) {
  interrupt_call(/*is_node_refusing=*/false);
  EXPECT_THAT(core_input_, SizeIs(1));
}

TEST_F(UncertainDeliveryTest, UnansweredEmergencyCallIsNotResentWithoutFailure) {
  EXPECT_TRUE(send_from_phone(make_emergency_request("INVITE")));
  advance_time(10s);
  EXPECT_THAT(core_input_, SizeIs(1));
}

// A cut link looks like a failed node, while the phone's repetition may ring through a detour.
TEST_F(GatewayWorkerTest, EmergencyCallOnUdpLeavesFailedNodeOnlyWithRepetition) {
  sip_options_.core_transport = Transport::kUdp;
  start_gateways(1);
  EXPECT_TRUE(send_from_phone(make_emergency_request("INVITE")));
  gateways_[0].cut_nodes = {gateways_[0].worker.get_core_pool().select_node(endpoint_)};
  advance_time(5s);
  EXPECT_THAT(core_input_, SizeIs(1));
  EXPECT_TRUE(send_from_phone(make_emergency_request("INVITE")));
  EXPECT_THAT(core_input_, testing::UnorderedElementsAre("INVITE from gateway 0 at node 0",
                                                         "INVITE from gateway 0 at node 1"));
}

TEST_F(UncertainDeliveryTest, CancelledEmergencyCallIsNotResent) {
  EXPECT_TRUE(send_from_phone(make_emergency_request("INVITE")));
  EXPECT_TRUE(send_from_phone(make_emergency_request("CANCEL")));
  fail_node(gateways_[0].worker.get_core_pool().select_node(endpoint_));
  advance_time(10s);
  EXPECT_THAT(core_input_, ElementsAre(StartsWith("INVITE"), StartsWith("CANCEL")));
}

class EmergencyLoopTest : public GatewayWorkerTest {
 protected:
  void SetUp() override { start_gateways(2); }

  // Returns whether the phone gets the response to the core's latest message.
  bool send_response(std::size_t gateway_index,
                     const sip::Status& status = {482, "Loop Detected"}) {
    const Bytes response = sip::make_response(sip::parse_message(last_core_message_), status, "2");
    phone_input_.clear();
    gateways_[gateway_index].worker.handle_core_frame(
        now_, {get_node_address(0), response_transport_},
        {sip::FrameType::kMessage, to_string_view(response)});
    advance_time(100ms);
    return !phone_input_.empty();
  }

  void place_call_after_outage(Duration delay) {
    gateways_[0].cut_nodes = {get_node_address(1)};
    advance_time(3s);
    gateways_[0].cut_nodes.clear();
    advance_time(delay);
    EXPECT_TRUE(send_from_phone(make_emergency_request("INVITE")));
  }

  Transport response_transport_ = Transport::kTcp;
};

TEST_F(EmergencyLoopTest, LoopDetectedResponseReachesCallerOfUnmovedEmergencyCall) {
  EXPECT_TRUE(send_from_phone(make_emergency_request("INVITE")));
  EXPECT_TRUE(send_response(0));
  EXPECT_THAT(phone_input_, StartsWith("SIP/2.0 482"));
}

TEST_F(EmergencyLoopTest, ResponseIsHiddenByGatewayWithoutTheInvite) {
  EXPECT_TRUE(send_from_phone(make_emergency_request("INVITE")));
  EXPECT_FALSE(send_response(1));
  response_transport_ = Transport::kUdp;
  EXPECT_FALSE(send_response(1));
  EXPECT_TRUE(send_response(1, {486, "Busy Here"}));
}

TEST_F(EmergencyLoopTest, ResponseIsHiddenShortlyAfterOutageOfNode) {
  place_call_after_outage(30s);
  EXPECT_FALSE(send_response(0));
  EXPECT_TRUE(send_response(0, {486, "Busy Here"}));
}

TEST_F(EmergencyLoopTest, ResponseReachesCallerLongAfterOutageOfNode) {
  place_call_after_outage(45s);
  EXPECT_TRUE(send_response(0));
}

TEST_F(EmergencyLoopTest, ResponseIsHiddenBeforeAndAfterFirstTickAfterPause) {
  EXPECT_TRUE(send_from_phone(make_emergency_request("INVITE")));
  now_ += timing::kCoreStallTimeout;
  EXPECT_FALSE(send_response(0));
  EXPECT_FALSE(send_response(0));
  EXPECT_TRUE(send_response(0, {486, "Busy Here"}));
}

// Expected to fail: another gateway may have sent a copy of the INVITE to node 1.
TEST_F(EmergencyLoopTest, ResponseReachesCallerDuringOutageOfNode) {
  gateways_[0].cut_nodes = {get_node_address(1)};
  advance_time(3s);
  EXPECT_TRUE(send_from_phone(make_emergency_request("INVITE")));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(send_response(0)), "send_response");
}

TEST_F(UncertainDeliveryTest, CancelThatStallsTowardsDeadNodeIsCopiedToAnother) {
  EXPECT_TRUE(send_from_phone(make_test_request("INVITE", ";tag=2")));
  gateways_[0].cut_nodes = {get_node_address(0)};
  send_from_phone(make_test_request("CANCEL", ";tag=2"));
  EXPECT_THAT(core_input_, testing::Contains("CANCEL from gateway 0 at node 1"));
}

// Expected to fail: the gateway cannot tell whether node 0 has executed the request.
TEST_F(UncertainDeliveryTest, InfoThatStallsTowardsDeadNodeReachesAnother) {
  gateways_[0].cut_nodes = {get_node_address(0)};
  send_from_phone(make_test_request("INFO", ";tag=2"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(core_input_, SizeIs(1)), "core_input_");
}

TEST_F(UncertainDeliveryTest, UnansweredRequestIsForwardedOnceMoreAfterLongSilenceOfItsNode) {
  const std::string request = make_test_request("INFO", ";tag=2");
  EXPECT_TRUE(send_from_phone(request));
  for (const auto& [silence, expected_count] : {std::pair(3s, 1), std::pair(6s, 2)}) {
    gateways_[0].cut_nodes = {get_node_address(0)};
    advance_time(silence);
    gateways_[0].cut_nodes.clear();
    advance_time(1s);
    EXPECT_TRUE(send_from_phone(request));
    EXPECT_TRUE(send_from_phone(request));
    EXPECT_THAT(core_input_, SizeIs(expected_count));
  }
}

}  // namespace
}  // namespace sigedge::gateway
