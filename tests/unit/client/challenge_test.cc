// Which challenges a phone answers without a budget.

#include <gtest/gtest.h>

#include "unit/client/fake_cluster.h"

namespace sigedge::client {
namespace {

class ChallengeTest : public testing::Test, public FakeCluster {
 protected:
  ChallengeTest() {
    connect_phone();
    run_for(5min);
  }
};

TEST(AddressTokenTest, NewFlowSendsOneDatagramToEachRouteAndAnMtuProbe) {
  FakeCluster cluster;
  cluster.has_address_tokens = true;
  cluster.keepalive_policy.interval = 1h;
  cluster.connect_phone();
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_status().answering_route_count, 3);
  EXPECT_EQ(cluster.datagram_count, 4);
}

TEST(AddressTokenTest, FirstReplyOpensItsRouteAlthoughARoundHasStartedSinceTheKeepalive) {
  FakeCluster cluster;
  cluster.has_address_tokens = true;
  cluster.keepalive_policy.interval = FakeCluster::kRtt;
  cluster.renew_flow();  // Starts the first handshake.
  cluster.run_for(cluster.verdict_delay + FakeCluster::kRtt + 1ms);
  EXPECT_EQ(cluster.get_status().answering_route_count, 2);
}

TEST_F(ChallengeTest, AnswersTheChallengeOfANewAddressWithAnEmptyBudget) {
  has_ipv4 = false;
  send_message();
  const int initial_count = datagram_count;
  send_unprompted(proxies[0], {PathChallengeFrame{1000}});
  run_for(kRtt / 2);
  EXPECT_EQ(datagram_count, initial_count + 1);
}

TEST_F(ChallengeTest, NatThatRebindsForEachDatagramAddsOneAnswerPerRouteAndRound) {
  constexpr int kIntervalCount = 60;
  constexpr Duration kMinInterval = 10s;  // To which the phone adapts.
  nat_timeout = -1s;
  const int initial_count = datagram_count;
  run_for(kIntervalCount * kMinInterval);
  EXPECT_LE(datagram_count - initial_count, (3.5 + 3) * kIntervalCount + 10 + 3);
}

TEST_F(ChallengeTest, NextRoundRepairsARebindingAfterLostAnswersHaveEmptiedTheBudget) {
  has_ipv4 = false;
  for (std::uint64_t token = 1000; token < 1008; ++token) {
    for (const int index : {0, 1}) {
      ++proxies[index].highest_sequence_number;
      send_unprompted(proxies[index], {PathChallengeFrame{token}});
    }
  }
  run_for(kRtt);
  has_ipv4 = true;
  ++mapping_number;
  EXPECT_LT(run_until([&] { return can_reach_phone(proxies[0]) && can_reach_phone(proxies[1]); }),
            keepalive_policy.interval);
}

TEST_F(ChallengeTest, RepeatedChallengeOfOneAddressChangeDoesNotShortenTheInterval) {
  // The proxy replies to each answer without validating the address.
  for (int count = 0; count < 2; ++count) {
    const int initial_count = proxies[0].keepalive_count;
    run_until([&] { return proxies[0].keepalive_count > initial_count; });
    run_for(1s);
    if (count == 0) ++mapping_number;
    validates_paths = false;
  }
  run_for(keepalive_policy.interval);
  validates_paths = true;
  run_for(2 * keepalive_policy.interval);

  const int initial_count = proxies[0].keepalive_count;
  run_for(6 * keepalive_policy.interval);
  EXPECT_LE(proxies[0].keepalive_count - initial_count, 7);
}

}  // namespace
}  // namespace sigedge::client
