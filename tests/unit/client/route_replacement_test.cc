// What a phone sends while it replaces one of its routes.

#include <gtest/gtest.h>

#include "unit/client/fake_cluster.h"

namespace sigedge::client {
namespace {

class RouteReplacementTest : public testing::Test, public FakeCluster {};

TEST_F(RouteReplacementTest, ExpiredMappingOfAnUnusedRouteCausesNoValidationOfTheOthers) {
  connect_phone();
  const int periodic_count = proxies[0].keepalive_count;
  run_until([&] { return proxies[0].keepalive_count > periodic_count; });
  run_for(1s);
  proxies[2].validated_path = SourcePath{.mapping_number = -1};
  const int initial_keepalive_count = proxies[1].keepalive_count;
  const int initial_probe_count = mtu_probe_count;
  listed_indexes = {0, 2, 1};
  send_unprompted(proxies[0], {RoutesFrame{make_route_list(IpVersion::kIpv4)}});
  run_for(2s);
  EXPECT_TRUE(can_reach_phone(proxies[2]));
  EXPECT_EQ(proxies[1].keepalive_count, initial_keepalive_count);
  EXPECT_EQ(mtu_probe_count, initial_probe_count);
}

TEST_F(RouteReplacementTest, ReportsAFailedRouteUntilAListReplacesIt) {
  connect_phone();
  proxies[1].is_running = proxies[2].is_running = false;
  run_for(3min);
  EXPECT_NE(proxies[0].reported_proxy, ProxyTag{});
  listed_indexes = {0};
  send_unprompted(proxies[0], {RoutesFrame{make_route_list(IpVersion::kIpv4)}});
  run_for(30s);
  EXPECT_EQ(proxies[0].reported_proxy, ProxyTag{});
}

TEST_F(RouteReplacementTest, RepeatedAlertCausesNoKeepaliveToAReplacedRoute) {
  connect_phone();
  const int periodic_count = proxies[0].keepalive_count;
  run_until([&] { return proxies[0].keepalive_count > periodic_count; });
  listed_indexes = {0, 2, 1};
  const FrameList alert{RoutesFrame{make_route_list(IpVersion::kIpv4)},
                        RouteAlertFrame{proxies[1].id}};
  send_unprompted(proxies[0], alert);
  run_for(2s);
  ASSERT_TRUE(can_reach_phone(proxies[2]));
  const int initial_count = proxies[1].keepalive_count;
  send_unprompted(proxies[0], alert);
  run_for(2s);
  EXPECT_EQ(proxies[1].keepalive_count, initial_count);
}

}  // namespace
}  // namespace sigedge::client
