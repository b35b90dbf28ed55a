// All copies of a phone's request reach one core node.

#include <gtest/gtest-spi.h>

#include "protocol/wire/core_node_header.h"
#include "unit/gateway/gateway_cluster.h"

namespace sigedge::gateway {
namespace {

using testing::ElementsAre;

// The requests are in a dialog of node 0.
class RequestNodeTest : public GatewayWorkerTest {
 protected:
  bool send_request(std::string_view method) {
    const std::string request = make_test_request(method, ";tag=2");
    const bool is_acknowledged = send_from_phone(request);
    repetition_ = copy_bytes(to_byte_view(request));
    add_core_node_header(repetition_, acknowledged_node_);
    return is_acknowledged;
  }
  bool repeat_request(std::size_t gateway_index) {
    named_gateway_index_ = gateway_index;
    return send_from_phone(to_string_view(repetition_));
  }
  void set_cut_nodes(const std::set<SocketAddress>& nodes) {
    for (Gateway& gateway : gateways_) gateway.cut_nodes = nodes;
    advance_time(3s);
  }
  void SetUp() override { start_gateways(2); }

  Bytes repetition_;
};

TEST_F(RequestNodeTest, AnotherGatewayKeepsRepetitionFromOtherNodesAfterNodeFailure) {
  EXPECT_TRUE(send_request("INFO"));
  set_cut_nodes({get_node_address(0)});
  EXPECT_FALSE(repeat_request(1));
  EXPECT_THAT(core_input_, ElementsAre("INFO from gateway 0 at node 0"));
}

TEST_F(RequestNodeTest, RepetitionAfterEndOfCutGoesToSubstituteNode) {
  for (const std::string method : {"INVITE", "BYE"}) {
    core_input_.clear();
    named_gateway_index_ = 0;
    set_cut_nodes({get_node_address(0)});
    EXPECT_TRUE(send_request(method));
    set_cut_nodes({});
    EXPECT_TRUE(repeat_request(1));
    EXPECT_THAT(core_input_, ElementsAre(method + " from gateway 0 at node 1",
                                         method + " from gateway 1 at node 1"));
  }
}

TEST_F(RequestNodeTest, UnansweredEmergencyCallLeavesItsFailedNode) {
  std::string request = make_test_request("INVITE");
  const std::size_t uri_offset = request.find(' ') + 1;
  request.replace(uri_offset, request.find(" SIP/") - uri_offset, "tel:112");
  set_cut_nodes({get_node_address(1)});
  EXPECT_TRUE(send_from_phone(request));
  advance_time(kMinByeFailoverDelay);  // From now on, only the phone's copy can move the call.
  set_cut_nodes({get_node_address(0)});
  advance_time(1s);
  EXPECT_TRUE(send_from_phone(request));
  EXPECT_THAT(core_input_,
              ElementsAre("INVITE from gateway 0 at node 0", "INVITE from gateway 0 at node 1"));
}

TEST_F(RequestNodeTest, OlderClientsByeStaysOnSubstituteNode) {
  set_cut_nodes({get_node_address(0)});
  EXPECT_TRUE(send_request("BYE"));
  set_cut_nodes({});
  EXPECT_TRUE(send_request("BYE"));
  EXPECT_THAT(core_input_, ElementsAre("BYE from gateway 0 at node 1"));
}

TEST_F(RequestNodeTest, RepetitionTakesDetourToItsNode) {
  set_cut_nodes({get_node_address(0)});
  EXPECT_TRUE(send_request("INFO"));
  set_cut_nodes({});
  gateways_[1].cut_nodes = {get_node_address(1)};
  advance_time(3s);
  EXPECT_TRUE(repeat_request(1));
  EXPECT_THAT(core_input_, ElementsAre("INFO from gateway 0 at node 1"));
}

TEST_F(RequestNodeTest, RepetitionForRemovedNodeIsNotForwarded) {
  EXPECT_TRUE(send_request("INFO"));
  gateways_[1].worker.set_core_members(now_, std::array{CoreMember{get_node_address(1)}});
  set_cut_nodes({get_node_address(0)});
  EXPECT_FALSE(repeat_request(1));
  EXPECT_THAT(core_input_, ElementsAre("INFO from gateway 0 at node 0"));
}

TEST_F(RequestNodeTest, OtherNodeGetsCancelOfFailedNodesCall) {
  EXPECT_TRUE(send_request("INVITE"));
  set_cut_nodes({get_node_address(0)});
  send_request("CANCEL");
  EXPECT_THAT(core_input_, testing::Contains("CANCEL from gateway 0 at node 1"));
  for (const sip::Status status : {sip::Status{481, "No Call"}, sip::Status{200, "OK"}}) {
    const Bytes response = sip::make_response(sip::parse_message(last_core_message_), status, "2");
    gateways_[0].worker.handle_core_frame(now_, {get_node_address(1), Transport::kTcp},
                                          {sip::FrameType::kMessage, to_string_view(response)});
    advance_time(100ms);
    EXPECT_EQ(phone_input_.empty(), status.code == 481);
  }
}

TEST_F(RequestNodeTest, ByeLeavesFailedNode) {
  EXPECT_TRUE(send_request("BYE"));
  set_cut_nodes({get_node_address(0)});
  advance_time(10s);
  EXPECT_THAT(core_input_,
              ElementsAre("BYE from gateway 0 at node 0", "BYE from gateway 0 at node 1"));
  EXPECT_TRUE(repeat_request(1));
  EXPECT_EQ(core_input_.back(), "BYE from gateway 1 at node 1");
}

TEST_F(RequestNodeTest, ByeStaysOnSilentNodeFor3Seconds) {
  const MonotonicTime sent_at = now_;
  EXPECT_TRUE(send_request("BYE"));
  gateways_[0].cut_nodes = gateways_[1].cut_nodes = {get_node_address(0)};
  advance_time(1900ms);
  ASSERT_TRUE(gateways_[0].worker.get_core_pool().has_unreachable_node());
  EXPECT_TRUE(repeat_request(0));
  EXPECT_THAT(core_input_,
              ElementsAre("BYE from gateway 0 at node 0", "BYE from gateway 0 at node 1"));
  EXPECT_GE(last_core_input_at_ - sent_at, 3s);
}

// A congested link loses acknowledgements, so the phone retransmits, and then repeats the request.
TEST_F(RequestNodeTest, CopiesAfterLostAcknowledgementsAreAbsorbedAndNameTheNode) {
  EXPECT_TRUE(send_request("INFO"));
  const CoreNodeId node_id = acknowledged_node_;
  EXPECT_NE(node_id, CoreNodeId{});
  for (int count = 0; count < 3; ++count) {
    advance_time(9s);
    EXPECT_TRUE(send_request("INFO"));
    EXPECT_EQ(acknowledged_node_, node_id);
  }
  EXPECT_THAT(core_input_, ElementsAre("INFO from gateway 0 at node 0"));
}

// A congested link also silences trunks, so a proxy diverts a retransmission.
TEST_F(RequestNodeTest, UnacknowledgedCopyThroughAnotherGatewayGoesToTheSameNode) {
  EXPECT_TRUE(send_request("INFO"));
  named_gateway_index_ = 1;
  EXPECT_TRUE(send_request("INFO"));
  EXPECT_THAT(core_input_,
              ElementsAre("INFO from gateway 0 at node 0", "INFO from gateway 1 at node 0"));
}

// Expected to fail: gateway 1 gets the same input as if gateway 0 had never forwarded the request.
TEST_F(RequestNodeTest, UnacknowledgedRequestExecutesOnceIfGatewayAndNodeChange) {
  EXPECT_TRUE(send_request("INFO"));
  set_cut_nodes({get_node_address(0)});
  named_gateway_index_ = 1;
  send_request("INFO");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(core_input_.size(), 1), "core_input_");
}

TEST_F(RequestNodeTest, DrainWaitsWhilePhoneMayRepeatUnansweredRequest) {
  EXPECT_TRUE(send_request("INFO"));
  GatewayWorker& worker = gateways_[0].worker;
  const Drain drain{now_};
  worker.start_drain(now_);
  for (; now_ - drain.started_at < 30s; advance_time(100ms)) {
    ASSERT_EQ(drain.get_state(now_, worker.get_last_busy_time()), DrainState::kBusy);
  }
  advance_time(4s);
  EXPECT_EQ(drain.get_state(now_, worker.get_last_busy_time()), DrainState::kIdle);
}

}  // namespace
}  // namespace sigedge::gateway
