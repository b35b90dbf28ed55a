#include <gtest/gtest.h>

#include <random>

#include "unit/store/test_cluster.h"

namespace sigedge::store {
namespace {

class StoreStartTest : public testing::Test, public TestCluster {
 protected:
  [[nodiscard]] Duration get_clock_error(std::size_t index) const {
    return std::chrono::abs(stores[index].replica->get_cluster_time(now).value() - get_true_time());
  }
};

class ReplicationTest : public StoreStartTest {
 protected:
  void SetUp() override {
    start_stores({0, 1, 2});
    ASSERT_TRUE(wait_until_ready());
    run_for(kOperationTimeout);
  }

  [[nodiscard]] std::size_t find_min_copy_count(const std::vector<SealedRecord>& records) const {
    EXPECT_FALSE(records.empty());
    std::size_t min_count = kReplicaCount;
    for (const SealedRecord& record : records)
      min_count = std::min(min_count, count_copies(record));
    return min_count;
  }

  void wipe_store(std::size_t index) {
    stores[index].disk = {};
    start_stores({index});
  }

  void add_store(std::size_t index) {
    start_stores({index});
    publish_map(add_store_node(*map, make_test_node(index)));
  }

  void remove_store(std::size_t index, StoreState state = StoreState::kDraining) {
    publish_map(remove_store_node(*map, make_test_node(index).name, state));
  }

  // Sends one write to one store, as a client with `map_version` would.
  Outcome write_directly(std::size_t index, std::uint64_t map_version, const SealedRecord& record) {
    std::vector<Bytes>& replies = stores[index].unsent_replies[0] = {};
    stores[index].replica->handle_request(now, 0, {map_version, now, WriteRequest{{1}, {record}}});
    EXPECT_TRUE(run_until([&] { return !replies.empty(); }));
    return std::get<WriteReply>(decode_reply(replies.at(0)).value().body).results.at(0).outcome;
  }
};

TEST_F(ReplicationTest, ClientIgnoresAStoresMapThatTheAdministratorHasNotApproved) {
  client.set_store_list(std::make_shared<StoreList>(StoreList{map->version, map->nodes}));
  auto forged_map = std::make_shared<PartitionMap>(*map);
  forged_map->version = UINT64_MAX;
  stores[0].replica->set_map(now, forged_map);
  run_for(15s);
  EXPECT_EQ(client.get_links().get_link(0).map_version, UINT64_MAX);
  EXPECT_EQ(*client.get_links().get_map(), *map);
}

TEST_F(StoreStartTest, NewClusterBecomesReadyWithTwoStoresButNotWithOne) {
  start_stores({2});
  run_for(10s);
  EXPECT_FALSE(is_ready(2));
  EXPECT_FALSE(client.get_clock().is_set());

  start_stores({1});
  ASSERT_TRUE(wait_until_ready());
  EXPECT_TRUE(write_record(make_record()));
}

TEST_F(StoreStartTest, OneWrongWallClockDoesNotSetClusterTime) {
  for (const Duration error : {-1h, 1h}) {
    for (std::size_t wrong_index = 0; wrong_index < 3; ++wrong_index) {
      TestCluster cluster;
      cluster.stores[wrong_index].wall_clock_error = error;
      cluster.start_stores({0, 1});
      cluster.run_for(10s);
      cluster.start_stores({2});
      ASSERT_TRUE(cluster.wait_until_ready());
      const ClusterTime time = cluster.client.get_clock().get_time(cluster.now);
      EXPECT_LT(std::chrono::abs(time - cluster.get_true_time()), 20ms);
    }
  }
}

TEST_F(StoreStartTest, RecordsShowWhichOfTwoWallClocksIsBehind) {
  TestCluster earlier;
  earlier.start_stores({0, 1});
  ASSERT_TRUE(earlier.wait_until_ready() && earlier.write_record(earlier.make_record()));
  run_for(10s);
  stores[0].disk = stores[1].disk = earlier.stores[0].disk;
  stores[0].wall_clock_error = -1h;
  start_stores({0, 1});
  ASSERT_TRUE(run_until([&] { return is_ready(0); }, 2s));
  EXPECT_LT(get_clock_error(0), 20ms);
}

TEST_F(StoreStartTest, TwoWallClocksThatDisagreeWaitForThirdAndThenUseTheEarlier) {
  stores[0].wall_clock_error = 1h + 500ms;
  start_stores({0, 1});
  run_for(50s);
  EXPECT_TRUE(stores[0].replica->check_readiness().error().message.starts_with(
      "the stores' wall clocks differ by 3600 s"));
  ASSERT_TRUE(wait_until_ready());
  EXPECT_LT(get_clock_error(0), 20ms);
}

TEST_F(ReplicationTest, StoreWithWallClockPastExpiryAdoptsClusterTimeAndKeepsRecords) {
  const auto records = write_records(10);
  stores[0].wall_clock_error = 48h;
  start_stores({0});
  run_for(5s);
  EXPECT_LT(get_clock_error(0), 20ms);
  EXPECT_EQ(find_min_copy_count(records), 3);
}

TEST_F(StoreStartTest, ClientWhoseClockIsBehindDoesNotSetClusterTime) {
  start_stores({0, 1, 2});
  stores[0].unsent_replies.try_emplace(0);
  stores[0].replica->handle_request(now, 0, {1, now, StatusRequest{get_true_time() - 15s}});
  ASSERT_TRUE(wait_until_ready());
  EXPECT_LT(get_clock_error(0), 20ms);
}

TEST_F(ReplicationTest, RestartOfAllStoresDoesNotMoveTheClientsTimeBack) {
  for (Store& store : stores) store.wall_clock_error = -1h;
  start_stores({0, 1, 2});
  ASSERT_TRUE(wait_until_ready());
  EXPECT_LT(get_clock_error(2), 20ms);
}

TEST_F(ReplicationTest, WriteSucceedsOnlyAfterTwoReplicasHaveSynced) {
  stores[1].is_disk_stalled = stores[2].is_disk_stalled = true;
  bool is_acknowledged = false;
  const SealedRecord record = make_record();
  client.write_record(now, record, [&](const Result<>& result) { is_acknowledged = !!result; });
  run_for(1s);
  EXPECT_FALSE(is_acknowledged);

  stores[2].is_disk_stalled = false;
  ASSERT_TRUE(run_until([&] { return is_acknowledged; }, 10ms));
  EXPECT_EQ(count_copies(record), 2);
}

TEST_F(ReplicationTest, RepeatedWriteSucceedsAndDifferentRecordIsRejected) {
  const SealedRecord record = make_record();
  ASSERT_TRUE(write_record(record));
  EXPECT_TRUE(write_record(record));
  SealedRecord altered = record;
  altered.content[0] ^= 1;
  EXPECT_FALSE(write_record(altered));

  EXPECT_EQ(*read_record(record.flow_id), record);
  EXPECT_EQ(stores[0].replica->get_counters().new_write_count, 1);
  EXPECT_EQ(stores[0].replica->get_counters().repeated_write_count, 1);
}

TEST_F(ReplicationTest, OneStoreServesReadsButNeitherWritesNorAbsence) {
  kill_store(0);
  const SealedRecord record = make_record();
  ASSERT_TRUE(write_record(record));
  EXPECT_TRUE(client.has_write_quorum(now));
  EXPECT_EQ(read_record(make_record().flow_id).error(), ReadError::kAbsent);

  kill_store(1);
  EXPECT_EQ(*read_record(record.flow_id), record);
  EXPECT_FALSE(client.has_write_quorum(now));
  EXPECT_FALSE(write_record(make_record()));
  EXPECT_EQ(read_record(make_record().flow_id).error(), ReadError::kUnavailable);
}

TEST_F(ReplicationTest, ReadIsHedgedOnceAndThenAvoidsPausedStore) {
  const SealedRecord record = write_records(1).at(0);
  for (Store& store : std::span(stores).first(3)) {
    store.is_paused = true;
    const MonotonicTime started_at = now;
    for (int count = 0; count < 20; ++count) ASSERT_TRUE(read_record(record.flow_id));
    EXPECT_LE(now - started_at, 20 * 3 * kStep + 20ms);
    store.is_paused = false;
    run_for(11s);
  }
}

TEST_F(ReplicationTest, ReadsOfBusyStoreAreHedgedOnlyOnceItStopsReplying) {
  for (Store& store : stores) store.is_paused = true;
  const auto count_asked_stores = [&] {
    return std::ranges::count_if(client_connections.by_store,
                                 [](const auto& entry) { return !entry.second.requests.empty(); });
  };
  const MonotonicTime sent_at = now;
  client.read_record(now, {}, [](const ReadResult&) {});
  for (int count = 0; count < 25; ++count) {
    run_for(8ms);
    client.get_links().handle_reply(now, "store:0", encode_reply({1, sent_at, ReadReply{}}));
  }
  EXPECT_EQ(count_asked_stores(), 1);
  run_for(400ms);
  EXPECT_EQ(count_asked_stores(), 3);
}

TEST_F(ReplicationTest, OperationsPastTheLimitFailQuickly) {
  for (Store& store : stores) store.is_paused = true;
  std::size_t failed_count = 0;
  for (std::size_t count = 0; count < QuorumClient::kMaxOperationCount + 5; ++count) {
    client.read_record(now, {}, [&](const ReadResult& result) { failed_count += result ? 0 : 1; });
  }
  run_for(10ms);
  EXPECT_EQ(failed_count, 5);
}

TEST_F(ReplicationTest, WipedOrRolledBackStoreIsReadyOnlyWithEveryRecord) {
  write_records(100);
  const MemoryDisk old_disk = stores[0].disk;
  run_for(3s);
  write_records(200);
  for (const MemoryDisk& disk : {old_disk, MemoryDisk()}) {
    stores[0].disk = disk;
    start_stores({0});
    EXPECT_EQ(write_directly(0, 1, stores[1].disk.records.begin()->second), Outcome::kUnavailable);
    ASSERT_TRUE(run_until([&] { return is_ready(0); }));
    EXPECT_EQ(stores[0].disk.records.size(), 300);
    EXPECT_EQ(stores[0].replica->get_counters().new_write_count, 0);
  }
}

TEST_F(ReplicationTest, CatchUpCopiesBucketLargerThanOneMessage) {
  kill_store(0);
  const std::size_t record_count = 2 * kMaxBatchSize + 1;
  for (std::size_t count = 0; count < record_count; ++count) {
    SealedRecord record = make_record();
    record.flow_id.bytes[kFlowIdShardOffset] = 0;
    client.write_record(now, record, [](const Result<>& result) { EXPECT_TRUE(result); });
  }
  run_for(100ms);
  start_stores({0});
  ASSERT_TRUE(wait_until_ready());
  EXPECT_EQ(stores[0].disk.records.size(), record_count);
}

TEST_F(ReplicationTest, WipedStoreGetsTheMapFromPeersWhileControlPlaneIsDown) {
  const auto records = write_records(10);
  is_control_down = true;
  wipe_store(1);
  ASSERT_TRUE(wait_until_ready());
  EXPECT_EQ(find_min_copy_count(records), 3);
}

TEST_F(ReplicationTest, RecordIsNotAbsentWhileItsOnlyCopyIsUnreachable) {
  kill_store(2);
  const SealedRecord record = write_records(1).at(0);
  kill_store(1);
  wipe_store(0);
  start_stores({2});
  ASSERT_TRUE(wait_until_ready());
  run_for(10s);
  EXPECT_EQ(read_record(record.flow_id).error(), ReadError::kUnavailable);

  start_stores({1});
  EXPECT_TRUE(run_until([&] { return count_copies(record) == 3; }));
}

TEST_F(ReplicationTest, RecordIsNotAbsentIfAcknowledgingStoreIsWipedDuringTheWrite) {
  // Store 0 acknowledges, is wiped and syncs with both peers, all before store 1 commits.
  stores[1].is_disk_stalled = true;
  stores[2].is_disk_full = true;
  const SealedRecord record = make_record();
  bool is_acknowledged = false;
  client.write_record(now, record, [&](const Result<>& result) { is_acknowledged = !!result; });
  run_for(20ms);
  wipe_store(0);
  run_for(1500ms);
  ASSERT_TRUE(is_ready(0));
  stores[1].is_disk_stalled = false;
  ASSERT_TRUE(run_until([&] { return is_acknowledged; }, 10ms));

  kill_store(1);
  EXPECT_EQ(read_record(record.flow_id).error(), ReadError::kUnavailable);
}

TEST_F(ReplicationTest, FullDisksStopWritesUntilFreedAndRepairRestoresThirdCopy) {
  stores[0].is_disk_full = true;
  const auto records = write_records(20);
  EXPECT_EQ(records.size(), 20);
  stores[1].is_disk_full = true;
  EXPECT_FALSE(write_record(make_record()));
  EXPECT_FALSE(client.has_write_quorum(now));
  EXPECT_TRUE(read_record(records[0].flow_id));

  stores[0].is_disk_full = stores[1].is_disk_full = false;
  EXPECT_TRUE(run_until([&] { return client.has_write_quorum(now); }, 2s));
  EXPECT_TRUE(run_until([&] { return find_min_copy_count(records) == 3; }, 10s));
}

TEST_F(ReplicationTest, RepairTrafficFollowsTheDifference) {
  for (int slot = 0; slot < 5; ++slot) {
    write_records(2000);
    run_for(kCreationSlotDuration);
  }
  run_for(10s);
  sync_byte_count = 0;
  run_for(5s);
  EXPECT_LT(sync_byte_count, 500);

  const SealedRecord record = make_test_record(0, get_true_time() - 20s);
  ASSERT_EQ(write_directly(0, 1, record), Outcome::kStored);
  ASSERT_TRUE(run_until([&] { return count_copies(record) == 3; }, 6s));
  EXPECT_LT(sync_byte_count, 10'000);  // The 10,000 records take 570 kB.
}

TEST_F(ReplicationTest, SegmentIsDeletedOnceItsLastRecordHasExpired) {
  run_for(kTimeToEstablish);
  const SealedRecord short_lived = make_record(2s);
  const SealedRecord long_lived = make_record(10s);
  ASSERT_TRUE(write_record(short_lived) && write_record(long_lived));
  run_for(9s);
  EXPECT_EQ(count_copies(long_lived), 3);
  EXPECT_EQ(stores[0].replica->count_records(now), 1);

  kill_store(2);
  run_for(4s);
  EXPECT_TRUE(stores[0].disk.records.empty());
  start_stores({2});
  EXPECT_FALSE(run_until([&] { return !stores[0].disk.records.empty(); }, 10s));
  EXPECT_TRUE(stores[2].disk.records.empty() && stores[2].disk.state.digests.empty());
}

TEST_F(ReplicationTest, ReplacingEveryStoreKeepsEveryRecordAndFailsNoWrite) {
  auto records = write_records(200);
  for (std::size_t index = 0; index < 3; ++index) {
    add_store(index + 3);
    remove_store(index);
  }
  for (int round = 0; map->nodes.size() > 3; ++round) {
    ASSERT_LT(round, 1000);
    records.push_back(write_records(1).at(0));
    run_for(20ms);
  }
  for (std::size_t index = 0; index < 3; ++index) kill_store(index);
  EXPECT_GE(find_min_copy_count(records), 2);
  for (const SealedRecord& record : records) ASSERT_TRUE(read_record(record.flow_id));
}

TEST_F(ReplicationTest, WriteUnderMapFromBeforeMoveIsRejected) {
  add_store(3);
  run_for(2 * Replica::kTickInterval);
  SealedRecord record = make_record();
  record.flow_id.bytes[kFlowIdShardOffset] = 0;
  ASSERT_GT(map->partitions[0].version, 1);
  EXPECT_EQ(write_directly(1, 1, record), Outcome::kUnavailable);
  EXPECT_EQ(write_directly(1, map->version, record), Outcome::kStored);
}

TEST_F(ReplicationTest, RolledBackReplicaAcknowledgesNoWriteUnderSupersededMap) {
  const MemoryDisk old_disk = stores[1].disk;
  kill_store(0);
  add_store(3);
  remove_store(0);
  ASSERT_TRUE(wait_until_balanced());

  // Stores 0 and 1 now have version 1, and reach nobody who has a later one.
  is_control_down = true;
  kill_store(2);
  kill_store(3);
  stores[1].disk = old_disk;
  start_stores({0, 1});
  ASSERT_TRUE(run_until([&] { return is_ready(0) && is_ready(1); }));
  ASSERT_EQ(stores[1].replica->get_snapshot().get_map_version(), 1);
  EXPECT_EQ(write_directly(1, 1, make_record()), Outcome::kUnavailable);
}

TEST_F(ReplicationTest, RestartedReplicaNeedsControlPlaneOrEveryPeerOnlyForWrites) {
  const SealedRecord record = write_records(1).at(0);
  for (const bool is_peer_first : {true, false}) {
    is_control_down = true;
    kill_store(2);
    start_stores({0, 1});
    ASSERT_TRUE(wait_until_ready());
    EXPECT_TRUE(read_record(record.flow_id));
    EXPECT_FALSE(client.has_write_quorum(now));

    if (is_peer_first) start_stores({2});
    is_control_down = is_peer_first;
    run_for(2s);
    kill_store(2);
    EXPECT_TRUE(write_record(make_record()));
  }
}

TEST_F(ReplicationTest, MoveWaitsUntilTwoReplicasHaveTheNewMapOnDisk) {
  stores[0].is_disk_stalled = stores[1].is_disk_stalled = true;
  add_store(3);
  run_for(5s);
  EXPECT_EQ(map->version, 2);
  stores[1].is_disk_stalled = false;
  EXPECT_TRUE(wait_until_balanced());
}

TEST_F(ReplicationTest, MoveIsRateLimitedAndResumesAfterRestart) {
  const auto records = write_records(8000);
  add_store(3);
  remove_store(0);
  run_for(4s);
  const std::size_t copied_count = stores[3].disk.records.size();
  EXPECT_GT(copied_count, 2000);
  EXPECT_LT(copied_count, 4200);

  start_stores({3});
  ASSERT_TRUE(wait_until_balanced());
  EXPECT_EQ(find_min_copy_count(records), 3);
  EXPECT_EQ(stores[3].replica->get_synchronizer().get_copied_record_count(), 8000 - copied_count);
}

TEST_F(ReplicationTest, DeadStoreIsDrainedFromItsPeers) {
  const auto records = write_records(100);
  kill_store(0);
  add_store(3);
  remove_store(0);
  ASSERT_TRUE(wait_until_balanced());
  EXPECT_EQ(find_min_copy_count(records), 3);
}

TEST_F(ReplicationTest, DeadStoreMustBeDeclaredLostIfPeerRestartedSince) {
  const auto records = write_records(100);
  kill_store(0);
  start_stores({1});
  add_store(3);
  remove_store(0);
  run_for(10s);
  EXPECT_EQ(count_remaining_moves(*map), kPartitionCount);

  remove_store(0, StoreState::kLost);
  ASSERT_TRUE(wait_until_balanced());
  EXPECT_FALSE(map->find_node("store:0"));
  EXPECT_EQ(find_min_copy_count(records), 3);
}

class RandomFaultTest : public ReplicationTest, public testing::WithParamInterface<int> {
 protected:
  void run_random_faults(bool cancels_drains);
};

// A disk is lost only while every acknowledged record has 2 copies. --gtest_random_seed=N runs the
// seeds from N on.
void RandomFaultTest::run_random_faults(bool cancels_drains) {
  std::mt19937 random(GetParam() + GTEST_FLAG_GET(random_seed));
  std::vector<SealedRecord> records = write_records(50);
  std::array<MemoryDisk, kMaxStores> old_disks;
  for (int round = 0; round < 60; ++round) {
    const std::size_t index = random() % kMaxStores;
    const StoreNode node = make_test_node(index);
    const auto next_map = map->find_node(node.name)
                              ? remove_store_node(*map, node.name, StoreState::kDraining)
                              : add_store_node(*map, node);
    const std::size_t action = random() % 12;
    if (action == 0) kill_store(index);
    if (action == 1) stores[index].is_paused = !stores[index].is_paused;
    if (action == 2) stores[index].is_disk_full = random() % 2 == 0;
    if (action == 3) is_control_down = random() % 2 == 0;
    if ((action == 4 || action == 5) && next_map) publish_map(next_map);
    if (const auto draining =
            std::ranges::find(map->nodes, StoreState::kDraining, &StoreNode::state);
        cancels_drains && (action == 6 || action == 7) && draining != map->nodes.end()) {
      publish_map(cancel_store_drain(*map, *map->find_node(draining->name)));
    }
    if (action >= 10 && find_min_copy_count(records) >= 2)
      std::swap(stores[index].disk, old_disks[index]);
    if (action >= 10 || (action >= 4 && !stores[index].replica)) start_stores({index});

    run_for(random() % 1000 * 1ms);
    for (SealedRecord& record : write_records(10)) records.push_back(std::move(record));
    for (const SealedRecord& record : records) {
      client.read_record(now, record.flow_id, [record](const ReadResult& result) {
        ASSERT_TRUE(result ? *result == record : result.error() == ReadError::kUnavailable);
      });
    }
  }

  is_control_down = false;
  for (std::size_t index = 0; index < kMaxStores; ++index) {
    stores[index].is_paused = stores[index].is_disk_full = false;
    if (!stores[index].replica) start_stores({index});
  }
  ASSERT_TRUE(wait_until_balanced());
  run_for(12s);
  EXPECT_EQ(find_min_copy_count(records), 3);
}

TEST_P(RandomFaultTest, MovesUnderFaultsNeitherLoseNorDenyAcknowledgedRecords) {
  run_random_faults(/*cancels_drains=*/false);
}

TEST_P(RandomFaultTest, CancelledDrainsNeitherLoseNorDenyAcknowledgedRecords) {
  run_random_faults(/*cancels_drains=*/true);
}
INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range(0, 8));

}  // namespace
}  // namespace sigedge::store
