// Which gateway a phone names, and which side of a partition it chooses.

#include <gtest/gtest.h>

#include "unit/client/fake_cluster.h"

namespace sigedge::client {
namespace {

class GatewayNameTest : public testing::Test, public FakeCluster {
 protected:
  // Proxy 0 loses the other zones. It plans itself, and one proxy that it takes for lost.
  void isolate_first_proxy() {
    proxies[0].offer = {true, {GatewayId{9}}};
    proxies[0].planned_indexes = {0, 1};
    send_unprompted(proxies[0], {proxies[0].offer});
  }

  void send_offers(const std::array<GatewayId, 3>& gateway_ids) {
    for (const int index : {0, 1}) {
      proxies[index].offer = {false, gateway_ids};
      send_unprompted(proxies[index], {proxies[index].offer});
    }
    run_for(kRtt);
  }

  // Messages of one size are equal.
  GatewayId get_named_gateway(std::size_t message_size) {
    send_message(message_size);
    return proxies[0].gateway_name.value().gateway_id;
  }
};

TEST_F(GatewayNameTest, RepeatedMessageKeepsItsGatewayAfterABetterOffer) {
  connect_phone();
  EXPECT_EQ(get_named_gateway(100), GatewayId{1});
  send_offers({GatewayId{2}, GatewayId{1}});
  EXPECT_EQ(get_named_gateway(200), GatewayId{2});
  EXPECT_EQ(get_named_gateway(100), GatewayId{1});
  send_offers({GatewayId{2}, GatewayId{3}, GatewayId{4}});
  run_for(30s);
  EXPECT_EQ(get_named_gateway(100), GatewayId{1});
  run_for(3min);
  EXPECT_EQ(get_named_gateway(100), GatewayId{2});
}

TEST_F(GatewayNameTest, RepeatedMessageLeavesAGatewayThatIsNoLongerOffered) {
  connect_phone();
  EXPECT_EQ(get_named_gateway(100), GatewayId{1});
  send_offers({GatewayId{2}});
  EXPECT_EQ(get_named_gateway(100), GatewayId{2});
  send_offers({GatewayId{1}, GatewayId{2}});
  EXPECT_EQ(get_named_gateway(100), GatewayId{2});
}

TEST_F(GatewayNameTest, BothCopiesNameAGatewayThatBothProxiesOffer) {
  connect_phone();
  run_for(1s);
  send_unprompted(proxies[1], {GatewayOfferFrame{false, {GatewayId{3}, GatewayId{2}}}});
  run_for(kRtt);
  send_message();
  for (const int index : {0, 1}) {
    const GatewayNameFrame name = proxies[index].gateway_name.value();
    EXPECT_EQ(name.gateway_id, GatewayId{2});
    EXPECT_EQ(name.diversion_quorum, 2);
    EXPECT_FALSE(name.is_retransmission);
  }
}

TEST_F(GatewayNameTest, EachCopyNamesTheSameSuccessorAndTheEpochOfTheOther) {
  connect_phone();
  run_for(1s);
  send_offers({GatewayId{2}, GatewayId{3}, GatewayId{4}});
  send_unprompted(proxies[0], {GatewayOfferFrame{false, {GatewayId{2}, GatewayId{5}}}});
  run_for(kRtt);
  send_message();
  for (const int index : {0, 1}) {
    EXPECT_EQ(proxies[index].gateway_name.value().succession.get_other_epoch(GatewayId{3}),
              shorten_epoch(proxies[1 - index].epoch));
  }
}

TEST_F(GatewayNameTest, DoesNotResendBeforeTheTimeoutAfterAResync) {
  connect_phone();
  for (Proxy& proxy : proxies) restart_proxy(proxy);
  // The retransmission takes the third route, which needs a resync too.
  EXPECT_EQ(send_message(), kRtt * 3 / 2 + 80ms + 2 * kRtt);
}

TEST_F(GatewayNameTest, LeavesTheMinorityOfAPartition) {
  connect_phone();
  isolate_first_proxy();
  run_for(1s);
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(send_message(), kRtt);
    run_for(20s);
  }
  EXPECT_EQ(proxies[0].fragment_count, 0);
  EXPECT_EQ(proxies[2].fragment_count, 10);
}

TEST_F(GatewayNameTest, UsesTheMinorityIfTheOtherZonesAreDead) {
  connect_phone();
  for (const int index : {1, 2}) lose_proxy(proxies[index]);
  isolate_first_proxy();
  EXPECT_EQ(send_message(), kRtt);
  run_for(30s);
  EXPECT_EQ(send_message(100), kRtt);
  EXPECT_EQ(proxies[0].gateway_name.value().gateway_id, GatewayId{9});
}

TEST_F(GatewayNameTest, IdlePhoneFollowsTheMinorityWithinOneRoundIfTwoZonesAreDead) {
  connect_phone();
  run_for(1min);
  for (const int index : {0, 1}) lose_proxy(proxies[index]);
  proxies[2].offer = proxies[3].offer = {true, {GatewayId{9}}};
  listed_indexes = {2, 3};
  EXPECT_LT(run_until([&] { return can_reach_phone(proxies[3]); }), 30s + 5s);
}

TEST_F(GatewayNameTest, MinorityMayNotDivertTheFirstRetransmissions) {
  listed_indexes = {0, 1};
  connect_phone();
  isolate_first_proxy();
  run_for(1s);
  is_gateway_acknowledging = false;
  send_message();
  EXPECT_TRUE(proxies[0].gateway_name.value().is_retransmission);
  EXPECT_GE(proxies[0].undivertible_count, 1);
  EXPECT_EQ(proxies[1].gateway_name.value().diversion_quorum, 1);
}

}  // namespace
}  // namespace sigedge::client
