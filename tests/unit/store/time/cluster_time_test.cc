#include <gtest/gtest.h>

#include "unit/store/test_cluster.h"

namespace sigedge::store {
namespace {

// Returns 0 for a store without cluster time.
Duration get_clock_error(const TestCluster& cluster, std::size_t index) {
  const ClusterTime true_time = cluster.get_true_time();
  const auto time = cluster.stores[index].replica->get_cluster_time(cluster.now);
  return std::chrono::abs(time.value_or(true_time) - true_time);
}

class FourStoreTimeTest : public testing::Test, public TestCluster {
 protected:
  FourStoreTimeTest() : TestCluster(4) {}

  void SetUp() override {
    start_stores({0, 1, 2, 3});
    ASSERT_TRUE(wait_until_ready());
    records_ = write_records(100);
    ASSERT_EQ(records_.size(), 100);
    run_for(1s);
  }

  void expect_true_time_and_all_records() {
    for (std::size_t index = 0; index < 4; ++index) {
      EXPECT_TRUE(is_ready(index));
      EXPECT_LT(get_clock_error(*this, index), 20ms);
    }
    for (const SealedRecord& record : records_) ASSERT_EQ(count_copies(record), 3);
  }

  void restart_zone_on_other_side(Duration wall_clock_error) {
    for (const std::size_t index : {0, 3}) {
      stores[index].wall_clock_error = wall_clock_error;
      stores[index].connections.network_side = 1;
    }
    start_stores({0, 3});
  }

  // Gives two stores an established time that is younger than that of the others.
  void start_second_time(Duration error) {
    run_for(80s);
    restart_zone_on_other_side(error);
    run_for(4s);
    const StatusReply status{.status = {.has_cluster_time = true},
                             .time = get_true_time() + error,
                             .label = {get_true_time() + error - 1h, TimeGeneration()}};
    stores[0].replica->get_links().handle_reply(now, "store:3", encode_reply({1, now, status}));
    stores[0].replica->handle_tick(now);
    run_for(10s);
    ASSERT_GT(get_clock_error(*this, 0), 1h);
    ASSERT_GT(get_clock_error(*this, 3), 1h);
  }

  void heal_network() {
    for (Store& store : stores) store.connections.network_side = 0;
  }

  std::vector<SealedRecord> records_;
};

TEST_F(FourStoreTimeTest, IsolatedMinorityStartsNoTime) {
  restart_zone_on_other_side(7h);
  run_for(2min);
  EXPECT_FALSE(stores[0].replica->get_cluster_time(now));
  EXPECT_FALSE(stores[3].replica->get_cluster_time(now));
  heal_network();
  run_for(5s);
  expect_true_time_and_all_records();
}

TEST_F(FourStoreTimeTest, IsolatedMinorityAdoptsTheTimeOfARunningClient) {
  client_connections.network_side = 1;
  for (const Duration error : {Duration(30s), Duration(1h), Duration(7h)}) {
    restart_zone_on_other_side(error);
    run_for(10s);
    ASSERT_TRUE(stores[0].replica->get_cluster_time(now));
    EXPECT_LT(get_clock_error(*this, 0), 20ms);
  }
}

TEST_F(FourStoreTimeTest, RunningClientOutranksEveryWallClock) {
  for (Store& store : stores) store.wall_clock_error = 7h;
  start_stores({0, 1, 2, 3});
  run_for(10s);
  expect_true_time_and_all_records();
}

TEST_F(FourStoreTimeTest, EvenSplitDeletesNothingAndConvergesOnTheClientsTime) {
  for (const Duration error : {7h, -7h}) {
    start_second_time(error);
    heal_network();
    run_for(30s);
    expect_true_time_and_all_records();
  }
}

TEST_F(FourStoreTimeTest, EvenSplitWithoutClientsConvergesOnTheOlderTime) {
  client_connections.network_side = 2;
  start_second_time(7h);
  heal_network();
  run_for(30s);
  expect_true_time_and_all_records();
}

TEST_F(FourStoreTimeTest, StoreThatRestartsDuringEvenSplitDoesNotSpreadTheLaterTime) {
  start_second_time(7h);
  kill_store(1);
  heal_network();
  run_for(1s);
  start_stores({1});
  run_for(30s);
  expect_true_time_and_all_records();
}

TEST(ClusterTimeTest, FirstZoneAfterPowerFailureDoesNotSetTheTime) {
  for (const std::size_t store_count : {4, 5, 6}) {
    TestCluster cluster(store_count);
    cluster.stores[0].wall_clock_error = cluster.stores[3].wall_clock_error = 7h;
    cluster.start_stores({0, 3});
    cluster.run_for(10s);
    cluster.start_stores({1});
    cluster.run_for(10s);
    cluster.start_stores({2, 4, 5});
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_ready(0); }, 2min));
    EXPECT_LT(get_clock_error(cluster, 0), 20ms) << store_count;
  }
}

TEST(ClusterTimeTest, MajorityInOneZoneWaitsForARunningStore) {
  TestCluster cluster(3, 2);
  cluster.start_stores({0, 1, 2});
  ASSERT_TRUE(cluster.wait_until_ready());
  const SealedRecord record = cluster.write_records(1).at(0);
  for (const std::size_t index : {0, 2}) {
    cluster.stores[index].wall_clock_error = 7h;
    cluster.stores[index].connections.network_side = 1;
    cluster.start_stores({index});
  }
  cluster.run_for(30s);
  for (TestCluster::Store& store : cluster.stores) store.connections.network_side = 0;
  cluster.run_for(10s);
  EXPECT_LT(get_clock_error(cluster, 1), 20ms);
  EXPECT_EQ(cluster.count_copies(record), 3);
}

class ThreeStoreTimeTest : public testing::Test, public TestCluster {
 protected:
  void SetUp() override {
    start_stores({0, 1, 2});
    ASSERT_TRUE(wait_until_ready());
    run_for(70s);
    record_ = write_records(1).at(0);
    run_for(5s);
  }

  void heal_network_and_expect_no_loss() {
    client_connections.network_side = 0;
    for (Store& store : stores) store.connections.network_side = 0;
    run_for(90s);
    for (const std::size_t index : {0, 1, 2}) {
      EXPECT_TRUE(is_ready(index));
      EXPECT_LT(get_clock_error(*this, index), 20ms);
    }
    EXPECT_EQ(count_copies(record_), 3);
  }

  SealedRecord record_;
};

TEST_F(ThreeStoreTimeTest, ClockThatIsBehindDoesNotProveTheOtherRight) {
  client_connections.network_side = 1;
  kill_store(2);
  stores[0].wall_clock_error = 7h;
  stores[1].wall_clock_error = -10min;
  start_stores({0, 1});
  run_for(10s);
  EXPECT_FALSE(stores[0].replica->get_cluster_time(now));
  start_stores({2});
  run_for(70s);
  heal_network_and_expect_no_loss();
}

TEST_F(ThreeStoreTimeTest, RunningStoreOverridesAMajorityThatRestartedWhileCutOff) {
  for (const Duration error : {7h, -7h}) {
    for (const std::size_t index : {0, 1}) {
      stores[index].wall_clock_error = error;
      stores[index].connections.network_side = 1;
    }
    start_stores({0, 1});
    run_for(2min);
    heal_network_and_expect_no_loss();
  }
}

TEST_F(ThreeStoreTimeTest, RunningStoreThatReconnectsFirstDoesNotFollowANewTime) {
  for (const Duration error : {7h, -7h}) {
    client_connections.network_side = 2;
    for (const std::size_t index : {0, 1}) {
      stores[index].wall_clock_error = error;
      stores[index].connections.network_side = 1;
    }
    start_stores({0, 1});
    run_for(10s);
    for (const std::size_t index : {0, 1}) {
      stores[index].connections.network_side = 0;
      stores[index].connections.is_blocked = true;
    }
    run_for(10s);
    ASSERT_LT(get_clock_error(*this, 2), 20ms);
    for (Store& store : stores) store.connections.is_blocked = false;
    run_for(45s);
    heal_network_and_expect_no_loss();
  }
}

TEST_F(ThreeStoreTimeTest, ClientThatReconnectsLateOverridesEveryWallClock) {
  client_connections.network_side = 1;
  for (Store& store : stores) store.wall_clock_error = 7h;
  start_stores({0, 1, 2});
  run_for(10s);
  heal_network_and_expect_no_loss();
}

TEST(ClusterTimeTest, QuorumOfEveryPartitionStartsWithoutTheLargestZone) {
  TestCluster cluster(4);
  cluster.start_stores({1, 2});
  ASSERT_TRUE(cluster.wait_until_ready());
  EXPECT_EQ(cluster.write_records(100).size(), 100);
}

}  // namespace
}  // namespace sigedge::store
