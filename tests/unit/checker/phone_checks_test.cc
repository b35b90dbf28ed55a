#include <gmock/gmock.h>

#include "checker/checks/connection_ledger.h"
#include "checker/checks/control_rate_checker.h"
#include "unit/checker/test_faults.h"

namespace sigedge::checker {
namespace {

class ConnectionLedgerTest : public testing::Test {
 protected:
  // The phone waits from 10 s.
  bool is_wait_allowed(RunTime end, const std::vector<Fault>& faults = {}) {
    routes.set_timeline(std::make_shared<FaultTimeline>(make_topology(), faults));
    ledger.start_waiting(0, 10s);
    ledger.stop_waiting(0, end);
    return std::exchange(record.violations, {}).empty();
  }

  RunRecord record{300s};
  RouteLedger routes{2, make_topology(), record};
  ConnectionLedger ledger{record, routes};
};

TEST_F(ConnectionLedgerTest, OnlyOutageExtendsDeadlineInProportionToItsLength) {
  EXPECT_TRUE(is_wait_allowed(25s));
  EXPECT_FALSE(is_wait_allowed(26s));
  const Fault dead_store = make_fault(Role::kStore, 0, {5s});
  EXPECT_FALSE(is_wait_allowed(26s, {make_fault(Role::kProxy, 0, {1s}), dead_store}));
  const std::vector quorum_loss = {dead_store, make_fault(Role::kStore, 1, {10s, 12s})};
  EXPECT_TRUE(is_wait_allowed(31s, quorum_loss));
  EXPECT_FALSE(is_wait_allowed(32s, quorum_loss));
}

TEST_F(ConnectionLedgerTest, RetryHintExtendsDeadlineOnlyWhileOthersAreAdmitted) {
  ledger.start_waiting(0, 10s);
  ++record.counters[Counter::kHandshakesEstablished];
  ledger.start_waiting(1, 10s);
  for (const std::uint32_t phone_index : {0, 1}) ledger.record_refusal(phone_index, 30s);
  ledger.finish_run(40s);
  const Violation& violation = record.violations["P6: a phone got no working flow in time"];
  EXPECT_EQ(violation.count, 1);
  EXPECT_THAT(violation.example, testing::StartsWith("phone 1 "));
}

class ControlRateCheckerTest : public testing::Test {
 protected:
  static constexpr MonotonicTime kOrigin{1h};

  int count_allowed_datagrams(RunTime time) {
    int count = -1;
    for (record.violations.clear(); record.violations.empty(); ++count) {
      checker.record_control_packet(0, kOrigin + time, time);
    }
    return count;
  }

  void announce_routes(std::uint16_t second_proxy_index, std::uint32_t first_epoch_hash) {
    checker.record_downlink(
        0, kOrigin,
        {.epoch_hash = first_epoch_hash, .listed_proxies = {{{0, second_proxy_index}, 2}}});
  }

  RunRecord record;
  ControlRateChecker checker{1, 30s, record};
};

TEST_F(ControlRateCheckerTest, AllowsBurstAndRateAndNoMore) {
  EXPECT_EQ(count_allowed_datagrams(0s), 10);
  EXPECT_EQ(count_allowed_datagrams(60s), 7);
  EXPECT_EQ(count_allowed_datagrams(1h), 10);
}

TEST_F(ControlRateCheckerTest, CreditsOnlyRealChangesOfThePhone) {
  announce_routes(1, 0);
  announce_routes(2, 1);
  EXPECT_EQ(count_allowed_datagrams(0s), 10);
  checker.set_node_change_count(1);
  EXPECT_EQ(count_allowed_datagrams(0s), 0);
  announce_routes(3, 1);
  EXPECT_EQ(count_allowed_datagrams(0s), 2);
  announce_routes(3, 2);
  EXPECT_EQ(count_allowed_datagrams(0s), 3);
  for (const int expected_count : {3, 0}) {
    checker.record_downlink(0, kOrigin, {.epoch_hash = 2, .is_challenge = true});
    EXPECT_EQ(count_allowed_datagrams(0s), expected_count);
  }
}

TEST_F(ControlRateCheckerTest, CreditsEpochOfDiscoveredProxyOnce) {
  count_allowed_datagrams(0s);
  for (const int expected_count : {3, 0}) {
    checker.record_downlink(0, kOrigin, {.proxy_index = 1, .is_resync = true});
    for (const std::uint16_t index : {2, 3, 4, 5, 6}) checker.record_downlink(0, kOrigin, {index});
    EXPECT_EQ(count_allowed_datagrams(0s), expected_count);
  }
}

TEST_F(ControlRateCheckerTest, UnusedCreditExpires) {
  checker.record_flow(0, kOrigin, {});
  EXPECT_EQ(count_allowed_datagrams(10s), 26);
  checker.record_flow(0, kOrigin + 1h, {});
  EXPECT_EQ(count_allowed_datagrams(1h + 11s), 10);
}

TEST_F(ControlRateCheckerTest, OnlySecondLostMappingShortensInterval) {
  count_allowed_datagrams(0s);
  checker.record_lost_mapping(0);
  EXPECT_EQ(count_allowed_datagrams(60s), 7);
  checker.record_lost_mapping(0);
  EXPECT_EQ(count_allowed_datagrams(80s), 7);
}

}  // namespace
}  // namespace sigedge::checker
