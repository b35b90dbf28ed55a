#include "protocol/routing/route_planner.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace sigedge {
namespace {

constexpr int kPhoneCount = 9000;

ProxyId get_proxy_id(int index) { return make_proxy_id(fmt::format("proxy:{}", index)); }

// Proxy `index` of nine is in the zone `index % 3`. Each phone follows its plan in each round.
class FleetPlanTest : public testing::Test {
 protected:
  FleetPlanTest() {
    for (int index = 0; index < 9; ++index) {
      members_.push_back(
          {fmt::format("proxy:{}", index), std::to_string(index % 3), {SocketAddress{}}});
    }
    for (int index = 0; index < kPhoneCount; ++index) {
      phones_.push_back({make_endpoint_id(std::to_string(index), {})});
    }
    run_rounds(4);
  }

  // Returns the number of routes that were opened.
  int run_rounds(int round_count) {
    const RoutePlanner planner = RoutePlanner(members_).apply_reports(lost_ids_, capacities_);
    int opened_count = 0;
    for (const int end = round_number_ + round_count; round_number_ < end; ++round_number_) {
      for (auto& [endpoint, open_ids] : phones_) {
        const RoutePlan plan = planner.plan_routes(
            endpoint,
            {.open_ids = open_ids, .draw = compute_admission_draw(endpoint, round_number_)});
        const std::span planned_ids(plan.proxy_ids.data(), plan.route_count);
        for (const ProxyId proxy_id : planned_ids)
          opened_count += 1 - std::ranges::count(open_ids, proxy_id);
        open_ids.assign(planned_ids.begin(), planned_ids.end());
      }
    }
    return opened_count;
  }

  [[nodiscard]] int count_routes(int proxy_index) const {
    return std::ranges::count_if(phones_, [&](const Phone& phone) {
      return std::ranges::count(phone.open_ids, get_proxy_id(proxy_index)) != 0;
    });
  }

  [[nodiscard]] int count_phones(std::size_t route_count) const {
    return std::ranges::count(phones_, route_count,
                              [](const Phone& phone) { return phone.open_ids.size(); });
  }

  void lose_proxies(std::initializer_list<int> indexes) {
    for (const int index : indexes) lost_ids_.insert(get_proxy_id(index));
  }

  struct Phone {
    EndpointId endpoint;
    std::vector<ProxyId> open_ids;
  };
  std::vector<ProxyMember> members_;
  std::vector<Phone> phones_;
  std::set<ProxyId> lost_ids_;
  std::map<ProxyId, RouteCapacity> capacities_;
  int round_number_ = 0;
};

TEST_F(FleetPlanTest, EachPhoneKeepsOneRouteInEachZone) {
  EXPECT_EQ(count_phones(3), kPhoneCount);
  for (const int zone : {0, 1, 2}) {
    EXPECT_EQ(count_routes(zone) + count_routes(zone + 3) + count_routes(zone + 6), kPhoneCount);
  }
  EXPECT_EQ(run_rounds(10), 0);
}

TEST_F(FleetPlanTest, LostZoneGetsNoSubstituteAndReturnsWithinTwoRounds) {
  lose_proxies({0, 3, 6});
  EXPECT_EQ(run_rounds(10), 0);
  EXPECT_EQ(count_phones(2), kPhoneCount);
  lost_ids_.clear();
  EXPECT_NEAR(run_rounds(1), kPhoneCount * 5 / 8.0, 200);
  run_rounds(1);
  EXPECT_EQ(count_phones(3), kPhoneCount);
}

TEST_F(FleetPlanTest, LostProxyMovesOnlyItsOwnRoutes) {
  const int route_count = count_routes(0);
  lose_proxies({0});
  EXPECT_EQ(run_rounds(2), route_count);
  EXPECT_EQ(count_phones(3), kPhoneCount);
}

TEST_F(FleetPlanTest, PhoneGetsASecondRouteInTheOnlyZoneAtOnce) {
  lose_proxies({0, 3, 6, 1, 4, 7});
  run_rounds(1);
  EXPECT_EQ(count_phones(2), kPhoneCount);
}

TEST_F(FleetPlanTest, ProxyAdmitsSecondRoutesBeforeThirdOnes) {
  for (Phone& phone : phones_) phone.open_ids.resize(1);
  for (int index = 0; index < 9; ++index) capacities_[get_proxy_id(index)].admission = 0;
  EXPECT_EQ(run_rounds(5), 0);
  for (auto& entry : capacities_) entry.second.admission = RouteCapacity::kAllSecondRoutes / 4;
  EXPECT_NEAR(run_rounds(1), kPhoneCount / 4.0, 200);
  run_rounds(10);
  EXPECT_EQ(count_phones(2), kPhoneCount);
}

TEST_F(FleetPlanTest, SaturatedProxiesEvictThirdRoutesThenSecondOnesButNoFirstOne) {
  const auto run_round_at = [&](double admission) {
    for (int index = 0; index < 9; ++index) {
      capacities_[get_proxy_id(index)].admission =
          static_cast<std::int8_t>(admission * RouteCapacity::kAllSecondRoutes);
    }
    EXPECT_EQ(run_rounds(1), 0);
  };
  run_round_at(1);
  EXPECT_EQ(count_phones(3), kPhoneCount);
  run_round_at(0.75);
  EXPECT_NEAR(count_phones(2), kPhoneCount / 4.0, 200);
  run_round_at(-0.25);
  EXPECT_EQ(count_phones(3), 0);
  EXPECT_NEAR(count_phones(1), kPhoneCount / 4.0, 200);
  run_round_at(-1);
  EXPECT_EQ(count_phones(1), kPhoneCount);
}

TEST_F(FleetPlanTest, RoutesFollowWeightsAndShares) {
  capacities_[get_proxy_id(0)].weight = 2 * RouteCapacity::kDefaultWeight;
  capacities_[get_proxy_id(1)].share = RouteCapacity::kFullShare / 2;
  run_rounds(10);
  EXPECT_NEAR(count_routes(0), kPhoneCount / 2.0, 200);
  EXPECT_NEAR(count_routes(1), kPhoneCount / 6.0, 200);
  EXPECT_EQ(count_phones(3), kPhoneCount);
}

TEST_F(FleetPlanTest, PhoneWhoseRoutesShareAZoneIsAdmittedElsewhereAsForASecondRoute) {
  lose_proxies({1, 4, 7, 2, 5, 8});
  run_rounds(1);
  lost_ids_.clear();
  for (int index = 0; index < 9; ++index)
    capacities_[get_proxy_id(index)].admission = RouteCapacity::kAllSecondRoutes;
  EXPECT_EQ(run_rounds(1), kPhoneCount);
  EXPECT_EQ(count_routes(0) + count_routes(3) + count_routes(6), kPhoneCount);
  EXPECT_EQ(run_rounds(5), 0);
}

TEST_F(FleetPlanTest, LowSharesOfFullProxiesCostThirdRoutesButNoSecondOnes) {
  for (int index = 0; index < 9; ++index)
    capacities_[get_proxy_id(index)].share = RouteCapacity::kFullShare / 4;
  run_rounds(10);
  EXPECT_EQ(count_phones(3), kPhoneCount);
  for (auto& entry : capacities_) entry.second.admission = RouteCapacity::kAllSecondRoutes;
  run_rounds(10);
  EXPECT_EQ(count_phones(2) + count_phones(3), kPhoneCount);
  EXPECT_GT(count_phones(2), kPhoneCount / 2);
}

TEST_F(FleetPlanTest, ListsTheRouteInTheGatewaysZoneLast) {
  const RoutePlanner planner(members_);
  for (const auto& [endpoint, open_ids] : phones_) {
    const RoutePlan plan =
        planner.plan_routes(endpoint, {.open_ids = open_ids, .gateway_zone = "1"});
    ASSERT_TRUE(std::ranges::is_permutation(plan.proxy_ids, open_ids));
    ASSERT_EQ(planner.get_members().at(plan.proxy_ids.at(2)).zone, "1");
  }
}

TEST_F(FleetPlanTest, ListsLostProxiesLastAndPlansOneOnlyIfItIsIsolated) {
  members_.resize(3);
  lose_proxies({1});
  const RoutePlanner planner = RoutePlanner(members_).apply_reports(lost_ids_, {});
  for (const bool is_isolated : {false, true}) {
    const RoutePlan plan = planner.plan_routes(phones_[0].endpoint, {.is_isolated = is_isolated});
    EXPECT_EQ(plan.proxy_ids.at(2), get_proxy_id(1));
    EXPECT_EQ(plan.route_count, is_isolated ? 3 : 2);
  }
}

}  // namespace
}  // namespace sigedge
