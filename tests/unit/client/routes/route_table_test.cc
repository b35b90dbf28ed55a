#include "client/routes/route_table.h"

#include <gtest/gtest.h>

namespace sigedge::client {
namespace {

// Lists proxies 1 to 5 alone, in turn. Each has replied, and is then unavailable.
RouteTable make_table_after_drains(ProxyId failed_id = {}) {
  RouteTable table;
  for (std::uint8_t number = 1; number <= 5; ++number) {
    const ProxyId proxy_id{number};
    table.apply_route_list({.entries = {{.proxy_id = proxy_id}}});
    table.find_route(proxy_id)->path = {
        .state = proxy_id == failed_id ? Path::State::kClosed : Path::State::kOpen,
        .is_unavailable = true};
  }
  return table;
}

TEST(RouteTableTest, RemovesTheRouteThatHasBeenUnlistedLongest) {
  RouteTable table = make_table_after_drains();
  EXPECT_EQ(table.size(), 4);
  EXPECT_EQ(table.find_route(ProxyId{1}), nullptr);
}

TEST(RouteTableTest, RemovesAFailedRouteBeforeOneThatReplies) {
  RouteTable table = make_table_after_drains(ProxyId{2});
  EXPECT_EQ(table.size(), 4);
  EXPECT_EQ(table.find_route(ProxyId{2}), nullptr);
}

}  // namespace
}  // namespace sigedge::client
