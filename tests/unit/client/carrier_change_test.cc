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

TEST(CarrierChangeTest, FallsBackToTcpIfUdpIsBlockedAfterAnOutage) {
  for (const bool has_unlisted_proxy : {true, false}) {
    for (int lost_count = has_unlisted_proxy ? 1 : 2; lost_count <= 12; ++lost_count) {
      FakeCluster cluster;
      if (!has_unlisted_proxy) cluster.options.proxy_addresses.pop_back();
      cluster.connect_phone();
      cluster.run_for(5min);
      cluster.has_ipv4 = cluster.refuses_connections = false;
      for (int count = 0; count < lost_count; ++count)
        ASSERT_EQ(cluster.send_message(), kSendTimeout);
      cluster.has_ipv4 = true;
      cluster.max_uplink_size = 0;
      EXPECT_LT(cluster.send_message(), kSendTimeout)
          << "has_unlisted_proxy=" << has_unlisted_proxy << " lost_count=" << lost_count;
    }
  }
}

}  // namespace
}  // namespace sigedge::client
