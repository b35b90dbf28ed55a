#include <gtest/gtest.h>

#include "unit/store/test_cluster.h"

namespace sigedge::store {
namespace {

// Release 0.3.0 publishes such a map to an emptied etcd after `sigedge exclude store:0`.
PartitionMap make_second_initial_map(const PartitionMap& first_map) {
  return *make_initial_partition_map({first_map.nodes.begin() + 1, first_map.nodes.end()});
}

class MapConflictTest : public testing::Test, public TestCluster {
 protected:
  MapConflictTest() : TestCluster(6) {}

  void SetUp() override {
    start_stores({0, 1, 2, 3, 4, 5});
    ASSERT_TRUE(wait_until_ready());
  }
};

TEST_F(MapConflictTest, SuccessorOfAnotherMapMakesNoRecordAbsent) {
  const std::vector<SealedRecord> records = write_records(300);
  ASSERT_EQ(records.size(), 300);
  publish_map(finish_partition_moves(make_second_initial_map(*map), {}));
  run_for(20s);
  for (const SealedRecord& record : records) ASSERT_TRUE(read_record(record.flow_id));
  EXPECT_EQ(stores[1].replica->get_snapshot().get_map_version(), 1);
}

TEST_F(MapConflictTest, EmptyStoreCompletesNoPartitionFromPeersWithAnotherMap) {
  publish_map(make_second_initial_map(*map));
  stores[1].disk = {};
  start_stores({1});
  stores[1].replica->handle_control_map(now, map);
  run_for(20s);
  EXPECT_TRUE(stores[1].replica->get_snapshot().complete.none());
  EXPECT_TRUE(stores[1].replica->get_snapshot().status.serving.none());
}

}  // namespace
}  // namespace sigedge::store
