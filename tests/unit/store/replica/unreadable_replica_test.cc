#include <gtest/gtest.h>

#include "unit/store/test_cluster.h"

namespace sigedge::store {
namespace {

class UnreadableReplicaTest : public testing::Test, public TestCluster {
 protected:
  using Indexes = std::vector<std::size_t>;

  void SetUp() override {
    start_stores({0, 1, 2});
    ASSERT_TRUE(wait_until_ready());
    run_for(3s);
    records_ = write_records(500);
    ASSERT_EQ(records_.size(), 500);
    run_for(100ms);
  }

  void fail_reads(const Indexes& indexes) {
    for (const std::size_t index : indexes) {
      MemoryDisk& disk = stores[index].disk;
      for (const auto& [flow_id, record] : disk.records) disk.unreadable_flow_ids.insert(flow_id);
    }
    run_for(30s);
  }

  [[nodiscard]] Indexes list_rebuildable_stores() const {
    Indexes indexes;
    for (std::size_t index = 0; index < stores.size(); ++index) {
      const Store& store = stores[index];
      if (store.replica && store.storage->has_read_error() &&
          (store.replica->have_peers_been_intact(now) || store.replica->may_rebuild_first(now))) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  std::vector<SealedRecord> records_;
};

TEST_F(UnreadableReplicaTest, TwoReplicasRebuildInSequenceDuringWrites) {
  fail_reads({0, 1});
  for (const std::size_t index : Indexes{0, 1}) {
    ASSERT_EQ(list_rebuildable_stores(), Indexes{index});
    stores[index].disk = {};
    start_stores({index});
    for (int write_count = 0; write_count < 60; ++write_count) {
      run_for(500ms);
      records_.push_back(write_records(1).at(0));
    }
  }
  run_for(15s);
  for (const SealedRecord& record : records_) ASSERT_EQ(count_copies(record), 3);
}

TEST_F(UnreadableReplicaTest, NoneRebuildsIfTheReadableReplicaLacksPartOfABucket) {
  stores[2].is_disk_nearly_full = true;
  ASSERT_EQ(write_records(1).size(), 1);
  fail_reads({0, 1});
  EXPECT_EQ(list_rebuildable_stores(), Indexes{});
}

TEST_F(UnreadableReplicaTest, NoneRebuildsIfTheReadableReplicaLacksASlot) {
  run_for(10s);
  stores[2].is_disk_nearly_full = true;
  ASSERT_EQ(write_records(1).size(), 1);
  fail_reads({0, 1});
  EXPECT_EQ(list_rebuildable_stores(), Indexes{});
}

TEST_F(UnreadableReplicaTest, NoneRebuildsIfAllAreUnreadable) {
  fail_reads({0, 1, 2});
  EXPECT_EQ(list_rebuildable_stores(), Indexes{});
}

TEST_F(UnreadableReplicaTest, NoneRebuildsWhileAPeerIsDown) {
  kill_store(1);
  fail_reads({0});
  EXPECT_EQ(list_rebuildable_stores(), Indexes{});
}

}  // namespace
}  // namespace sigedge::store
