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
};

TEST_F(StaleEvidenceTest, ValidatesAnUnusedRouteBeforeRelyingOnIt) {
  connect_phone();
  const int initial_count = proxies[0].keepalive_count;
  run_until([&] { return proxies[0].keepalive_count > initial_count; });
  send_route_list({0, 2, 1});
  run_for(2s);
  send_route_list({0, 1, 2});
  run_for(2s);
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

}  // namespace
}  // namespace sigedge::client
