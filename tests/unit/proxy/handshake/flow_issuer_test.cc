#include "proxy/handshake/flow_issuer.h"

#include <gtest/gtest.h>

#include "crypto/system_random.h"

namespace sigedge::proxy {
namespace {

TEST(FlowIssuerTest, IdentityLimitIgnoresStepsOfClusterTime) {
  FlowIssuer issuer({.identity_limit = {.rate_per_s = 1, .burst = 1}}, get_system_random());
  const IssuerView view{std::make_shared<KeyRing>(*KeyRing::create(std::array{ClusterKey{}}, 0)),
                        std::make_shared<RoutePlanner>(std::span<const ProxyMember>()),
                        std::make_shared<Revocations>()};
  const auto try_issue_flow = [&](Duration monotonic_time, Duration cluster_time_step) {
    return std::holds_alternative<IssuedFlow>(issuer.issue_flow(
        MonotonicTime(monotonic_time), ClusterTime(1'800'000'000s + cluster_time_step), view,
        {.identity = "alice"}, [](const FlowId&) { return SecretKey(); }));
  };
  EXPECT_TRUE(try_issue_flow(100s, 0h));
  EXPECT_TRUE(try_issue_flow(102s, -2h));
  EXPECT_FALSE(try_issue_flow(102s, 2h));
}

}  // namespace
}  // namespace sigedge::proxy
