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

// Returns how long proxy 0 needs to accept the loss of proxy 1 after late heartbeats.
Duration measure_loss_delay(int late_heartbeat_count) {
  PeerMonitor monitor(get_proxy_id(0), 60s);
  monitor.set_membership(make_membership(3));
  MonotonicTime now(1h);
  const auto run_heartbeat = [&](Duration gap) {
    now += gap;
    monitor.update_peers(now, /*has_flows=*/true);
    monitor.handle_heartbeat(now, kTestTrunkId, GatewayId{1});
  };
  monitor.handle_report(now, kTestTrunkId, true, std::array{get_proxy_id(1), get_proxy_id(2)});
  run_heartbeat(5s);
  for (int count = 0; count < late_heartbeat_count; ++count) run_heartbeat(1s);

  const MonotonicTime start = now;
  monitor.handle_report(now, kTestTrunkId, false, std::array{get_proxy_id(1)});
  while (!monitor.is_lost(get_proxy_id(1)) && now < start + 1min) run_heartbeat(500ms);
  return now - start;
}

TEST(PeerMonitorTest, DefersALossOnlyWhileItsOwnTrunkIsRepeatedlyLate) {
  EXPECT_EQ(measure_loss_delay(0), 500ms);
  EXPECT_EQ(measure_loss_delay(1), 500ms);
  EXPECT_EQ(measure_loss_delay(2), 8s);
}

// Returns how long proxy 0 needs to accept the loss of proxy 1 directly after its own isolation.
Duration measure_loss_delay_after_isolation(Duration first_heartbeat_gap) {
  const std::array peer_ids{get_proxy_id(1)};
  PeerMonitor monitor(get_proxy_id(0), 60s);
  monitor.set_membership(make_membership(2));
  MonotonicTime now(1h);
  monitor.handle_report(now, kTestTrunkId, /*is_live=*/true, peer_ids);
  monitor.update_peers(now += 1min, /*has_flows=*/true);
  monitor.handle_heartbeat(now, kTestTrunkId, GatewayId{1});
  monitor.update_peers(now += 2s, /*has_flows=*/true);
  monitor.remove_trunks_if([](TrunkId) { return true; });

  monitor.handle_report(now += 20s, kTestTrunkId + 1, /*is_live=*/true, peer_ids);
  monitor.handle_report(now, kTestTrunkId + 1, /*is_live=*/false, peer_ids);
  monitor.handle_heartbeat(now, kTestTrunkId + 1, GatewayId{1});
  Duration delay = first_heartbeat_gap;
  for (; !monitor.is_lost(peer_ids[0]) && delay < 1min; delay += 250ms) {
    monitor.handle_heartbeat(now + delay, kTestTrunkId + 1, GatewayId{1});
    monitor.update_peers(now + delay, /*has_flows=*/true);
  }
  return delay;
}

TEST(PeerMonitorTest, AcceptsALossWithin5SecondsAfterItsOwnIsolationUnlessAHeartbeatIsLate) {
  EXPECT_LT(measure_loss_delay_after_isolation(250ms), 5s);
  EXPECT_GT(measure_loss_delay_after_isolation(1s), 8s);
}

TEST(PeerMonitorTest, OnePunctualTrunkDoesNotHideThatTheOthersAreLateInTurn) {
  PeerMonitor monitor(get_proxy_id(0), 60s);
  monitor.set_membership(make_membership(3));
  MonotonicTime now(1h);
  for (const TrunkId trunk_id : {1, 2, 3}) monitor.handle_report(now, trunk_id, true, {});
  for (const TrunkId late_trunk_id : {0, 1, 0, 2, 0}) {
    EXPECT_FALSE(monitor.is_link_unreliable());
    now += 500ms;
    for (const TrunkId trunk_id : {1, 2, 3}) {
      if (trunk_id != late_trunk_id) monitor.handle_heartbeat(now, trunk_id, GatewayId{1});
    }
    monitor.update_peers(now, /*has_flows=*/true);
  }
  EXPECT_TRUE(monitor.is_link_unreliable());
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

  void report_other_proxy(ProxyId proxy_id) {
    send_from_phone(seal_frames(
        {KeepaliveFrame{}, PhoneStatusFrame{to_proxy_tag(proxy_id), /*is_quiet=*/true}}));
  }

  void confirm_notice() {
    const std::uint64_t token = replies_.back().get_frame<PathChallengeFrame>().value().token;
    send_from_phone(seal_frames({PathResponseFrame{token}, KeepaliveFrame{}}));
    replies_.pop_back();
  }

  void confirm_all_notices() {
    for (const Reply& notice : std::exchange(replies_, {})) {
      record_.flow_id = notice.header.flow_id;
      replies_ = {notice};
      confirm_notice();
    }
  }

  void lose_proxies(std::vector<ProxyId> proxy_ids) {
    report_proxies(true, all_proxies_);
    report_proxies(false, std::move(proxy_ids));
    advance_time(250ms);
  }

  void add_flows(int flow_count) {
    for (int count = 0; count < flow_count; ++count) {
      record_.created_at += 200us;  // A flow that is not the newest would cause challenges.
      record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, kWorkerStartTime, random_);
      validate_first_path();
      if (count % 200 == 0) advance_time(50ms);  // Stays within the identity's rate limit.
    }
  }

  // Calls the worker as its runtime does. In each tick, keepalives wait for `queue_delay`.
  std::size_t count_notices(Duration duration, Duration queue_delay = {}) {
    replies_.clear();
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      worker_->set_backlog(now_ - queue_delay, InputQueue::kKeepalives, true);
      worker_->set_backlog(now_, InputQueue::kKeepalives, false);
      for (int step = 0; step < 50; ++step) worker_->send_notices(now_ += 1ms);
      worker_->handle_tick(now_);
      send_from_gateway(GatewayStatus{});
    }
    return replies_.size();
  }

  std::vector<ProxyId> all_proxies_;
  std::vector<ProxyId> routes_;
};

TEST_F(RouteRepairTest, AlertsAboutTheRouteOfTheNewestStatusWhateverTheOrderOfArrival) {
  const auto seal_status = [&](ProxyId proxy_id) {
    return seal_frames({KeepaliveFrame{}, PhoneStatusFrame{to_proxy_tag(proxy_id)}});
  };
  const Bytes older_status = seal_status(routes_[2]);
  const Bytes newer_status = seal_status(routes_[1]);
  send_from_phone(seal_frame());
  send_from_phone(newer_status);
  send_from_phone(older_status);
  replies_.clear();
  lose_proxies({routes_[1]});
  advance_time(200ms);
  ASSERT_EQ(replies_.size(), 1);
  EXPECT_EQ(replies_[0].get_frame<RouteAlertFrame>().value().proxy_id, routes_[1]);
}

TEST_F(RouteRepairTest, AlertsWithListThatOmitsLostStandbyUntilItReturns) {
  report_proxies(true, all_proxies_);
  report_proxies(false, {routes_[1]});
  advance_time(400ms);
  ASSERT_EQ(replies_.size(), 1);
  EXPECT_EQ(replies_[0].get_frame<RouteAlertFrame>().value().proxy_id, routes_[1]);
  const RouteList routes = replies_[0].get_frame<RoutesFrame>().value().routes;
  EXPECT_THAT(list_proxy_ids(routes), AllOf(testing::SizeIs(3), Not(Contains(routes_[1]))));
  confirm_notice();
  advance_time(1min);
  EXPECT_EQ(replies_.size(), 1);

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
    if (!replies_.empty()) confirm_notice();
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
    confirm_notice();
    report_proxies(true, {routes_[1]});
    advance_time(1s);
  }
  EXPECT_EQ(replies_.size(), 3);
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
    if (!replies_.empty()) confirm_notice();
  }
  EXPECT_TRUE(replies_.empty());
  advance_time(2s);
  EXPECT_EQ(replies_.at(0).get_frame<RouteAlertFrame>().value().proxy_id, routes_[1]);
}

TEST_F(RouteRepairTest, AlertsAboutReturnIfPhoneHasNoStandby) {
  report_proxies(true, {routes_[0]});
  advance_time(20s);
  confirm_notice();
  replies_.clear();
  report_proxies(true, {routes_[2]});
  advance_time(100ms);
  EXPECT_EQ(list_proxy_ids(replies_.at(0).get_frame<RoutesFrame>().value().routes).at(1),
            routes_[2]);
}

TEST_F(RouteRepairTest, RepeatsUnconfirmedAlertWithBackoff) {
  lose_proxies({routes_[1]});
  for (const Duration backoff : {1s, 2s, 4s, 8s}) {
    EXPECT_EQ(count_notices(backoff - 50ms), 0);
    EXPECT_EQ(count_notices(50ms), 1);
  }
  EXPECT_EQ(count_notices(20s), 0);
  worker_->start_drain(now_);
  EXPECT_EQ(count_notices(50ms), 1);
}

TEST_F(RouteRepairTest, SkipsPhoneThatHasCheckedItsRoutesItself) {
  worker_->set_backlog(now_, InputQueue::kKeepalives, true);
  lose_proxies({routes_[1]});
  advance_time(10s);
  send_from_phone(seal_frame(KeepaliveFrame{}));
  EXPECT_EQ(count_notices(1min), 0);
}

TEST_F(RouteRepairTest, BusyWorkerDoesNotSendPhoneToLostProxy) {
  worker_->set_backlog(now_, InputQueue::kMessages, true);
  lose_proxies({routes_[1]});
  ASSERT_EQ(worker_->get_statistics().shed_level, ShedLevel::kSecondCopies);
  for (int count = 0; count < 34; ++count) send_from_phone(seal_frame());
  EXPECT_TRUE(replies_.empty());
}

TEST_F(RouteRepairTest, AlertsOnlyAboutReportedRouteUntilPhoneReportsAnother) {
  report_other_proxy(routes_[2]);
  lose_proxies({routes_[1]});
  EXPECT_TRUE(replies_.empty());
  lose_proxies({routes_[2]});
  EXPECT_EQ(count_notices(1s), 1);
  EXPECT_EQ(replies_.at(0).get_frame<RouteAlertFrame>().value().proxy_id, routes_[2]);
  EXPECT_TRUE(replies_[0].get_frame<GatewayOfferFrame>());
  EXPECT_FALSE(replies_[0].get_frame<PathChallengeFrame>());
  report_other_proxy(routes_[1]);
  EXPECT_EQ(count_notices(1min), 0);
}

TEST_F(RouteRepairTest, OverloadedWorkerAlertsInRepliesEvenToQuietKeepalives) {
  report_other_proxy(routes_[1]);
  worker_->set_backlog(now_, InputQueue::kKeepalives, true);
  lose_proxies({routes_[1]});
  advance_time(20s);
  EXPECT_TRUE(replies_.empty());
  report_other_proxy(routes_[1]);
  EXPECT_EQ(replies_.at(0).get_frame<RouteAlertFrame>().value().proxy_id, routes_[1]);
  EXPECT_THAT(list_proxy_ids(replies_[0].get_frame<RoutesFrame>().value().routes),
              Not(Contains(routes_[1])));
}

TEST_F(RouteRepairTest, AlertsPhoneThatArrivesAfterLoss) {
  lose_proxies({routes_[1]});
  record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, kWorkerStartTime, random_);
  send_from_phone(seal_frame(KeepaliveFrame{}));
  const std::uint64_t token = replies_.back().get_frame<PathChallengeFrame>().value().token;
  send_from_phone(seal_frames({PathResponseFrame{token}, KeepaliveFrame{}}));
  EXPECT_EQ(replies_.back().get_frame<RouteAlertFrame>().value().proxy_id, routes_[1]);
}

TEST_F(RouteRepairTest, RateOfAlertsFollowsConfirmations) {
  add_flows(16'000);
  lose_proxies({routes_[1]});
  const std::size_t base_count = count_notices(50ms);
  count_notices(500ms);
  EXPECT_NEAR(count_notices(50ms), base_count, 32);
  confirm_all_notices();
  EXPECT_NEAR(count_notices(50ms), 3 * base_count, 96);

  const std::vector<Reply> notices = replies_;
  count_notices(50ms, /*queue_delay=*/30ms);
  EXPECT_EQ(count_notices(1s, /*queue_delay=*/30ms), 0);
  replies_ = notices;
  confirm_all_notices();
  count_notices(50ms);
  EXPECT_NEAR(count_notices(50ms), base_count, 32);
}

TEST_F(RouteRepairTest, InvitesPhoneToReturnedProxyUntilItReportsIt) {
  lose_proxies({routes_[1]});
  report_other_proxy(routes_[2]);
  EXPECT_EQ(count_notices(10s), 0);
  report_proxies(true, {routes_[1]});
  EXPECT_EQ(count_notices(8s), 0);  // It has its old epoch.
  ASSERT_EQ(count_notices(1500ms), 2);
  EXPECT_EQ(list_proxy_ids(replies_[0].get_frame<RoutesFrame>().value().routes), routes_);
  EXPECT_FALSE(replies_[0].get_frame<RouteAlertFrame>());
  report_other_proxy(routes_[1]);
  EXPECT_EQ(count_notices(1min), 0);
}

TEST_F(RouteRepairTest, SendsNoInvitationToProxyThatPhoneWouldNotUse) {
  report_other_proxy(routes_[1]);
  lose_proxies({routes_[2]});
  report_proxies(true, {routes_[2]});
  EXPECT_EQ(count_notices(1min), 0);
}

TEST_F(RouteRepairTest, ExpiryOfLeasesDoesNotRaiseRateOfAlerts) {
  add_flows(16'000);
  std::vector<ProxyId> lost_zone;
  std::vector<ProxyMember> survivors;
  const auto members = view_.route_planner->get_members();
  for (const auto& [proxy_id, member] : members) {
    const bool is_lost = member.zone == members.at(routes_[1]).zone;
    is_lost ? lost_zone.push_back(proxy_id) : survivors.push_back(member);
  }
  lose_proxies(lost_zone);
  count_notices(1s, /*queue_delay=*/10ms);
  const std::size_t previous_count = count_notices(100ms, /*queue_delay=*/10ms);
  view_.route_planner = std::make_shared<RoutePlanner>(survivors);
  worker_->set_view(view_);
  EXPECT_THAT(count_notices(100ms, /*queue_delay=*/10ms),
              AllOf(testing::Gt(0), testing::Le(previous_count + 32)));
}

TEST_F(RouteRepairTest, SendsNoLateAlertAboutProxyThatHasReturned) {
  worker_->set_backlog(now_, InputQueue::kKeepalives, true);
  lose_proxies({routes_[1]});
  advance_time(7s);
  report_proxies(true, {routes_[1]});
  advance_time(50ms);
  EXPECT_EQ(count_notices(1min), 0);
}

TEST_F(RouteRepairTest, SendsPhonesSlowlyToProxyThatHasReturned) {
  add_flows(16'000);
  lose_proxies({routes_[1]});
  report_proxies(true, {routes_[1]});
  advance_time(50ms);
  EXPECT_THAT(count_notices(2s), AllOf(testing::Gt(500), testing::Lt(2000)));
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
      ElementsAre(is_lost, Not(is_lost), Not(is_lost), Not(is_lost)));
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
