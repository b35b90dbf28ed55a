#include "proxy/flows/path_validator.h"

#include <gtest/gtest.h>

#include "crypto/system_random.h"
#include "proxy/flows/flow_arena.h"

namespace sigedge::proxy {
namespace {

TEST(PathValidatorTest, ValidationExpiresThreeSecondsAfterItsLatestChallenge) {
  PathValidator validator(get_system_random());
  Flow flow;
  validator.challenge_path(MonotonicTime(0s), flow, {.transport = Transport::kUdp});
  validator.cancel_validation(flow);
  validator.challenge_path(MonotonicTime(1s), flow, {.transport = Transport::kTcp});
  validator.challenge_path(MonotonicTime(2s), flow, {.transport = Transport::kTcp});

  validator.remove_expired(MonotonicTime(4999ms));
  EXPECT_TRUE(flow.is_validating);
  validator.remove_expired(MonotonicTime(5s));
  EXPECT_FALSE(flow.is_validating);
}

TEST(PathValidatorTest, IdentityThatAnswersNoChallengeLeavesHeldFramesToOthers) {
  PathValidator validator(get_system_random());
  FlowArena arena;
  const auto count_held_frames = [&](const std::string& identity) {
    const FlowId flow_id{get_system_random().generate_array<FlowId::kSize>()};
    Flow& flow = arena.get_flow(arena.create_flow({.flow_id = flow_id, .identity = identity}));
    validator.challenge_path({}, flow, {});
    int frame_count = 0;
    while (validator.hold_frame(flow, {})) ++frame_count;
    return frame_count;
  };
  const int expected_count = count_held_frames("alice");
  while (count_held_frames("alice") != 0) {
  }
  EXPECT_EQ(count_held_frames("bob"), expected_count);
}

}  // namespace
}  // namespace sigedge::proxy
