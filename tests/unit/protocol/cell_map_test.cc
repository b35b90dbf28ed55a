#include "protocol/routing/cell_map.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

namespace sigedge {
namespace {

std::vector<Cell> make_four_cells() {
  return {{.id = CellId{0}, .name = "west-a", .region = "west", .partner = CellId{3}},
          {.id = CellId{1}, .name = "west-b", .region = "west", .weight = 300},
          {.id = CellId{2}, .name = "west-c", .region = "west", .weight = 0},
          {.id = CellId{3}, .name = "east-a", .region = "east", .partner = CellId{1}}};
}

std::string get_cell_map_error(std::vector<Cell> cells) {
  const Result<CellMap> map = CellMap::create(std::move(cells), CellId{0});
  return map ? "" : map.error().message;
}

TEST(CellMapTest, HomesFollowWeightsAndOnlyAnAddedCellGainsPhones) {
  std::vector<Cell> cells = make_four_cells();
  const CellMap before = *CellMap::create(cells, CellId{0});
  cells[2].weight = 100;
  const CellMap after = *CellMap::create(cells, CellId{0});
  std::map<std::string, double> shares;
  for (int key = 0; key < 65536; ++key) {
    const Cell& old_home = *before.find_home(static_cast<HomeKey>(key), "west");
    const Cell& new_home = *after.find_home(static_cast<HomeKey>(key), "west");
    ASSERT_NE(old_home.name, "west-c");
    ASSERT_THAT(new_home.name, testing::AnyOf(old_home.name, "west-c"));
    shares[new_home.name] += 1.0 / 65536;
  }
  EXPECT_NEAR(shares["west-a"], 0.2, 0.01);
  EXPECT_NEAR(shares["west-b"], 0.6, 0.01);
  EXPECT_NEAR(shares["west-c"], 0.2, 0.01);
}

TEST(CellMapTest, DrainedRegionHasNoHome) {
  std::vector<Cell> cells = make_four_cells();
  EXPECT_EQ(CellMap::create(cells, CellId{0})->list_homes({}).size(), 2);
  cells[3].weight = 0;
  const CellMap map = *CellMap::create(cells, CellId{3});
  EXPECT_EQ(map.find_home({}, "east"), nullptr);
  EXPECT_EQ(map.list_homes({}).size(), 1);
  EXPECT_TRUE(map.is_guest_cell(CellId{0}));
  EXPECT_FALSE(map.is_guest_cell(CellId{1}));
}

TEST(CellMapTest, RejectsInconsistentCells) {
  const auto get_error_after = [](const auto& edit) {
    std::vector<Cell> cells = make_four_cells();
    edit(cells);
    return get_cell_map_error(std::move(cells));
  };
  using testing::HasSubstr;
  EXPECT_THAT(get_error_after([](auto& cells) { cells[2].id = CellId{0}; }), HasSubstr("unique"));
  EXPECT_THAT(get_error_after([](auto& cells) { cells[2].name = "west-a"; }),
              HasSubstr("two cells"));
  EXPECT_THAT(get_error_after([](auto& cells) { cells[0].partner = CellId{1}; }),
              HasSubstr("another region"));
  EXPECT_THAT(get_error_after([](auto& cells) { cells[1].partner = cells[2].partner = CellId{3}; }),
              HasSubstr("partner of 3 cells"));
  EXPECT_THAT(
      get_error_after([](auto& cells) { cells[0].stores = cells[3].stores = {{"store:0"}}; }),
      HasSubstr("two nodes"));
  EXPECT_THAT(get_error_after([](auto& cells) {
                for (Cell& cell : cells) cell.weight = 0;
              }),
              HasSubstr("weight 0"));
}

}  // namespace
}  // namespace sigedge
