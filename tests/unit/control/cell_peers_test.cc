#include "control/revocations/cell_peers.h"

#include <gmock/gmock.h>

namespace sigedge::control {
namespace {

// Cells 0 and 1 are partners, and each cell has 3 stores.
CellMap make_map_with_stores(std::size_t cell_count) {
  std::vector<Cell> cells;
  for (std::size_t id = 0; id < cell_count; ++id) {
    Cell cell{static_cast<CellId>(id), fmt::format("cell-{}", id), id == 0 ? "west" : "east"};
    for (std::size_t index = 3 * id; index < 3 * id + 3; ++index)
      cell.stores.push_back({fmt::format("store:{}", index), "zone", {SocketAddress()}});
    cells.push_back(cell);
  }
  cells[0].partner = CellId{1};
  return *CellMap::create(cells, CellId{0});
}

TEST(CellPeersTest, TwoPeersAtATimeCoverEveryStoreOfEveryOtherCell) {
  for (const std::size_t cell_count : {3, 5, 64}) {
    const CellMap map = make_map_with_stores(cell_count);
    std::set<std::string> names;
    for (std::uint64_t round = 0; round < 3 * cell_count; ++round) {
      const std::vector<RecordPeer> peers = select_cell_peers(map, round);
      ASSERT_EQ(peers.size(), 2);
      EXPECT_THAT(peers[0].name, testing::AnyOf("store:3", "store:4", "store:5"));
      names.insert({peers[0].name, peers[1].name});
    }
    EXPECT_EQ(names.size(), 3 * (cell_count - 1));
    EXPECT_FALSE(names.contains("store:0"));
  }
  EXPECT_THAT(select_cell_peers(CellMap(), 0), testing::IsEmpty());
}

TEST(CellPeersTest, AnotherCellMakesNoCopyCurrentEvenWithALocalStoresName) {
  const std::vector<StoreNode> stores = {
      {"store:0", "zone-0"}, {"store:1", "zone-1"}, {"store:2", "zone-2"}};
  RecordReplica replica("store:0", std::nullopt);
  for (const bool is_in_other_cell : {true, false}) {
    replica.add_answer({"store:1", net::NodeRole::kStore, {}, is_in_other_cell},
                       /*is_peer_current=*/true);
    replica.update_current(stores, RecordReplica::EtcdState::kSilent);
    EXPECT_EQ(replica.is_current(), !is_in_other_cell);
  }
}

}  // namespace
}  // namespace sigedge::control
