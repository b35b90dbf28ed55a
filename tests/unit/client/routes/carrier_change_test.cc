// A connected phone moves to a network that blocks UDP.

#include <gtest/gtest.h>

#include "unit/client/fake_cluster.h"

namespace sigedge::client {
namespace {

TEST(CarrierChangeTest, FallsBackToTcpThatNeedsTwoSecondsForAReply) {
  for (const bool is_notified : {false, true}) {
    FakeCluster cluster;
    cluster.connect_phone();
    cluster.run_for(5min);
    cluster.max_uplink_size = 0;
    cluster.added_tcp_delay = 1800ms;
    if (is_notified) cluster.notify_network_change();
    EXPECT_LT(cluster.send_message(), kSendTimeout) << "is_notified=" << is_notified;
    EXPECT_EQ(cluster.get_status().transport, Transport::kTcp);
  }
}

TEST(CarrierChangeTest, TriesNoTcpBehindAQueueOfTwoSeconds) {
  FakeCluster cluster;
  cluster.connect_phone();
  cluster.run_for(5min);
  cluster.queue_delay = 2s;
  EXPECT_LT(cluster.send_message(500), 3s);
  EXPECT_EQ(cluster.tcp_datagram_count, 0);
}

// Runs until a waiting message has moved the flow to TCP, on which it then gets no reply.
void move_to_unusable_tcp(FakeCluster& cluster) {
  cluster.submit_message(500);
  ASSERT_LT(cluster.run_until([&] { return cluster.get_status().transport == Transport::kTcp; }),
            5s);
  cluster.has_tcp = false;
  cluster.notify_stream_loss(cluster.proxies[0]);
}

TEST(CarrierChangeTest, LateReplyOnUdpRevertsTheMoveToTcp) {
  FakeCluster cluster;
  cluster.connect_phone();
  cluster.run_for(5min);
  cluster.queue_delay = 4s;
  cluster.added_tcp_delay = -4s;
  move_to_unusable_tcp(cluster);
  cluster.max_uplink_size = 0;
  EXPECT_LT(cluster.run_until([&] { return cluster.get_status().transport == Transport::kUdp; }),
            4s);
}

TEST(CarrierChangeTest, RefusedConnectionRevertsTheMoveToTcp) {
  FakeCluster cluster;
  cluster.connect_phone();
  cluster.run_for(5min);
  cluster.max_uplink_size = 0;
  move_to_unusable_tcp(cluster);
  cluster.send_unprompted(cluster.proxies[0], {OverloadFrame{}});
  cluster.run_for(FakeCluster::kRtt);
  EXPECT_EQ(cluster.get_status().transport, Transport::kUdp);
}

TEST(CarrierChangeTest, ChangesTransportAndIpVersionTogetherOnANewNetwork) {
  for (const bool is_primary_running : {true, false}) {
    FakeCluster cluster;
    cluster.is_dual_stack = true;
    cluster.connect_phone();
    cluster.run_for(5min);
    cluster.max_uplink_size = 0;
    cluster.has_ipv4 = false;
    cluster.proxies[0].is_running = is_primary_running;
    cluster.notify_network_change();
    EXPECT_LT(cluster.send_message(), is_primary_running ? 5s : kSendTimeout)
        << "is_primary_running=" << is_primary_running;
  }
}

TEST(CarrierChangeTest, IdlePhoneMovesToTcpDirectlyAfterItsAdmissionCheck) {
  FakeCluster cluster;
  cluster.connect_phone();
  cluster.run_for(5min);
  cluster.max_uplink_size = 0;
  const int initial_count = cluster.datagram_count;
  cluster.run_until([&] { return cluster.datagram_count > initial_count; });
  EXPECT_LT(cluster.run_until([&] { return cluster.get_status().transport == Transport::kTcp; }),
            70s);
}

TEST(CarrierChangeTest, IdlePhoneOnTcpReconnectsSoonAfterAGapThatClosesItsConnections) {
  FakeCluster cluster;
  cluster.max_uplink_size = 0;
  cluster.connect_phone();
  cluster.run_for(5min);
  cluster.run_until_next_round();
  cluster.has_ipv4 = false;
  cluster.run_for(3s);
  for (const int index : cluster.listed_indexes) {
    cluster.notify_stream_loss(cluster.proxies[index]);
    cluster.run_for(750ms);
  }
  cluster.run_for(4s);
  cluster.has_ipv4 = true;
  EXPECT_LT(cluster.run_until([&] { return cluster.get_status().answering_route_count != 0; }), 5s);
}

// It makes two attempts a round, and a cycle has one for each route and one more.
TEST(CarrierChangeTest, IdlePhoneOnTcpFindsAnyRestartedProxyWithinOneCycle) {
  constexpr Duration kInterval = 5s;
  for (const int route_count : {2, 3}) {
    for (int step = 0; step < 120; ++step) {
      FakeCluster cluster;
      cluster.keepalive_policy.interval = kInterval;
      cluster.listed_indexes.resize(route_count);
      cluster.max_uplink_size = 0;
      cluster.connect_phone();
      cluster.run_for(1min + step * 430ms);
      for (FakeCluster::Proxy& proxy : cluster.proxies) proxy.is_running = false;
      for (const int index : cluster.listed_indexes) {
        cluster.notify_stream_loss(cluster.proxies[index]);
      }
      cluster.run_for(1s + step * 300ms);
      FakeCluster::Proxy& proxy = cluster.proxies[step % route_count];
      FakeCluster::restart_proxy(proxy);
      EXPECT_LT(cluster.run_until([&] { return cluster.can_reach_phone(proxy); }),
                (route_count + 1) * kInterval / 2 + 1s)
          << "route_count=" << route_count << " step=" << step;
    }
  }
}

TEST(CarrierChangeTest, BusyPhoneMovesToTcpWhenTheMtuShrinks) {
  for (Duration period = 100ms; period < 3s; period += 170ms) {
    FakeCluster cluster;
    cluster.connect_phone();
    cluster.run_for(5min + 10 * period);
    cluster.max_uplink_size = cluster.max_downlink_size = 700;
    Duration elapsed{};
    while (elapsed < 1min && cluster.get_status().transport == Transport::kUdp) {
      cluster.submit_message(1000);
      elapsed += cluster.run_until(
          [&] { return cluster.get_status().transport == Transport::kTcp; }, period);
    }
    EXPECT_LT(elapsed, 5s) << "period_ms=" << period / 1ms;
  }
}

TEST(CarrierChangeTest, MessageFallsBackToTcpIfUdpIsBlockedAfterAnOutage) {
  FakeCluster cluster;
  cluster.connect_phone();
  cluster.run_for(5min);
  for (int lost_count = 1; lost_count <= 12; ++lost_count) {
    cluster.has_ipv4 = cluster.refuses_connections = false;
    for (int count = 0; count < lost_count; ++count)
      ASSERT_EQ(cluster.send_message(), kSendTimeout);
    cluster.has_ipv4 = true;
    cluster.max_uplink_size = 0;
    EXPECT_LT(cluster.send_message(), kSendTimeout) << "lost_count=" << lost_count;
    EXPECT_EQ(cluster.get_status().transport, Transport::kTcp);
    cluster.max_uplink_size = kMaxDatagramSize;
    cluster.run_for(10min);
  }
}

}  // namespace
}  // namespace sigedge::client
