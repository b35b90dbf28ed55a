// Cases in which a proxy does not yet keep a promise.

#include <gtest/gtest-spi.h>

#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

using ProxyKnownMissTest = WorkerTest;

// Expected to fail: the ended flow keeps the endpoint until it has missed a keepalive.
TEST_F(ProxyKnownMissTest, RestartedPhoneGetsDownlinkAlthoughItsFlowIsDatedEarlier) {
  validate_first_path();
  record_.created_at -= 10s;
  record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, record_.created_at, random_);
  send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
  answer_challenge(replies_.at(0));
  advance_time(5s);
  send_downlink_ack();
  const bool reaches_new_flow = replies_.back().path == kSecondPath;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(reaches_new_flow), "reaches_new_flow");
}

// Expected to fail: a trunk that replaces an unreliable one is on probation for 8 s.
TEST_F(ProxyKnownMissTest, AcceptsALossWithin5SecondsAfterItsOwnIsolation) {
  const std::array peer_ids{make_proxy_id("proxy:1")};
  PeerMonitor monitor(make_proxy_id("proxy:0"), 60s);
  monitor.set_membership(std::make_shared<RoutePlanner>(std::vector<ProxyMember>{
      {"proxy:0", "0", {SocketAddress{}}}, {"proxy:1", "1", {SocketAddress{}}}}));
  monitor.handle_report(now_, kTestTrunkId, /*is_live=*/true, peer_ids);
  monitor.update_peers(now_ += 1min, /*has_flows=*/true);
  monitor.handle_heartbeat(now_, kTestTrunkId, GatewayId{1});
  monitor.update_peers(now_ += 2s, /*has_flows=*/true);
  monitor.remove_trunks_if([](TrunkId) { return true; });

  monitor.handle_report(now_ += 20s, kTestTrunkId + 1, /*is_live=*/true, peer_ids);
  monitor.handle_report(now_, kTestTrunkId + 1, /*is_live=*/false, peer_ids);
  Duration delay{};
  for (; !monitor.is_lost(peer_ids[0]) && delay < 1min; delay += 250ms) {
    monitor.handle_heartbeat(now_ + delay, kTestTrunkId + 1, GatewayId{1});
    monitor.update_peers(now_ + delay, /*has_flows=*/true);
  }
  EXPECT_LT(delay, 9s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay, 5s), "delay");
}

}  // namespace
}  // namespace sigedge::proxy
