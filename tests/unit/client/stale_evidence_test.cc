// What a phone has learned about a path must not outlast its cause.

#include <gtest/gtest.h>

#include "unit/client/fake_cluster.h"

namespace sigedge::client {
namespace {

class StaleEvidenceTest : public testing::Test, public FakeCluster {
 protected:
  void send_route_list(const std::vector<int>& indexes, FrameList frames = {}) {
    listed_indexes = indexes;
    frames.emplace_back(RoutesFrame{make_route_list(IpVersion::kIpv4)});
    send_unprompted(proxies[0], frames);
  }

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

  void connect_with_three_open_routes() {
    connect_phone();
    const int initial_count = proxies[0].keepalive_count;
    run_until([&] { return proxies[0].keepalive_count > initial_count; });
    send_route_list({0, 2, 1});
    run_for(2s);
    send_route_list({0, 1, 2});
    run_for(2s);
  }
};

TEST_F(StaleEvidenceTest, ValidatesAnUnusedRouteBeforeRelyingOnIt) {
  connect_with_three_open_routes();
  ASSERT_EQ(get_status().answering_route_count, 3);

  restart_proxy(proxies[2]);
  proxies[1].is_running = false;
  send_route_list({0, 2, 3}, {RouteAlertFrame{proxies[1].id}});
  EXPECT_LE(run_until([&] { return can_reach_phone(proxies[2]); }), 4 * kRtt);
}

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

TEST_F(StaleEvidenceTest, NoticesARebindingAlthoughTheChallengeOfItsOnlyRetryIsLost) {
  connect_phone();
  run_for(5min);
  const int initial_count = proxies[0].keepalive_count;
  proxies[1].is_running = false;  // Its periodic keepalive is lost.
  run_until([&] { return proxies[0].keepalive_count > initial_count; });
  run_for(kRtt);
  proxies[1].is_running = true;
  ++mapping_number;

  const int standby_count = proxies[1].keepalive_count;
  max_downlink_size = 0;
  ASSERT_LT(run_until([&] { return proxies[1].keepalive_count > standby_count; }), 1s);
  max_downlink_size = kMaxDatagramSize;
  EXPECT_LT(run_until([&] { return can_reach_phone(proxies[0]) && can_reach_phone(proxies[1]); }),
            2s);
}

// The round's keepalive may have confirmed the alert, which the proxy then does not repeat.
TEST_F(StaleEvidenceTest, CompletesARepairThatARadioGapInterruptsAtARound) {
  connect_phone();
  run_for(5min);
  const int initial_count = datagram_count;
  run_until([&] { return datagram_count > initial_count; });
  run_for(29400ms - kRtt);
  proxies[1].is_running = false;
  send_route_list({0, 2, 3}, {RouteAlertFrame{proxies[1].id}});
  constexpr Duration kGap = 3s;
  has_ipv4 = false;
  run_for(kGap);
  has_ipv4 = true;
  EXPECT_LT(run_until([&] { return can_reach_phone(proxies[2]); }), 5s + kGap);
}

TEST_F(StaleEvidenceTest, DelayedReplyDoesNotCompleteALaterValidation) {
  connect_phone();
  run_for(5min);
  const int initial_count = proxies[1].keepalive_count;
  const int initial_datagram_count = datagram_count;
  run_until([&] { return datagram_count > initial_datagram_count; });
  loss_percent = 100;
  run_until([&] { return proxies[1].keepalive_count > initial_count; });
  const Bytes delayed_reply = latest_downlink_datagram;
  loss_percent = 0;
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
  connect_with_three_open_routes();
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
