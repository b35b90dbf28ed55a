// A gateway and a phone together answer every request that names an anonymous call.
#include "sip/phone/call_isolator.h"

#include <gmock/gmock.h>

#include "crypto/system_random.h"
#include "sip/gateway/gateway_rules.h"
#include "unit/sip/rules_helpers.h"

namespace sigedge::sip {
namespace {

class CallIsolatorTest : public testing::Test {
 protected:
  enum class Arrival : std::uint8_t { kUnchanged, kPrefixed, kRefused };

  // Returns the URI of the Contact, as the other party gets it.
  std::string send_phone_message(const std::string& text) {
    isolator_.record_sent_message(parse_message(text));
    const auto decision = rules_.route_uplink(
        endpoint_, "alice", replace_once(text, "CSeq", "Contact: <sip:a@h.invalid>\r\nCSeq"));
    return std::string(parse_name_address(get_elements(decision, HeaderType::kContact).at(0)).uri);
  }

  std::string place_call(std::string_view call_id, const std::string& headers) {
    return send_phone_message(replace_once(make_request({.headers = headers}), "call-1", call_id));
  }

  Arrival receive_request(std::string_view call_id, const RequestParts& parts) {
    const std::string text = replace_once(make_request(parts), "call-1", call_id);
    request_ = rules_.route_downlink(make_peer("192.0.2.9:5060"), {FrameType::kMessage, text});
    if (!request_.is_forwarded()) {
      EXPECT_EQ(get_status_code(request_), 481);
      return Arrival::kRefused;
    }
    const Bytes content = isolator_.isolate_message(request_.message);
    EXPECT_EQ(isolator_.restore_message(content), request_.message);
    return content == request_.message ? Arrival::kUnchanged : Arrival::kPrefixed;
  }

  Arrival receive_in_dialog(std::string_view call_id, const std::string& uri,
                            const std::string& tag = "1", const std::string& method = "INVITE") {
    return receive_request(call_id, {.method = method, .uri = uri, .to = "sip:a@h;tag=" + tag});
  }

  const EndpointId endpoint_{{1}};
  GatewayRules rules_{{.advertised_address = "edge.test"}, make_key_ring({1})};
  CallIsolator isolator_{get_system_random()};
  DownlinkDecision request_;
  const std::string public_uri_ = place_call("public", "");
  const std::string private_uri_ = place_call("private", "Privacy: id\r\n");
  const std::string other_private_uri_ = place_call("other", "Privacy: id\r\n");
};

TEST_F(CallIsolatorTest, DialogIsReachableOnlyAtItsOwnContact) {
  rules_.set_key_ring(make_key_ring({2, 1}));
  EXPECT_EQ(receive_in_dialog("private", private_uri_), Arrival::kUnchanged);
  EXPECT_EQ(receive_in_dialog("private", public_uri_), Arrival::kPrefixed);
  EXPECT_EQ(receive_in_dialog("private", other_private_uri_), Arrival::kRefused);
  EXPECT_EQ(receive_in_dialog("public", public_uri_), Arrival::kUnchanged);
  EXPECT_EQ(receive_in_dialog("public", private_uri_), Arrival::kRefused);
  EXPECT_EQ(receive_in_dialog("public", private_uri_, "1", "ACK"), Arrival::kPrefixed);
}

TEST_F(CallIsolatorTest, HeaderNamesADialogOnlyAtItsOwnContact) {
  for (const char* header : {"Replaces: ID;to-tag=1;from-tag=2\r\n", "join: ID ; To-Tag = 1\r\n",
                             "Target-Dialog: ID;remote-tag=2;local-tag=1\r\n",
                             "o: dialog;call-id=\"ID\";to-tag=1\r\n"}) {
    SCOPED_TRACE(header);
    const auto receive_reference = [&](std::string_view call_id, const std::string& uri) {
      return receive_request(
          uri.substr(uri.find('=')),
          {.method = "SUBSCRIBE", .uri = uri, .headers = replace_once(header, "ID", call_id)});
    };
    EXPECT_EQ(receive_reference("private", private_uri_), Arrival::kUnchanged);
    EXPECT_EQ(receive_reference("private", public_uri_), Arrival::kPrefixed);
    EXPECT_EQ(receive_reference("Pri\\vate", public_uri_), Arrival::kPrefixed);
    EXPECT_EQ(receive_reference("private", other_private_uri_), Arrival::kRefused);
    EXPECT_EQ(receive_reference("public", public_uri_), Arrival::kUnchanged);
    EXPECT_EQ(receive_reference("public", private_uri_), Arrival::kRefused);
  }
}

TEST_F(CallIsolatorTest, RequestsToDifferentContactsShareNoCallId) {
  EXPECT_EQ(receive_request("private", {.uri = public_uri_}), Arrival::kPrefixed);
  EXPECT_EQ(receive_request("public", {.uri = private_uri_}), Arrival::kPrefixed);
  EXPECT_EQ(receive_request("first", {.uri = private_uri_}), Arrival::kUnchanged);
  EXPECT_EQ(receive_request("first", {.uri = public_uri_}), Arrival::kPrefixed);
  EXPECT_EQ(receive_request("first", {.uri = other_private_uri_}), Arrival::kPrefixed);
  EXPECT_EQ(receive_in_dialog("first", private_uri_, "2", "ACK"), Arrival::kUnchanged);
  EXPECT_EQ(receive_request("second", {.uri = public_uri_}), Arrival::kUnchanged);
  EXPECT_EQ(receive_request("second", {.uri = private_uri_}), Arrival::kPrefixed);
}

TEST_F(CallIsolatorTest, PrivateAnswerIsolatesItsDialogButNotItsTransaction) {
  receive_request("incoming", {.uri = public_uri_});
  const std::string uri = send_phone_message(answer_request(request_, 200, "Privacy: id\r\n"));
  EXPECT_EQ(receive_request("incoming", {.uri = public_uri_}), Arrival::kUnchanged);
  EXPECT_EQ(receive_in_dialog("incoming", public_uri_, "2", "PRACK"), Arrival::kUnchanged);
  EXPECT_EQ(receive_in_dialog("incoming", public_uri_, "2"), Arrival::kPrefixed);
  EXPECT_EQ(receive_in_dialog("incoming", uri, "2"), Arrival::kUnchanged);
  EXPECT_EQ(receive_in_dialog("incoming", uri, "3"), Arrival::kRefused);
}

TEST_F(CallIsolatorTest, RequesterGetsNoPrivateTokenForATagOfItsChoice) {
  receive_in_dialog("private", public_uri_);
  const std::string uri = send_phone_message(answer_request(request_, 200, "Privacy: id\r\n"));
  EXPECT_EQ(receive_in_dialog("private", uri), Arrival::kPrefixed);
}

TEST_F(CallIsolatorTest, FloodOfRequestsEvictsNoAnonymousCall) {
  for (int number = 0; number < 17'000; ++number) {
    receive_request(std::to_string(number), {.uri = public_uri_});
  }
  EXPECT_EQ(receive_in_dialog("private", public_uri_), Arrival::kPrefixed);
}

TEST_F(CallIsolatorTest, CallThatIsRepeatedWithoutPrivacyIsPublic) {
  EXPECT_EQ(receive_in_dialog("private", place_call("private", "")), Arrival::kUnchanged);
}

}  // namespace
}  // namespace sigedge::sip
