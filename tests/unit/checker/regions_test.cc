#include <gmock/gmock.h>

#include <set>

#include "checker/checks/connection_ledger.h"
#include "checker/checks/flow_ledger.h"
#include "checker/checks/home_ledger.h"
#include "checker/checks/message_ledger.h"
#include "checker/report/report.h"
#include "unit/checker/test_faults.h"

namespace sigedge::checker {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

// Three regions with two cells each. Cell c has the proxies 9c to 9c + 8, and the gateways 2c and
// 2c + 1.
Topology make_region_topology() {
  Topology topology = make_topology();
  topology.region_count = 3;
  topology.cells_per_region = 2;
  return topology;
}

// Phone 0 is at home in cell 0, and phone 1 in its partner, cell 1. Cell 3 has weight 0 from 50 s.
class RegionsTest : public testing::Test {
 protected:
  RegionsTest() {
    start_flow(0, 0);
    start_flow(1, 1);
  }

  void start_flow(std::uint32_t phone_index, std::uint16_t cell_index) {
    ListedProxies proxies;
    for (const int zone : {0, 1, 2}) proxies.add_proxy(9 * cell_index + zone);
    routes.record_flow(phone_index, now, proxies, /*nat_timeout=*/40s);
    homes.record_flow(phone_index, /*region_index=*/phone_index, now);
    open_routes(phone_index, cell_index);
  }

  // The phone keeps these routes alive in place of its earlier ones.
  void open_routes(std::uint32_t phone_index, std::size_t cell_index, std::size_t count = 3) {
    contacted_proxies[phone_index].clear();
    for (std::size_t zone = 0; zone < count; ++zone) {
      const auto proxy_index = static_cast<std::uint16_t>(9 * cell_index + zone);
      contacted_proxies[phone_index].insert(proxy_index);
      routes.record_uplink(phone_index, now, proxy_index, 0);
      routes.record_downlink(phone_index, now, {proxy_index, 0, ++epoch_hash, true});
    }
  }

  void advance_to(RunTime time) {
    while (now < time) {
      routes.advance_time(now += 1s);
      for (const std::uint32_t phone_index : {0, 1}) {
        for (const std::uint16_t proxy_index : contacted_proxies[phone_index])
          routes.record_uplink(phone_index, now, proxy_index, 0);
      }
    }
  }

  void add_cell_faults(std::size_t cell_index, Interval interval,
                       FaultKind kind = FaultKind::kCrash, PeerMask lost_peers = kAllPeers) {
    advance_to(interval.start);
    for (const Role role : {Role::kProxy, Role::kStore, Role::kGateway}) {
      const std::size_t count = topology.node_counts[role];
      for (std::size_t index = cell_index * count; index < (cell_index + 1) * count; ++index)
        faults.push_back({{role, index}, kind, interval, lost_peers, interval});
    }
    routes.set_timeline(std::make_shared<FaultTimeline>(topology, faults));
    routes.advance_time(now);
  }

  // A downlink message goes through `gateway_index`, which reports its failure.
  void lose_message(RunTime time, std::uint32_t phone_index,
                    std::optional<std::size_t> gateway_index = {}) {
    advance_to(time);
    const MessageIndex index = messages.record_send(
        {time, 0s, phone_index, 500, gateway_index ? Direction::kDownlink : Direction::kUplink,
         static_cast<std::uint8_t>(phone_index)});
    if (gateway_index) messages.record_gateway(index, *gateway_index);
    messages.record_rejection(index, time + 1s, /*is_not_sent=*/false);
  }

  std::vector<std::string> judge_messages() {
    advance_to(now + MessageLedger::kRetention);
    messages.retire_messages(kNever, routes.get_timeline());
    return describe_violations(record);
  }

  std::vector<std::string> finish_run(RunTime time) {
    advance_to(time);
    routes.finish_run(time);
    return describe_violations(record);
  }

  static auto name_lost_message(std::string_view description) {
    return ElementsAre(
        fmt::format("P2: a message was not delivered within 12 s: {}, rejected", description));
  }

  Topology topology = make_region_topology();
  std::vector<Fault> faults;
  RunRecord record{300s};
  RouteLedger routes{2, topology, record};
  MessageLedger messages{2, record, routes};
  HomeLedger homes{{{-kNever, {1, 1, 1, 1, 1, 1}}, {50s, {1, 1, 1, 0, 1, 1}}}, record, routes};
  std::array<std::set<std::uint16_t>, 2> contacted_proxies;
  RunTime now{};
  std::uint32_t epoch_hash = 0;
};

TEST_F(RegionsTest, LossOfCellExemptsNoUplinkMessage) {
  add_cell_faults(0, {10s});
  lose_message(11s, 0);
  EXPECT_THAT(judge_messages(), name_lost_message("uplink message of phone 0 at 11.000 s"));
  EXPECT_FALSE(routes.get_timeline().find_ongoing_outage());
}

TEST_F(RegionsTest, LossOfCellAndPartnerIsAnOutage) {
  add_cell_faults(0, {10s});
  add_cell_faults(1, {10s});
  lose_message(11s, 0);
  EXPECT_THAT(judge_messages(), IsEmpty());
  EXPECT_EQ(routes.get_timeline().find_ongoing_outage(), 10s);
}

TEST_F(RegionsTest, IdlePhoneOfLostCellMustBeReachableAfterOneIntervalPlus5s) {
  add_cell_faults(0, {10s});
  lose_message(45s, 0, 2);
  lose_message(46s, 0, 2);
  EXPECT_THAT(judge_messages(), name_lost_message("downlink message of phone 0 at 46.000 s"));
  EXPECT_THAT(finish_run(now), testing::Contains(StartsWith("P2: a phone got no second route")));
}

TEST_F(RegionsTest, GuestMustBeReachableFromItsFirstRoute) {
  add_cell_faults(0, {10s}, FaultKind::kIsolation, kPhonePeers);
  advance_to(12s);
  open_routes(0, 1, 1);
  lose_message(13s, 0, 0);
  EXPECT_THAT(judge_messages(), name_lost_message("downlink message of phone 0 at 13.000 s"));
  EXPECT_EQ(record.cells.admission_times.maximum, 2s);
}

TEST_F(RegionsTest, GuestNeedsThirdRouteInPartner) {
  add_cell_faults(0, {10s});
  open_routes(0, 1, 2);
  EXPECT_THAT(finish_run(161s), ElementsAre(StartsWith("P2: a phone got no third route")));
}

TEST_F(RegionsTest, RoutesInTwoCellsDoNotAddUp) {
  routes.record_close(0, now, 1);
  routes.record_close(0, now, 2);
  routes.record_uplink(0, now, 10, 0);
  routes.record_downlink(0, now, {10, 0, 1, true});
  EXPECT_EQ(routes.count_routes(0, now), 1);
  EXPECT_EQ(record.cells.unaffected_route_loss_count, 2);
}

TEST_F(RegionsTest, LossOfCellExemptsNothingInOtherCells) {
  add_cell_faults(0, {10s});
  open_routes(0, 1);
  lose_message(11s, 1, 2);
  EXPECT_THAT(judge_messages(), name_lost_message("downlink message of phone 1 at 11.000 s"));
  EXPECT_EQ(record.cells.unaffected_undelivered_count, 1);
  EXPECT_EQ(record.cells.unaffected_route_loss_count, 0);
}

TEST_F(RegionsTest, CutBetweenRegionsExemptsOnlyMessagesThatCrossIt) {
  add_cell_faults(0, {10s, 40s}, FaultKind::kIsolation, kRegionPeers);
  lose_message(11s, 0, 2);
  lose_message(11s, 1, 0);
  EXPECT_THAT(judge_messages(), IsEmpty());
  EXPECT_EQ(record.cells.unaffected_undelivered_count, 0);
  lose_message(30s, 0, 0);
  lose_message(30s, 1, 4);
  lose_message(46s, 0, 2);
  EXPECT_THAT(judge_messages(), ElementsAre(testing::EndsWith("(and 2 more)")));
  EXPECT_EQ(record.cells.unaffected_undelivered_count, 3);
  EXPECT_FALSE(routes.get_timeline().can_duplicate_messages({9s, 11s}, /*is_downlink=*/false));
}

TEST_F(RegionsTest, CensusFollowsGuestAndCountsOnlyItsReturnAsMove) {
  add_cell_faults(0, {10s, 20s});
  open_routes(0, 1);
  advance_to(30s);
  for (const std::uint16_t proxy_index : {9, 10}) routes.record_close(0, now, proxy_index);
  open_routes(0, 0);
  EXPECT_THAT(finish_run(40s), IsEmpty());
  EXPECT_THAT(record.bins[15].routes.cells.guest_counts, ElementsAre(0, 1));
  EXPECT_THAT(record.final_routes.cells.resident_counts, ElementsAre(1, 1));
  EXPECT_EQ(record.bins[10].move_count, 0);
  EXPECT_EQ(record.bins[30].move_count, 1);
}

TEST_F(RegionsTest, PartnersFailureIsNoMoveOfGuestThatHasRoutesAtHome) {
  add_cell_faults(0, {10s, 20s});
  open_routes(0, 1);
  advance_to(30s);
  open_routes(0, 0);
  add_cell_faults(1, {32s, 34s});
  finish_run(40s);
  EXPECT_EQ(record.bins[32].move_count, 0);
}

TEST_F(RegionsTest, EndOfPauseRestoresNoRouteOfGuest) {
  add_cell_faults(0, {10s, 20s}, FaultKind::kPause);
  open_routes(0, 1, 1);
  advance_to(21s);
  EXPECT_EQ(routes.count_routes(0, now), 1);
  EXPECT_TRUE(routes.get_cells(0).is_guest());
}

TEST_F(RegionsTest, FlowMustBeInOwnRegionWhileThatAdmitsPhones) {
  add_cell_faults(0, {10s, 20s});
  start_flow(0, 1);
  EXPECT_THAT(finish_run(40s), IsEmpty());
  start_flow(0, 1);
  EXPECT_THAT(describe_violations(record), ElementsAre(HasSubstr("outside its nearest region")));
}

TEST_F(RegionsTest, FlowMustNotBeInDrainedCell) {
  advance_to(51s);
  start_flow(0, 3);
  EXPECT_THAT(finish_run(61s), IsEmpty());
  start_flow(0, 3);
  EXPECT_THAT(describe_violations(record), ElementsAre(HasSubstr("cell with weight 0")));
}

TEST_F(RegionsTest, OnlyFlowYoungerThanCopyLagMayBeReplaced) {
  advance_to(9s);
  start_flow(0, 0);
  add_cell_faults(0, {10s});
  advance_to(30s);
  homes.record_rehandshake(0, now);
  EXPECT_THAT(describe_violations(record), IsEmpty());
  EXPECT_EQ(record.cells.abandoned_flow_ages.maximum, 1s);
  add_cell_faults(1, {30s});
  homes.record_rehandshake(1, now);
  EXPECT_THAT(describe_violations(record), ElementsAre(StartsWith("Partner: a phone handshook")));
}

TEST_F(RegionsTest, FlowWithoutCopyMustBeReplacedWithinAnIntervalAndAHandshake) {
  advance_to(9s);
  start_flow(0, 0);
  add_cell_faults(0, {10s});
  lose_message(60s, 0);
  lose_message(61s, 0);
  EXPECT_THAT(judge_messages(), name_lost_message("uplink message of phone 0 at 61.000 s"));
  EXPECT_THAT(finish_run(now), testing::Contains(HasSubstr("expected at most 50.0 s")));
  EXPECT_THAT(routes.list_cell_outages(0), ElementsAre(Interval{10s, 45s}));
  EXPECT_THAT(routes.list_cell_outages(1), IsEmpty());
}

TEST_F(RegionsTest, NewPhoneOfLostCellMustGetAFlowElsewhere) {
  ConnectionLedger connections(record, routes);
  advance_to(9s);
  connections.start_waiting(0, 5s);
  start_flow(0, 0);
  connections.record_flow(0, now);
  add_cell_faults(0, {10s});
  connections.stop_waiting(0, 60s);
  EXPECT_THAT(describe_violations(record), IsEmpty());
  connections.start_waiting(0, 10s);
  connections.stop_waiting(0, 36s);
  EXPECT_THAT(describe_violations(record), ElementsAre(HasSubstr("expected at most 25.0 s")));
}

TEST_F(RegionsTest, RecordsNeedCopiesUnlessRegionsAreCut) {
  add_cell_faults(0, {100s}, FaultKind::kIsolation, kRegionPeers);
  FlowLedger flows(record);
  const MonotonicTime origin(1h);
  flows.set_origin(origin);
  for (const std::uint8_t cell_index : {0, 1, 2}) {
    for (const Duration time : {90s, 99s, 299s})
      flows.record_grant({}, origin + time, origin + time, 6h, cell_index);
  }
  flows.finish_run(300s, routes.get_timeline());
  EXPECT_EQ(record.copied_flows.values.size(), 4);
}

class CellResultTest : public testing::Test {
 protected:
  CellResultTest() {
    record.shard_count = 1;
    record.shard_indexes = {0};
    record.copied_flows.values = {10};
    record.stores = {{.name = "store:3", .copied_records = {{10}}},
                     {.name = "store:4", .copied_records = {{10}}}};
    record.final_routes.phones_by_route_count[3] = 10'000;
    record.final_routes.cells = {{5100, 4900}, {0, 0}};
    record.bins[5].routes.cells = {{0, 4900}, {0, 5100}};
    record.resources_by_role["store"].resize(record.bins.size());
    description.events = {{"kill region:0", {5s, 5s}, false, true}};
    description.expectations.cells = {2s, 0, 0, 10ms, 5000, 6000, 100, 0};
  }

  // Passes the record through its file format and a merge.
  std::vector<std::string> judge_record() {
    RunRecord merged(record.duration);
    merged.merge_from(*decode_run_record(encode_run_record(record)));
    return describe_violations(judge_run(description, merged).record);
  }

  RunDescription description{.cell_shares = {0.5, 0.5}};
  RunRecord record{10s};
};

TEST_F(CellResultTest, EachCheckCanFail) {
  record.resources_by_role["store"][5].copy_lag_s = 60;
  ASSERT_THAT(judge_record(), IsEmpty());
  const std::pair<std::function<void()>, std::string> cases[] = {
      {[&] { record.stores[0].copied_records = {}; }, "too few of the partner's disks"},
      {[&] { record.stores[0].foreign_record_count = 1; }, "neither its home nor the partner"},
      {[&] { record.cells.unaffected_undelivered_count = 1; }, "max_unaffected_undelivered"},
      {[&] { record.cells.unaffected_route_loss_count = 1; }, "max_unaffected_route_losses"},
      {[&] { record.cells.unaffected_added_delay.add_value(11ms); }, "added_delay_p99_ms"},
      {[&] { record.bins[5].routes.cells.guest_counts[1] = 4999; }, "min_guests"},
      {[&] { record.bins[5].routes.cells.guest_counts[0] = 901; }, "max_guests"},
      {[&] { record.bins[7].move_count = 101; }, "max_moves_per_s"},
      {[&] {
         record.final_routes.cells = {{5300, 4700}, {0, 0}};
       },
       "max_misplaced_percent"},
      {[&] {
         record.final_routes.cells = {{5099, 4900}, {0, 1}};
       },
       "max_misplaced_percent"},
      {[&] { record.resources_by_role["store"][3].copy_lag_s = 2.1; }, "max_copy_lag_ms"}};
  const RunRecord valid_record = record;
  for (const auto& [change_record, expected_text] : cases) {
    record = valid_record;
    change_record();
    EXPECT_THAT(judge_record(), ElementsAre(HasSubstr(expected_text)));
  }
}

}  // namespace
}  // namespace sigedge::checker
