#include "checker/route_ledger.h"

#include <gmock/gmock.h>

#include "checker/message_ledger.h"
#include "checker/report.h"
#include "unit/checker/test_faults.h"

namespace sigedge::checker {
namespace {

// Phone 0 has the routes 0, 1 and 2, and phone 1 has 0, 4 and 5.
class RouteLedgerTest : public testing::Test {
 protected:
  explicit RouteLedgerTest(bool has_standby = true) : topology(make_topology(has_standby)) {
    set_routes(0, 0s, {0, 1, 2}, topology.get_open_route_count());
    set_routes(1, 0s, {0, 4, 5}, topology.get_open_route_count());
  }

  void set_routes(std::uint32_t phone_index, RunTime now, std::initializer_list<int> proxy_indexes,
                  std::size_t answering_count = 2, std::uint8_t timeout_count = 0) {
    PhoneRoutes routes;
    for (const int index : proxy_indexes)
      routes.add_route(index, routes.count < answering_count, timeout_count);
    ledger.record_routes(phone_index, now, routes);
  }

  void add_fault(const Fault& fault) {
    faults.push_back(fault);
    ledger.set_timeline(std::make_shared<FaultTimeline>(topology, faults));
  }

  void fail_proxy(std::size_t proxy_index, Interval interval, FaultKind kind = FaultKind::kCrash) {
    ledger.record_proxy_failure(faults.size(), interval.start, proxy_index);
    add_fault(make_fault(Role::kProxy, proxy_index, interval, kind));
  }

  std::optional<Exemption> find_exemption(RunTime time, std::uint32_t phone_index = 0) {
    return ledger.find_exemption(phone_index, Direction::kDownlink, time);
  }

  Topology topology;
  std::vector<Fault> faults;
  RunRecord record{300s};
  RouteLedger ledger{2, topology, record};
};

TEST_F(RouteLedgerTest, OneFailurePerZoneExemptsOnlyPhoneWithAllThreeRoutes) {
  for (const std::size_t index : {0, 1, 2}) fail_proxy(index, {10s});
  MessageLedger messages(2, record, ledger);
  for (const std::uint32_t phone_index : {0, 1}) {
    for (const Direction direction : kDirections)
      messages.record_send({11s, 25ms, phone_index, 500, direction});
  }
  messages.retire_messages(kNever, ledger.get_timeline());
  EXPECT_EQ(record.violations["P2: a message was not delivered within 12 s"].count, 2);
  EXPECT_THAT(describe_exemptions(record),
              testing::ElementsAre("exempt from P2: 2 messages of 1 phones from 11.0 to 11.0 s, "
                                   "because every proxy in the phone's route list had failed"));
}

TEST_F(RouteLedgerTest, SecondFailureDuringRepairExemptsDownlinkUntilNextKeepalive) {
  fail_proxy(0, {10s});
  fail_proxy(1, {14s});
  EXPECT_FALSE(find_exemption(8s));
  EXPECT_EQ(find_exemption(49s), Exemption::kNoOpenRoute);
  EXPECT_FALSE(find_exemption(50s));
  EXPECT_FALSE(find_exemption(15s, 1));
  EXPECT_FALSE(ledger.find_exemption(0, Direction::kUplink, 15s));
}

TEST_F(RouteLedgerTest, SecondFailureAfterRepairExemptsNothing) {
  fail_proxy(0, {10s});
  set_routes(0, 11s, {1, 2, 3});
  fail_proxy(1, {12s});
  EXPECT_FALSE(find_exemption(13s));
  EXPECT_EQ(record.takeover_by_event.at(0).repair_times.maximum, 1s);
}

TEST_F(RouteLedgerTest, OverdueRepairIsViolationAndExemptsNothing) {
  fail_proxy(0, {10s});
  set_routes(1, 15s, {4, 5, 3});
  fail_proxy(1, {16s});
  EXPECT_FALSE(find_exemption(17s));
  ledger.finish_run(17s);
  EXPECT_EQ(record.violations["P2: a phone's routes were not repaired in time"].count, 1);
  EXPECT_EQ(record.takeover_by_event.at(0).unrepaired_count, 1);
}

TEST_F(RouteLedgerTest, DatagramLossAddsOnlyItsRetransmissionTimeoutToRepair) {
  ledger.record_datagram_loss(1, /*delays_repair=*/true);
  fail_proxy(0, {10s});
  for (const std::uint32_t index : {0, 0, 1, 1})
    ledger.record_datagram_loss(index, /*delays_repair=*/true);
  set_routes(0, 18s, {1, 2, 3});
  EXPECT_TRUE(record.violations.empty());
  set_routes(1, 18001ms, {4, 5, 3});
  EXPECT_EQ(record.violations.size(), 1);
}

TEST_F(RouteLedgerTest, LostMappingPostponesRepairUntilPhoneSends) {
  fail_proxy(0, {10s});
  for (const std::uint32_t phone_index : {0, 1}) {
    ledger.record_lost_mapping(phone_index);
    ledger.record_uplink(phone_index, 20s);
  }
  set_routes(0, 25s, {1, 2, 3});
  EXPECT_TRUE(record.violations.empty());
  set_routes(1, 25001ms, {4, 5, 3});
  EXPECT_EQ(record.violations.size(), 1);
}

TEST_F(RouteLedgerTest, LinkOutageAddsTwiceItsLengthToRepair) {
  fail_proxy(0, {10s});
  for (const std::uint32_t phone_index : {0, 1}) ledger.record_link_outage(phone_index, {11s, 13s});
  set_routes(1, 19s, {4, 5, 3});
  EXPECT_TRUE(record.violations.empty());
  fail_proxy(1, {22s});
  EXPECT_FALSE(find_exemption(23s));
  ledger.finish_run(23s);
  EXPECT_EQ(record.violations.size(), 1);
}

class OverloadRecoveryTest : public RouteLedgerTest {
 protected:
  // The cause ends at 5 s. Phone 0 never recovers, and phone 1 has a timeout every second until
  // `last_timeout_at`.
  RunTime find_violation_time(RunTime last_timeout_at, bool has_access_loss = false) {
    add_fault({{Role::kProxy, 0}, FaultKind::kOverload, {1s, 5s}, /*lost_peers=*/0});
    set_routes(0, 2s, {0, 1, 2}, /*answering_count=*/1);
    RunTime time = 2s;
    while (record.violations.empty() && time < 100s) {
      time += 1s;
      if (has_access_loss) ledger.record_datagram_loss(1);
      set_routes(1, time, {0, 4, 5}, time <= last_timeout_at ? 0 : 2,
                 std::min(time, last_timeout_at) / 1s);
      ledger.record_recoveries(time);
    }
    EXPECT_THAT(describe_violations(record),
                testing::ElementsAre(testing::ContainsRegex("phone 0 at [0-9.]+ s$")));
    return time;
  }
};

TEST_F(OverloadRecoveryTest, DeadlineStartsAtLatestTimeout) {
  EXPECT_EQ(find_violation_time(8s), 44s);
}

TEST_F(OverloadRecoveryTest, DeadlineStartsAtMostFifteenSecondsAfterCause) {
  EXPECT_EQ(find_violation_time(30s), 56s);
}

TEST_F(OverloadRecoveryTest, AccessLossDoesNotProlongOverload) {
  EXPECT_EQ(find_violation_time(8s, /*has_access_loss=*/true), 41s);
}

TEST_F(RouteLedgerTest, RepairThatOverloadInterruptsIsDueAfterItsMeasuredEnd) {
  fail_proxy(0, {1s});
  add_fault({{Role::kProxy, 1}, FaultKind::kOverload, {1s, 5s}, /*lost_peers=*/0});
  set_routes(0, 6s, {0, 1, 2}, /*answering_count=*/2, /*timeout_count=*/1);
  ledger.record_recoveries(8s);
  set_routes(0, 41s, {1, 2, 3});
  EXPECT_TRUE(record.violations.empty());
  set_routes(1, 41001ms, {4, 5, 3});
  EXPECT_EQ(record.violations.size(), 1);
}

TEST_F(RouteLedgerTest, PhoneThatKeptNoStandbyIsNotExempt) {
  set_routes(0, 1s, {0, 1, 2}, /*answering_count=*/1);
  fail_proxy(0, {10s});
  EXPECT_FALSE(find_exemption(11s));
}

TEST_F(RouteLedgerTest, RestartEndsExemptionUnlessAddressHintsAreLost) {
  fail_proxy(0, {10s});
  fail_proxy(1, {11s, 13s});
  EXPECT_EQ(find_exemption(12s), Exemption::kNoOpenRoute);
  EXPECT_FALSE(find_exemption(14s));
  add_fault(make_fault(Role::kProxy, 1, {12s, 13s}, FaultKind::kDiskLoss));
  EXPECT_EQ(find_exemption(14s), Exemption::kNoOpenRoute);
}

TEST_F(RouteLedgerTest, RouteReopensWhenPauseEndsButOnlyByAnswerAfterRestart) {
  fail_proxy(1, {10s, 12s});
  fail_proxy(4, {10s, 12s}, FaultKind::kPause);
  ledger.record_answer(0, 10010ms, 1, /*sent_at=*/9990ms);
  ledger.record_recoveries(12s);
  ledger.record_answer(0, 14s, 1, /*sent_at=*/13990ms);
  ledger.finish_run(100s);
  EXPECT_EQ(record.takeover_by_event.at(0).repair_times.maximum, 4s);
  EXPECT_EQ(record.takeover_by_event.at(1).repair_times.maximum, 2s);
  EXPECT_TRUE(record.violations.empty());
}

TEST_F(RouteLedgerTest, RepairDeadlineDependsOnKindAndSizeOfFailure) {
  fail_proxy(0, {10s, 11s});
  fail_proxy(1, {50s, 51s}, FaultKind::kPause);
  add_fault({{Role::kProxy, 2}, FaultKind::kIsolation, {100s, 101s}, kPhonePeers});
  for (const std::size_t index : {3, 4, 5}) fail_proxy(index, {200s});
  const auto get_deadline = [&](std::size_t index) {
    return ledger.get_timeline().find_proxy_failure(index, 0s)->repair_deadline;
  };
  EXPECT_EQ(get_deadline(0), 15s);
  EXPECT_EQ(get_deadline(1), 60s);
  EXPECT_EQ(get_deadline(2), 165s);
  EXPECT_EQ(get_deadline(3), 235s);
}

TEST_F(RouteLedgerTest, StoreOutageDoesNotExemptPhoneWithStandby) {
  for (const std::size_t index : {0, 1, 2}) add_fault(make_fault(Role::kStore, index, {10s, 40s}));
  fail_proxy(0, {30s});
  EXPECT_FALSE(find_exemption(31s));
}

class ColdRouteLedgerTest : public RouteLedgerTest {
 protected:
  ColdRouteLedgerTest() : RouteLedgerTest(/*has_standby=*/false) {}
};

TEST_F(ColdRouteLedgerTest, StoreOutageExemptsUplinkFromFailureUntilItsEnd) {
  for (const std::size_t index : {0, 1, 2}) add_fault(make_fault(Role::kStore, index, {10s, 40s}));
  fail_proxy(0, {30s});
  EXPECT_FALSE(ledger.find_exemption(0, Direction::kUplink, 15s));
  EXPECT_EQ(ledger.find_exemption(0, Direction::kUplink, 31s), Exemption::kNoRecord);
  EXPECT_FALSE(ledger.find_exemption(0, Direction::kUplink, 41s));
}

}  // namespace
}  // namespace sigedge::checker
