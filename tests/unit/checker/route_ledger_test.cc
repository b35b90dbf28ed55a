#include "checker/checks/route_ledger.h"

#include <gmock/gmock.h>

#include <set>

#include "checker/checks/message_ledger.h"
#include "checker/report/report.h"
#include "unit/checker/test_faults.h"

namespace sigedge::checker {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

constexpr const char* kLateSecondRoute = "P2: a phone got no second route in time";
constexpr const char* kLateThirdRoute = "P2: a phone got no third route in time";

// Phone 0 has the routes 0, 1 and 2, and phone 1 has 0, 4 and 5. Both send a keepalive on each of
// their routes every 10 s, which gets no reply.
class RouteLedgerTest : public testing::Test {
 protected:
  explicit RouteLedgerTest(int route_count = 3) : topology(make_topology(route_count)) {
    start_flow(0, {{0, 1, 2}, 3}, route_count);
    start_flow(1, {{0, 4, 5}, 3}, route_count);
  }

  void start_flow(std::uint32_t phone_index, const ListedProxies& proxies, int open_count) {
    ledger.record_flow(phone_index, now, proxies, /*nat_timeout=*/40s);
    contacted_proxies[phone_index].clear();
    for (const std::uint16_t index : proxies.get_indexes().first(open_count))
      open_route(phone_index, index);
  }

  void open_route(std::uint32_t phone_index, std::uint16_t proxy_index) {
    contacted_proxies[phone_index].insert(proxy_index);
    ledger.record_uplink(phone_index, now, proxy_index, socket_index);
    ledger.record_downlink(phone_index, now,
                           {proxy_index, socket_index, epoch_hash, /*is_validated=*/true});
  }

  void advance_to(RunTime time) {
    while (now < time) {
      now = std::min<RunTime>(time, (now / 1s + 1) * 1s);
      ledger.advance_time(now);
      if (now % 10s != 0s) continue;
      for (const std::uint32_t phone_index : {0, 1}) {
        for (const std::uint16_t proxy_index : contacted_proxies[phone_index])
          ledger.record_uplink(phone_index, now, proxy_index, socket_index);
      }
    }
  }

  void add_fault(const Fault& fault) {
    faults.push_back(fault);
    ledger.set_timeline(std::make_shared<FaultTimeline>(topology, faults));
    ledger.advance_time(now);
  }

  void fail_proxies(std::initializer_list<std::size_t> indexes, Interval interval,
                    FaultKind kind = FaultKind::kCrash) {
    advance_to(interval.start);
    for (const std::size_t index : indexes) {
      ledger.set_failure_event(index, event_count);
      add_fault(make_fault(Role::kProxy, index, interval, kind));
    }
    ++event_count;
  }

  std::optional<Exemption> find_exemption(RunTime time, std::uint32_t phone_index = 0) {
    return ledger.find_exemption(phone_index, Direction::kDownlink, time);
  }

  std::vector<std::string> finish_run(RunTime time) {
    advance_to(time);
    ledger.finish_run(time);
    return describe_violations(record);
  }

  static auto name_only_phone(const char* rule, int phone_index) {
    return ElementsAre(testing::AllOf(StartsWith(fmt::format("{}: phone {} ", rule, phone_index)),
                                      testing::Not(testing::EndsWith("more)"))));
  }

  Topology topology;
  std::vector<Fault> faults;
  std::size_t event_count = 0;
  RunRecord record{300s};
  RouteLedger ledger{2, topology, record};
  std::array<std::set<std::uint16_t>, 2> contacted_proxies;
  RunTime now{};
  std::uint8_t socket_index = 0;
  std::uint32_t epoch_hash = 1;
};

TEST_F(RouteLedgerTest, UnansweredKeepalivesKeepRoutesWorking) {
  EXPECT_THAT(finish_run(300s), IsEmpty());
  EXPECT_EQ(record.final_routes.get_complete_percent(), 100);
  EXPECT_EQ(ledger.get_once_complete_count(), 2);
}

TEST_F(RouteLedgerTest, RouteEndsWithCloseChallengeOrSilence) {
  ledger.record_close(0, 0s, 2);
  ledger.record_downlink(0, 0s, {.proxy_index = 1, .epoch_hash = 1, .is_challenge = true});
  EXPECT_EQ(ledger.count_routes(0, 0s), 1);
  contacted_proxies[1].erase(5);
  advance_to(40s);
  EXPECT_EQ(ledger.count_routes(1, 40s), 3);
  EXPECT_EQ(ledger.count_routes(1, 40001ms), 2);
}

TEST_F(RouteLedgerTest, TwoFailuresExemptNoMessageOfPhoneWithThreeRoutes) {
  fail_proxies({0, 1}, {10s});
  advance_to(30s);
  EXPECT_FALSE(find_exemption(11s));
  EXPECT_TRUE(ledger.has_kept_route(0, now));
}

TEST_F(RouteLedgerTest, OneFailurePerZoneExemptsOnlyPhoneWithAllThreeRoutes) {
  fail_proxies({0, 1, 2}, {10s});
  MessageLedger messages(2, record, ledger);
  for (const std::uint32_t phone_index : {0, 1}) {
    for (const Direction direction : kDirections)
      messages.record_send({11s, 25ms, phone_index, 500, direction});
  }
  messages.retire_messages(kNever, ledger.get_timeline());
  EXPECT_EQ(record.violations["P2: a message was not delivered within 12 s"].count, 2);
  EXPECT_THAT(describe_exemptions(record),
              ElementsAre("exempt from P2: 2 messages of 1 phones from 11.0 to 11.0 s, "
                          "because every proxy in the phone's route list had failed"));
  EXPECT_FALSE(ledger.has_kept_route(0, now));
}

TEST_F(RouteLedgerTest, LossOfBothRoutesBeforeThirdIsDueExemptsDownlinkUntilNextRoute) {
  start_flow(0, {{0, 1, 2}, 3}, /*open_count=*/2);
  fail_proxies({0, 1}, {10s});
  EXPECT_FALSE(find_exemption(4s));
  EXPECT_EQ(find_exemption(45s), Exemption::kNoOpenRoute);
  EXPECT_FALSE(find_exemption(46s));
  EXPECT_FALSE(ledger.find_exemption(0, Direction::kUplink, 15s));
  advance_to(20s);
  open_route(0, 2);
  EXPECT_FALSE(find_exemption(21s));
}

TEST_F(RouteLedgerTest, PhoneWhoseThirdRouteIsOverdueIsNotExempt) {
  start_flow(0, {{0, 1, 2}, 3}, /*open_count=*/2);
  fail_proxies({0, 1}, {151s});
  EXPECT_FALSE(find_exemption(152s));
  EXPECT_THAT(finish_run(160s), name_only_phone(kLateThirdRoute, 0));
}

TEST_F(RouteLedgerTest, SecondRouteIsDueAfterOneIntervalAndFiveSeconds) {
  fail_proxies({0, 1, 4}, {10s});
  advance_to(45s);
  open_route(0, 3);
  advance_to(45001ms);
  open_route(1, 3);
  EXPECT_THAT(finish_run(50s), name_only_phone(kLateSecondRoute, 1));
  EXPECT_EQ(record.takeover_by_event.at(0).repair_times.maximum, 35001ms);
}

TEST_F(RouteLedgerTest, ThirdRouteIsDueAfterFiveIntervalsAndNeedsItsOwnZone) {
  fail_proxies({0}, {10s});
  open_route(1, 7);
  advance_to(160s);
  open_route(0, 3);
  EXPECT_THAT(finish_run(161s), name_only_phone(kLateThirdRoute, 1));
  EXPECT_EQ(record.takeover_by_event.at(0).third_route_times.maximum, 150s);
}

TEST_F(RouteLedgerTest, LostZonePostponesThirdRouteAndIsReportedAsCause) {
  fail_proxies({0, 3, 6}, {10s, 100s});
  advance_to(250s);
  epoch_hash = 2;
  open_route(0, 0);
  EXPECT_THAT(finish_run(251s), name_only_phone(kLateThirdRoute, 1));
  const auto count_phones = [](const RouteCensus& census, MissingRouteCause cause) {
    return census.phones_by_cause[static_cast<std::size_t>(cause)];
  };
  EXPECT_EQ(record.bins[5].routes.get_complete_percent(), 100);
  EXPECT_EQ(count_phones(record.bins[50].routes, MissingRouteCause::kTooFewZones), 2);
  EXPECT_EQ(count_phones(record.final_routes, MissingRouteCause::kProxyFailure), 1);
  EXPECT_EQ(record.final_routes.get_complete_percent(), 50);
}

TEST_F(RouteLedgerTest, DatagramLossAddsOnlyItsRetransmissionTimeoutToRepair) {
  ledger.record_control_loss(1, now);
  fail_proxies({0, 1, 4}, {10s});
  for (const std::uint32_t index : {0, 0, 1, 1}) ledger.record_control_loss(index, now);
  advance_to(48s);
  open_route(0, 3);
  EXPECT_THAT(finish_run(48001ms), name_only_phone(kLateSecondRoute, 1));
  EXPECT_EQ(record.takeover_by_event.at(0).unrepaired_count, 1);
}

TEST_F(RouteLedgerTest, RebindingEndsRoutesAndPostponesRepairUntilPhoneSends) {
  advance_to(1s);
  socket_index = 1;
  for (const std::uint32_t phone_index : {0, 1}) ledger.record_rebinding(phone_index, now, 17);
  advance_to(45s);
  EXPECT_EQ(ledger.count_routes(0, now), 0);
  open_route(0, 0);
  open_route(0, 1);
  EXPECT_THAT(finish_run(45001ms), name_only_phone(kLateSecondRoute, 1));
}

TEST_F(RouteLedgerTest, LinkOutageAddsTwiceItsLengthToRepair) {
  fail_proxies({0, 1, 4}, {10s});
  for (const std::uint32_t phone_index : {0, 1}) ledger.record_link_outage(phone_index, {11s, 13s});
  advance_to(49s);
  open_route(0, 3);
  EXPECT_THAT(finish_run(49001ms), name_only_phone(kLateSecondRoute, 1));
}

TEST_F(RouteLedgerTest, OverloadPostponesRepairUntilItsLatestLateDelivery) {
  fail_proxies({0, 1, 4}, {10s});
  add_fault({{Role::kProxy, 3}, FaultKind::kOverload, {10s, 20s}, /*lost_peers=*/0});
  ledger.record_late_delivery(0, 23s);
  ledger.record_late_delivery(0, 36s);  // Too late to be due to the overload.
  advance_to(58s);
  open_route(0, 3);
  EXPECT_THAT(finish_run(58001ms), name_only_phone(kLateSecondRoute, 1));
}

TEST_F(RouteLedgerTest, OverloadDoesNotExcuseThirdRoutesAheadOfSecond) {
  fail_proxies({0, 1}, {10s});
  add_fault({{Role::kProxy, 3}, FaultKind::kOverload, {10s, 90s}, /*lost_peers=*/0});
  contacted_proxies[0].insert(3);
  for (const RunTime time : {25s, 35s, 45s}) {
    advance_to(time);
    ledger.record_close(1, now, 3);
    open_route(1, 3);
  }
  EXPECT_THAT(finish_run(50s),
              name_only_phone("P2: a proxy admitted third routes ahead of a phone's second", 0));
}

TEST_F(RouteLedgerTest, RestartEndsExemptionUnlessAddressHintsAreLost) {
  start_flow(0, {{0, 1, 2}, 3}, /*open_count=*/2);
  fail_proxies({0}, {10s});
  fail_proxies({1}, {11s, 13s});
  EXPECT_EQ(find_exemption(12s), Exemption::kNoOpenRoute);
  EXPECT_FALSE(find_exemption(14s));
  add_fault(make_fault(Role::kProxy, 1, {12s, 13s}, FaultKind::kDiskLoss));
  EXPECT_EQ(find_exemption(14s), Exemption::kNoOpenRoute);
}

TEST_F(RouteLedgerTest, RouteWorksWhenPauseEndsButOnlyUnderNewEpochAfterRestart) {
  fail_proxies({1}, {10s, 12s});
  fail_proxies({4}, {10s, 12s}, FaultKind::kPause);
  EXPECT_EQ(ledger.count_routes(1, now), 2);
  open_route(0, 1);  // A reply that was in flight at the crash.
  advance_to(12s);
  EXPECT_EQ(ledger.count_routes(0, now), 2);
  EXPECT_EQ(ledger.count_routes(1, now), 3);
  epoch_hash = 2;
  open_route(0, 1);
  EXPECT_EQ(ledger.count_routes(0, now), 3);
}

TEST_F(RouteLedgerTest, DrainNeedsRepairButExemptsNothing) {
  fail_proxies({0, 1, 2}, {10s}, FaultKind::kAbsence);
  EXPECT_FALSE(find_exemption(11s));
  EXPECT_THAT(finish_run(46s), name_only_phone(kLateSecondRoute, 0));
}

TEST_F(RouteLedgerTest, StoreOutageDoesNotExemptPhoneWithAnotherRoute) {
  for (const std::size_t index : {0, 1, 2}) add_fault(make_fault(Role::kStore, index, {10s, 40s}));
  fail_proxies({0}, {30s});
  EXPECT_FALSE(find_exemption(31s));
}

class ColdRouteLedgerTest : public RouteLedgerTest {
 protected:
  ColdRouteLedgerTest() : RouteLedgerTest(/*route_count=*/1) {}
};

TEST_F(ColdRouteLedgerTest, StoreOutageExemptsUplinkFromFailureUntilItsEnd) {
  for (const std::size_t index : {0, 1, 2}) add_fault(make_fault(Role::kStore, index, {10s, 40s}));
  fail_proxies({0}, {30s});
  EXPECT_FALSE(ledger.find_exemption(0, Direction::kUplink, 15s));
  EXPECT_EQ(ledger.find_exemption(0, Direction::kUplink, 31s), Exemption::kNoRecord);
  EXPECT_FALSE(ledger.find_exemption(0, Direction::kUplink, 41s));
}

}  // namespace
}  // namespace sigedge::checker
