#include "cluster/plan/redundancy.h"

#include <gmock/gmock.h>

namespace sigedge::cluster {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// Proxy i is in zone i.
std::vector<std::string> find_shortages(double usage_cores, const std::vector<double>& capacities) {
  std::vector<Node> nodes(capacities.size());
  std::vector<WorkerLoad> loads;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].zone_index = index;
    loads.push_back({&nodes[index], usage_cores, capacities[index]});
  }
  return find_capacity_shortages(Role::kProxy, loads);
}

TEST(CapacityTest, ReportsEachZoneOnceSurvivorsWouldExceedTheLimit) {
  EXPECT_THAT(find_shortages(0.56, {1, 1, 1}), IsEmpty());
  EXPECT_THAT(find_shortages(0.58, {1, 1, 1}), SizeIs(3));
}

TEST(CapacityTest, SmallestSurvivorDecides) {
  EXPECT_THAT(find_shortages(0.8, {8, 1, 8}),
              ElementsAre(HasSubstr("zone-0, a proxy would need 120%"), HasSubstr("zone-2")));
}

TEST(CapacityTest, ReportsNothingForOneZoneOrAnUnknownCapacity) {
  EXPECT_THAT(find_shortages(0.9, {1}), IsEmpty());
  EXPECT_THAT(find_shortages(0.9, {1, 0, 1}), IsEmpty());
}

}  // namespace
}  // namespace sigedge::cluster
