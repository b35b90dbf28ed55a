#include <gtest/gtest.h>

#include "unit/store/test_cluster.h"

namespace sigedge::store {
namespace {

class DegradedReplicaTest : public testing::Test, public TestCluster {
 protected:
  void SetUp() override {
    start_stores({0, 1, 2});
    ASSERT_TRUE(wait_until_ready());
    run_for(3s);
  }

  // Each of stores 0 and 1 lacks records of every partition. Returns the acknowledged records.
  std::vector<SealedRecord> restart_two_nearly_full_stores() {
    stores[0].is_disk_nearly_full = true;
    std::vector<SealedRecord> records = write_records(500);
    EXPECT_EQ(records.size(), 500);
    stores[1].is_disk_nearly_full = true;
    EXPECT_TRUE(write_records(500).empty());
    start_stores({0, 1});
    run_for(5s);
    return records;
  }

  void add_fourth_store() {
    start_stores({3});
    publish_map(add_store_node(*map, make_test_node(3)));
  }
};

TEST_F(DegradedReplicaTest, StoreThatCannotCatchUpReturnsItsRecordsAndDeniesNone) {
  const std::vector<SealedRecord> records = restart_two_nearly_full_stores();
  // Only the client loses store 2, so the others still know that they lack its records.
  client_connections.by_store[2] = {.next_attempt_at = kNoDeadline};
  client.get_links().handle_disconnect(now, "store:2");
  for (const SealedRecord& record : records) ASSERT_TRUE(read_record(record.flow_id));
  EXPECT_EQ(read_record(make_record().flow_id).error(), ReadError::kUnavailable);
}

TEST_F(DegradedReplicaTest, PartitionsMoveAwayFromStoreThatCannotCatchUp) {
  const std::vector<SealedRecord> records = restart_two_nearly_full_stores();
  add_fourth_store();
  publish_map(remove_store_node(*map, "store:0", StoreState::kDraining));
  ASSERT_TRUE(wait_until_balanced());
  run_for(5s);
  for (const SealedRecord& record : records) ASSERT_EQ(count_copies(record), 3);
  EXPECT_EQ(write_records(100).size(), 100);
}

TEST_F(DegradedReplicaTest, MoveFinishesWithOneReplicaDeadAndTheDepartingOneRestarted) {
  kill_store(1);
  const std::vector<SealedRecord> records = write_records(200);
  ASSERT_EQ(records.size(), 200);
  kill_store(2);
  start_stores({0, 1});
  add_fourth_store();
  ASSERT_TRUE(wait_until_balanced());
  for (const SealedRecord& record : records) ASSERT_EQ(count_copies(record), 3);
}

TEST_F(DegradedReplicaTest, MoveDeniesNoRecordThatOnlyADeadReplicaHas) {
  kill_store(1);
  const SealedRecord record = write_records(1).at(0);
  kill_store(2);
  stores[0].disk = {};
  start_stores({0, 1});
  add_fourth_store();
  publish_map(remove_store_node(*map, "store:0", StoreState::kDraining));
  ASSERT_TRUE(wait_until_balanced());
  run_for(12s);
  EXPECT_EQ(read_record(record.flow_id).error(), ReadError::kUnavailable);
  start_stores({2});
  EXPECT_TRUE(run_until([&] { return count_copies(record) == 3; }));
}

TEST_F(DegradedReplicaTest, StoreWithoutExclusionsNeitherReturnsNorStoresRecords) {
  const SealedRecord stored_record = write_records(1).at(0);
  for (Store& store : stores) store.has_exclusions = false;
  start_stores({0, 1, 2});
  run_for(10s);
  EXPECT_FALSE(read_record(stored_record.flow_id));
  const SealedRecord new_record = make_record();
  EXPECT_FALSE(write_record(new_record));
  EXPECT_EQ(count_copies(new_record), 0);

  for (Store& store : stores) store.has_exclusions = true;
  ASSERT_TRUE(wait_until_ready());
  EXPECT_TRUE(read_record(stored_record.flow_id));
}

TEST_F(DegradedReplicaTest, WriteThatWaitsForTwoSlowCommitsMakesTheStoreUnready) {
  stores[0].is_disk_stalled = true;
  ASSERT_TRUE(write_record(make_record()));
  ASSERT_TRUE(write_record(make_record()));
  run_for(1700ms);
  stores[0].is_disk_stalled = false;
  run_for(kStep);
  stores[0].is_disk_stalled = true;
  EXPECT_TRUE(stores[0].replica->check_readiness());
  run_for(1700ms);
  EXPECT_FALSE(stores[0].replica->check_readiness());
}

TEST_F(DegradedReplicaTest, IdleStoreWithStalledDiskIsNeitherReadyNorWritable) {
  stores[0].is_disk_stalled = stores[1].is_disk_stalled = true;
  run_for(20s);
  EXPECT_FALSE(stores[0].replica->check_readiness());
  EXPECT_FALSE(stores[0].replica->get_snapshot().status.is_writable);
  EXPECT_FALSE(client.has_write_quorum(now));

  stores[0].is_disk_stalled = false;
  run_for(2s);
  EXPECT_TRUE(stores[0].replica->check_readiness());
  EXPECT_TRUE(client.has_write_quorum(now));
}

}  // namespace
}  // namespace sigedge::store
