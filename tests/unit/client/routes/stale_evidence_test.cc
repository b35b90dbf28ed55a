// What a phone has learned about a path must not outlast its cause.

#include <gtest/gtest.h>

#include "unit/client/fake_cluster.h"

namespace sigedge::client {
namespace {

class StaleEvidenceTest : public testing::Test, public FakeCluster {
 protected:
  // Leaves the phone on UDP that is too small, with a low budget.
  void lose_first_return_to_tcp() {
    max_uplink_size = 1000;
    connect_phone();
    run_for(5min);
    has_tcp = false;
    ASSERT_LT(run_until([&] { return get_status().transport == Transport::kUdp; }), 40s);
    run_for(3s);
    has_tcp = true;
  }
};

TEST_F(StaleEvidenceTest, ReturnsToTcpIfAnOutageEndsOnUdpThatIsTooSmall) {
  max_uplink_size = 1000;
  connect_phone();
  run_for(5min);
  has_tcp = false;
  ASSERT_LT(run_until([&] { return get_status().transport == Transport::kUdp; }), 40s);
  has_tcp = true;
  run_for(3s);
  EXPECT_EQ(send_message(1100), kRtt);
}

TEST_F(StaleEvidenceTest, LargeMessageLeadsBackToTcpAlthoughTheFirstAttemptWasLost) {
  lose_first_return_to_tcp();
  EXPECT_LT(send_message(1100), 5s);
}

TEST_F(StaleEvidenceTest, LossNoticeLeadsBackToTcpAlthoughTheFirstAttemptWasLost) {
  lose_first_return_to_tcp();
  send_unprompted(proxies[0], {LossNoticeFrame{}});
  EXPECT_LT(run_until([&] { return get_status().transport == Transport::kTcp; }), 1s);
}

TEST_F(StaleEvidenceTest, NoticesARebindingAlthoughTheFirstChallengeIsLost) {
  connect_phone();
  run_for(5min);
  run_until_next_round();
  run_for(1s);
  ++mapping_number;
  max_downlink_size = 0;
  run_until_next_round();
  run_for(kRtt);
  max_downlink_size = kMaxDatagramSize;
  EXPECT_LT(run_until([&] { return can_reach_phone(proxies[0]) && can_reach_phone(proxies[1]); }),
            2s);
}

TEST_F(StaleEvidenceTest, DelayedReplyDoesNotCompleteALaterValidation) {
  connect_phone();
  run_for(5min);
  run_until([&, count = proxies[1].reply_count] { return proxies[1].reply_count > count; });
  const Bytes delayed_reply = latest_downlink_datagram;
  run_for(5s);

  ++mapping_number;
  loses_path_responses = true;
  notify_network_change();
  run_for(kRtt * 2);
  deliver_datagram(delayed_reply);
  loses_path_responses = false;
  EXPECT_LT(run_until([&] { return can_reach_phone(proxies[1]); }), 2s);
}

TEST_F(StaleEvidenceTest, OpenThirdRouteDoesNotDelayTheSearchOnANewNetwork) {
  connect_phone();
  run_for(1min);
  has_ipv4 = false;
  notify_network_change();
  run_for(12s);

  has_ipv4 = true;
  max_uplink_size = 0;
  notify_network_change();
  EXPECT_LT(run_until([&] { return get_status().transport == Transport::kTcp; }), 3s);
}

}  // namespace
}  // namespace sigedge::client
