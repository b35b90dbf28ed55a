// How a phone follows the cluster's plan, and what that costs.

#include <gmock/gmock.h>

#include "unit/client/fake_cluster.h"

namespace sigedge::client {
namespace {

class RoutePlanTest : public testing::Test, public FakeCluster {
 protected:
  void connect_until_end_of_round() {
    connect_phone();
    run_for(5min);
    run_until_next_round();
    run_for(5s);
  }

  // Returns the number of datagrams that the phone sends in `round_count` rounds.
  int count_datagrams(int round_count) {
    const int initial_count = datagram_count;
    run_for(round_count * timing::compute_round_period(keepalive_policy.interval));
    return datagram_count - initial_count;
  }
};

TEST_F(RoutePlanTest, RoundHasThreeKeepalivesAndOneReplyFromEachProxyInTurn) {
  connect_until_end_of_round();
  for (Proxy& proxy : proxies) proxy.reply_count = 0;
  EXPECT_EQ(count_datagrams(30), 90);
  for (const int index : listed_indexes) {
    EXPECT_EQ(proxies[index].reply_count, 10);
    EXPECT_EQ(proxies[index].traffic_class, TrafficClass::kKeepalive);
  }
  EXPECT_EQ(latest_report.open_count, 3);
}

TEST_F(RoutePlanTest, ProxyWithIdZeroTimesOutLikeAnyOther) {
  Proxy& proxy = proxies[listed_indexes[0]];
  proxy.id = ProxyId{};
  connect_until_end_of_round();
  lose_proxy(proxy);
  EXPECT_EQ(send_message(), kRtt);
  run_for(5min);
  EXPECT_EQ(connection_count, 1);
}

TEST_F(RoutePlanTest, LossOfAZoneLowersThePacketRateAtOnce) {
  for (const int index : listed_indexes) {
    connect_until_end_of_round();
    lose_proxy(proxies[index]);
    EXPECT_LE(count_datagrams(1), 3);
    EXPECT_EQ(count_datagrams(10), 20);
    EXPECT_EQ(send_message(), kRtt);
    restart_proxy(proxies[index]);
  }
  EXPECT_EQ(connection_count, 1);
}

TEST_F(RoutePlanTest, ReplacementOfALostProxyCostsTwoDatagrams) {
  connect_until_end_of_round();
  lose_proxy(proxies[0]);
  listed_indexes = {3, 1, 2};
  EXPECT_LE(count_datagrams(1), 3 + 2);
  EXPECT_TRUE(can_reach_phone(proxies[3]));
  EXPECT_EQ(count_datagrams(10), 30);
}

TEST_F(RoutePlanTest, FragmentOfAnEvictedRouteCausesOnlyAClose) {
  connect_until_end_of_round();
  proxies[0].is_lost = true;
  listed_indexes = {3, 1, 2};
  count_datagrams(3);
  for (int count = 0; count < 5; ++count) {
    send_unprompted(proxies[0], {FragmentFrame{.count = 1, .content = to_byte_view("x")}});
  }
  EXPECT_EQ(count_datagrams(1), 3 + 1);
  EXPECT_FALSE(can_reach_phone(proxies[0]));
}

// The handshake has validated the phone's address at a proxy that the plan omits.
TEST_F(RoutePlanTest, OpensASpareRouteThatIsTheOnlyOneToAcknowledge) {
  admitted_route_count = 2;
  connect_until_end_of_round();
  proxies[2].validated_path = proxies[0].validated_path;
  proxies[0].is_running = proxies[1].is_running = false;
  for (int count = 0; count < 20; ++count) {
    submit_message(500);
    run_for(300ms);
  }
  EXPECT_NE(proxies[2].keepalive_count, 0);
  EXPECT_EQ(send_message(), kRtt);
}

TEST_F(RoutePlanTest, OpensAThirdRouteOnlyWhenItIsAdmitted) {
  admitted_route_count = 2;
  connect_until_end_of_round();
  EXPECT_EQ(proxies[2].keepalive_count, 0);
  admitted_route_count = 3;
  run_until([&] { return proxies[2].keepalive_count != 0; });
  EXPECT_EQ(proxies[2].traffic_class, TrafficClass::kNewRoute);
  EXPECT_LE(run_until([&] { return can_reach_phone(proxies[2]); }), kRtt);
}

TEST_F(RoutePlanTest, ClosesARouteThatIsNoLongerPlanned) {
  connect_until_end_of_round();
  admitted_route_count = 2;
  EXPECT_LE(count_datagrams(1), 4);
  EXPECT_FALSE(can_reach_phone(proxies[2]));
  EXPECT_EQ(count_datagrams(10), 20);
}

TEST_F(RoutePlanTest, KeepsItsOldRoutesWhileThePlannedOnesDoNotWork) {
  listed_indexes = {0, 1};
  connect_until_end_of_round();
  proxies[2].is_running = proxies[3].is_running = false;
  listed_indexes = {2, 3};
  run_for(5min);
  EXPECT_TRUE(can_reach_phone(proxies[0]) && can_reach_phone(proxies[1]));
  EXPECT_EQ(send_message(), kRtt);
}

TEST_F(RoutePlanTest, ReportsAProxyThatOnlyItCannotReachAndGetsAnother) {
  listed_indexes = {0, 1, 2, 3};
  connect_until_end_of_round();
  proxies[1].is_running = false;
  EXPECT_LT(run_until([&] { return can_reach_phone(proxies[3]); }), 5 * 30s);
  EXPECT_THAT(std::span(latest_report.proxy_ids).subspan(latest_report.open_count),
              testing::ElementsAre(proxies[1].id));
  proxies[1].is_running = true;
  EXPECT_LT(run_until([&] { return !can_reach_phone(proxies[3]); }, 1h), 7min);
  EXPECT_TRUE(can_reach_phone(proxies[1]));
}

TEST_F(RoutePlanTest, UndetectedLossOfTwoProxiesAddsNoDatagramWithoutCapacity) {
  has_capacity = false;
  connect_until_end_of_round();
  for (Proxy& proxy : proxies) proxy.is_running = &proxy == &proxies[1];
  EXPECT_LE(count_datagrams(20), 60);
}

TEST_F(RoutePlanTest, UndetectedLossOfTwoProxiesAddsOneRetryAndOnePlanForEach) {
  connect_until_end_of_round();
  for (Proxy& proxy : proxies) proxy.is_running = &proxy == &proxies[1];
  EXPECT_LE(count_datagrams(20), 60 + 4);
}

TEST_F(RoutePlanTest, ReplacesAnUnreachableSecondRouteWithinOneRound) {
  for (const int index : {0, 1}) {
    FakeCluster cluster;
    cluster.admitted_route_count = 2;
    cluster.connect_phone();
    cluster.run_for(5min);
    cluster.run_until_next_round();
    cluster.run_for(1s);
    cluster.proxies[index].is_running = false;
    EXPECT_LT(cluster.run_until([&] { return cluster.can_reach_phone(cluster.proxies[2]); }), 34s);
  }
}

TEST_F(RoutePlanTest, AsksAgainForALostPlanAfterAnAcknowledgementOnItsOnlyRoute) {
  for (const Duration delay : {1s, 2s, 3s}) {
    FakeCluster cluster;
    cluster.connect_phone();
    for (const int index : {0, 1}) lose_proxy(cluster.proxies[index]);
    cluster.run_for(5min);
    cluster.run_until_next_round();
    cluster.run_for(5s);
    for (const int index : {0, 1}) restart_proxy(cluster.proxies[index]);
    const std::size_t max_size = std::exchange(cluster.max_downlink_size, 0);
    cluster.run_until_next_round();
    cluster.run_for(delay);
    cluster.max_downlink_size = max_size;
    cluster.send_unprompted(cluster.proxies[2], {AckFrame{}});
    EXPECT_LT(cluster.run_until([&] { return cluster.get_status().answering_route_count > 1; }),
              2s);
  }
}

TEST_F(RoutePlanTest, RoundWithTwoRoutesHasOneReplyWithoutCapacity) {
  admitted_route_count = 2;
  has_capacity = false;
  connect_until_end_of_round();
  for (Proxy& proxy : proxies) proxy.reply_count = 0;
  EXPECT_EQ(count_datagrams(10), 20);
  EXPECT_EQ(proxies[0].reply_count + proxies[1].reply_count, 10);
}

TEST_F(RoutePlanTest, OutageLowersAnIdlePhonesRateAfterOneRound) {
  connect_until_end_of_round();
  has_ipv4 = false;
  count_datagrams(2);
  EXPECT_LE(count_datagrams(10), 20);
}

TEST_F(RoutePlanTest, OverloadNoticeKeepsASilentPhoneOffTcp) {
  connect_until_end_of_round();
  send_unprompted(proxies[0], {OverloadFrame{}});
  run_for(kRtt);
  is_udp_port_blocked = true;
  for (int count = 0; count < 3; ++count) EXPECT_EQ(send_message(), kSendTimeout);
  EXPECT_EQ(get_status().transport, Transport::kUdp);
  run_for(10s);
  EXPECT_LT(send_message(), kSendTimeout);
  EXPECT_EQ(get_status().transport, Transport::kTcp);
}

TEST_F(RoutePlanTest, SearchesAfterAnEmptyPlanAndTheLossOfItsConnections) {
  max_uplink_size = 1000;
  connect_until_end_of_round();
  send_unprompted(proxies[0], {RoutesFrame{}, RoutePlanFrame{0}, UnavailableFrame{}});
  run_for(kRtt);
  for (const int index : listed_indexes) {
    restart_proxy(proxies[index]);
    notify_stream_loss(proxies[index]);
  }
  EXPECT_LT(run_until([&] { return can_reach_phone(proxies[0]); }), 30s);
}

TEST_F(RoutePlanTest, LongQueueAddsNoDatagram) {
  for (const Duration delay : {1s, 2s, 3s, 4s}) {
    connect_until_end_of_round();
    queue_delay = delay;
    EXPECT_EQ(count_datagrams(1), 3) << delay / 1s;
    EXPECT_EQ(count_datagrams(10), 30) << delay / 1s;
    queue_delay = {};
  }
}

TEST_F(RoutePlanTest, KeepsTwoRoutesAndOrdinaryDatagramsWithProxiesOfThePreviousRelease) {
  has_planner = false;
  connect_until_end_of_round();
  EXPECT_EQ(count_datagrams(10), 20);
  EXPECT_EQ(proxies[2].keepalive_count, 0);
  lose_proxy(proxies[0]);
  EXPECT_LT(run_until([&] { return can_reach_phone(proxies[2]); }), 32s);
  has_planner = true;
  restart_proxy(proxies[0]);
  EXPECT_LT(run_until([&] { return get_status().answering_route_count == 3; }), 32s);
}

TEST_F(RoutePlanTest, GetsAPlanAlthoughOnlyItsSecondRouteIsUpgraded) {
  has_planner = false;
  connect_until_end_of_round();
  has_planner = true;
  proxies[0].has_planner = false;
  EXPECT_LT(run_until([&] { return get_status().answering_route_count == 3; }), 62s);
}

}  // namespace
}  // namespace sigedge::client
