#include "proxy/path_validator.h"

#include <gtest/gtest.h>

#include "crypto/system_random.h"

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

}  // namespace
}  // namespace sigedge::proxy
