#include "sip/gateway/binding_owner.h"

#include <gmock/gmock.h>

#include "sip/gateway/gateway_rules.h"
#include "sip/phone/registration_renewer.h"
#include "support/revocations.h"
#include "unit/sip/rules_helpers.h"

namespace sigedge::sip {
namespace {

TEST(BindingOwnerTest, PathOfEveryLengthNamesItsOwner) {
  const std::string user(80, '!');
  const std::string identity = "sip:" + user + "1@Example.net";
  for (std::size_t host_size = 1; host_size <= 120; ++host_size) {
    for (const std::string& name : {identity, "sip:" + std::string(95, 'a') + "@example.net"}) {
      const std::string path = make_path(
          "sip:" + std::string(36, 't') + "@" + std::string(host_size, 'h') + ";transport=tcp",
          {name, ClusterTime(1'800'000'000s), make_certificate_tag("0A")});
      ASSERT_LE(path.size(), 254);
      const Uri route = parse_uri(parse_name_address(path).uri).value_or(Uri{});

      const auto is_revoked_by = [&](const test::RevokedPhone& phone) {
        return has_revoked_owner(route, *test::make_revocations({{user + "0@example.net"}, phone}));
      };
      ASSERT_FALSE(is_revoked_by({name, "0B"})) << path;
      ASSERT_TRUE(is_revoked_by({name, "0A"})) << path;
      ASSERT_TRUE(is_revoked_by({name})) << path;
    }
  }
}

TEST(BindingOwnerTest, RegisterHasOnlyTheGatewaysSubmissionHeader) {
  GatewayRules rules({.advertised_address = "edge.test"}, make_key_ring({1}));
  const UplinkDecision decision = rules.route_uplink(
      EndpointId{{1}}, "sip:r&d$,/@example.net",
      make_request({.method = "REGISTER", .headers = "Sigedge-Submission: 9.9.9.9\r\n"}),
      {.submission = Submission{ClusterTime(1'800'000'000s + 5ms), {0xab, 7}}});
  const std::string text = copy_text(decision.message);
  EXPECT_THAT(text, testing::HasSubstr("\r\nSigedge-Submission: 1800000000.005000.ab.7\r\n"));
  EXPECT_THAT(text, testing::Not(testing::HasSubstr("9.9.9.9")));
  EXPECT_THAT(text, testing::HasSubstr("P-Asserted-Identity: <sip:r&d$,/@example.net>"));
}

TEST(BindingOwnerTest, OnlyASupportingCoreGetsAnOwnerUpdateWithTheRevokedCertificates) {
  GatewayRules rules({.advertised_address = "edge.test"}, make_key_ring({1}));
  rules.set_revocations(
      test::make_revocations({{"alice@example.net", "0A"}, {"bob@example.net", "0B"}}));
  const std::string request = make_request(
      {.method = "REGISTER",
       .headers = "Proxy-Require: sigedge-owner\r\nSigedge-Revoked-Certificates: forged\r\n"});
  const auto route_request = [&](ClusterTime flow_created_at = ClusterTime(9h)) {
    return copy_text(rules
                         .route_uplink(EndpointId{{1}}, "sip:alice@Example.net", request,
                                       {.created_at = flow_created_at})
                         .message);
  };
  EXPECT_THAT(route_request(), testing::StartsWith("SIP/2.0 420 "));
  rules.enable_owner_updates();
  EXPECT_THAT(route_request(),
              testing::HasSubstr(fmt::format("\r\nSigedge-Revoked-Certificates: 0,{:x}\r\n",
                                             make_certificate_tag("0A"))));
  EXPECT_THAT(route_request(), testing::Not(testing::HasSubstr("forged")));

  rules.set_revocations(test::make_revocations({{"alice@example.net", "", ClusterTime(8h)}}));
  EXPECT_THAT(route_request(ClusterTime(9h - 1s)), testing::StartsWith("SIP/2.0 403 "));
  EXPECT_THAT(route_request(), testing::StartsWith("REGISTER "));
}

TEST(BindingOwnerTest, OwnerUpdateEndsAtAProxyThatIgnoresProxyRequire) {
  RegistrationRenewer renewer;
  renewer.request_owner_update({});
  const std::string request = copy_text(renewer.take_due_requests({}).at(0));
  const auto rejection = ProxiedMessage({FrameType::kMessage, request}).validate_message();
  EXPECT_EQ(rejection.value_or(Decision{}).outcome, Outcome::kTooManyHops);

  GatewayRules rules({.advertised_address = "edge.test"}, make_key_ring({1}));
  rules.enable_owner_updates();
  const UplinkDecision decision = rules.route_uplink(EndpointId{{1}}, "sip:alice@example.net",
                                                     request, {.created_at = ClusterTime(9h)});
  EXPECT_TRUE(decision.is_forwarded());
  EXPECT_THAT(copy_text(decision.message), testing::HasSubstr("\r\nMax-Forwards: 69\r\n"));
}

}  // namespace
}  // namespace sigedge::sip
