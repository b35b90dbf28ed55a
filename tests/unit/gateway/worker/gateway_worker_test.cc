#include "unit/gateway/gateway_cluster.h"

namespace sigedge::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(GatewayWorkerTest, ResponseThatStallsOnCutLinkTakesDetour) {
  start_gateways(2);
  send_from_node(1, "MESSAGE");
  advance_time(50ms);
  gateways_[0].cut_nodes = {get_node_address(0)};
  const MonotonicTime cut_at = now_;
  EXPECT_TRUE(send_from_phone(
      to_string_view(sip::make_response(sip::parse_message(phone_input_), {200, "OK"}, "2"))));
  EXPECT_LE(now_ - cut_at, 4s);
  EXPECT_THAT(core_input_, ElementsAre("200 from gateway 1 at node 0"));
}

TEST_F(GatewayWorkerTest, LateCopyOfAStalledFirstTransmissionTakesNoDetour) {
  start_gateways(2);
  gateways_[0].cut_nodes = {get_node_address(0)};
  EXPECT_FALSE(
      send_from_phone(make_test_request("INVITE", ";tag=2"), /*marks_retransmissions=*/false));
  EXPECT_THAT(core_input_, ElementsAre());
}

TEST_F(GatewayWorkerTest, DropsDetourThatReturnsToWorkerWithStalledCopy) {
  start_gateways(2);
  const std::string request = make_test_request("ACK", ";tag=2");
  FragmentFrame fragment{.message_id = {1, 1},
                         .deadline = make_proxy_status().cluster_time + kSendTimeout,
                         .count = 1,
                         .content = to_byte_view(request)};
  const auto encode_fragment = [&] {
    Bytes encoding;
    ByteWriter writer(encoding);
    write_frame(writer, fragment);
    return encoding;
  };
  const GatewayNameFrame name{make_gateway_id(1), 1, false};
  gateways_[0].cut_nodes = {get_node_address(0)};
  proxy_.relay_fragment(now_, {}, {endpoint_, "alice", encode_fragment()}, fragment, &name);
  advance_time(4s);
  gateways_[0].cut_nodes.clear();
  advance_time(1s);
  // Only message 1 has a stalled copy.
  for (const std::uint64_t message_number : {1, 2}) {
    fragment.message_id.number = message_number;
    proxy_.forward_frame({{make_gateway_id(1)}, {endpoint_, "alice", encode_fragment()}});
    advance_time(1s);
    EXPECT_THAT(core_input_, testing::SizeIs(message_number - 1));
  }
}

TEST_F(GatewayWorkerTest, DialogKeepsItsNodeWhileAnyGatewayReachesIt) {
  start_gateways(2);
  gateways_[0].cut_nodes = {get_node_address(0)};
  advance_time(3s);
  EXPECT_TRUE(send_from_phone(make_test_request("INVITE", ";tag=2", {}, 3000)));
  gateways_[1].cut_nodes = {get_node_address(0)};
  advance_time(3s);
  EXPECT_TRUE(send_from_phone(make_test_request("BYE", ";tag=2")));
  EXPECT_THAT(core_input_,
              ElementsAre("INVITE from gateway 1 at node 0", "BYE from gateway 0 at node 1"));
}

TEST_F(GatewayWorkerTest, ConfirmsRouteButNotResponseForUnreachableNode) {
  start_gateways(1);
  EXPECT_TRUE(send_from_phone(make_test_request("REGISTER")));
  send_from_node(0, "MESSAGE");
  advance_time(50ms);
  gateways_[0].cut_nodes = {get_node_address(0)};
  EXPECT_FALSE(send_from_phone(
      to_string_view(sip::make_response(sip::parse_message(phone_input_), {200, "OK"}, "2"))));
  EXPECT_EQ(acknowledged_number_, 0);
}

// The history of a simulator seed. The other side's leases expire, so that etcd and every proxy
// that gateway 0 reaches describe a cluster with one gateway. The phone reaches both sides.
TEST_F(GatewayWorkerTest, ReportsNoUnsentRequestThatOtherSideOfLongPartitionDelivered) {
  start_gateways(2);
  gateways_[0].worker.set_gateways(std::array{GatewayMember{}, GatewayMember{.name = "other"}});
  advance_time(1s);
  remove_last_gateway();
  gateways_[0].worker.set_gateways(std::array{GatewayMember{}});
  advance_time(45s);
  gateways_[0].cut_nodes = {get_node_address(0), get_node_address(1)};
  message_count_ = 68;

  GatewayCluster other_side;
  other_side.start_gateways(1);
  const std::string request = make_test_request("MESSAGE");
  EXPECT_TRUE(other_side.send_from_phone(request));
  EXPECT_THAT(other_side.get_core_input(), testing::SizeIs(1));
  EXPECT_FALSE(send_from_phone(request));
  EXPECT_THAT(phone_input_, IsEmpty());
}

TEST_F(GatewayWorkerTest, OnlyGatewaySendsExpiredRequestOnlyIfThePhoneRepeatsIt) {
  start_gateways(1);
  gateways_[0].cut_nodes = {get_node_address(0), get_node_address(1)};
  EXPECT_FALSE(send_from_phone(make_test_request("MESSAGE")));
  gateways_[0].cut_nodes.clear();
  advance_time(sip::kTransactionTimeout);
  EXPECT_THAT(phone_input_, IsEmpty());
  EXPECT_THAT(core_input_, IsEmpty());
  EXPECT_TRUE(send_from_phone(make_test_request("MESSAGE")));
  EXPECT_THAT(core_input_, testing::SizeIs(1));
}

TEST_F(GatewayWorkerTest, ReportsNoUnsentRequestIfAnotherGatewayMayHaveHadCopy) {
  start_gateways(2);
  for (Gateway& gateway : gateways_) gateway.cut_nodes = {get_node_address(0), get_node_address(1)};
  EXPECT_FALSE(send_from_phone(make_test_request("MESSAGE")));
  EXPECT_THAT(phone_input_, IsEmpty());
}

TEST_F(GatewayWorkerTest, ReportsNoUnsentRequestIfPreviousProcessMayHaveHadCopy) {
  start_gateways(1);
  message_count_ = 1;
  gateways_[0].cut_nodes = {get_node_address(0), get_node_address(1)};
  EXPECT_FALSE(send_from_phone(make_test_request("MESSAGE")));
  EXPECT_THAT(phone_input_, IsEmpty());
  advance_time(sip::kTransactionTimeout);
  EXPECT_FALSE(send_from_phone(make_test_request("INVITE")));
  EXPECT_THAT(phone_input_, IsEmpty());
}

TEST_F(GatewayWorkerTest, OverloadedWorkerRefusesEveryCopyOfNewCallAndAbsorbsItsAck) {
  start_gateways(1);
  delay_input(3s);
  send_from_node(0, "BYE", ";tag=2");
  send_from_node(0, "INVITE");
  send_from_node(0, "INVITE");
  delay_input(50ms);
  send_from_node(0, "ACK", ";tag=sigedge-overload");
  advance_time(50ms);
  EXPECT_THAT(core_input_,
              ElementsAre("480 from gateway 0 at node 0", "480 from gateway 0 at node 0"));
  EXPECT_THAT(phone_input_, testing::StartsWith("BYE "));
}

TEST_F(GatewayWorkerTest, RequestTimesOutInPauseBeforeEndOfItsBatch) {
  start_gateways(1);
  send_from_node(0, "MESSAGE");
  now_ += 95s;
  gateways_[0].cut_nodes = {get_node_address(0)};
  gateways_[0].worker.finish_batch(now_);
  ASSERT_THAT(gateways_[0].stalled_messages, testing::SizeIs(1));
  EXPECT_THAT(std::string(to_string_view(gateways_[0].stalled_messages[0].content)),
              testing::HasSubstr("Sigedge-Reason: timeout"));
}

TEST_F(GatewayWorkerTest, RegistrationsBeyondTheWindowWaitAndThenGetATimeToReturn) {
  start_gateways(1);
  const GatewayNameFrame name{make_gateway_id(1), 1};
  for (std::uint64_t number = 1; number <= 7000; ++number) {
    std::string request = make_test_request("REGISTER");
    request.insert(request.find("z9hG4bK1") + 8, std::to_string(number));
    const FragmentFrame fragment{.message_id = {1, number},
                                 .deadline = make_proxy_status().cluster_time + kSendTimeout,
                                 .count = 1,
                                 .content = to_byte_view(request)};
    Bytes encoding;
    ByteWriter writer(encoding);
    write_frame(writer, fragment);
    proxy_.relay_fragment(now_, {}, {endpoint_, "alice", encoding}, fragment, &name);
  }
  advance_time(1500ms);
  EXPECT_THAT(core_input_, testing::SizeIs(32));
  EXPECT_THAT(phone_input_, testing::AllOf(testing::StartsWith("SIP/2.0 503 "),
                                           testing::HasSubstr("core-busy\r\nRetry-After: ")));
}

TEST_F(GatewayWorkerTest, CancelDoesNotOvertakeQueuedInvite) {
  start_gateways(1);
  for (int count = 0; count < 64; ++count) send_from_node(0, "BYE", ";tag=2");
  send_from_node(0, "INVITE");
  send_from_node(0, "CANCEL");
  advance_time(50ms);
  EXPECT_THAT(phone_input_, testing::StartsWith("INVITE "));
}

TEST_F(GatewayWorkerTest, MinorityForwardsRequestOnlyAfterThePhoneHasTriedAllRoutes) {
  start_gateways(1);
  const auto measure_delay_s = [&](std::string_view method) {
    const MonotonicTime sent_at = now_;
    EXPECT_TRUE(send_from_phone(make_test_request(method)));
    return (now_ - sent_at) / 1s - 1;  // send_from_phone() waits 1 s after its last attempt.
  };
  EXPECT_EQ(measure_delay_s("MESSAGE"), 0);
  gateways_[0].cut_nodes = {get_node_address(0)};
  advance_time(3s);
  set_proxy_count(3);
  advance_time(600ms);
  EXPECT_EQ(measure_delay_s("INVITE"), 3);
  names_gateway_ = false;  // Any copy can then be a retransmission.
  EXPECT_THAT(measure_delay_s("REFER"), testing::AnyOf(2, 3));
  EXPECT_EQ(measure_delay_s("CANCEL"), 0);
  names_gateway_ = true;
  EXPECT_EQ(measure_delay_s("PUBLISH"), 0);
}

}  // namespace
}  // namespace sigedge::gateway
