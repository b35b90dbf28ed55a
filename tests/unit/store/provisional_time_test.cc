// Which nodes can replace a provisional time, also after an operator has corrected cluster time.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/store/test_cluster.h"

namespace sigedge::store {
namespace {

class ProvisionalTimeTest : public testing::Test, public TestCluster {
 protected:
  [[nodiscard]] std::int64_t get_time_error_s(std::size_t index) const {
    const ClusterTime time = stores[index].replica->get_cluster_time(now).value();
    return std::chrono::round<std::chrono::seconds>(time - get_true_time()).count();
  }

  // Delivers `request` to store `index`, and lets a change of its time reach the other stores.
  void deliver_status_request(const StatusRequest& request, std::size_t index = 0) {
    stores[index].unsent_replies.try_emplace(0);
    stores[index].replica->handle_request(now, 0, {1, now, request});
    run_for(5s);
  }

  void request_correction() {
    for (const std::size_t index : {0, 1}) stores[index].disk.state.time.is_correction = true;
  }

  // Restarts stores 0 and 1, which reach store 2 only after they have started a time.
  void restart_majority(Duration wall_clock_error) {
    stores[0].wall_clock_error = stores[1].wall_clock_error = wall_clock_error;
    stores[2].connections.network_side = 1;
    start_stores({0, 1});
    run_for(10s);
    EXPECT_EQ(get_time_error_s(0), wall_clock_error / 1s);
    stores[2].connections.network_side = 0;
    run_for(20s);
  }

  // Restarts every store without a client, and runs until their time is no longer provisional.
  void restart_all_stores(Duration wall_clock_error) {
    client_connections.network_side = 2;
    for (Store& store : stores) store.wall_clock_error = wall_clock_error;
    start_stores({0, 1, 2});
    run_for(70s);
    EXPECT_EQ(get_time_error_s(2), wall_clock_error / 1s);
  }

  // Leaves store 2 running and cut off, with a time that is wrong by `wall_clock_error`.
  void correct_time_without_last_store(Duration wall_clock_error) {
    restart_all_stores(wall_clock_error);
    request_correction();
    stores[0].wall_clock_error = stores[1].wall_clock_error = 0s;
    stores[2].connections.network_side = 1;
    start_stores({0, 1});
    run_for(10s);
    EXPECT_EQ(get_time_error_s(0), 0);
  }

  // Kills store 0 or 1, and runs the other two with one proxy for each of `proxy_time_errors`.
  void reconnect_last_store(std::size_t killed_index,
                            const std::vector<Duration>& proxy_time_errors) {
    kill_store(killed_index);
    stores[2].connections.network_side = 0;
    for (int round = 0; round < 10; ++round) {
      for (const std::size_t index : {1 - killed_index, std::size_t{2}}) {
        stores[index].unsent_replies.try_emplace(0);
        for (std::size_t proxy = 0; proxy < proxy_time_errors.size(); ++proxy) {
          const StatusRequest request{get_true_time() + proxy_time_errors[proxy],
                                      "proxy:" + std::to_string(proxy)};
          stores[index].replica->handle_request(now, 0, {1, now, request});
        }
      }
      run_for(5s);
    }
  }

  void write_record_with_clock_error(Duration wall_clock_error) {
    for (Store& store : stores) store.wall_clock_error = wall_clock_error;
    start_stores({0, 1, 2});
    ASSERT_TRUE(wait_until_ready());
    ASSERT_TRUE(write_record(make_test_record(1, get_true_time() + wall_clock_error, 12h)));
    run_for(5s);
  }
};

TEST_F(ProvisionalTimeTest, StartingStoreIgnoresLateRequestsOfProxiesThatHaveEnded) {
  client_connections.network_side = 1;
  for (const bool has_running_peers : {false, true}) {
    for (const std::size_t index : {1, 2}) kill_store(index);
    start_stores({0});
    run_for(1s);
    const ClusterTime sent_time = get_true_time();
    stores[0].is_paused = true;
    start_stores({1});
    if (has_running_peers) start_stores({2});
    run_for(70s);
    stores[0].is_paused = false;
    stores[0].unsent_replies.try_emplace(0);
    for (const Duration interval : {0ms, 500ms, 1000ms}) {
      for (const char* name : {"proxy:0", "proxy:1"}) {
        const StatusRequest request{sent_time + interval, name, false, sent_time - 24h};
        stores[0].replica->handle_request(now, 0, {1, now, request});
      }
    }
    run_for(10s);
    for (const std::size_t index : {0, 1})
      EXPECT_EQ(get_time_error_s(index), 0) << has_running_peers;
  }
}

TEST_F(ProvisionalTimeTest, StartingStoreWithASlowClockIgnoresLateRequests) {
  client_connections.network_side = 1;
  stores[0].wall_clock_error = stores[1].wall_clock_error = -5min;
  start_stores({0});
  run_for(1s);
  start_stores({1});
  const ClusterTime origin = get_true_time() - 24h;
  stores[0].unsent_replies.try_emplace(0);
  for (const Duration delay : {8s, 0s, 0s}) {
    for (const char* name : {"proxy:0", "proxy:1"}) {
      const StatusRequest request{get_true_time() - delay, name, false, origin};
      stores[0].replica->handle_request(now, 0, {1, now, request});
    }
    run_for(500ms);
  }
  run_for(5s);
  for (const std::size_t index : {0, 1}) EXPECT_EQ(get_time_error_s(index), 0);
}

TEST_F(ProvisionalTimeTest, StoreThatWasFrozenBeforeTheNewestRecordDoesNotUndoACorrection) {
  const ClusterTime frozen_time = get_true_time() + 7h;
  write_record_with_clock_error(10h);
  kill_store(2);
  client_connections.network_side = 2;
  restart_majority(0s);
  deliver_status_request({.cluster_time = frozen_time,
                          .client_name = "store:2",
                          .is_from_store = true,
                          .time_origin = frozen_time - 1h});
  EXPECT_EQ(get_time_error_s(0), 0);
}

TEST_F(ProvisionalTimeTest, StoreThatWasUnreachableDoesNotUndoACorrection) {
  for (const Duration wall_clock_error : {10h, -1h}) {
    restart_all_stores(wall_clock_error);
    request_correction();
    restart_majority(0s);
    for (const std::size_t index : {0, 1, 2}) EXPECT_EQ(get_time_error_s(index), 0);
  }
}

TEST_F(ProvisionalTimeTest, NodesThatReconnectDuringACorrectionDoNotUndoIt) {
  write_record_with_clock_error(1h);
  request_correction();
  stores[0].wall_clock_error = stores[1].wall_clock_error = 0s;
  kill_store(1);
  start_stores({0});
  run_for(20s);
  EXPECT_FALSE(stores[0].replica->get_cluster_time(now));
  start_stores({1});
  run_for(60s);
  for (const std::size_t index : {0, 1, 2}) EXPECT_EQ(get_time_error_s(index), 0);
  EXPECT_LT(std::chrono::abs(client.get_clock().get_time(now) - get_true_time()), 1s);
}

TEST_F(ProvisionalTimeTest, CorrectionOnAMinorityDoesNotOutrankARunningProxy) {
  write_record_with_clock_error(0s);
  for (const int client_side : {0, 1}) {
    client_connections.network_side = client_side;
    stores[0].disk.state.time.is_correction = true;
    for (Store& store : stores) store.wall_clock_error = 7h;
    start_stores({0, 1, 2});
    run_for(10s);
    client_connections.network_side = 0;
    run_for(20s);
    for (const std::size_t index : {0, 1, 2}) EXPECT_EQ(get_time_error_s(index), 0);
  }
}

TEST_F(ProvisionalTimeTest, RestartedStoreWithoutTheFileDoesNotCancelACorrection) {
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
  for (const std::size_t index : {0, 1, 2}) EXPECT_EQ(get_time_error_s(index), 0);
}

TEST_F(ProvisionalTimeTest, CorrectionFinishesWithWallClocksThatDisagree) {
  client_connections.network_side = 1;
  request_correction();
  stores[2].disk.state.time.is_correction = true;
  stores[1].wall_clock_error = stores[2].wall_clock_error = 5s;
  start_stores({0, 1});
  run_for(70s);
  ASSERT_TRUE(is_ready(1));
  start_stores({2});
  run_for(5s);
  for (const std::size_t index : {0, 1, 2}) EXPECT_EQ(get_time_error_s(index), 0);
}

TEST_F(ProvisionalTimeTest, CorrectionSurvivesAnEvenSplitWithTheUnreachableStore) {
  for (const Duration error : {-1h, 10h}) {
    correct_time_without_last_store(error);
    reconnect_last_store(/*killed_index=*/1, {0s, error});
    for (const std::size_t index : {0, 2}) EXPECT_EQ(get_time_error_s(index), 0);
  }
}

TEST_F(ProvisionalTimeTest, CorrectionSurvivesOnAStoreThatHasRestartedSince) {
  correct_time_without_last_store(-1h);
  start_stores({1});
  run_for(10s);
  reconnect_last_store(/*killed_index=*/0, {0s, -1h});
  for (const std::size_t index : {1, 2}) EXPECT_EQ(get_time_error_s(index), 0);
}

TEST_F(ProvisionalTimeTest, CorrectionOutlastsProxiesThatAreAhead) {
  correct_time_without_last_store(10h);
  reconnect_last_store(/*killed_index=*/1, {10h});
  EXPECT_EQ(get_time_error_s(0), 0);
  // One store's claim does not outvote the proxies.
  EXPECT_EQ(get_time_error_s(2), 10h / 1s);
  start_stores({1});
  run_for(20s);
  for (const std::size_t index : {0, 1, 2}) EXPECT_EQ(get_time_error_s(index), 0);
}

TEST_F(ProvisionalTimeTest, StoresAgreeIfMostProxiesAreBehindACorrection) {
  correct_time_without_last_store(-1h);
  reconnect_last_store(/*killed_index=*/1, {0s, -1h, -1h});
  EXPECT_EQ(get_time_error_s(0), get_time_error_s(2));
  // Expected to fail: they agree on the uncorrected time.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_time_error_s(0), 0), "-3600");
}

TEST_F(ProvisionalTimeTest, CorrectionThatEveryStoreHasTakenDoesNotOpposeTheNext) {
  for (Store& store : stores) store.disk.state.time.is_correction = true;
  correct_time_without_last_store(-1h);
  reconnect_last_store(/*killed_index=*/1, {0s, -1h});
  for (const std::size_t index : {0, 2}) EXPECT_EQ(get_time_error_s(index), 0);
}

TEST_F(ProvisionalTimeTest, CorrectedTimeIsFinalOnAStoreThatAdoptsIt) {
  restart_all_stores(1h);
  request_correction();
  restart_majority(0s);
  start_stores({0});
  run_for(5s);
  deliver_status_request({get_true_time() + 1h, "proxy:0", false, get_true_time() - 24h});
  EXPECT_EQ(get_time_error_s(0), 0);
}

TEST_F(ProvisionalTimeTest, CorrectedTimeSurvivesAMajorityThatRestartsAhead) {
  write_record_with_clock_error(10h);
  restart_all_stores(0s);
  restart_majority(10h);
  for (const std::size_t index : {0, 1, 2}) EXPECT_EQ(get_time_error_s(index), 0);
}

TEST_F(ProvisionalTimeTest, CorrectedTimeSurvivesAMajorityThatRestartsBehind) {
  write_record_with_clock_error(2h);
  restart_all_stores(0s);
  restart_majority(-45s);
  for (const std::size_t index : {0, 1, 2}) EXPECT_EQ(get_time_error_s(index), 0);
}

TEST_F(ProvisionalTimeTest, StoreThatWasFrozenAfterACorrectionDoesNotSetTheTimeBack) {
  write_record_with_clock_error(10h);
  restart_all_stores(0s);
  const ClusterTime frozen_time = get_true_time();
  run_for(30s);
  kill_store(2);
  restart_majority(0s);
  deliver_status_request({frozen_time, "store:2", true, frozen_time - 70s});
  EXPECT_EQ(get_time_error_s(0), 0);
}

}  // namespace
}  // namespace sigedge::store
