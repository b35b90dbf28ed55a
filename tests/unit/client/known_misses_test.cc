// Cases in which a phone is unreachable for longer than it should be.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/client/fake_cluster.h"

namespace sigedge::client {
namespace {

class ClientKnownMissTest : public testing::Test, public FakeCluster {
 protected:
  ClientKnownMissTest() {
    connect_phone();
    run_for(5min);
  }

  Duration run_until_reachable() {
    return run_until([&] {
      return std::ranges::any_of(
          proxies, [&](const Proxy& proxy) { return proxy.is_running && can_reach_phone(proxy); });
    });
  }
};

// Expected to fail: after an outage, the budget pays only for the attempts at the start of a round.
TEST_F(ClientKnownMissTest, IdlePhoneIsReachableWithin15SecondsOfALongOutage) {
  Duration max_delay{};
  for (Duration outage = 120s; outage < 150s; outage += 5s) {
    has_ipv4 = false;
    run_for(outage);
    ++mapping_number;
    has_ipv4 = true;
    max_delay = std::max(max_delay, run_until_reachable());
    run_for(20min);
  }
  EXPECT_LT(max_delay, 31s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_delay, 15s), "max_delay");
}

// Expected to fail: the outage has emptied the budget, and not every attempt is on TCP.
TEST_F(ClientKnownMissTest, MessageFallsBackToTcpIfUdpIsBlockedAfterAnOutage) {
  Duration max_delay{};
  for (int lost_count = 1; lost_count <= 12; ++lost_count) {
    has_ipv4 = refuses_connections = false;
    for (int count = 0; count < lost_count; ++count) ASSERT_EQ(send_message(), kSendTimeout);
    has_ipv4 = true;
    max_uplink_size = 0;
    Duration delay{};
    while (get_status().transport != Transport::kTcp && delay < 2min) delay += send_message();
    max_delay = std::max(max_delay, delay);
    max_uplink_size = kMaxDatagramSize;
    run_for(10min);
  }
  EXPECT_LT(max_delay, 90s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_delay, kSendTimeout), "max_delay");
}

// Expected to fail: only one rebinding in each round gets a free answer.
TEST_F(ClientKnownMissTest, AnswersTheChallengesOfSuccessiveRebindings) {
  for (int count = 0; count < 12; ++count) {
    loses_path_responses = count < 11;
    ++mapping_number;
    send_message();
  }
  run_for(kRtt);
  const bool is_reachable = can_reach_phone(proxies[0]) || can_reach_phone(proxies[1]);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_reachable), "is_reachable");
}

// Expected to fail: the phone's address stays the same, so nothing shortens its interval.
TEST_F(ClientKnownMissTest, AdaptsToANatThatExpiresOnlyItsFilterForTheStandby) {
  constexpr Duration kFilterTimeout = 20s;
  run_for(1h);
  Duration keepalive_gap{};
  for (int round = 0; round < 2; ++round) {
    const int initial_count = proxies[1].keepalive_count;
    keepalive_gap = run_until([&] { return proxies[1].keepalive_count > initial_count; });
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(keepalive_gap, kFilterTimeout), "keepalive_gap");
}

// Expected to fail: an idle phone's 90 s start only with its first unanswered keepalive.
TEST(ClientRecordLossTest, PhoneHandshakesWithin90SecondsAlthoughMostProxiesAreDead) {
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
  EXPECT_LT(max_delay, 3min);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_delay, 95s), "max_delay");
}

}  // namespace
}  // namespace sigedge::client
