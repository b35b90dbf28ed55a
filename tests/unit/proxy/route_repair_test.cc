#include <map>

#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::Not;

ProxyId get_proxy_id(int index) { return make_proxy_id(fmt::format("proxy:{}", index)); }

std::shared_ptr<RoutePlanner> make_membership(int proxy_count) {
  std::vector<ProxyMember> proxies(proxy_count);
  for (int index = 0; index < proxy_count; ++index) {
    proxies[index] = {fmt::format("proxy:{}", index), std::to_string(index % 3), {SocketAddress{}}};
  }
  return std::make_shared<RoutePlanner>(proxies);
}

std::vector<ProxyId> list_proxy_ids(const RouteList& routes) {
  std::vector<ProxyId> proxy_ids(routes.entries.size());
  std::ranges::transform(routes.entries, proxy_ids.begin(), &RouteEntry::proxy_id);
  return proxy_ids;
}

// The worker belongs to the phone's first proxy of nine.
class RouteRepairTest : public WorkerTest {
 protected:
  static constexpr TrunkId kOtherTrunkId = 2;

  RouteRepairTest() {
    view_.route_planner = make_membership(9);
    routes_ = list_proxy_ids(view_.route_planner->plan_routes(endpoint_, {}));
    for (int index = 0; index < 9; ++index) all_proxies_.push_back(get_proxy_id(index));
    start_worker({.proxy_name = view_.route_planner->get_members().at(routes_[0]).name});
    validate_first_path();
  }

  void report_proxies(bool is_live, std::vector<ProxyId> proxy_ids,
                      TrunkId trunk_id = kTestTrunkId) {
    TrunkMessageBuffer buffer;
    worker_->handle_trunk_message(
        now_, trunk_id, encode_trunk_message(ProxyReport{is_live, std::move(proxy_ids)}, buffer));
  }

  std::vector<ProxyId> plan_routes() {
    return list_proxy_ids(worker_->get_route_planner()->plan_routes(endpoint_, {}));
  }

  std::vector<ProxyId> all_proxies_;
  std::vector<ProxyId> routes_;
};

TEST_F(RouteRepairTest, AlertsTwiceWithListThatOmitsLostStandbyUntilItReturns) {
  report_proxies(true, all_proxies_);
  report_proxies(false, {routes_[1]});
  advance_time(400ms);
  ASSERT_EQ(replies_.size(), 1);
  EXPECT_EQ(replies_[0].get_frame<RouteAlertFrame>().value().proxy_id, routes_[1]);
  const RouteList routes = replies_[0].get_frame<RoutesFrame>().value().routes;
  EXPECT_THAT(list_proxy_ids(routes), AllOf(testing::SizeIs(3), Not(Contains(routes_[1]))));
  advance_time(1min);
  EXPECT_EQ(replies_.size(), 2);

  report_proxies(true, {routes_[1]});
  advance_time(50ms);
  send_from_phone(seal_frame(KeepaliveFrame{.membership_digest = routes.membership_digest}));
  EXPECT_EQ(list_proxy_ids(replies_.back().get_frame<RoutesFrame>().value().routes), routes_);
}

TEST_F(RouteRepairTest, KeepaliveReplyOmitsLostProxyThatIsStillRegistered) {
  report_proxies(true, all_proxies_);
  report_proxies(false, {routes_[1]});
  advance_time(1min);
  const std::uint32_t old_digest = view_.route_planner->get_membership_digest({});
  send_from_phone(seal_frame(KeepaliveFrame{.membership_digest = old_digest}));
  const RouteList routes = replies_.back().get_frame<RoutesFrame>().value().routes;
  EXPECT_THAT(list_proxy_ids(routes), Not(Contains(routes_[1])));

  send_from_phone(seal_frame(KeepaliveFrame{.membership_digest = routes.membership_digest}));
  EXPECT_FALSE(replies_.back().get_frame<RoutesFrame>());
}

TEST_F(RouteRepairTest, AlertsAboutUnlistedProxyOnlyWhilePhoneMayStillUseIt) {
  report_proxies(true, all_proxies_);
  const auto restart_proxy = [&](ProxyId proxy_id, Duration downtime) {
    replies_.clear();
    report_proxies(false, {proxy_id});
    advance_time(downtime);
    report_proxies(true, {proxy_id});
    advance_time(5s);
  };
  const std::vector<ProxyId> interim_routes =
      list_proxy_ids(view_.route_planner->omit_proxies({routes_[1]}).plan_routes(endpoint_, {}));
  const ProxyId substitute = *std::ranges::find_if(
      interim_routes, [&](ProxyId proxy_id) { return std::ranges::count(routes_, proxy_id) == 0; });
  restart_proxy(substitute, 0s);
  EXPECT_TRUE(replies_.empty());
  restart_proxy(routes_[1], 5s);
  restart_proxy(substitute, 0s);
  EXPECT_EQ(replies_.at(0).get_frame<RouteAlertFrame>().value().proxy_id, substitute);
}

TEST_F(RouteRepairTest, ProxyThatAnotherGatewayReachesIsNotLost) {
  worker_->handle_trunk_open(now_, kOtherTrunkId);
  report_proxies(true, all_proxies_, kOtherTrunkId);
  report_proxies(true, all_proxies_);
  report_proxies(false, {routes_[1]});
  advance_time(2s);
  EXPECT_TRUE(replies_.empty());
  advance_time(2s);  // The other trunk times out.
  EXPECT_THAT(plan_routes(), Not(Contains(routes_[1])));
  EXPECT_FALSE(replies_.empty());
}

TEST_F(RouteRepairTest, GatewayThatExitsAndStartsCausesNoAlert) {
  worker_->handle_trunk_open(now_, kOtherTrunkId);
  report_proxies(true, all_proxies_, kOtherTrunkId);
  report_proxies(false, all_proxies_, kOtherTrunkId);
  advance_time(100ms);
  worker_->handle_trunk_close(now_, kOtherTrunkId);
  report_proxies(true, {});
  advance_time(2s);
  report_proxies(true, all_proxies_);
  advance_time(10s);
  EXPECT_TRUE(replies_.empty());
}

TEST_F(RouteRepairTest, FlappingProxyCausesFewAlertsAndIsUnlistedUntilItIsStable) {
  report_proxies(true, all_proxies_);
  for (int count = 0; count < 30; ++count) {
    report_proxies(false, {routes_[1]});
    advance_time(1s);
    report_proxies(true, {routes_[1]});
    advance_time(1s);
  }
  EXPECT_EQ(replies_.size(), 3 * 2);
  EXPECT_THAT(plan_routes(), Not(Contains(routes_[1])));
  advance_time(1min);
  EXPECT_EQ(plan_routes(), routes_);
}

TEST_F(RouteRepairTest, AlertsAboutLastingLossOfFlappingProxyThatIsStillListed) {
  report_proxies(true, routes_);
  advance_time(10s);
  for (int count = 0; count < 10; ++count) {
    replies_.clear();
    report_proxies(true, {routes_[1]});
    advance_time(1s);
    report_proxies(false, {routes_[1]});
    advance_time(1s);
  }
  EXPECT_TRUE(replies_.empty());
  advance_time(2s);
  EXPECT_EQ(replies_.at(0).get_frame<RouteAlertFrame>().value().proxy_id, routes_[1]);
}

TEST_F(RouteRepairTest, AlertsAboutReturnIfPhoneHasNoStandby) {
  report_proxies(true, {routes_[0]});
  advance_time(20s);
  replies_.clear();
  report_proxies(true, {routes_[2]});
  advance_time(100ms);
  EXPECT_EQ(list_proxy_ids(replies_.at(0).get_frame<RoutesFrame>().value().routes).at(1),
            routes_[2]);
}

TEST_F(RouteRepairTest, BacklogSlowsAlertsAndThenPostponesThem) {
  for (int count = 0; count < 1500; ++count) {
    record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, kWorkerStartTime, random_);
    validate_first_path();
  }
  report_proxies(true, all_proxies_);
  report_proxies(false, {routes_[1]});
  advance_time(200ms);
  worker_->set_datagram_backlog(true);
  advance_time(300ms);
  EXPECT_NEAR(replies_.size(), 500, 20);
  advance_time(700ms);
  EXPECT_NEAR(replies_.size(), 900, 20);
  worker_->set_datagram_backlog(false);
  advance_time(1s);
  EXPECT_EQ(replies_.size(), 1501);
}

TEST(RepairScheduleTest, SpreadsEachPassOverLargeTableEvenly) {
  RepairSchedule schedule(1024, [](std::size_t) { return std::vector<FlowId>(250); });
  schedule.add_loss({}, {});
  std::map<std::int64_t, std::size_t> flow_counts_by_second;
  for (MonotonicTime now; now != kNoDeadline; now = schedule.get_next_deadline()) {
    const RepairSchedule::Step step = schedule.start_step(now).value();
    ASSERT_LE(step.flow_ids.size(), 32);
    schedule.finish_step(now, step, 0s);
    flow_counts_by_second[now.time_since_epoch() / 1s] += step.flow_ids.size();
  }
  for (const int second : {0, 1, 2, 4, 5, 6}) {
    EXPECT_NEAR(flow_counts_by_second[second], 85'333, 1000);
  }
}

TEST(RoutePlannerTest, ListsLostProxiesLastUnlessTheyAreTheMajority) {
  const EndpointId endpoint = make_endpoint_id("alice", {});
  for (int index = 0; index < 3; ++index) {
    const RoutePlanner planner = make_membership(3)->omit_proxies({get_proxy_id(index)});
    EXPECT_EQ(planner.plan_routes(endpoint, {}).entries.at(2).proxy_id, get_proxy_id(index));
  }

  std::set<ProxyId> lost_proxies;
  for (const int index : {1, 2, 4, 5, 7, 8}) lost_proxies.insert(get_proxy_id(index));
  const auto is_lost = testing::AnyOfArray(lost_proxies);
  EXPECT_THAT(
      list_proxy_ids(make_membership(9)->omit_proxies(lost_proxies).plan_routes(endpoint, {})),
      ElementsAre(Not(is_lost), is_lost, Not(is_lost), Not(is_lost)));
}

TEST(RoutePlannerTest, PredictsRankOfAddedProxy) {
  for (const int zone_count : {1, 2, 3, 4}) {
    std::vector<Placement::Node> nodes;
    for (int index = 0; index < 8; ++index) {
      const Placement others(nodes);
      const Placement::Node added{get_proxy_id(index), std::to_string(index % zone_count)};
      nodes.push_back(added);
      for (int phone_index = 0; phone_index < 100; ++phone_index) {
        const EndpointId endpoint = make_endpoint_id(std::to_string(phone_index), {});
        ASSERT_EQ(others.would_list_proxy(endpoint, added),
                  std::ranges::count(Placement(nodes).rank_proxies(endpoint, kRouteCount),
                                     added.proxy_id));
      }
    }
  }
}

}  // namespace
}  // namespace sigedge::proxy
