#include "store/disk/rebuild_check.h"

#include <gtest/gtest.h>

#include "unit/store/test_records.h"

namespace sigedge::store {
namespace {

TEST(RebuildCheckTest, RequiresEveryOtherReplicaToBeCopyableUnderTheSameMap) {
  const auto map = std::make_shared<PartitionMap>(make_test_map(3, 3));
  const StoreReport intact{.map = map, .copyable = PartitionSet().set()};
  const auto check_with_third_store = [&](const StoreReport& report) {
    return are_peers_intact(*map, "store:0", {{"store:1", intact}, {"store:2", report}});
  };
  EXPECT_TRUE(check_with_third_store(intact));
  EXPECT_FALSE(check_with_third_store({map, PartitionSet().set().reset(63)}));
  const auto newer_map = std::make_shared<PartitionMap>(*map);
  ++newer_map->version;
  EXPECT_FALSE(check_with_third_store({newer_map, intact.copyable}));
  EXPECT_FALSE(are_peers_intact(*map, "store:0", {{"store:1", intact}}));
  EXPECT_FALSE(are_peers_intact(*map, "store:3", {}));

  map->nodes[2].state = StoreState::kLost;
  EXPECT_TRUE(are_peers_intact(*map, "store:0", {{"store:1", intact}}));
  map->nodes[1].state = StoreState::kLost;
  EXPECT_FALSE(are_peers_intact(*map, "store:0", {}));
}

}  // namespace
}  // namespace sigedge::store
