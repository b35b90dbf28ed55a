// A dialog's Contact is a transfer target, whatever host the phone has written there.
#include <gmock/gmock.h>

#include "sip/gateway/gateway_rules.h"
#include "unit/sip/rules_helpers.h"

namespace sigedge::sip {
namespace {

class DialogContactTest : public testing::Test {
 protected:
  static std::string get_target(const Decision& decision) {
    return std::string(parse_message(to_string_view(decision.message)).request_uri);
  }
  std::string publish_contact(const std::string& uri) {
    const auto invite =
        rules_.route_uplink(owner_, "alice", make_request({.headers = "m: <" + uri + ">\r\n"}));
    return std::string(parse_name_address(get_elements(invite, HeaderType::kContact).at(0)).uri);
  }
  UplinkDecision call_uri(const std::string& uri) {
    return rules_.route_uplink(EndpointId{{2}}, "bob", make_request({.uri = uri}));
  }

  const EndpointId owner_{{1}};
  GatewayRules rules_{{.advertised_address = "edge.test"}, make_key_ring({1})};
};

TEST_F(DialogContactTest, NewRequestReachesItsOwner) {
  for (const std::string uri : {"sip:a@h.invalid", "sip:a@10.0.0.7:5062;transport=tcp",
                                "sip:a@[2001:db8::7]", "sip:desk.example.net"}) {
    const auto uplink = call_uri(publish_contact(uri));
    EXPECT_THAT(get_target(uplink), testing::HasSubstr("edge.test"));
    const auto downlink = rules_.route_downlink(make_peer("192.0.2.9:5060"),
                                                {.text = to_string_view(uplink.message)});
    EXPECT_EQ(downlink.endpoint, owner_) << uri;
    EXPECT_EQ(get_target(downlink), uri);
  }
}

TEST_F(DialogContactTest, KeepsAGruuAndAnotherServicesParameter) {
  EXPECT_EQ(publish_contact("sip:a@example.net;gr=1"), "sip:a@example.net;gr=1");
  const std::string uri = "sip:+15550100@carrier.example;edge=east";
  EXPECT_EQ(get_target(call_uri(uri)), uri);
}

}  // namespace
}  // namespace sigedge::sip
