#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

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

std::vector<ProxyId> list_proxy_ids(const RoutePlan& plan) {
  return {plan.proxy_ids.begin(), plan.proxy_ids.end()};
}

std::vector<ProxyId> list_proxy_ids(const RouteList& routes) {
  std::vector<ProxyId> proxy_ids(routes.entries.size());
  std::ranges::transform(routes.entries, proxy_ids.begin(), &RouteEntry::proxy_id);
  return proxy_ids;
}

TEST(PeerMonitorTest, LinkIsUnreliableOnceEveryTrunkHasBeenLate) {
  PeerMonitor monitor(get_proxy_id(0));
  monitor.set_membership(make_membership(3));
  MonotonicTime now(1h);
  for (const TrunkId trunk_id : {1, 2, 3}) monitor.handle_report(now, trunk_id, {true});
  for (const TrunkId late_trunk_id : {0, 1, 0, 2, 0, 3, 0}) {
    EXPECT_FALSE(monitor.is_link_unreliable());
    now += 500ms;
    for (const TrunkId trunk_id : {1, 2, 3}) {
      if (trunk_id != late_trunk_id) monitor.handle_heartbeat(now, trunk_id);
    }
    monitor.update_peers(now);
  }
  EXPECT_TRUE(monitor.is_link_unreliable());
}

TEST(PeerMonitorTest, LimitsRoutesAtAnUnmeasuredProxyOnlyWhileAnotherEvicts) {
  PeerMonitor monitor(get_proxy_id(0));
  monitor.set_membership(make_membership(3));
  monitor.set_capacity(get_proxy_id(1), RouteCapacity{.route_rate = 300});
  MonotonicTime now(1h);
  const auto measure_admitted_rate = [&] {
    int count = 0;
    for (const MonotonicTime end = now + 100s; now < end; now += 1ms) {
      monitor.update_peers(now);
      count += monitor.try_admit_route(now, get_proxy_id(1), 1, RouteNeed::kSecond) ? 1 : 0;
    }
    return count / 100;
  };
  monitor.set_capacity(get_proxy_id(2), RouteCapacity{.admission = 0});
  EXPECT_NEAR(measure_admitted_rate(), 910, 1) << "it joined 100 s ago, and had no limit for 90 s";
  EXPECT_EQ(measure_admitted_rate(), 100);
  monitor.set_capacity(get_proxy_id(0), RouteCapacity{.admission = 0, .route_rate = 30});
  EXPECT_EQ(measure_admitted_rate(), 10) << "the planner's own link is congested";
  for (const int index : {0, 2}) monitor.set_capacity(get_proxy_id(index), RouteCapacity{});
  measure_admitted_rate();
  EXPECT_EQ(measure_admitted_rate(), 1000);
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

  // Sends the keepalive of a phone of release 0.4.0.
  void report_other_proxy(ProxyId proxy_id) {
    send_from_phone(seal_frames(
        {KeepaliveFrame{}, PhoneStatusFrame{to_proxy_tag(proxy_id), /*is_quiet=*/true}}));
  }

  // Returns the reply to a keepalive of a phone whose routes are `routes_`.
  Reply request_plan(std::uint32_t list_digest = 1) {
    send_from_phone(seal_frames({KeepaliveFrame{.list_digest = list_digest}, PhoneStatusFrame{},
                                 RouteReportFrame{3, {routes_.begin(), routes_.end()}}}));
    return replies_.back();
  }

  void lose_proxies(std::vector<ProxyId> proxy_ids) {
    report_proxies(true, all_proxies_);
    advance_time(timing::kJoinPropagationTime);
    report_proxies(false, std::move(proxy_ids));
    advance_time(300ms);
  }

  void add_flows(int flow_count) {
    for (int count = 0; count < flow_count; ++count) {
      record_.created_at += 200us;  // A flow that is not the newest would cause challenges.
      record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, kWorkerStartTime, random_);
      validate_first_path();
      if (count % 200 == 0) advance_time(50ms);  // Stays within the identity's rate limit.
    }
  }

  std::size_t count_notices(Duration duration) {
    replies_.clear();
    advance_time(duration);
    return replies_.size();
  }

  std::vector<ProxyId> all_proxies_;
  std::vector<ProxyId> routes_;
};

TEST_F(RouteRepairTest, LossOfAProxyCausesNoDatagram) {
  add_flows(1000);
  lose_proxies({routes_[1]});
  EXPECT_EQ(count_notices(1min), 0);
  report_proxies(true, {routes_[1]});
  EXPECT_EQ(count_notices(10s), 0);
}

TEST_F(RouteRepairTest, PlanOmitsLostProxyThatIsStillRegisteredUntilItReturns) {
  lose_proxies({routes_[1]});
  const Reply reply = request_plan();
  const RouteList routes = reply.get_frame<RoutesFrame>().value().routes;
  EXPECT_THAT(list_proxy_ids(routes), Not(Contains(routes_[1])));
  EXPECT_THAT(reply.get_frame<RoutePlanFrame>().value().lost_ids, ElementsAre(routes_[1]));
  EXPECT_FALSE(request_plan(routes.digest).get_frame<RoutesFrame>());

  report_proxies(true, {routes_[1]});
  advance_time(50ms);
  EXPECT_EQ(list_proxy_ids(request_plan(routes.digest).get_frame<RoutesFrame>().value().routes),
            routes_);
  EXPECT_EQ(request_plan().get_frame<RoutePlanFrame>().value().route_count, 3);
}

TEST_F(RouteRepairTest, ProxyThatAnotherGatewayReachesIsNotLost) {
  worker_->handle_trunk_open(now_, kOtherTrunkId);
  report_proxies(true, all_proxies_);
  advance_time(timing::kJoinPropagationTime);
  worker_->handle_trunk_open(now_, kOtherTrunkId + 1);
  report_proxies(true, all_proxies_, kOtherTrunkId + 1);
  report_proxies(false, {routes_[1]});
  advance_time(2s);
  EXPECT_THAT(plan_routes(), Contains(routes_[1]));
  advance_time(2s);  // The other trunk times out.
  EXPECT_THAT(plan_routes(), Not(Contains(routes_[1])));
}

TEST_F(RouteRepairTest, GatewayThatExitsAndStartsChangesNoPlan) {
  worker_->handle_trunk_open(now_, kOtherTrunkId);
  report_proxies(true, all_proxies_, kOtherTrunkId);
  report_proxies(false, all_proxies_, kOtherTrunkId);
  advance_time(100ms);
  worker_->handle_trunk_close(now_, kOtherTrunkId);
  report_proxies(true, {});
  for (int count = 0; count < 100; ++count) {
    if (count == 20) report_proxies(true, all_proxies_);
    advance_time(100ms);
    ASSERT_EQ(plan_routes(), routes_);
  }
}

TEST_F(RouteRepairTest, PlansUseTrafficClassesOnlyIfEveryLiveProxyKnowsThem) {
  report_proxies(true, all_proxies_);
  for (const ProxyId proxy_id : all_proxies_) {
    if (proxy_id != routes_[1]) send_from_gateway(CapacityReport{{{proxy_id, RouteCapacity{}}}});
  }
  advance_time(50ms);
  EXPECT_FALSE(request_plan().get_frame<RoutePlanFrame>().value().has_traffic_classes);
  send_from_gateway(CapacityReport{{{routes_[1], RouteCapacity{}}}});
  advance_time(50ms);
  EXPECT_TRUE(request_plan().get_frame<RoutePlanFrame>().value().has_traffic_classes);
}

TEST_F(RouteRepairTest, AlertsAPhoneWithoutReportsInRepliesEvenToQuietKeepalives) {
  report_other_proxy(routes_[1]);
  lose_proxies({routes_[1]});
  report_other_proxy(routes_[2]);
  EXPECT_TRUE(replies_.empty());
  report_other_proxy(routes_[1]);
  EXPECT_EQ(replies_.at(0).get_frame<RouteAlertFrame>().value().proxy_id, routes_[1]);
  EXPECT_THAT(list_proxy_ids(replies_[0].get_frame<RoutesFrame>().value().routes),
              Not(Contains(routes_[1])));
}

TEST_F(RouteRepairTest, ProxyBehindALongQueueAnswersOnlyPhonesThatNeedIt) {
  report_proxies(true, all_proxies_);
  worker_->set_capacity({.admission = -RouteCapacity::kAllSecondRoutes});
  advance_time(50ms);
  for (const std::uint8_t open_count : {1, 2}) {
    replies_.clear();
    send_from_phone(seal_frames(
        {KeepaliveFrame{.list_digest = 1},
         RouteReportFrame{.open_count = open_count,
                          .proxy_ids = {routes_.begin(), routes_.begin() + open_count}}}));
    EXPECT_EQ(replies_.size(), open_count == 1 ? 1 : 0);
  }
}

TEST_F(RouteRepairTest, ForwardsToAnOverdueFlowAndAsksForAnotherCopy) {
  PlaintextBuffer buffer;
  ByteWriter frame(buffer);
  const Bytes payload(1);
  write_frame(frame, FragmentFrame{.message_id = {.number = 1}, .count = 1, .content = payload});
  for (const std::size_t report_count : {0, 1}) {
    advance_time(20s);
    replies_.clear();
    send_from_gateway(RelayedFrame{.endpoint = endpoint_, .frame = frame.get_written()});
    EXPECT_EQ(replies_.size(), 1);
    EXPECT_EQ(std::ranges::count(reports_, true, &PresenceReport::is_present), report_count);
  }
}

TEST_F(RouteRepairTest, DrainSendsFewNotices) {
  add_flows(1000);
  worker_->start_drain(now_);
  EXPECT_NEAR(count_notices(2s), 100, 10);
  EXPECT_TRUE(replies_.at(0).get_frame<UnavailableFrame>());
  EXPECT_TRUE(replies_[0].get_frame<RoutePlanFrame>());
}

}  // namespace
}  // namespace sigedge::proxy
