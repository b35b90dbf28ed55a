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

// Expected to fail: the share is per source address, which is not validated before the load.
TEST_F(ProxyKnownMissTest, ForgedSourcesDoNotDelayAnotherPhonesLoad) {
  LoadQueue queue(1'000'000);
  const auto hold_datagram = [&](std::uint8_t number) {
    const PhonePath source{{IpAddress::from_ipv4({192, 0, 2, number}), 1}};
    EXPECT_EQ(queue.hold_datagram(FlowId{{number}}, {{}, source, Bytes(1000)}), std::nullopt);
  };
  for (std::uint8_t number = 0; number < 200; ++number) hold_datagram(number);
  hold_datagram(255);
  int earlier_read_count = 0;
  while (queue.start_read(1000, 1000).value() != FlowId{{255}}) ++earlier_read_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(earlier_read_count, 1), "earlier_read_count");
}

// Expected to fail: nothing limits the replay floors of flows that are evicted as idle.
TEST_F(ProxyKnownMissTest, SixteenIdentitiesCannotForceANewEpoch) {
  // Scaled down from the defaults, so that one identity's share fills a sixteenth per cycle.
  start_worker({.idle_timeout = 1s, .max_flows_per_identity = 4, .max_replay_floor_count = 64});
  const Epoch epoch = worker_->get_epoch();
  for (int cycle = 0; cycle < 2; ++cycle) {
    for (int index = 0; index < 64; ++index) {
      replace_phone(fmt::format("user{}", index % 16));
      send_from_phone(seal_frame(KeepaliveFrame{}));
    }
    advance_time(1min);
    ASSERT_EQ(worker_->get_statistics().flow_count, 0);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(worker_->get_epoch(), epoch), "get_epoch");
}

}  // namespace
}  // namespace sigedge::proxy
