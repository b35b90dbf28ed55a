// How a phone whose routes are all silent finds a running proxy, and what that costs the cluster.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/client/fake_cluster.h"

namespace sigedge::client {
namespace {

constexpr std::size_t kAddressCount = 12;

// Connects a phone whose only running unlisted proxy has the configured address `survivor_index`.
void connect_with_dead_addresses(FakeCluster& cluster, std::size_t survivor_index) {
  std::vector<SocketAddress>& addresses = cluster.options.proxy_addresses;
  for (std::uint8_t number = 5; number <= kAddressCount; ++number) {
    addresses.push_back({IpAddress::from_ipv4({192, 0, 2, number}), 7400});
  }
  std::swap(addresses[3], addresses[survivor_index]);
  cluster.connect_phone();
  cluster.run_for(5min);
}

void run_until_next_datagram(FakeCluster& cluster) {
  const int initial_count = cluster.datagram_count;
  cluster.run_until([&] { return cluster.datagram_count > initial_count; });
}

TEST(ProxySearchTest, MessageReachesAConfiguredProxyAfterAllListedOnesHaveFailed) {
  for (const bool refuses_connections : {true, false}) {
    FakeCluster cluster;
    cluster.connect_phone();
    cluster.run_for(5min);
    cluster.refuses_connections = refuses_connections;
    for (const int index : cluster.listed_indexes) cluster.proxies[index].is_running = false;
    EXPECT_LT(cluster.send_message(), kSendTimeout);
    EXPECT_EQ(cluster.handshake_count, 1);
  }
}

TEST(ProxySearchTest, RepeatedRequestReachesTheOnlyRunningProxyOfTwelve) {
  int max_lost_count = 0;
  for (std::size_t survivor_index = 3; survivor_index < kAddressCount; ++survivor_index) {
    FakeCluster cluster;
    connect_with_dead_addresses(cluster, survivor_index);
    cluster.refuses_connections = false;
    for (const int index : cluster.listed_indexes) cluster.proxies[index].is_running = false;
    int lost_count = 0;
    while (lost_count < 30 && cluster.send_message() == kSendTimeout) ++lost_count;
    max_lost_count = std::max(max_lost_count, lost_count);
    EXPECT_EQ(cluster.handshake_count, 1);
  }
  EXPECT_LE(max_lost_count, 2);
}

// Expected to fail: P8 and one message's retransmissions allow fewer than nine discoveries.
TEST(ProxySearchTest, MessageReachesTheOnlyRunningProxyOfTwelveAfterCrashes) {
  int max_lost_count = 0;
  for (std::size_t survivor_index = 3; survivor_index < kAddressCount; ++survivor_index) {
    FakeCluster cluster;
    connect_with_dead_addresses(cluster, survivor_index);
    ASSERT_EQ(cluster.send_message(), FakeCluster::kRtt);
    for (const int index : cluster.listed_indexes) cluster.proxies[index].is_running = false;
    int lost_count = 0;
    while (lost_count < 40 && cluster.send_message() == kSendTimeout) ++lost_count;
    max_lost_count = std::max(max_lost_count, lost_count);
    EXPECT_EQ(cluster.handshake_count, 1);
  }
  EXPECT_LE(max_lost_count, 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(max_lost_count, 0), "max_lost_count");
}

TEST(ProxySearchTest, PhoneWithoutARecordHandshakesAfterItsRoundTripHasGrown) {
  for (const bool is_notified : {true, false}) {
    FakeCluster cluster;
    cluster.connect_phone();
    for (FakeCluster::Proxy& proxy : cluster.proxies) proxy.has_record = false;
    cluster.verdict_delay = 4s;
    if (is_notified) cluster.notify_network_change();
    cluster.run_for(is_notified ? 4min : 10min);
    EXPECT_EQ(cluster.handshake_count, 2) << "is_notified=" << is_notified;
  }
}

TEST(ProxySearchTest, MessageInAnOutageCostsAtMostOneConnectionAttempt) {
  FakeCluster cluster;
  connect_with_dead_addresses(cluster, 3);
  cluster.has_ipv4 = cluster.refuses_connections = false;
  const int initial_count = cluster.connection_count;
  cluster.send_message();
  EXPECT_LE(cluster.connection_count, initial_count + 1);
}

TEST(ProxySearchTest, BoundsTheConnectionsOfAPhoneThatAlwaysHasAMessage) {
  FakeCluster cluster;
  connect_with_dead_addresses(cluster, 3);
  const auto count_connections_in_10_minutes = [&] {
    const int initial_count = cluster.connection_count;
    for (Duration elapsed{}; elapsed < 10min;) elapsed += cluster.send_message();
    return cluster.connection_count - initial_count;
  };
  EXPECT_EQ(count_connections_in_10_minutes(), 0);
  cluster.is_gateway_acknowledging = false;
  EXPECT_EQ(count_connections_in_10_minutes(), 0);

  cluster.has_ipv4 = false;
  for (const bool refuses_connections : {false, true}) {
    cluster.refuses_connections = refuses_connections;
    EXPECT_LE(count_connections_in_10_minutes(), 3.5 * 20 + 10);
  }
}

// Expected to fail: each refused connection costs a token.
TEST(ProxySearchTest, IdlePhoneHandshakesWithin90SecondsOfSilenceAlthoughMostProxiesAreDead) {
  Duration max_delay{};
  for (std::size_t survivor_index = 3; survivor_index < kAddressCount; ++survivor_index) {
    FakeCluster cluster;
    connect_with_dead_addresses(cluster, survivor_index);
    for (FakeCluster::Proxy& proxy : cluster.proxies) proxy.is_running = proxy.has_record = false;
    FakeCluster::restart_proxy(cluster.proxies[3]);
    run_until_next_datagram(cluster);
    max_delay =
        std::max(max_delay, cluster.run_until([&] { return cluster.handshake_count == 2; }, 10min));
  }
  EXPECT_LT(max_delay, 160s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_delay, 90s), "max_delay");
}

TEST(ProxySearchTest, PhoneHandshakesWithin90SecondsAlthoughMostProxiesAreDead) {
  Duration max_delay{};
  for (std::size_t survivor_index = 0; survivor_index < 4; ++survivor_index) {
    FakeCluster cluster;
    cluster.connect_phone();
    cluster.run_for(5min);
    for (FakeCluster::Proxy& proxy : cluster.proxies) proxy.is_running = proxy.has_record = false;
    FakeCluster::restart_proxy(cluster.proxies[survivor_index]);
    max_delay =
        std::max(max_delay, cluster.run_until([&] { return cluster.handshake_count == 2; }));
  }
  EXPECT_LT(max_delay, 95s);
}

TEST(ProxySearchTest, IdlePhoneWithoutARecordNeedsOneIntervalForEachSilentAddress) {
  constexpr std::size_t kProxyCount = 6;
  Duration max_delay{};
  for (std::size_t position = 0; position < kProxyCount; ++position) {
    for (std::size_t survivor_index = 0; survivor_index < 4; ++survivor_index) {
      FakeCluster cluster;
      std::vector<SocketAddress>& addresses = cluster.options.proxy_addresses;
      connect_with_dead_addresses(cluster, 3);
      // Each message changes the phone's later random choices.
      for (std::size_t count = 0; count < position; ++count) cluster.send_message();
      addresses.resize(kProxyCount);
      std::swap(addresses[survivor_index], addresses[position]);
      cluster.refuses_connections = false;
      for (FakeCluster::Proxy& proxy : cluster.proxies) proxy.is_running = proxy.has_record = false;
      FakeCluster::restart_proxy(cluster.proxies[survivor_index]);
      run_until_next_datagram(cluster);
      const Duration delay = cluster.run_until([&] { return cluster.handshake_count == 2; }, 20min);
      max_delay = std::max(max_delay, delay);
    }
  }
  EXPECT_LT(max_delay, 90s + 30s * int{kProxyCount - 1});
}

TEST(ProxySearchTest, AdmissionChecksTryEachProxyOnceAfterDrains) {
  for (int rotation = 0; rotation < 3; ++rotation) {
    for (const bool is_listed_proxy_running : {true, false}) {
      FakeCluster cluster;
      std::vector<SocketAddress>& addresses = cluster.options.proxy_addresses;
      addresses.pop_back();
      std::rotate(addresses.begin(), addresses.begin() + rotation, addresses.end());
      cluster.connect_phone();
      cluster.refuses_connections = false;
      for (FakeCluster::Proxy& proxy : cluster.proxies) proxy.is_running = proxy.has_record = false;
      cluster.listed_indexes = {2};
      const RoutesFrame list{cluster.make_route_list(IpVersion::kIpv4)};
      for (const int index : {0, 1})
        cluster.send_unprompted(cluster.proxies[index],
                                {list, RoutePlanFrame{1}, UnavailableFrame{}});
      FakeCluster::restart_proxy(cluster.proxies[is_listed_proxy_running ? 2 : 0]);

      cluster.run_until([&] { return cluster.handshake_count == 2; }, 10min);
      EXPECT_EQ(cluster.handshake_count, 2) << "rotation=" << rotation;
      // The first handshake, the checks and the second handshake.
      EXPECT_LE(cluster.connection_count, is_listed_proxy_running ? 4 : 5)
          << "rotation=" << rotation;
    }
  }
}

TEST(ProxySearchTest, AdmissionChecksRepeatNoAddressAlthoughDnsReordersThem) {
  for (std::size_t survivor_index = 0; survivor_index < 4; ++survivor_index) {
    FakeCluster cluster;
    cluster.connect_phone();
    cluster.refuses_connections = false;
    for (FakeCluster::Proxy& proxy : cluster.proxies) proxy.is_running = proxy.has_record = false;
    FakeCluster::restart_proxy(cluster.proxies[survivor_index]);
    std::vector<SocketAddress>& addresses = cluster.options.proxy_addresses;
    // Four checks and the handshake follow the first connection.
    for (int count = 2; count <= 6 && cluster.handshake_count == 1; ++count) {
      cluster.run_until([&] { return cluster.connection_count >= count; });
      std::rotate(addresses.begin(), addresses.begin() + 1, addresses.end());
    }
    cluster.run_for(1s);
    EXPECT_EQ(cluster.handshake_count, 2) << "survivor_index=" << survivor_index;
  }
}

TEST(ProxySearchTest, HandshakeCompletesWithARoundTripOfTwoSeconds) {
  FakeCluster cluster;
  cluster.verdict_delay = 4s;
  cluster.connect_phone();
  EXPECT_EQ(cluster.handshake_count, 1);
  cluster.renew_flow();
  EXPECT_LT(cluster.run_until([&] { return cluster.handshake_count == 2; }), 20s);
}

TEST(ProxySearchTest, RenewalTriesARouteSecondAlthoughTheConfiguredAddressesHaveChanged) {
  for (std::size_t route_index = 0; route_index < kAddressCount; ++route_index) {
    FakeCluster cluster;
    cluster.connect_phone();
    std::vector<SocketAddress>& addresses = cluster.options.proxy_addresses;
    addresses.clear();
    for (std::uint8_t number = 0; number < kAddressCount; ++number) {
      addresses.push_back({IpAddress::from_ipv4({198, 51, 100, number}), 7400});
    }
    cluster.renew_flow();
    addresses[route_index] = cluster.proxies[0].ipv4_address;
    EXPECT_LT(cluster.run_until([&] { return cluster.handshake_count == 2; }), 1s)
        << "route_index=" << route_index;
  }
}

TEST(ProxySearchTest, IdlePhoneRetriesAThirdRouteThatGrantsNoFlow) {
  for (const bool refuses_connections : {true, false}) {
    FakeCluster cluster;
    cluster.options.proxy_addresses.pop_back();
    cluster.connect_phone();
    cluster.run_for(5min);
    cluster.refuses_connections = refuses_connections;
    cluster.has_store_quorum = false;
    for (FakeCluster::Proxy& proxy : cluster.proxies) proxy.is_running = false;
    run_until_next_datagram(cluster);
    cluster.run_for(35s);
    cluster.proxies[2].is_running = true;
    EXPECT_LT(cluster.run_until([&] { return cluster.can_reach_phone(cluster.proxies[2]); }),
              refuses_connections ? 30s : 2min);
  }
}

TEST(ProxySearchTest, IdlePhoneIsReachableWithin15SecondsOfALongOutage) {
  FakeCluster cluster;
  cluster.connect_phone();
  cluster.run_for(5min);
  const auto is_reachable = [&] {
    return std::ranges::any_of(cluster.proxies, [&](const FakeCluster::Proxy& proxy) {
      return cluster.can_reach_phone(proxy);
    });
  };
  for (Duration outage = 120s; outage < 150s; outage += 5s) {
    cluster.has_ipv4 = false;
    cluster.run_for(outage);
    ++cluster.mapping_number;
    cluster.has_ipv4 = true;
    EXPECT_LT(cluster.run_until(is_reachable), 15s) << "outage_s=" << outage / 1s;
    cluster.run_for(20min);
  }
}

// Each other proxy would read the flow's record, over a link that is already losing keepalives.
TEST(ProxySearchTest, OneLostKeepaliveAfterALongOutageContactsNoOtherProxy) {
  for (Duration outage = 90s; outage < 400s; outage += 29s) {
    FakeCluster cluster;
    cluster.options.proxy_addresses.pop_back();
    cluster.listed_indexes = {0, 1, 2, 3};
    cluster.connect_phone();
    cluster.run_for(5min);
    cluster.has_ipv4 = false;
    cluster.run_for(outage);
    cluster.has_ipv4 = true;
    cluster.loss_percent = 100;
    run_until_next_datagram(cluster);
    cluster.loss_percent = 0;
    cluster.run_for(30s + 5s);
    EXPECT_EQ(cluster.get_status().answering_route_count, 3) << "outage_s=" << outage / 1s;
    cluster.run_for(90s);
    EXPECT_EQ(cluster.proxies[3].keepalive_count, 0);
  }
}

}  // namespace
}  // namespace sigedge::client
