// A correction of cluster time takes effect, is never undone, and cannot be claimed by one node.
#include "support/result_matchers.h"
#include "unit/store/time/time_fixture.h"

namespace sigedge::store {
namespace {

class TimeCorrectionTest : public TimeFixture {
 protected:
  // Leaves store 2 running and cut off, with a time that is wrong by `wall_clock_error`. Returns
  // the label of that time.
  TimeLabel correct_time_without_last_store(Duration wall_clock_error) {
    restart_all_stores(wall_clock_error);
    request_correction();
    stores[0].wall_clock_error = stores[1].wall_clock_error = 0s;
    stores[2].connections.network_side = 1;
    start_stores({0, 1});
    run_for(10s);
    expect_true_time({0, 1});
    EXPECT_FALSE(stores[0].disk.state.time.is_correction);
    return get_label(2);
  }
};

TEST_F(TimeCorrectionTest, UnreachableStoreTakesTheCorrectedTime) {
  for (const Duration error : {10h, -1h}) {
    correct_time_without_last_store(error);
    stores[2].connections.network_side = 0;
    run_for(2s);
    expect_true_time();
  }
}

TEST_F(TimeCorrectionTest, OneCorrectedStoreOutranksAStoreAndAllProxiesThatMissedIt) {
  for (const Duration error : {10h, -1h}) {
    const TimeLabel old_label = correct_time_without_last_store(error);
    kill_store(1);
    stores[2].connections.network_side = 0;
    run_proxies({error, error, error}, old_label, 50s);
    expect_true_time({0, 2});
  }
}

TEST_F(TimeCorrectionTest, StoreDropsItsTimeWithTheReplyThatProvesIt) {
  correct_time_without_last_store(1h);
  const StatusReply status{.time = get_true_time(), .label = get_label(0)};
  stores[2].replica->get_links().handle_reply(now, "store:0", encode_reply({1, now, status}));
  EXPECT_EQ(get_label(2).get_generation_number(), 1);
  EXPECT_FALSE(stores[2].replica->get_snapshot().status.has_cluster_time);
}

TEST_F(TimeCorrectionTest, GenerationThatNoSecondStoreReachesEndsWithItsVotes) {
  restart_all_stores(0s);
  request_correction({0});
  stores[0].connections.network_side = 1;
  start_stores({0});
  const StatusReply status{.time = get_true_time(), .label = {{}, TimeGeneration{.vote = 1}}};
  stores[0].replica->get_links().handle_reply(now, "store:1", encode_reply({1, now, status}));
  run_for(1s);
  ASSERT_EQ(get_label(0).get_generation_number(), 1);
  stores[0].connections.network_side = 0;
  run_for(5s);
  EXPECT_EQ(get_label(0).get_generation_number(), 0);
  expect_true_time();
}

TEST_F(TimeCorrectionTest, StoreWhoseSavedGenerationIsRejectedNamesTheFile) {
  restart_all_stores(0s);
  stores[0].disk.state.time.generation = 3;
  start_stores({0});
  run_for(5s);
  EXPECT_THAT(stores[0].replica->check_readiness(), FailsWith("delete data_directory/time-bound"));
  expect_true_time({1, 2});
}

TEST_F(TimeCorrectionTest, ProxiesOfRelease040DoNotUndoIt) {
  const TimeLabel old_label = correct_time_without_last_store(-1h);
  start_stores({0, 1});
  run_proxies({-1h, -1h}, {old_label.origin, std::nullopt}, 20s);
  expect_true_time({0, 1});
}

TEST_F(TimeCorrectionTest, SurvivesARestartOfAllCorrectedStoresWithoutTheFile) {
  for (const Duration error : {10h, -1h}) {
    const TimeLabel old_label = correct_time_without_last_store(error);
    stores[2].connections.network_side = 0;
    start_stores({0, 1});
    run_proxies({error, error}, old_label, 10s);
    expect_true_time();
  }
}

TEST_F(TimeCorrectionTest, WallClockOfAStoreThatMissedItStartsNoTime) {
  for (const Duration error : {10h, -1h}) {
    correct_time_without_last_store(error);
    kill_store(1);
    start_stores({0});
    stores[2].connections.network_side = 0;
    run_for(70s);
    expect_true_time({0, 2});
  }
}

TEST_F(TimeCorrectionTest, ProxyRestoresItOnStoresFromBackups) {
  correct_time_without_last_store(10h);
  client_connections.network_side = 0;
  run_for(10s);
  kill_store(1);
  stores[0].disk = {};
  stores[2].connections.network_side = 0;
  start_stores({0});
  const auto has_client_moved = [&] {
    return std::chrono::abs(client.get_clock().get_time(now) - get_true_time()) > 1s;
  };
  EXPECT_FALSE(run_until(has_client_moved, 60s));
  expect_true_time({0, 2});
}

TEST_F(TimeCorrectionTest, TwoStoresThatMissedItDoNotChooseBetweenTheirWallClocks) {
  correct_time_without_last_store(-1h);
  kill_store(0);
  stores[1].is_paused = true;
  stores[0].disk = {};
  stores[0].connections.network_side = 1;
  start_stores({0});
  deliver_request(2, {.label = get_label(1)});
  run_for(90s);
  for (const std::size_t index : {0, 2}) EXPECT_FALSE(stores[index].replica->get_cluster_time(now));
  stores[1].is_paused = false;
  stores[1].connections.network_side = 1;
  run_for(5s);
  expect_true_time();
}

TEST_F(TimeCorrectionTest, StoreFromABackupTakesPartInTheNext) {
  correct_time_without_last_store(1h);
  stores[2].connections.network_side = 0;
  restart_all_stores(2h);
  stores[0].disk = {};
  request_correction();
  restart_majority(0s);
  expect_true_time();
  EXPECT_EQ(get_label(2).get_generation_number(), 2);
}

TEST_F(TimeCorrectionTest, NodesThatReconnectDuringItDoNotUndoIt) {
  write_record_with_clock_error(1h);
  request_correction();
  stores[0].wall_clock_error = stores[1].wall_clock_error = 0s;
  kill_store(1);
  start_stores({0});
  run_for(20s);
  EXPECT_FALSE(stores[0].replica->get_cluster_time(now));
  start_stores({1});
  run_for(60s);
  expect_true_time();
  EXPECT_LT(std::chrono::abs(client.get_clock().get_time(now) - get_true_time()), 1s);
}

TEST_F(TimeCorrectionTest, FileOnAMinorityDoesNotOutrankARunningProxy) {
  write_record_with_clock_error(0s);
  for (const int client_side : {0, 1}) {
    client_connections.network_side = client_side;
    request_correction({0});
    for (Store& store : stores) store.wall_clock_error = 7h;
    start_stores({0, 1, 2});
    run_for(10s);
    client_connections.network_side = 0;
    run_for(20s);
    expect_true_time();
  }
}

TEST_F(TimeCorrectionTest, RestartedStoreWithoutTheFileDoesNotCancelIt) {
  write_record_with_clock_error(-1h);
  request_correction();
  for (Store& store : stores) store.wall_clock_error = 0s;
  client_connections.network_side = 1;
  kill_store(1);
  start_stores({0, 2});
  run_for(1s);
  client_connections.network_side = 0;
  run_for(10s);
  ASSERT_EQ(get_time_error_s(2), -3600);
  start_stores({1});
  run_for(90s);
  expect_true_time();
}

TEST_F(TimeCorrectionTest, FinishesWithWallClocksThatDisagree) {
  client_connections.network_side = 1;
  request_correction({0, 1, 2});
  stores[1].wall_clock_error = stores[2].wall_clock_error = 5s;
  start_stores({0, 1});
  run_for(70s);
  ASSERT_TRUE(is_ready(1));
  start_stores({2});
  run_for(5s);
  expect_true_time();
  EXPECT_FALSE(stores[2].disk.state.time.is_correction);
}

TEST_F(TimeCorrectionTest, CorrectedTimeIsEstablishedOnAStoreThatAdoptsIt) {
  correct_time_without_last_store(1h);
  start_stores({0});
  run_for(5s);
  run_proxies({1h}, make_established_label(*get_label(0).generation), 20s);
  expect_true_time({0, 1});
}

TEST_F(TimeCorrectionTest, OneStoresClaimMovesNoTimeWhileAnotherIsDown) {
  write_record_with_clock_error(0s);
  run_for(70s);
  for (const std::size_t index : {1, 2}) kill_store(index);
  const StoreSignature signature = MemoryTimeOutput::make_signature("store:2", 9);
  for (const TimeGeneration& generation : std::vector<TimeGeneration>{
           {},
           {0, 1},
           {9, 9, true, {signature}},
           {9, 9, true, {signature, signature}},
           {9, 9, true, {signature, {"store:1", signature.value}}},
           {9, 9, true, {signature, MemoryTimeOutput::make_signature("store:1", 8)}}}) {
    run_false_store(0, 2, 10h, make_established_label(generation), 20s);
    ASSERT_EQ(get_label(0).get_generation_number(), 0);
    expect_true_time({0});
  }
}

}  // namespace
}  // namespace sigedge::store
