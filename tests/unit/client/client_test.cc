// The phone's state machine against a FakeCluster.

#include <gtest/gtest.h>

#include "unit/client/fake_cluster.h"

namespace sigedge::client {
namespace {

class ClientTest : public testing::Test, public FakeCluster {
 protected:
  int count_primary_keepalives(Duration duration) {
    const int initial_count = proxies[0].keepalive_count;
    run_for(duration);
    return proxies[0].keepalive_count - initial_count;
  }

  void run_outage(Duration duration) {
    has_ipv4 = false;
    run_for(duration);
    has_ipv4 = true;
  }

  Duration run_until_reachable_through(std::size_t first_index, std::size_t second_index) {
    return run_until([&] {
      return can_reach_phone(proxies[first_index]) && can_reach_phone(proxies[second_index]);
    });
  }

  Duration run_until_both_routes_use(Transport transport) {
    return run_until([&] {
      return proxies[0].validated_path->transport == transport &&
             proxies[1].validated_path->transport == transport;
    });
  }

  // Returns how far the phone's cluster time is ahead of the true one.
  Duration measure_clock_error() {
    const ClusterTime expected_deadline = get_cluster_time() + kSendTimeout;
    send_message();
    return latest_message_deadline - expected_deadline;
  }

  void put_phone_behind_nat64(const Nat64Prefix& prefix) {
    has_ipv4 = false;
    for (Proxy& proxy : proxies)
      proxy.ipv6_address.ip = prefix.embed_address(proxy.ipv4_address.ip);
  }
};

constexpr Nat64Prefix kNetworkPrefix{{0x20, 0x01, 0x0d, 0xb8, 0x01, 0x22, 0x03, 0x44}};

TEST_F(ClientTest, SendsEachMessageThroughTwoOfItsThreeRoutes) {
  connect_phone();
  for (int count = 0; count < 10; ++count) EXPECT_EQ(send_message(), kRtt);
  EXPECT_EQ(proxies[0].fragment_count, 10);
  EXPECT_EQ(proxies[1].fragment_count, 10);
  EXPECT_EQ(proxies[2].fragment_count, 0);
  EXPECT_TRUE(can_reach_phone(proxies[2]));
  EXPECT_LE(count_primary_keepalives(10s), 1);
}

TEST_F(ClientTest, DeliversOneOfTwoCellsCopiesOfAMessage) {
  connect_phone();
  for (const std::uint64_t number : {kFirstGlobalMessageNumber, std::uint64_t{1}}) {
    for (const std::uint64_t sender_instance : {1, 2}) {
      send_unprompted(proxies[0], {FragmentFrame{{sender_instance, number},
                                                 get_cluster_time() + kSendTimeout,
                                                 0,
                                                 1,
                                                 to_byte_view("x")}});
      run_for(9s);
    }
  }
  EXPECT_EQ(delivered_count, 1 + 2);
}

TEST_F(ClientTest, SendsOneCopyWithoutStandby) {
  keepalive_policy.has_standby = false;
  connect_phone();
  send_message();
  EXPECT_EQ(proxies[1].fragment_count, 0);
}

TEST_F(ClientTest, StopsSendingCopiesToADeadRouteAlthoughNoMessageTimesOut) {
  connect_phone();
  run_for(1s);
  proxies[0].is_running = false;
  EXPECT_EQ(send_message(), kRtt);
  run_for(3s);
  EXPECT_EQ(send_message(), kRtt);
  EXPECT_EQ(proxies[2].fragment_count, 1);
}

TEST_F(ClientTest, RetransmitsThroughTheOnlyResponsiveRoute) {
  connect_phone();
  proxies[0].is_running = proxies[1].is_running = false;
  is_gateway_acknowledging = false;
  send_message();
  EXPECT_GE(proxies[2].fragment_count, 4);  // Once per second, until the message is 4 s old.
  EXPECT_LE(proxies[0].fragment_count + proxies[1].fragment_count, 3);
}

TEST_F(ClientTest, DeliversWithinOneSecondIfTheGatewayAndTheThirdRouteFail) {
  connect_phone();
  proxies[2].is_running = false;
  is_gateway_acknowledging = false;
  submit_message(Bytes(100));
  run_for(750ms);
  const int fragment_count = proxies[0].fragment_count + proxies[1].fragment_count;
  run_for(250ms + kRtt / 2);
  EXPECT_EQ(proxies[0].fragment_count + proxies[1].fragment_count, fragment_count + 1);
}

TEST_F(ClientTest, ReconnectsStreamsThatEndAfterTheirTimeouts) {
  max_uplink_size = 1000;
  connect_phone();
  run_for(5min);
  has_ipv4 = false;
  run_until([&] { return get_status().connectivity == Connectivity::kInterrupted; });
  run_for(3s);
  has_ipv4 = true;
  ++mapping_number;
  for (const int index : listed_indexes) notify_stream_loss(proxies[index]);
  EXPECT_LE(run_until_reachable_through(0, 1), 2s);
}

TEST_F(ClientTest, NoticesAnAddressChangeWhileAProxyIsDead) {
  connect_phone();
  run_for(5min);
  proxies[0].is_running = false;
  ++mapping_number;
  EXPECT_LT(run_until_reachable_through(1, 2), 30s + 5s);
}

TEST_F(ClientTest, LeavesTwoDrainingProxiesThatListEachOther) {
  connect_phone();
  run_for(1min);
  const auto send_drain_notice = [&](Proxy& proxy, const std::vector<int>& indexes) {
    proxy.has_gateway = false;
    listed_indexes = indexes;
    send_unprompted(proxy, {RoutesFrame{make_route_list(IpVersion::kIpv4)}, RoutePlanFrame{3},
                            UnavailableFrame{}});
  };
  send_drain_notice(proxies[0], {1, 2, 3});
  send_drain_notice(proxies[1], {0, 2, 3});
  listed_indexes = {2, 3};
  EXPECT_LE(run_until_reachable_through(2, 3), 3 * kRtt);
  run_for(kRtt);
  EXPECT_EQ(send_message(), kRtt);
  EXPECT_EQ(proxies[0].fragment_count + proxies[1].fragment_count, 0);
}

TEST_F(ClientTest, RetriesBothRoutesWhenTheThirdEndsASilence) {
  connect_phone();
  run_for(5min);
  has_ipv4 = false;
  const int initial_count = datagram_count;
  run_until([&] { return datagram_count == initial_count + 4; });
  run_for(kRtt);
  has_ipv4 = true;
  run_for(10s);  // An idle flow's second attempt follows its first by 8 s.
  EXPECT_EQ(get_status().answering_route_count, 3);
}

TEST_F(ClientTest, RetriesALostKeepaliveAfterAnOutageHasLoweredItsBudget) {
  connect_phone();
  run_for(5min);
  has_ipv4 = false;
  run_until([&] { return get_status().connectivity == Connectivity::kInterrupted; });
  run_for(45s);
  has_ipv4 = true;
  proxies[1].is_running = false;
  run_until([&] { return get_status().connectivity == Connectivity::kConnected; });
  proxies[1].is_running = true;
  run_for(2s);
  EXPECT_EQ(get_status().answering_route_count, 3);
}

TEST_F(ClientTest, DoesNotTakeADeadPrimaryForASmallMtu) {
  connect_phone();
  run_for(1min);
  proxies[0].is_running = false;
  send_unprompted(proxies[1], {LossNoticeFrame{}});
  EXPECT_EQ(run_until([&] { return get_status().transport == Transport::kTcp; }, 2min), 2min);
}

TEST_F(ClientTest, IdlePhoneAvoidsTcpWhileOneProxyAnswers) {
  connect_phone();
  proxies[0].is_running = proxies[1].is_running = false;
  EXPECT_EQ(run_until([&] { return get_status().transport == Transport::kTcp; }, 20min), 20min);
  EXPECT_EQ(connection_count, 1);
}

TEST_F(ClientTest, ReplacesAnUnusableFlowAlthoughItWakesOften) {
  connect_phone();
  for (Proxy& proxy : proxies) proxy.has_record = false;
  for (int count = 0; count < 4; ++count) {
    notify_network_change();
    run_for(55s);
  }
  EXPECT_EQ(handshake_count, 2);
}

TEST_F(ClientTest, RenewalKeepsTheAdaptedInterval) {
  nat_timeout = 20s;
  connect_phone();
  run_for(2min);
  const int initial_mapping_number = mapping_number;
  for (int count = 0; count < 8; ++count) {
    renew_flow();
    run_for(30s);
  }
  EXPECT_EQ(mapping_number, initial_mapping_number);
}

TEST_F(ClientTest, ChangesABlockedSourcePort) {
  options.has_tcp_fallback = false;
  connect_phone();
  is_udp_port_blocked = true;
  run_for(2min);
  EXPECT_EQ(send_message(), kRtt);
}

TEST_F(ClientTest, RenewsAtAListedProxyIfTheConfiguredOneIsGone) {
  options.proxy_addresses = {proxies[3].ipv4_address};
  connect_phone();
  proxies[3].is_running = false;
  send_unprompted(proxies[0], {RenewFrame{}});
  run_for(2s);
  EXPECT_EQ(handshake_count, 2);
  EXPECT_EQ(get_status().requested_renewal_count, 1);
}

TEST_F(ClientTest, AnswersPromptOfRestartedProxyWhileBackingOff) {
  connect_phone();
  for (Proxy& proxy : proxies) proxy.is_running = false;
  run_for(50s);
  restart_proxy(proxies[1]);
  send_prompt(proxies[1]);
  EXPECT_LE(run_until([&] { return can_reach_phone(proxies[1]); }), 3 * kRtt);
}

TEST_F(ClientTest, KeepsItsFlowAfterOutagesOfAnyLength) {
  connect_phone();
  for (Duration outage = 60s; outage < 200s; outage += 1700ms) {
    run_outage(outage);
    EXPECT_LT(run_until([&] { return get_status().connectivity == Connectivity::kConnected; }),
              30s + 2 * kRtt);
    run_for(10s);
  }
  EXPECT_EQ(handshake_count, 1);
}

TEST_F(ClientTest, HandshakesWhenItsRecordIsLost) {
  connect_phone();
  for (Proxy& proxy : proxies) proxy.has_record = false;
  EXPECT_LT(run_until([&] { return handshake_count == 2; }), 30s + 90s + 6s);
}

TEST_F(ClientTest, RecoversWithinOneLongKeepaliveInterval) {
  keepalive_policy.interval = 10min;
  connect_phone();
  for (int count = 0; count < 10; ++count) {
    run_outage(20min);
    EXPECT_LT(run_until([&] { return get_status().connectivity == Connectivity::kConnected; }, 1h),
              10min);
  }
}

TEST_F(ClientTest, StepsItsClockBackWhenTwoProxiesAgree) {
  connect_phone();
  for (Proxy& proxy : proxies) proxy.clock_error = -240s;
  notify_network_change();
  run_for(2 * kRtt);
  EXPECT_EQ(measure_clock_error(), -240s);
}

TEST_F(ClientTest, StepsItsClockBackWhenItsOnlyProxyHasRestarted) {
  listed_indexes = {0};
  connect_phone();
  proxies[0].clock_error = -240s;
  restart_proxy(proxies[0]);
  notify_network_change();
  run_for(3 * kRtt);
  EXPECT_EQ(measure_clock_error(), -240s);
}

TEST_F(ClientTest, StepsItsClockBackAtTheSecondRoundOfItsOnlyProxy) {
  listed_indexes = {0};
  connect_phone();
  run_for(40s);
  proxies[0].clock_error = -240s;
  run_for(60s);
  EXPECT_EQ(measure_clock_error(), -240s);
}

TEST_F(ClientTest, IgnoresOneProxyWhoseClockIsBehind) {
  connect_phone();
  proxies[1].clock_error = -240s;
  restart_proxy(proxies[1]);
  EXPECT_LE(count_primary_keepalives(5min), 14);
  EXPECT_EQ(measure_clock_error(), 0s);
}

TEST_F(ClientTest, ShortensItsIntervalBelowTheNatTimeout) {
  nat_timeout = 20s;
  connect_phone();
  run_for(5min);
  EXPECT_EQ(mapping_number, 2);
  // Only increases that fail cost a mapping, and they become rare.
  EXPECT_LT(count_primary_keepalives(6h), 6h / 14s);
  EXPECT_LE(mapping_number, 10);
}

TEST_F(ClientTest, StaysAboveTheFloorAndReturnsToTheFullInterval) {
  nat_timeout = 2s;
  connect_phone();
  run_for(10min);
  const int initial_mapping_number = mapping_number;
  run_for(10min);
  EXPECT_GE(mapping_number - initial_mapping_number, 10min / 13s);
  EXPECT_LE(mapping_number - initial_mapping_number, 10min / 8s);
  nat_timeout = 1h;
  run_for(1h);
  EXPECT_LE(count_primary_keepalives(10min), 10min / 24s);
}

TEST_F(ClientTest, KeepsItsIntervalAfterOutagesAndNetworkChanges) {
  options.has_tcp_fallback = false;
  connect_phone();
  for (int count = 0; count < 4; ++count) {
    ++mapping_number;
    run_outage(31s);
    run_for(20s);
  }
  for (int count = 0; count < 4; ++count) {
    ++mapping_number;
    notify_network_change();
    run_for(20s);
  }
  EXPECT_LE(count_primary_keepalives(4min), 4min / 24s);
}

TEST_F(ClientTest, KeepsItsIntervalAfterIsolatedAddressChanges) {
  connect_phone();
  for (int count = 0; count < 4; ++count) {
    ++mapping_number;
    EXPECT_LE(count_primary_keepalives(6min), 6min / 24s + 1);
  }
}

TEST_F(ClientTest, MovesBothRoutesToTheIpVersionThatWorks) {
  is_dual_stack = true;
  options.proxy_addresses = {proxies[3].ipv6_address};
  connect_phone();
  EXPECT_EQ(get_status().serving_address, proxies[0].ipv6_address);
  for (const bool is_ipv4 : {true, false}) {
    has_ipv4 = is_ipv4;
    has_ipv6 = !is_ipv4;
    notify_network_change();
    EXPECT_LT(run_until_reachable_through(0, 1), 2s);
    run_for(1s);
    EXPECT_EQ(send_message(), kRtt);
  }
}

TEST_F(ClientTest, InfersTheNat64PrefixFromAConfiguredAddress) {
  put_phone_behind_nat64(kNetworkPrefix);
  options.proxy_addresses = {proxies[2].ipv6_address};
  connect_phone();
  EXPECT_EQ(run_until_reachable_through(0, 1), 0s);
}

TEST_F(ClientTest, UsesTheDiscoveredNat64PrefixOnANewNetwork) {
  connect_phone();
  put_phone_behind_nat64(kNetworkPrefix);
  options.nat64_prefix = kNetworkPrefix;
  notify_network_change();
  EXPECT_LT(run_until_reachable_through(0, 1), 2s);
}

TEST_F(ClientTest, TriesTheStandbyThroughNat64IfThePrimaryIsDead) {
  connect_phone();
  proxies[0].is_running = false;
  put_phone_behind_nat64(kNetworkPrefix);
  options.nat64_prefix = kNetworkPrefix;
  notify_network_change();
  EXPECT_LT(send_message(), 5s);
}

TEST_F(ClientTest, UsesTcpWhileThePathMtuIsTooSmall) {
  max_downlink_size = 1000;
  connect_phone();
  EXPECT_LT(run_until_both_routes_use(Transport::kTcp), 3s);
  const auto is_on_udp = [&] { return proxies[0].validated_path->transport == Transport::kUdp; };
  EXPECT_EQ(run_until(is_on_udp, 2min), 2min);
  max_downlink_size = kMaxDatagramSize;
  EXPECT_LT(run_until_both_routes_use(Transport::kUdp), 2 * 30s);
}

TEST_F(ClientTest, ChecksThePathMtuAfterALossNotice) {
  connect_phone();
  run_for(10min);
  EXPECT_EQ(mtu_probe_count, 1);
  max_downlink_size = 1000;
  send_unprompted(proxies[0], {LossNoticeFrame{}});
  EXPECT_LT(run_until_both_routes_use(Transport::kTcp), 3s);
}

TEST_F(ClientTest, DeliversALargeMessageAfterTheUplinkMtuShrinks) {
  connect_phone();
  run_for(1s);
  max_uplink_size = 1000;
  EXPECT_LT(send_message(1100), 5s);
}

TEST_F(ClientTest, DeliversOnTcpSoonAfterUdpIsBlockedAtAnyPhaseOfItsRounds) {
  keepalive_policy.interval = 2s;
  connect_phone();
  for (int count = 0; count < 20; ++count) {
    run_for(1min + count * 100ms);
    ASSERT_EQ(get_status().transport, Transport::kUdp);
    is_udp_port_blocked = true;
    EXPECT_LT(send_message(100), 5s);
    is_udp_port_blocked = false;
  }
}

TEST_F(ClientTest, TriesTheStandbyOnTcpIfThePrimaryIsDeadAndANewNetworkBlocksUdp) {
  connect_phone();
  run_for(5min);
  proxies[0].is_running = false;
  is_udp_port_blocked = true;
  notify_network_change();
  EXPECT_LT(send_message(100), 5s);
}

TEST_F(ClientTest, KeepsUdpForSmallMessagesWhenTcpIsBlocked) {
  max_downlink_size = 1000;
  connect_phone();
  run_until_both_routes_use(Transport::kTcp);
  has_tcp = false;
  EXPECT_LT(send_message(), 5s);
  run_for(2min);
  EXPECT_EQ(send_message(), kRtt);
}

// The examples of RFC 6052 section 2.4.
TEST(Nat64Test, FindsThePrefixOfEveryLength) {
  const IpAddress ipv4 = IpAddress::from_ipv4({192, 0, 2, 33});
  for (const auto& [size, text] : {std::pair{4, "2001:db8:c000:221::"},
                                   {5, "2001:db8:1c0:2:21::"},
                                   {6, "2001:db8:122:c000:2:2100::"},
                                   {7, "2001:db8:122:3c0:0:221::"},
                                   {8, "2001:db8:122:344:c0:2:2100::"},
                                   {12, "2001:db8:122:344::192.0.2.33"}}) {
    EXPECT_EQ(find_nat64_prefix(*parse_ip_address(text), ipv4).value().size, size) << text;
  }
  EXPECT_FALSE(find_nat64_prefix(*parse_ip_address("2001:db8::1"), ipv4));
}

}  // namespace
}  // namespace sigedge::client
