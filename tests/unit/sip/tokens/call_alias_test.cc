// A gateway alone hides an anonymous call, whatever the phone's release and state.
#include "sip/tokens/call_alias.h"

#include <gmock/gmock.h>

#include <set>

#include "sip/gateway/gateway_rules.h"
#include "unit/sip/rules_helpers.h"

namespace sigedge::sip {
namespace {

using enum HeaderType;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class CallAliasTest : public testing::Test {
 protected:
  static constexpr std::string_view kAgentRoute = "<sip:127.0.0.1:5060;lr>";

  static std::string get_value(const Decision& decision, HeaderType type) {
    return std::string(parse_message(to_string_view(decision.message)).get_value(type));
  }
  static std::string get_contact_uri(const Decision& decision) {
    return std::string(parse_name_address(get_value(decision, kContact)).uri);
  }
  static std::string get_tag(const Decision& decision) {
    return std::string(get_sender_tag(parse_message(to_string_view(decision.message))));
  }

  UplinkDecision send_uplink(const std::string& text) {
    return rules_.route_uplink(caller_, "alice", text);
  }
  DownlinkDecision send_downlink(const std::string& text) {
    return rules_.route_downlink(make_peer("192.0.2.9:5060"), {FrameType::kMessage, text});
  }
  UplinkDecision send_phone_request(const RequestParts& parts,
                                    std::string_view call_id = "call-1") {
    const std::string text = replace_once(make_request(parts), "alice@", "anonymous@");
    return send_uplink(replace_once(text, "call-1", call_id));
  }
  UplinkDecision place_call(std::string_view call_id) {
    return send_phone_request(
        {.headers = fmt::format("Record-Route: {}\r\nm: <sip:a@h.invalid>\r\n", kAgentRoute)},
        call_id);
  }
  DownlinkDecision send_core_request(RequestParts parts, const std::string& call_id) {
    parts.via = "SIP/2.0/UDP core.test;branch=z9hG4bKcore";
    const std::string text = replace_once(make_request(parts), "tag=1", "tag=2");
    return send_downlink(replace_once(text, "call-1", call_id));
  }
  DownlinkDecision send_core_bye(const std::string& uri, const std::string& route = "") {
    return send_core_request({.method = "BYE",
                              .uri = uri,
                              .to = get_value(invite_, kFrom),
                              .headers = route.empty() ? "" : "Route: " + route + "\r\n"},
                             alias_);
  }

  const EndpointId caller_{{1}};
  const std::string public_token_ = make_endpoint_token(*make_key_ring({1}), caller_);
  const std::string public_uri_ = "sip:a@h.invalid;edge=" + public_token_;
  GatewayRules rules_{{.advertised_address = "edge.test"}, make_key_ring({2, 1})};
  const UplinkDecision invite_ = place_call("call-1");
  const std::string alias_ = get_value(invite_, kCallId);
  const std::string route_ = get_value(invite_, kRecordRoute);
  const std::string answer_text_ = answer_request(invite_, 200, "Record-Route: " + route_ + "\r\n");
  const DownlinkDecision answer_ = send_downlink(answer_text_);
};

TEST_F(CallAliasTest, CalleeGetsNoCallIdOrAddressOfThePhone) {
  EXPECT_THAT(copy_text(invite_.message), Not(testing::ContainsRegex("call-1|127.0.0.1|bKphone")));
  EXPECT_EQ(get_value(answer_, kCallId), "call-1");
  EXPECT_THAT(get_elements(answer_, kVia), ElementsAre(kPhoneVia));
  EXPECT_THAT(get_elements(answer_, kRecordRoute), ElementsAre(route_, kAgentRoute));
}

TEST_F(CallAliasTest, CancelAndAckOfFailureMatchTheirInvite) {
  const std::string to = get_value(send_downlink(answer_request(invite_, 486)), kTo);
  for (const auto& request : {send_phone_request({.method = "CANCEL"}),
                              send_phone_request({.method = "ACK", .to = to})}) {
    EXPECT_EQ(get_value(request, kCallId), alias_);
    EXPECT_EQ(get_elements(request, kVia), get_elements(invite_, kVia));
  }
}

TEST_F(CallAliasTest, CancelMatchesAnInviteThatDeclinesPrivacy) {
  const auto invite = send_phone_request({.headers = "Privacy: none\r\n"});
  const auto cancel = send_phone_request({.method = "CANCEL"});
  EXPECT_EQ(get_value(cancel, kCallId), get_value(invite, kCallId));
  EXPECT_EQ(get_elements(cancel, kVia), get_elements(invite, kVia));
  EXPECT_EQ(get_value(invite, kPrivacy), "none");
  EXPECT_EQ(get_value(send_downlink(answer_request(invite)), kCallId), "call-1");
}

TEST_F(CallAliasTest, FailureResponseHasNoContactOfThePhone) {
  const auto bye = send_core_bye(get_contact_uri(invite_), route_);
  const auto response = send_uplink(answer_request(bye, 488, "m: <sip:secret@h.invalid>\r\n"));
  ASSERT_TRUE(response.is_forwarded());
  EXPECT_THAT(copy_text(response.message), Not(HasSubstr("secret")));
}

TEST_F(CallAliasTest, DialogSurvivesKeyRotationAndNeedsNeitherRouteNorPrivacy) {
  rules_.set_key_ring(make_key_ring({3, 2}));
  const auto own_bye = send_uplink(make_request({.method = "BYE", .to = get_value(answer_, kTo)}));
  EXPECT_EQ(get_value(own_bye, kCallId), alias_);
  EXPECT_EQ(get_value(own_bye, kTo), "<sip:bob@example.net>;tag=2");
  EXPECT_EQ(get_value(own_bye, kPrivacy), "id");

  const auto bye = send_core_bye(get_contact_uri(invite_), route_);
  ASSERT_TRUE(bye.is_forwarded());
  EXPECT_EQ(get_value(bye, kCallId), "call-1");
  EXPECT_EQ(get_tag(bye), get_tag(answer_));
  EXPECT_THAT(get_elements(bye, kRoute), ElementsAre(kAgentRoute));
  for (const auto& response : {send_uplink(answer_request(bye)),
                               *GatewayRules::answer_undelivered_downlink(bye.message)}) {
    EXPECT_EQ(get_value(response, kCallId), alias_);
    EXPECT_EQ(get_value(response, kFrom), "<sip:alice@example.net>;tag=2");
  }
}

TEST_F(CallAliasTest, NoOtherTokenOfTheCallerRestoresAnything) {
  for (const std::string& uri : {public_uri_, get_contact_uri(place_call("call-2"))}) {
    const std::string replaces = fmt::format("Replaces: {};to-tag=1;from-tag=2\r\n", alias_);
    for (const auto& probe : {send_core_bye(uri), send_core_request({.uri = uri}, alias_),
                              send_core_request({.uri = uri, .headers = replaces}, "new")}) {
      EXPECT_THAT(probe.message, Not(IsEmpty()));
      EXPECT_THAT(copy_text(probe.message), Not(HasSubstr("call-1")));
    }
  }
  const std::string via = get_value(invite_, kVia);
  const auto response =
      send_downlink(replace_once(answer_text_, via.substr(via.rfind('=') + 1), public_token_));
  EXPECT_FALSE(response.is_forwarded());
}

TEST_F(CallAliasTest, RoutesAreRestoredOnlyInTheirOwnCall) {
  const auto other_invite = place_call("call-2");
  const auto request = send_core_request(
      {.uri = get_contact_uri(other_invite), .headers = "Route: " + route_ + "\r\n"}, "new");
  ASSERT_TRUE(request.is_forwarded());
  EXPECT_THAT(get_elements(request, kRoute), IsEmpty());
  const auto response =
      send_downlink(answer_request(other_invite, 200, "Record-Route: " + route_ + "\r\n"));
  EXPECT_THAT(get_elements(response, kRecordRoute), ElementsAre(route_));
}

TEST_F(CallAliasTest, EqualRequestsToDifferentContactsGetDifferentCallIds) {
  std::set<std::string> call_ids;
  for (const std::string& uri :
       {public_uri_, get_contact_uri(invite_), get_contact_uri(place_call("call-2"))}) {
    call_ids.insert(get_value(send_core_request({.uri = uri}, "new"), kCallId));
    call_ids.insert(get_value(send_core_request({.method = "CANCEL", .uri = uri}, "new"), kCallId));
    const auto ack = send_core_request({.method = "ACK", .uri = uri, .to = "sip:a@h;tag=5"}, "new");
    call_ids.insert(get_value(ack, kCallId));
  }
  EXPECT_EQ(call_ids.size(), 3U);
}

TEST_F(CallAliasTest, TransferToTheAnonymousContactReplacesItsDialog) {
  const auto invite =
      send_core_request({.uri = get_contact_uri(invite_),
                         .headers = fmt::format("Replaces: {};to-tag=1;from-tag=2\r\n", alias_)},
                        "new");
  EXPECT_THAT(copy_text(invite.message),
              HasSubstr("Replaces: call-1;to-tag=1;from-tag=" + get_tag(answer_) + "\r\n"));
  const auto answer = send_uplink(
      answer_request(invite, 200,
                     fmt::format("Record-Route: <sip:pbx;lr>, {}, {}\r\nm: <sip:a@h.invalid>\r\n",
                                 kAgentRoute, get_value(invite, kRecordRoute))));
  EXPECT_EQ(get_value(answer, kCallId), "new");
  EXPECT_THAT(get_elements(answer, kRecordRoute), ElementsAre(HasSubstr("@edge.test")));

  const auto bye =
      send_core_request({.method = "BYE",
                         .uri = get_contact_uri(answer),
                         .to = get_value(answer, kTo),
                         .headers = "Route: " + get_value(answer, kRecordRoute) + "\r\n"},
                        "new");
  EXPECT_EQ(get_value(bye, kCallId), get_value(invite, kCallId));
  EXPECT_EQ(get_tag(bye), get_tag(invite));
  EXPECT_THAT(get_elements(bye, kRoute), ElementsAre(kAgentRoute, "<sip:pbx;lr>"));
}

TEST_F(CallAliasTest, PhoneNamesTheDialogAsTheOtherPartyKnowsIt) {
  for (const char* header :
       {"Refer-To: <sip:bob@h?Require=replaces&Replaces={0}%3Bto-tag%3D{1}%3Bfrom-tag%3D1&a>\r\n",
        "Target-Dialog: {0};remote-tag=1;local-tag={1}\r\n",
        "Event: dialog;to-tag={1};call-id=\"{0}\"\r\n"}) {
    const auto make_header = [&](std::string_view call_id, std::string_view tag) {
      return fmt::format(fmt::runtime(header), call_id, tag);
    };
    const auto request = send_uplink(
        make_request({.method = "REFER", .headers = make_header("call-1", get_tag(answer_))}));
    EXPECT_THAT(copy_text(request.message), HasSubstr(make_header(alias_, "2")));
  }
}

TEST_F(CallAliasTest, RequestWithoutFromTagCanBeAnswered) {
  const auto request = send_downlink(
      replace_once(make_request({.uri = get_contact_uri(place_call("call-2"))}), ";tag=1", ""));
  const auto response = send_uplink(answer_request(request));
  EXPECT_EQ(get_value(response, kCallId), "call-1");
  EXPECT_EQ(get_value(response, kFrom), "<sip:alice@example.net>");
}

TEST_F(CallAliasTest, ForgedSuffixAddsNoHeader) {
  const std::string tag = "2.edge." + encode_base64url(to_byte_view("a\r\nDiversion: <tel:1>"));
  const auto request = send_phone_request({.method = "BYE", .to = "sip:b@h;tag=" + tag});
  ASSERT_TRUE(request.is_forwarded());
  EXPECT_THAT(copy_text(request.message), Not(HasSubstr("Diversion")));
}

}  // namespace
}  // namespace sigedge::sip
