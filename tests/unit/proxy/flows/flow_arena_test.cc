#include "proxy/flows/flow_arena.h"

#include <gtest/gtest.h>

#include <set>
#include <type_traits>

#include "protocol/limits.h"

namespace sigedge::proxy {
namespace {

static_assert(!std::is_move_constructible_v<Flow> && !std::is_move_assignable_v<Flow>,
              "a copy would read its identity from adjacent memory");

std::string make_identity(std::size_t index) {
  std::string identity(1 + index % kMaxIdentitySize, static_cast<char>('a' + index % 26));
  return identity;
}

// Fills several blocks with flows of every size, checks them, and destroys them.
std::set<FlowHandle> cycle_flows(FlowArena& arena) {
  std::vector<FlowHandle> handles(10'000);
  for (std::size_t index = 0; index < handles.size(); ++index) {
    handles[index] = arena.create_flow({.identity = make_identity(index)});
  }
  for (std::size_t index = 0; index < handles.size(); ++index) {
    const Flow& flow = arena.get_flow(handles[index]);
    EXPECT_EQ(flow.get_identity(), make_identity(index));
    EXPECT_EQ(flow.endpoint, make_endpoint_id(make_identity(index), {}));
    arena.destroy_flow(handles[index]);
  }
  return {handles.begin(), handles.end()};
}

TEST(FlowArenaTest, KeepsFlowsApartAndReusesTheirMemory) {
  FlowArena arena;
  const std::set<FlowHandle> first_handles = cycle_flows(arena);
  EXPECT_EQ(cycle_flows(arena), first_handles);
}

}  // namespace
}  // namespace sigedge::proxy
