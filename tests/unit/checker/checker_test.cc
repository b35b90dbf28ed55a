#include <gmock/gmock.h>

#include <random>

#include "checker/checks/flow_ledger.h"
#include "checker/checks/message_ledger.h"
#include "checker/checks/nonce_checker.h"
#include "checker/report/report.h"
#include "unit/checker/test_faults.h"

namespace sigedge::checker {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

constexpr Duration kRunDuration = 300s;

TEST(HistogramTest, OverstatesQuantilesByLessThanOnePercent) {
  Histogram histogram;
  for (int value = 1; value <= 1000; ++value) histogram.add_value(value * 1ms);
  EXPECT_GE(histogram.get_quantile(0.5), 500ms);
  EXPECT_LT(histogram.get_quantile(0.5), 505ms);
  EXPECT_EQ(histogram.get_quantile(1), 1000ms);
  EXPECT_EQ(histogram.get_count(), 1000);
}

TEST(FingerprintsTest, RoundTripsInAboutTwoBytesPerFlowAndRejectsTruncation) {
  std::mt19937 engine;
  Fingerprints fingerprints{{0, 0, UINT32_MAX}};
  while (fingerprints.values.size() < 100'000) fingerprints.values.push_back(engine());
  Bytes encoding = encode_fingerprints(fingerprints);
  EXPECT_LT(encoding.size(), 215'000);
  std::sort(fingerprints.values.begin(), fingerprints.values.end());
  EXPECT_EQ(decode_fingerprints(encoding).value().values, fingerprints.values);
  encoding.pop_back();
  EXPECT_FALSE(decode_fingerprints(encoding));
}

TEST(FaultTimelineTest, LossOfOneZoneExemptsNothing) {
  const FaultTimeline timeline(
      make_topology(), {make_fault(Role::kProxy, 0, {50s}), make_fault(Role::kProxy, 3, {50s}),
                        make_fault(Role::kStore, 0, {50s}), make_fault(Role::kGateway, 0, {50s})});
  EXPECT_FALSE(timeline.get_cell(0).find_cluster_exemption(50s));
  EXPECT_FALSE(timeline.is_gateway_stalled(0, 50s));
  EXPECT_FALSE(timeline.get_cell(0).lacks_store_quorum({60s, 61s}));
}

TEST(FaultTimelineTest, PartialCutAndOverloadRecoveryExcuseNoDownlinkDuplicate) {
  for (const Fault& fault :
       {Fault{{Role::kGateway, 0}, FaultKind::kIsolation, {20s, 60s}, /*lost_peers=*/0},
        Fault{{Role::kProxy, 0}, FaultKind::kOverload, {5s, 10s}, /*lost_peers=*/0}}) {
    const FaultTimeline timeline(make_topology(), {fault});
    EXPECT_TRUE(timeline.can_duplicate_messages({20s, 21s}, /*is_downlink=*/false));
    EXPECT_FALSE(timeline.can_duplicate_messages({20s, 21s}, /*is_downlink=*/true));
  }
}

TEST(FaultTimelineTest, OnlyOverloadOfProxyCanChangeRoutes) {
  const FaultTimeline timeline(
      make_topology(), {{{Role::kProxy, 0}, FaultKind::kOverload, {5s, 10s}, /*lost_peers=*/0},
                        {{Role::kGateway, 0}, FaultKind::kOverload, {5s, 10s}, /*lost_peers=*/0}});
  EXPECT_EQ(timeline.get_cell(0).count_node_changes(4s), 0);
  EXPECT_EQ(timeline.get_cell(0).count_node_changes(10s), 2);
}

TEST(FaultTimelineTest, OutageNeedsAllGatewaysDownAtOnce) {
  const FaultTimeline timeline(make_topology(), {make_fault(Role::kGateway, 0, {10s, 11s}),
                                                 make_fault(Role::kGateway, 1, {12s}),
                                                 make_fault(Role::kGateway, 0, {60s})});
  EXPECT_FALSE(timeline.get_cell(0).find_cluster_exemption(11s));
  EXPECT_EQ(timeline.get_cell(0).find_cluster_exemption(61s), Exemption::kNoGateway);
  EXPECT_EQ(timeline.find_ongoing_outage(), 60s);
}

TEST(FaultTimelineTest, DiskLossCostsCopyOnlyIfPeerIsFaulty) {
  const Fault wipe = make_fault(Role::kStore, 0, {10s, 12s}, FaultKind::kDiskLoss);
  EXPECT_EQ(FaultTimeline(make_topology(), {wipe}).get_cell(0).get_required_copies(0s), 2);
  const FaultTimeline overlapping(make_topology(), {wipe, make_fault(Role::kStore, 1, {11s})});
  EXPECT_EQ(overlapping.get_cell(0).get_required_copies(0s), 1);
  EXPECT_EQ(overlapping.get_cell(0).get_required_copies(20s), 2);
}

class MessageLedgerTest : public testing::Test {
 protected:
  MessageIndex send_message(RunTime time, std::uint32_t phone_index = 0,
                            Direction direction = Direction::kUplink) {
    return ledger.record_send({time, 25ms, phone_index, 500, direction});
  }

  std::vector<std::string> finish_run(std::vector<Fault> faults = {}) {
    ledger.retire_messages(kNever, {make_topology(), std::move(faults)});
    return describe_violations(record);
  }

  RunRecord record{kRunDuration};
  RouteLedger routes{4, make_topology(), record};
  MessageLedger ledger{4, record, routes};
};

TEST_F(MessageLedgerTest, BoundsDelayWithoutNetworkDelay) {
  ledger.record_delivery(send_message(1s), 6025ms);
  EXPECT_THAT(finish_run(), IsEmpty());
  ledger.record_delivery(send_message(1s), 6026ms);
  EXPECT_THAT(finish_run(), ElementsAre(StartsWith("P2: a message was delayed")));
}

TEST_F(MessageLedgerTest, ReportsUndeliveredMessage) {
  send_message(1s);
  EXPECT_THAT(finish_run(), ElementsAre(StartsWith("P2: a message was not delivered")));
  EXPECT_EQ(ledger.get_in_flight_count(), 0);
}

TEST_F(MessageLedgerTest, AbandonedRunKeepsTakeoverSamplesAndCountsThoseInFlight) {
  ledger.record_proxy_failure(7, 1s, std::array<std::uint32_t, 2>{0, 1});
  ledger.record_delivery(send_message(2s, 0), 2225ms);
  send_message(2s, 1);
  ledger.abandon_messages({make_topology(), {}});
  const TakeoverSamples& samples = record.takeover_by_event.at(7);
  EXPECT_EQ(samples.delays[Direction::kUplink].maximum, 200ms);
  EXPECT_EQ(samples.undelivered_counts[Direction::kUplink], 1);
  EXPECT_THAT(describe_violations(record), IsEmpty());
}

TEST_F(MessageLedgerTest, ExclusionDoesNotCoverFalseAcknowledgement) {
  const MessageIndex index = send_message(1s);
  ledger.record_exclusion(index);
  ledger.record_acknowledgement(index, 2s);
  EXPECT_THAT(finish_run(), ElementsAre(StartsWith("P5")));
  EXPECT_EQ(record.counters[Counter::kMessagesExcluded], 1);
  ASSERT_EQ(record.messages.size(), 1);
  EXPECT_EQ(record.messages[0].acknowledged_at, 2s);
}

TEST_F(MessageLedgerTest, AllowsDuplicateOnlyDuringGatewayFailureAlsoAfterRetirement) {
  const MessageIndex index = send_message(1s);
  ledger.record_delivery(index, 2s);
  ledger.record_delivery(index, 3s);
  EXPECT_THAT(finish_run({make_fault(Role::kGateway, 0, {2s, 4s})}), IsEmpty());
  ledger.record_delivery(index, 100s);
  EXPECT_THAT(finish_run({make_fault(Role::kGateway, 0, {2s, 4s})}), ElementsAre(StartsWith("I8")));
  EXPECT_EQ(record.counters[Counter::kMessagesDuplicated], 2);
}

TEST_F(MessageLedgerTest, GatewayThatStaysFailedExcusesNoLaterDuplicate) {
  for (const FaultKind kind : {FaultKind::kCrash, FaultKind::kPause, FaultKind::kIsolation}) {
    const MessageIndex index = send_message(20s);
    ledger.record_delivery(index, 21s);
    ledger.record_delivery(index, 22s);
    EXPECT_THAT(finish_run({make_fault(Role::kGateway, 0, {10s}, kind)}),
                ElementsAre(StartsWith("I8")));
    record.violations.clear();
  }
}

TEST_F(MessageLedgerTest, OnlyRetransmissionMayReachCoreTwice) {
  const auto deliver_twice = [&](RunTime second_transmission_time) {
    const MessageIndex index = send_message(1s);
    ledger.record_transmission(index, 1s, 0);
    ledger.record_transmission(index, second_transmission_time, 1);
    ledger.record_delivery(index, 2s);
    ledger.record_delivery(index, 3s);
    return finish_run({make_fault(Role::kGateway, 0, {1s})});
  };
  EXPECT_THAT(deliver_twice(1500ms), IsEmpty());
  EXPECT_THAT(deliver_twice(1s), ElementsAre(HasSubstr("without a retransmission")));
}

TEST_F(MessageLedgerTest, DuplicateOfRetiredMessageNeedsRetransmissionToo) {
  const std::vector faults = {make_fault(Role::kGateway, 0, {1s})};
  const MessageIndex index = send_message(1s);
  ledger.record_transmission(index, 1s, 0);
  ledger.record_delivery(index, 2s);
  EXPECT_THAT(finish_run(faults), IsEmpty());
  ledger.record_delivery(index, 14s);
  EXPECT_THAT(finish_run(faults),
              ElementsAre(HasSubstr("the core twice without a retransmission")));
}

TEST_F(MessageLedgerTest, EachRetransmissionOfCoreMayArriveOnceAfterRetirement) {
  const MessageIndex index = send_message(1s, 0, Direction::kDownlink);
  ledger.record_core_retransmission(index);
  ledger.record_delivery(index, 2s);
  EXPECT_THAT(finish_run(), IsEmpty());
  ledger.record_delivery(index, 14s);
  EXPECT_THAT(finish_run(), IsEmpty());
  ledger.record_delivery(index, 15s);
  EXPECT_THAT(finish_run(), ElementsAre(StartsWith("I8")));
}

TEST_F(MessageLedgerTest, OnlyMessageThatCoreResentMayReachPhoneTwice) {
  const auto deliver_twice = [&](std::size_t write_count) {
    const MessageIndex index = send_message(1s, 0, Direction::kDownlink);
    for (std::size_t count = 0; count < write_count; ++count) ledger.record_gateway(index, count);
    ledger.record_delivery(index, 2s);
    ledger.record_delivery(index, 3s);
    return finish_run({make_fault(Role::kGateway, 0, {1s})});
  };
  EXPECT_THAT(deliver_twice(2), IsEmpty());
  EXPECT_THAT(deliver_twice(1), ElementsAre(HasSubstr("a phone twice without a retransmission")));
}

TEST_F(MessageLedgerTest, ReportsDeliveryBeforeOrAfterNotSentResponse) {
  const MessageIndex timed_out = send_message(1s);
  ledger.record_delivery(timed_out, 2s);
  ledger.record_rejection(timed_out, 3s, /*is_not_sent=*/false);
  EXPECT_THAT(finish_run(), IsEmpty());

  const std::array indexes = {send_message(1s), send_message(1s)};
  ledger.record_delivery(indexes[0], 2s);
  for (const MessageIndex index : indexes) ledger.record_rejection(index, 3s, /*is_not_sent=*/true);
  ledger.record_delivery(indexes[1], 4s);
  EXPECT_THAT(finish_run(), ElementsAre(testing::ContainsRegex("not sent.*and 1 more")));
}

TEST_F(MessageLedgerTest, IsolatedGatewayExcusesNoLossAfterTheIsolation) {
  const auto lose_message = [&](RunTime time) {
    ledger.record_gateway(send_message(time, 0, Direction::kDownlink), 0);
    return finish_run({make_fault(Role::kGateway, 0, {10s, 30s}, FaultKind::kIsolation)});
  };
  EXPECT_THAT(lose_message(29s), IsEmpty());
  EXPECT_THAT(lose_message(31s), ElementsAre(StartsWith("P2"), StartsWith("P5")));
}

TEST_F(MessageLedgerTest, FailureOfAnotherGatewayExcusesNoMissingResponse) {
  const MessageIndex index = send_message(20s, 0, Direction::kDownlink);
  ledger.record_gateway(index, 1);
  ledger.record_exclusion(index);
  EXPECT_THAT(finish_run({make_fault(Role::kGateway, 0, {10s})}), ElementsAre(StartsWith("P5")));
}

TEST_F(MessageLedgerTest, OverloadedGatewayMayReportFailureLateButMustReportIt) {
  const FaultTimeline timeline(
      make_topology(), {{{Role::kGateway, 0}, FaultKind::kOverload, {0s, 30s}, /*lost_peers=*/0}});
  const MessageIndex index = send_message(1s, 0, Direction::kDownlink);
  send_message(2s, 1, Direction::kDownlink);
  ledger.retire_messages(3s, timeline);
  ledger.record_rejection(index, 20s, /*is_not_sent=*/false);
  EXPECT_THAT(finish_run(), ElementsAre(testing::EndsWith("of phone 1 at 2.000 s")));
}

TEST_F(MessageLedgerTest, SecondGatewayMayReportFailureLateButMustReportIt) {
  for (const std::uint32_t index : {0, 1}) {
    ledger.record_gateway(send_message(1s, index, Direction::kDownlink), 0);
    ledger.record_exclusion(index);
    ASSERT_TRUE(ledger.record_failover(index));
    ledger.record_gateway(index, 1);
  }
  ledger.retire_messages(3s, {make_topology(), {}});
  ledger.record_rejection(0, 21s, /*is_not_sent=*/false);
  EXPECT_THAT(finish_run(), ElementsAre(testing::EndsWith("of phone 1 at 1.000 s")));
}

TEST_F(MessageLedgerTest, OnlyLossOfItsOwnConnectionExcusesMissingLateReport) {
  for (const std::uint32_t index : {0, 1}) {
    ledger.record_gateway(send_message(1s, index, Direction::kDownlink), 0, index);
  }
  ledger.retire_messages(
      3s, {make_topology(),
           {{{Role::kGateway, 0}, FaultKind::kOverload, {0s, 30s}, /*lost_peers=*/0}}});
  ledger.record_connection_loss(0);
  EXPECT_THAT(finish_run(), ElementsAre(testing::EndsWith("of phone 1 at 1.000 s")));
}

TEST_F(MessageLedgerTest, ReportsDeliveryOfUnsentMessage) {
  ledger.record_delivery(7, 1s);
  EXPECT_THAT(finish_run(), ElementsAre(StartsWith("P4")));
}

TEST_F(MessageLedgerTest, SamplesMessagesInFlightAndFirstWithinFiveSeconds) {
  ledger.record_delivery(send_message(9s), 9025ms);
  const MessageIndex in_flight = send_message(9990ms);
  ledger.record_proxy_failure(3, 10s, std::array<std::uint32_t, 2>{0, 1});
  ledger.record_delivery(in_flight, 10315ms);
  ledger.record_delivery(send_message(11s), 11125ms);
  ledger.record_delivery(send_message(11s, 0, Direction::kDownlink), 11225ms);
  ledger.record_delivery(send_message(11s, 2), 13s);  // Its proxy did not fail.
  ledger.record_delivery(send_message(12s), 14s);     // The flow's second message.
  ledger.record_delivery(send_message(16s, 1), 18s);  // Over 5 s after the failure.
  EXPECT_THAT(finish_run(), IsEmpty());

  const PerDirection<Histogram>& takeover = record.takeover_by_event.at(3).delays;
  EXPECT_EQ(takeover[Direction::kUplink].get_count(), 2);
  EXPECT_EQ(takeover[Direction::kUplink].maximum, 300ms);
  EXPECT_EQ(takeover[Direction::kDownlink].get_count(), 1);
  EXPECT_EQ(takeover[Direction::kDownlink].maximum, 200ms);
}

TEST_F(MessageLedgerTest, RetransmissionIsSpuriousOnlyWithoutLoss) {
  for (const std::uint32_t phone_index : {0, 1}) {
    const MessageIndex index = send_message(1s, phone_index);
    ledger.record_transmission(index, 1s, 0);
    ledger.record_delivery(index, 1025ms);
    ledger.record_transmission(index, 1155ms, 1);
  }
  ledger.record_datagram_loss(1, 1050ms);
  finish_run();
  EXPECT_EQ(record.counters[Counter::kSpuriousRetransmissions], 1);
}

TEST_F(MessageLedgerTest, OnlyOnePromptCopyOnAnotherRouteIsRedundant) {
  for (const std::vector<int>& proxy_indexes : {std::vector{0, 1}, {0, 0}, {0, 1, 2}}) {
    const MessageIndex index = send_message(1s);
    for (const int proxy_index : proxy_indexes) ledger.record_transmission(index, 1s, proxy_index);
    ledger.record_delivery(index, 1025ms);
  }
  finish_run();
  EXPECT_EQ(record.counters[Counter::kRedundantCopies], 2);
  EXPECT_EQ(record.counters[Counter::kSpuriousRetransmissions], 2);
}

TEST_F(MessageLedgerTest, UnfilteredDelayHasExcludedMessages) {
  const MessageIndex index = send_message(1s);
  ledger.record_exclusion(index);
  ledger.record_delivery(index, 1325ms);
  finish_run();
  EXPECT_EQ(record.added_delay.get_count(), 0);
  EXPECT_EQ(record.unfiltered_added_delay.maximum, 300ms);
}

TEST(NonceCheckerTest, DistinguishesNetworkDuplicateFromReuse) {
  RunRecord record;
  NonceChecker checker(record);
  for (const std::uint64_t sequence_number : {1, 1'000'000}) {
    const DatagramHeader header{.sequence_number = sequence_number};
    EXPECT_TRUE(checker.check_datagram(0, header, Bytes(60, 1)));
    EXPECT_FALSE(checker.check_datagram(0, header, Bytes(60, 1)));
    EXPECT_THAT(describe_violations(record), IsEmpty());
    checker.check_datagram(0, header, Bytes(60, 2));
    EXPECT_THAT(describe_violations(record), ElementsAre(HasSubstr("(I2)")));
    record.violations.clear();
  }
  checker.check_datagram(1, {.sequence_number = 2}, Bytes(60, 1));
  EXPECT_THAT(describe_violations(record), ElementsAre(HasSubstr("(I1)")));
}

TEST(FlowLedgerTest, ReportsOnlyGrantWhollyWithinQuorumLoss) {
  RunRecord record(kRunDuration);
  FlowLedger ledger(record);
  const MonotonicTime origin(1h);
  ledger.set_origin(origin);
  ledger.record_grant({}, origin + 9s, origin + 11s, 6h);
  ledger.record_grant({}, origin + 12s, origin + 13s, 60s);
  ledger.finish_run(
      kRunDuration,
      {make_topology(), {make_fault(Role::kStore, 0, {5s}), make_fault(Role::kStore, 1, {10s})}});
  EXPECT_THAT(describe_violations(record), ElementsAre(testing::EndsWith("at 12.000 s")));
  EXPECT_EQ(record.flows_by_required_copies[2].values.size(), 1);
}

class RunResultTest : public testing::Test {
 protected:
  RunResultTest() {
    record.shard_count = 1;
    record.shard_indexes = {0};
    record.counters[Counter::kHandshakesEstablished] = 2;
    record.flows_by_required_copies[2].values = {10, 20};
    record.stores = {
        {"store:0", {{10, 20}}, 200, 2}, {"store:1", {{20}}, 200, 1}, {"store:2", {{10}}, 200, 1}};
  }

  // Passes the record through its file format and a merge.
  RunResult judge_record() {
    RunRecord merged(kRunDuration);
    merged.merge_from(*decode_run_record(encode_run_record(record)));
    return judge_run(description, merged);
  }

  RunDescription description;
  RunRecord record{kRunDuration};
};

TEST_F(RunResultTest, PassesWithTwoCopiesOfEachRecord) {
  EXPECT_TRUE(judge_record().has_passed());
  EXPECT_EQ(judge_record().stores.writes_per_flow, 1);
}

class OwnLossTest : public RunResultTest {
 protected:
  // The machine has 100,000 packets in each of two windows, and drops some in the second.
  void add_machine(std::string role, std::uint64_t drop_count) {
    record.machines.push_back({.name = "machine",
                               .role = std::move(role),
                               .samples = {{.interval = {0s, 5s}, .sent_packet_count = 100'000},
                                           {.interval = {5s, 10s},
                                            .sent_packet_count = 100'000,
                                            .link_drop_count = drop_count}}});
  }
};

TEST_F(OwnLossTest, BurstOfGeneratorDropsInvalidatesRun) {
  add_machine("proxy", 50'000);
  add_machine("generator", 100);
  EXPECT_TRUE(judge_record().has_passed());
  add_machine("generator", 101);
  EXPECT_THAT(judge_record().record.invalid_reasons, testing::Contains(HasSubstr("dropped 101")));
}

TEST_F(OwnLossTest, OneGeneratorDropMakesViolationsThatLossCanCauseUnconfirmed) {
  record.add_violation("P2: a message was not delivered within 12 s", "");
  record.add_violation("P3: a nonce was reused", "");
  EXPECT_TRUE(judge_record().is_valid());
  add_machine("generator", 1);
  const RunResult result = judge_record();
  EXPECT_FALSE(result.is_valid());
  EXPECT_THAT(describe_violations(result.record), ElementsAre(StartsWith("P3")));
  EXPECT_THAT(describe_violations(result.unconfirmed_violations), ElementsAre(StartsWith("P2")));
}

TEST_F(OwnLossTest, LossBetweenShardsIsNoViolationOfP5) {
  record.add_violation("P5: an acknowledged message was not delivered", "");
  record.forwarding_failure_count = 1;
  EXPECT_FALSE(judge_record().is_valid());
  EXPECT_THAT(judge_record().record.violations, IsEmpty());
}

TEST_F(RunResultTest, ConnectPhaseEndsWhenNinetyPercentOfShardsHaveConnected) {
  for (int index = 1; index <= 10; ++index) {
    record.machines.push_back({fmt::format("shard:{}", index),
                               "generator",
                               Interval{-100s, -100s + index * 1s},
                               {{.interval = {-100s, -91s}, .cpu_s = {18, 0, 0, 0, 0.9 * index}},
                                {.interval = {-91s, 0s}, .cpu_s = {500}}}});
  }
  const RunRecord merged = judge_record().record;
  const ConnectTimes times = *measure_connect_times(merged.machines);
  EXPECT_EQ(std::tie(times.half, times.ninety_percent, times.last), std::tuple(5s, 9s, 10s));
  EXPECT_EQ(times.last_machine, "shard:10");
  EXPECT_THAT(summarize_machines(description, merged).at(1).value,
              StartsWith("2.00 user, 0.00 system, 0.00 interrupt, 0.00 iowait, 0.55 steal, 0.00 "
                         "idle; most steal 1.00 on shard:10"));
}

TEST_F(RunResultTest, ReportsMissingCopyAndExcessWrites) {
  record.stores[1] = {"store:1", {}, 0, 30};
  EXPECT_THAT(describe_violations(judge_record().record),
              ElementsAre(StartsWith("P1"), StartsWith("P7")));
}

TEST_F(RunResultTest, FaultExcusesRepeatedWriteButNoSecondRecord) {
  description.may_repeat_writes = true;
  record.stores[0].write_count = 10;
  EXPECT_TRUE(judge_record().has_passed());
  record.stores[0].records.values.push_back(30);
  EXPECT_THAT(describe_violations(judge_record().record), ElementsAre(StartsWith("P7")));
}

TEST_F(RunResultTest, MissingShardIsInvalid) {
  record.shard_count = 2;
  EXPECT_FALSE(judge_record().is_valid());
}

TEST_F(RunResultTest, GeneratorLagIsInvalid) {
  record.generator_lag.add_value(101ms);
  EXPECT_FALSE(judge_record().is_valid());
  EXPECT_FALSE(judge_record().has_passed());
}

TEST_F(RunResultTest, MemoryLimitIsInvalidWithoutSamplesAndDetectsGrowth) {
  description.expectations.max_rss_growth_percent = 20;
  EXPECT_FALSE(judge_record().is_valid());
  record.resources_by_role["proxy"].assign(record.bins.size(), {.rss_bytes = 100});
  EXPECT_TRUE(judge_record().has_passed());
  record.resources_by_role["proxy"].back().rss_bytes = 130;
  EXPECT_THAT(describe_violations(judge_record().record), ElementsAre(HasSubstr("growth is 30")));
}

TEST_F(RunResultTest, HtmlReportEscapesScenarioName) {
  description.name = "<script>";
  EXPECT_THAT(format_html_report(description, judge_record()), Not(HasSubstr("<script>")));
}

}  // namespace
}  // namespace sigedge::checker
