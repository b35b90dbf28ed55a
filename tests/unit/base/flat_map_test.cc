#include "base/flat_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace sigedge {
namespace {

TEST(FlatMapTest, MatchesOrderedMapThroughInsertionsAndErasures) {
  std::mt19937 random(1);
  for (const unsigned key_count : {3, 20, 1000}) {
    FlatMap<unsigned, int> map;
    std::map<unsigned, int> expected;
    for (int step = 0; step < 20'000; ++step) {
      const unsigned key = random() % key_count;
      ASSERT_EQ(map.find_value(key) != nullptr, expected.contains(key));
      if (random() % 3 == 0) {
        ASSERT_EQ(map.erase_entry(key), expected.erase(key) == 1);
      } else {
        ASSERT_EQ(++map[key], ++expected[key]);
      }
      ASSERT_EQ(map.get_size(), expected.size());
    }
    std::map<unsigned, int> visited;
    map.visit_entries([&](unsigned key, int value) { visited[key] += value; });
    EXPECT_EQ(visited, expected);
  }
}

}  // namespace
}  // namespace sigedge
