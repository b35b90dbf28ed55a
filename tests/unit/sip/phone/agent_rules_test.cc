#include <gmock/gmock.h>

#include "sip/phone/agent_rules.h"
#include "sip/tokens/contact_alias.h"
#include "unit/sip/rules_helpers.h"

namespace sigedge::sip {
namespace {

using enum HeaderType;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

class AgentRulesTest : public testing::Test {
 protected:
  PhoneDecision send_uplink(const std::string& text) {
    return rules_.route_uplink(phone_, {FrameType::kMessage, text});
  }
  PhoneDecision send_register(const std::string& contact_uri) {
    return send_uplink(
        make_request({.method = "REGISTER", .headers = "Contact: <" + contact_uri + ">\r\n"}));
  }
  static std::string get_contact_uri(const Decision& decision) {
    return std::string(parse_name_address(get_elements(decision, kContact).at(0)).uri);
  }

  const AgentOptions options_{*parse_socket_address("127.0.0.1:5060"), make_key(1)};
  AgentRules rules_{options_};
  Peer phone_ = make_peer("127.0.0.1:5070");
};

TEST_F(AgentRulesTest, RespondsToTheSourceRegardlessOfVia) {
  phone_ = make_peer("127.0.0.1:40000", Transport::kTcp);
  const PhoneDecision request =
      send_uplink(make_request({.via = "SIP/2.0/UDP h;rport;branch=b;received=192.0.2.1"}));
  EXPECT_THAT(get_elements(request, kVia),
              ElementsAre("SIP/2.0/UDP h;branch=b;received=127.0.0.1;rport=40000"));
  EXPECT_THAT(get_elements(request, kRecordRoute),
              ElementsAre("<sip:127.0.0.1:5060;transport=tcp;lr>"));
  const std::string response = answer_request(request);
  EXPECT_EQ(rules_.route_downlink(response).phone, phone_);
  EXPECT_EQ(rules_.route_downlink(replace_once(response, "40000", "25")).phone, phone_);
}

TEST_F(AgentRulesTest, KeepsThePeersRouteWithAnEqualAddress) {
  const PhoneDecision request = send_uplink(
      make_request({.headers = "Route: <sip:127.0.0.1;lr>,<sip:h;lr>,<sip:127.0.0.1;lr>\r\n"}));
  EXPECT_THAT(get_elements(request, kRoute), ElementsAre("<sip:h;lr>", "<sip:127.0.0.1;lr>"));
}

TEST_F(AgentRulesTest, RestoresOnlyItsOwnContactInRegisterResponse) {
  const PhoneDecision request = send_register("sip:a@127.0.0.1:5070");
  const std::string other_contact =
      "<sip:a@" + make_host_alias(make_key(2), {"127.0.0.1", 5070}).value() + ":5070>";
  const std::string contacts = "m: <" + get_contact_uri(request) + ">," + other_contact + "\r\n";
  EXPECT_THAT(get_elements(rules_.route_downlink(answer_request(request, 200, contacts)), kContact),
              ElementsAre("<sip:a@127.0.0.1:5070>", other_contact));
}

TEST_F(AgentRulesTest, DeliversToRegisteredContactAfterRestart) {
  const std::string contact_uri = "sip:a@[::1]:5070;transport=tcp";
  const std::string alias_uri = get_contact_uri(send_register(contact_uri));
  const auto decision = AgentRules(options_).route_downlink(make_request({.uri = alias_uri}));
  EXPECT_EQ(decision.phone, make_peer("[::1]:5070", Transport::kTcp));
  EXPECT_EQ(parse_message(to_string_view(decision.message)).request_uri, contact_uri);
}

TEST_F(AgentRulesTest, Answers480InsteadOfSendingToAnUnverifiedAddress) {
  const std::string alias_uri = get_contact_uri(send_register("sip:a@127.0.0.1:5070"));
  for (const std::string& uri :
       {std::string("sip:a@127.0.0.1:25"), replace_once(alias_uri, ":5070", ":25"),
        get_contact_uri(send_register("sip:a@192.0.2.1"))}) {
    EXPECT_EQ(get_status_code(AgentRules(options_).route_downlink(make_request({.uri = uri}))),
              480);
  }
}

TEST_F(AgentRulesTest, ReplacesContactOfSuccessButNotOfRedirection) {
  send_register("sip:a@127.0.0.1:5070");
  const PhoneDecision request = rules_.route_downlink(make_request());
  const std::string contact = "Contact: <sip:c@127.0.0.1>\r\n";
  EXPECT_THAT(get_contact_uri(send_uplink(answer_request(request, 200, contact))),
              testing::EndsWith(".invalid"));
  EXPECT_EQ(get_contact_uri(send_uplink(answer_request(request, 302, contact))), "sip:c@127.0.0.1");
}

TEST_F(AgentRulesTest, RespondsToTheViaPortUnlessThePhoneAsksForRportOrIsBehindNat) {
  phone_ = make_peer("127.0.0.1:40000");
  for (const auto& [sent_by, expected_port] :
       std::vector<std::pair<std::string, int>>{{"127.0.0.1:5070", 5070},
                                                {"phone.test", 5060},
                                                {"127.0.0.1:5070;rport", 40000},
                                                {"10.0.0.2:5070", 40000}}) {
    const PhoneDecision request = send_uplink(make_request({.via = "SIP/2.0/UDP " + sent_by}));
    EXPECT_EQ(request.phone.address.port, expected_port);
    EXPECT_EQ(rules_.route_downlink(answer_request(request)).phone, request.phone);
  }
}

TEST_F(AgentRulesTest, ConnectsToTheViaPortAfterTheRequestsConnectionHasClosed) {
  phone_ = make_peer("127.0.0.1:40000", Transport::kTcp);
  const PhoneDecision request = send_uplink(make_request({.via = "SIP/2.0/TCP h:5070;branch=b"}));
  rules_.forget_socket(phone_);
  EXPECT_EQ(rules_.route_downlink(answer_request(request)).phone,
            make_peer("127.0.0.1:5070", Transport::kTcp));
}

TEST_F(AgentRulesTest, ExtendsPrivacyToTheCancelButNotToAnotherCall) {
  send_uplink(make_request({.headers = "Privacy: id\r\n"}));
  EXPECT_THAT(get_elements(send_uplink(make_request({.method = "CANCEL"})), kPrivacy),
              ElementsAre("id"));
  EXPECT_THAT(get_elements(send_uplink(replace_once(make_request(), "call-1", "call-2")), kPrivacy),
              IsEmpty());
}

TEST_F(AgentRulesTest, WritesNoLocalAddressInAnAnonymousCall) {
  const PhoneDecision request = send_uplink(
      make_request({.via = "SIP/2.0/UDP h.invalid;branch=b", .headers = "Privacy: id\r\n"}));
  EXPECT_THAT(copy_text(request.message), Not(testing::ContainsRegex("127.0.0.1|5060|5070")));
  phone_ = make_peer("127.0.0.1:5080");
  send_register("sip:a@127.0.0.1:5080");
  const PhoneDecision answer = rules_.route_downlink(answer_request(
      request, 200,
      fmt::format("Record-Route: {0}, {0}\r\n", get_elements(request, kRecordRoute).at(0))));
  EXPECT_EQ(answer.phone, request.phone);
  EXPECT_THAT(get_elements(answer, kRecordRoute),
              ElementsAre("<sip:agent.invalid;lr>", "<sip:127.0.0.1:5060;lr>"));

  const PhoneDecision invite =
      rules_.route_downlink(make_request({.headers = "Route: <sip:agent.invalid;lr>\r\n"}));
  EXPECT_THAT(get_elements(invite, kRoute), IsEmpty());
  EXPECT_THAT(get_elements(send_uplink(answer_request(invite, 200,
                                                      "Record-Route: <sip:127.0.0.1:5060;lr>\r\n")),
                           kRecordRoute),
              ElementsAre("<sip:agent.invalid;lr>"));
}

TEST_F(AgentRulesTest, DropsResponseWithAnotherTopVia) {
  EXPECT_EQ(send_uplink(answer_request(send_uplink(make_request()))).outcome,
            Outcome::kInvalidRoute);
}

}  // namespace
}  // namespace sigedge::sip
