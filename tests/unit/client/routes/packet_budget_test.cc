// P8: whatever is lost or replayed, a phone's datagrams and connection attempts stay within their
// bound.

#include <gtest/gtest.h>

#include "unit/client/fake_cluster.h"

namespace sigedge::client {
namespace {

constexpr int kDatagramsPerHandshake = 16;

class PacketBudgetTest : public testing::Test, public FakeCluster {
 protected:
  PacketBudgetTest() {
    options.proxy_addresses.pop_back();  // Discovering an unlisted proxy adds a route.
    connect_phone();
    run_for(5min);
  }

  // Calls `step` once a second for 20 minutes, and checks every window of whole intervals.
  void expect_bounded_rate(const std::function<void()>& step = [] {}) {
    std::vector<int> totals;
    // One interval behind `totals`, because a handshake's allowance lasts that long.
    std::vector<int> handshakes(30, handshake_count);
    for (int second = 0; second < 1200; ++second) {
      totals.push_back(datagram_count + connection_count);
      handshakes.push_back(handshake_count);
      step();
      run_for(1s);
    }
    for (std::size_t start = 0; start < totals.size(); ++start) {
      for (std::size_t count = 1; start + 30 * count < totals.size(); ++count) {
        ASSERT_LE(
            totals[start + 30 * count] - totals[start],
            3.5 * count + 10 +
                kDatagramsPerHandshake * (handshakes[start + 30 * count + 30] - handshakes[start]))
            << count << " intervals from " << start << " s";
      }
    }
  }
};

TEST_F(PacketBudgetTest, HoldsUnderHeavyLoss) {
  options.has_tcp_fallback = false;  // A change of transport would add to the bound.
  for (const int percent : {10, 30, 50}) {
    loss_percent = percent;
    expect_bounded_rate();
  }
}

TEST_F(PacketBudgetTest, HoldsDuringAnOutage) {
  has_ipv4 = false;
  expect_bounded_rate();
}

TEST_F(PacketBudgetTest, HoldsWhileAListedProxyIsDead) {
  proxies[0].is_running = false;
  expect_bounded_rate();
}

TEST_F(PacketBudgetTest, HoldsWithoutGateways) {
  for (Proxy& proxy : proxies) proxy.has_gateway = false;
  expect_bounded_rate();
}

TEST_F(PacketBudgetTest, HoldsUnderRepeatedNotices) {
  expect_bounded_rate([&] {
    send_unprompted(proxies[1], {LossNoticeFrame{}});
    send_prompt(proxies[0]);
  });
}

TEST_F(PacketBudgetTest, OneRoundRestoresBothRoutesAfterLostPathResponses) {
  loses_path_responses = true;
  ++mapping_number;
  run_for(45s);
  loses_path_responses = false;
  run_for(30s);
  EXPECT_TRUE(can_reach_phone(proxies[0]) && can_reach_phone(proxies[1]));
}

TEST_F(PacketBudgetTest, AnswersThePromptOfEachNewEpochWhateverIsReplayed) {
  restart_proxy(proxies[0]);
  send_prompt(proxies[0]);
  const Bytes captured = latest_downlink_datagram;
  for (int count = 0; count < 20; ++count) {
    run_for(1s);
    restart_proxy(proxies[0]);
    send_prompt(proxies[0]);
    ASSERT_LT(run_until([&] { return can_reach_phone(proxies[0]); }), 1s) << count;
    for (int replay_count = 0; replay_count < 10; ++replay_count) {
      run_for(1s);
      deliver_datagram(captured);
    }
  }
  run_for(1min);
  expect_bounded_rate([&] { deliver_datagram(captured); });
}

TEST_F(PacketBudgetTest, ReplayedPromptsLeaveEnoughForAnAddressChange) {
  const Bytes captured = latest_downlink_datagram;
  for (Proxy& proxy : proxies) restart_proxy(proxy);
  run_for(1min);
  expect_bounded_rate([&] { deliver_datagram(captured); });
  ++mapping_number;
  run_for(31s);
  EXPECT_TRUE(can_reach_phone(proxies[0]) && can_reach_phone(proxies[1]));
}

TEST_F(PacketBudgetTest, UnchangedListOfAProxyThatWasRemovedAndListedAgainAddsNothing) {
  const auto send_list = [&](int sender_index, const std::vector<int>& indexes) {
    listed_indexes = indexes;
    send_unprompted(proxies[sender_index],
                    {RoutesFrame{make_route_list(IpVersion::kIpv4)},
                     RoutePlanFrame{static_cast<std::uint8_t>(indexes.size())}, proxies[0].offer});
  };
  const auto run_cycle = [&] {
    send_list(1, {1, 2});
    for (int second = 0; second < 120; ++second) {
      // Each MTU probe spends what the budget has.
      send_unprompted(proxies[1], {LossNoticeFrame{}});
      run_for(1s);
    }
    send_list(2, {0, 1});
    ASSERT_LT(run_until([&] { return can_reach_phone(proxies[0]); }), 2min);
    run_for(1s);
    send_list(0, {0, 1, 2});
    run_for(1s);
    proxies[0].validated_path.reset();
  };
  run_cycle();
  constexpr int kCycleCount = 20;
  const int initial_count = datagram_count;
  const ClusterTime start = get_cluster_time();
  for (int count = 0; count < kCycleCount; ++count) run_cycle();
  // Each cycle has the challenge of one new route.
  EXPECT_LE(datagram_count - initial_count,
            3.5 * ((get_cluster_time() - start) / 30s) + 10 + kCycleCount);
}

TEST_F(PacketBudgetTest, HoldsWhileOnlyTheUnusedRouteOfTheListChanges) {
  admitted_route_count = 2;
  run_for(1min);
  expect_bounded_rate([&] {
    listed_indexes[2] = listed_indexes[2] == 2 ? 3 : 2;
    send_unprompted(proxies[0], {RoutesFrame{make_route_list(IpVersion::kIpv4)}, proxies[0].offer,
                                 LossNoticeFrame{}});
  });
}

}  // namespace
}  // namespace sigedge::client
