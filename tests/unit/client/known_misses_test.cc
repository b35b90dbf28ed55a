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
};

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

// Expected to fail: a round restarts the check of the MTU, and the late reply on TCP is ignored.
TEST_F(ClientKnownMissTest, MovesToTcpWhenTheMtuShrinksDespiteALostSyn) {
  run_until_next_round();
  run_for(27500ms);
  max_uplink_size = max_downlink_size = 700;
  added_tcp_delay = 1s + kRtt;
  for (int count = 0; count < 4; ++count) {
    send_unprompted(proxies[count % 3], {LossNoticeFrame{}});
    run_for(500ms);
  }
  run_for(3s);
  const bool is_on_tcp = get_status().transport == Transport::kTcp;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_on_tcp), "is_on_tcp");
}

// Expected to fail: a third route gets one keepalive in each round that admits it.
TEST_F(ClientKnownMissTest, OpensItsThirdRouteWithinFiveIntervalsDespiteTwoLostKeepalives) {
  for (const int index : {1, 2}) lose_proxy(proxies[index]);
  run_for(5min);
  run_until_next_round();
  run_for(5s);
  for (const int index : {1, 2}) restart_proxy(proxies[index]);
  const ClusterTime return_time = get_cluster_time();
  // The first round opens the second route, and no two successive ones refuse the third.
  for (int round = 0; round < 6 && !can_reach_phone(proxies[2]); ++round) {
    admitted_route_count = 2 + round % 2;
    proxies[2].is_running = round != 1 && round != 3;
    run_until_next_round();
    run_for(2s);
  }
  ASSERT_TRUE(can_reach_phone(proxies[2]));
  const Duration delay = get_cluster_time() - return_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay, 150s), "delay");
}

}  // namespace
}  // namespace sigedge::client
