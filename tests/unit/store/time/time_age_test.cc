// A running store keeps its time, and the others return to it, whatever their wall clocks show.
#include <gtest/gtest.h>

#include <random>

#include "unit/store/time/time_fixture.h"

namespace sigedge::store {
namespace {

// Returns 0 for a store that is down or has no cluster time.
Duration get_time_error(const TestCluster& cluster, std::size_t index) {
  const ClusterTime true_time = cluster.get_true_time();
  const std::optional<Replica>& replica = cluster.stores[index].replica;
  const auto time = replica ? replica->get_cluster_time(cluster.now) : std::nullopt;
  return std::chrono::abs(time.value_or(true_time) - true_time);
}

Duration get_client_time_error(const TestCluster& cluster) {
  return std::chrono::abs(cluster.client.get_clock().get_time(cluster.now) -
                          cluster.get_true_time());
}

void heal_faults(TestCluster& cluster) {
  cluster.client_connections.network_side = 0;
  for (TestCluster::Store& store : cluster.stores) {
    store.connections.network_side = 0;
    store.is_paused = store.connections.is_blocked = false;
  }
}

// Returns the next status request to the paused store `index`, as its socket would hold it.
Request capture_status_request(TestCluster& cluster, std::size_t index) {
  const auto get_requests = [&] { return cluster.client_connections.by_store.at(index).requests; };
  SIGEDGE_CHECK(cluster.run_until([&] { return !get_requests().empty(); }));
  return decode_permitted_request(get_requests().back(), Requester::kClient).value();
}

void deliver_request(TestCluster& cluster, std::size_t index, const Request& request) {
  cluster.stores[index].unsent_replies.try_emplace(0);
  cluster.stores[index].replica->handle_request(cluster.now, 0, request);
}

TEST(TimeAgeTest, RequestThatWaitedDuringAPauseDoesNotSetTheTimeBack) {
  TestCluster cluster;
  cluster.start_stores({1, 2});
  ASSERT_TRUE(cluster.wait_until_ready());
  cluster.run_for(5s);
  cluster.stores[1].is_paused = true;
  const Request request = capture_status_request(cluster, 1);
  cluster.run_for(70s);
  heal_faults(cluster);
  deliver_request(cluster, 1, request);
  cluster.run_for(30s);
  for (const std::size_t index : {1, 2}) EXPECT_LT(get_time_error(cluster, index), 50ms);
}

TEST(TimeAgeTest, MajorityThatRestartsWithASmallClockErrorYields) {
  for (const Duration error : {-45s, -15s, -5s, 5s, 45s}) {
    TestCluster cluster;
    cluster.start_stores({0, 1, 2});
    ASSERT_TRUE(cluster.wait_until_ready());
    for (const std::size_t index : {0, 1}) {
      cluster.stores[index].wall_clock_error = error;
      cluster.stores[index].connections.network_side = 1;
    }
    cluster.start_stores({0, 1});
    cluster.run_for(5s);
    ASSERT_GT(get_time_error(cluster, 0), 2s);
    heal_faults(cluster);
    cluster.run_for(40s);
    for (const std::size_t index : {0, 1, 2})
      EXPECT_LT(get_time_error(cluster, index), 50ms) << error / 1s;
    EXPECT_LT(get_client_time_error(cluster), 50ms) << error / 1s;
  }
}

using NewTimeTest = TimeFixture;

TEST_F(NewTimeTest, StartingStoreIgnoresLateRequestsOfProxiesThatHaveEnded) {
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
    for (const Duration interval : {0ms, 500ms, 1000ms}) {
      for (const char* name : {"proxy:0", "proxy:1"})
        deliver_request(0, {sent_time + interval, name, false, make_established_label()});
    }
    run_for(10s);
    expect_true_time({0, 1});
  }
}

TEST_F(NewTimeTest, StartingStoreWithASlowClockIgnoresLateRequests) {
  client_connections.network_side = 1;
  stores[0].wall_clock_error = stores[1].wall_clock_error = -5min;
  start_stores({0});
  run_for(1s);
  start_stores({1});
  for (const Duration error : {-8s, 0s, 0s})
    run_proxies({error, error}, make_established_label(), 500ms);
  run_for(5s);
  expect_true_time({0, 1});
}

TEST_F(NewTimeTest, IsWithheldFromAnOlderClockOfAnyRelease) {
  client_connections.network_side = 1;
  stores[0].wall_clock_error = stores[1].wall_clock_error = 10h;
  start_stores({0, 1});
  run_for(5s);
  const TimeLabel label{.origin = get_true_time() - 1min};
  for (const bool is_from_store : {false, true}) {
    const StatusRequest request{get_true_time(), "node", is_from_store, label};
    EXPECT_FALSE(deliver_request(0, request).status.has_cluster_time);
  }
  EXPECT_TRUE(deliver_request(0, {}).status.has_cluster_time);
  run_proxies({0s}, label, 2s);
  expect_true_time({0, 1});
}

TEST_F(NewTimeTest, DoesNotYieldToAClockThatWasFrozenBeforeTheNewestRecord) {
  write_record_with_clock_error(0s);
  kill_store(2);
  client_connections.network_side = 2;
  restart_majority(0s);
  run_false_store(0, 2, -3h, make_established_label(), 20s);
  run_proxies({-3h}, make_established_label(), 20s);
  expect_true_time({0, 1});
}

TEST_F(NewTimeTest, DoesNotYieldToAClockThatWasFrozenAfterAStepBack) {
  write_record_with_clock_error(10h);
  restart_all_stores(0s);
  run_for(30s);
  kill_store(2);
  restart_majority(0s);
  run_false_store(0, 2, -60s, make_established_label(), 20s);
  expect_true_time({0, 1});
}

TEST_F(NewTimeTest, YieldsDespiteARecordFromBeforeAStepBack) {
  write_record_with_clock_error(10h);
  for (const Duration error : {Duration(10h), Duration(-45s)}) {
    restart_all_stores(0s);
    restart_majority(error);
    expect_true_time();
  }
}

TEST_F(NewTimeTest, AfterALongOutageIsNotFromAClockThatPrecedesARecord) {
  write_record_with_clock_error(0s);
  client_connections.network_side = 1;
  for (const std::size_t index : {0, 1, 2}) kill_store(index);
  run_for(5min);
  stores[0].wall_clock_error = -7h;
  start_stores({0, 1});
  run_for(70s);
  expect_true_time({0, 1});
}

TEST_F(NewTimeTest, IsFromWallClocksThatWereSetDuringTheWait) {
  stores[0].wall_clock_error = 7h;
  stores[1].wall_clock_error = 9h;
  start_stores({0, 1});
  run_for(3s);
  stores[0].wall_clock_error = stores[1].wall_clock_error = 0s;
  run_for(2s);
  expect_true_time({0, 1});
}

using ExpiryClockTest = TimeFixture;

TEST_F(ExpiryClockTest, ProxyThatMovesANewTimeDeletesNoRecord) {
  const SealedRecord record = write_record_with_clock_error(0s);
  client_connections.network_side = 1;
  start_stores({0, 1, 2});
  run_proxies({10h}, make_established_label(), 2min);
  ASSERT_EQ(get_time_error_s(0), 10h / 1s);
  EXPECT_EQ(count_copies(record), 3);
}

TEST_F(ExpiryClockTest, RecordsExpireOnceTheTimeAfterAnOutageIsEstablished) {
  const SealedRecord record = write_record_with_clock_error(-10h);
  restart_all_stores(0s);
  EXPECT_EQ(count_copies(record), 0);
}

TEST_F(ExpiryClockTest, StoreWithAWrongWallClockKeepsARecordForItsRemainingLifetime) {
  start_stores({0, 1, 2});
  run_for(kTimeToEstablish);
  const SealedRecord record = make_record(100s);
  ASSERT_TRUE(wait_until_ready() && write_record(record));
  kill_store(0);
  run_for(110s);
  stores[0].wall_clock_error = -1h;
  start_stores({0});
  run_for(95s);
  EXPECT_EQ(count_copies(record), 1);
  run_for(10s);
  EXPECT_EQ(count_copies(record), 0);
}

class RandomClockFaultTest : public testing::TestWithParam<unsigned> {};

TEST_P(RandomClockFaultTest, RestartsPausesAndCutsMoveNoRunningNode) {
  constexpr std::array<Duration, 9> kErrors = {-7h, -5min, -45s, -6s, 0s, 6s, 45s, 5min, 7h};
  std::mt19937 random(GetParam());
  const std::size_t store_count = 3 + random() % 3;
  const std::size_t running_index = random() % store_count;
  TestCluster cluster(store_count);
  for (std::size_t index = 0; index < store_count; ++index) cluster.start_stores({index});
  ASSERT_TRUE(cluster.wait_until_ready());
  const std::vector<SealedRecord> records = cluster.write_records(20);
  cluster.run_for(1s);
  cluster.stores[0].is_paused = true;
  const Request late_request = capture_status_request(cluster, 0);
  heal_faults(cluster);

  for (int round = 0; round < 8; ++round) {
    const Duration common_error = kErrors[random() % kErrors.size()];
    cluster.client_connections.network_side = static_cast<int>(random() % 2);
    for (std::size_t index = 0; index < store_count; ++index) {
      TestCluster::Store& store = cluster.stores[index];
      if (index != running_index) {
        store.connections.network_side = random() % 3 != 0 ? 1 : 0;
        store.wall_clock_error =
            random() % 4 != 0 ? common_error : kErrors[random() % kErrors.size()];
        if (random() % 3 != 0) cluster.start_stores({index});
      }
      store.is_paused = random() % 8 == 0;
      store.connections.is_blocked = random() % 8 == 0;
      if (random() % 4 == 0) deliver_request(cluster, index, late_request);
    }
    const Duration duration = random() % 5 == 0 ? 75s : 1s + 1s * static_cast<int>(random() % 15);
    const auto has_moved = [&] {
      return get_time_error(cluster, running_index) > 100ms || get_client_time_error(cluster) > 2s;
    };
    ASSERT_FALSE(cluster.run_until(has_moved, duration)) << "round " << round;
  }
  heal_faults(cluster);
  cluster.run_for(30s);
  for (std::size_t index = 0; index < store_count; ++index) {
    EXPECT_TRUE(cluster.is_ready(index));
    EXPECT_LE(get_time_error(cluster, index), 100ms);
  }
  for (const SealedRecord& record : records) ASSERT_EQ(cluster.count_copies(record), 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomClockFaultTest,
                         testing::Values(1, 2, 3, 4, 5, 6, 7, 52, 56, 79, 80, 115));

}  // namespace
}  // namespace sigedge::store
