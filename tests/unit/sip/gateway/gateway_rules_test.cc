#include <gmock/gmock.h>

#include <random>

#include "sip/gateway/gateway_rules.h"
#include "sip/tokens/tokens.h"
#include "support/revocations.h"
#include "unit/sip/rules_helpers.h"

namespace sigedge::sip {
namespace {

using enum HeaderType;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class GatewayRulesTest : public testing::Test {
 protected:
  UplinkDecision send_uplink(const std::string& text) {
    return rules_.route_uplink(alice_, "sip:alice@example.net", text);
  }
  DownlinkDecision send_downlink(const std::string& text) {
    return rules_.route_downlink(core_, {FrameType::kMessage, text});
  }
  std::string make_route(const EndpointId& endpoint) {
    return "<sip:" + make_endpoint_token(*key_ring_, endpoint) + "@edge.test;transport=tcp;lr>";
  }
  RequestParts make_downlink_parts() {
    return {.via = "SIP/2.0/TCP core.test:5080;branch=z9hG4bKcore",
            .headers = "Route: " + make_route(alice_) + "\r\n"};
  }

  const EndpointId alice_{{1}};
  const EndpointId bob_{{2}};
  const Peer core_ = make_peer("192.0.2.9:40000", Transport::kTcp);
  std::shared_ptr<const KeyRing> key_ring_ = make_key_ring({1});
  GatewayRules rules_{{.advertised_address = "edge.test"}, key_ring_, 3};
};

TEST_F(GatewayRulesTest, ReplacesThePathOfRegister) {
  const auto decision = send_uplink(
      make_request({.method = "REGISTER", .headers = "Path: " + make_route(bob_) + "\r\n"}));
  EXPECT_THAT(get_elements(decision, kPath),
              ElementsAre(replace_once(make_route(alice_), ">", ";ob>")));
  EXPECT_THAT(get_elements(decision, kSupported), ElementsAre("path"));
  EXPECT_THAT(get_elements(decision, kMaxForwards), ElementsAre("70"));
}

TEST_F(GatewayRulesTest, RecordRoutesOnlyRequestsThatCanCreateDialogs) {
  for (const char* method : {"INVITE", "SUBSCRIBE", "REFER", "NOTIFY"}) {
    EXPECT_THAT(get_elements(send_uplink(make_request({.method = method})), kRecordRoute),
                ElementsAre(make_route(alice_)));
  }
  EXPECT_THAT(get_elements(send_uplink(make_request({.to = "sip:b@h;tag=2"})), kRecordRoute),
              IsEmpty());
}

TEST_F(GatewayRulesTest, BranchIsSharedWithinTransactionButNotBetweenEndpoints) {
  const auto get_branch = [](const Decision& decision) {
    return std::string(parse_message(to_string_view(decision.message)).top_via.branch);
  };
  const std::string branch = get_branch(send_uplink(make_request()));
  rules_.set_key_ring(make_key_ring({2, 1}));
  EXPECT_EQ(get_branch(send_uplink(make_request({.method = "CANCEL"}))), branch);
  EXPECT_EQ(get_branch(send_uplink(make_request({.method = "ACK", .to = "sip:b@h;tag=2"}))),
            branch);
  EXPECT_NE(get_branch(send_uplink(make_request({.via = std::string(kPhoneVia) + "2"}))), branch);
  EXPECT_NE(get_branch(rules_.route_uplink(bob_, "bob", make_request())), branch);
}

TEST_F(GatewayRulesTest, RejectsAnotherEndpointsTokenOnlyAsFirstRoute) {
  const auto send_routes = [&](const std::string& routes) {
    return send_uplink(make_request({.headers = "Route: " + routes + "\r\n"}));
  };
  EXPECT_EQ(get_status_code(send_routes(make_route(bob_))), 403);
  EXPECT_THAT(get_elements(send_routes(make_route(alice_) + "," + make_route(bob_)), kRoute),
              ElementsAre(make_route(bob_)));
}

TEST_F(GatewayRulesTest, ReplacesAssertedIdentities) {
  const auto decision = send_uplink(
      make_request({.headers = "p-asserted-identity :\r\n <sip:forged@h>\r\n"
                               "P-Preferred-Identity: forged\r\nRemote-Party-ID: forged\r\n"}));
  EXPECT_THAT(copy_text(decision.message), Not(HasSubstr("forged")));
  EXPECT_THAT(get_elements(decision, kAssertedIdentity), ElementsAre("<sip:alice@example.net>"));
}

TEST_F(GatewayRulesTest, WithholdsPrivateIdentityFromPhone) {
  RequestParts parts = make_downlink_parts();
  parts.headers += "P-Asserted-Identity: <sip:carol@h>\r\n";
  EXPECT_THAT(copy_text(send_downlink(make_request(parts)).message), HasSubstr("carol"));
  parts.headers += "Privacy: header; ID\r\n";
  const auto decision = send_downlink(make_request(parts));
  EXPECT_TRUE(decision.is_forwarded());
  EXPECT_THAT(copy_text(decision.message), Not(HasSubstr("carol")));
}

TEST(IdentityUriTest, EscapesTextThatCouldEndTheUri) {
  EXPECT_EQ(make_identity_uri("tel:+15550100", "d"), "tel:+15550100");
  EXPECT_EQ(make_identity_uri("SIP:alice@example.net", "d"), "SIP:alice@example.net");
  EXPECT_EQ(make_identity_uri("alice@example.net", "d"), "sip:alice@example.net");
  EXPECT_EQ(make_identity_uri("Zo\xc3\xab 100%", "d"), "sip:Zo%C3%AB%20100%25@d");
  EXPECT_EQ(make_identity_uri("a@h>;x", "d"), "sip:a%40h%3E%3Bx@d");
  EXPECT_EQ(make_identity_uri("sip:a@h>,<b\r\n", "d"), "sip:a@h%3E%2C%3Cb%0D%0A");
}

TEST_F(GatewayRulesTest, RoutesResponseToTheRequestsEndpoint) {
  const auto decision = send_downlink(answer_request(send_uplink(make_request())));
  EXPECT_EQ(decision.endpoint, alice_);
  EXPECT_THAT(get_elements(decision, kVia), ElementsAre(kPhoneVia));
}

TEST_F(GatewayRulesTest, AcceptsUplinkResponseOnlyForItsEndpointAndTransaction) {
  const std::string response = answer_request(send_downlink(make_request(make_downlink_parts())));
  EXPECT_EQ(send_uplink(response).return_path, (ReturnPath{core_, 5080, 3}));
  EXPECT_EQ(rules_.route_uplink(bob_, "bob", response).outcome, Outcome::kInvalidRoute);
  EXPECT_EQ(send_uplink(replace_once(response, "z9hG4bKcore", "z9hG4bKother")).outcome,
            Outcome::kInvalidRoute);
  for (std::size_t index = response.find("token="); response[index] != '\r'; ++index) {
    std::string altered = response;
    altered[index] = altered[index] == 'A' ? 'B' : 'A';
    EXPECT_EQ(send_uplink(altered).outcome, Outcome::kInvalidRoute) << altered;
  }
}

TEST_F(GatewayRulesTest, TokenIsValidWhileItsKeyIsInTheRing) {
  const std::string request = make_request(make_downlink_parts());
  rules_.set_key_ring(make_key_ring({2, 1}));
  EXPECT_EQ(send_downlink(request).endpoint, alice_);
  rules_.set_key_ring(make_key_ring({2}));
  EXPECT_EQ(get_status_code(send_downlink(request)), 403);
}

TEST_F(GatewayRulesTest, AbsorbsOnlyTheCoresAckOfItsOwn480) {
  RequestParts parts = make_downlink_parts();
  const UplinkDecision response =
      GatewayRules::answer_undelivered_downlink(send_downlink(make_request(parts)).message).value();
  EXPECT_EQ(get_status_code(response), 480);
  EXPECT_EQ(response.return_path->source, core_);
  EXPECT_THAT(get_elements(response, kVia), ElementsAre(parts.via));

  parts.method = "ACK";
  EXPECT_FALSE(
      GatewayRules::answer_undelivered_downlink(send_downlink(make_request(parts)).message));
  parts.to = get_elements(response, kTo).at(0);
  EXPECT_EQ(send_downlink(make_request(parts)).outcome, Outcome::kLocal);
  // The core relays the 480 to a caller that is behind the same gateway.
  EXPECT_TRUE(send_uplink(make_request({.method = "ACK", .to = parts.to})).is_forwarded());
}

TEST_F(GatewayRulesTest, AnswersOptionsProbeUntilDrain) {
  const std::string probe = make_request({.method = "OPTIONS", .uri = "sip:edge.test"});
  EXPECT_EQ(get_status_code(send_downlink(probe)), 200);
  rules_.set_probe_status({503, "Service Unavailable"});
  EXPECT_EQ(get_status_code(send_downlink(probe)), 503);
}

TEST_F(GatewayRulesTest, DecrementsMaxForwardsAndAnswers483AtZero) {
  EXPECT_THAT(
      get_elements(send_uplink(make_request({.headers = "Max-Forwards: 01\r\n"})), kMaxForwards),
      ElementsAre("0"));
  EXPECT_EQ(get_status_code(send_uplink(make_request({.headers = "Max-Forwards: 0\r\n"}))), 483);
}

// Phones share the gateway's connection to the core, so none may be able to desynchronize it.
TEST_F(GatewayRulesTest, ForwardsMutatedMessageOnlyAsOneWellFramedMessageWithOneIdentity) {
  const std::string original =
      make_request({.headers = "Route: " + make_route(alice_) + "\r\nP-Asserted-Identity: x\r\n",
                    .body = make_request({.headers = "P-Asserted-Identity: y\r\n"})});
  const std::string_view alphabet = "\r\n \t:;,<>\"\\0l";
  std::mt19937 random(1);
  std::size_t forwarded_count = 0;
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::string text = original;
    for (int mutation = 0; mutation < 3; ++mutation) {
      text.replace(random() % text.size(), random() % 3, random() % 3,
                   alphabet[random() % alphabet.size()]);
    }
    const auto decision = send_uplink(text);
    if (!decision.is_forwarded()) continue;
    ++forwarded_count;
    StreamFramer framer;
    framer.append_bytes(to_string_view(decision.message));
    const Frame frame = framer.read_frame().value();
    ASSERT_EQ(frame.text, to_string_view(decision.message));
    ASSERT_EQ(parse_message(frame.text).syntax_error, "");
    ASSERT_THAT(get_elements(decision, kAssertedIdentity), ElementsAre("<sip:alice@example.net>"));
  }
  EXPECT_GT(forwarded_count, 1000);
}

TEST_F(GatewayRulesTest, WritesOneContentLengthBeforeAllExtensionHeaders) {
  const auto decision = send_uplink(make_request(
      {.headers = "Retry-After: x\r\nContent_Length: 0\r\nSubject : a\r\n l: 0\r\nl: 004\r\n",
       .body = "body"}));
  EXPECT_THAT(
      copy_text(decision.message),
      testing::AllOf(HasSubstr("CSeq: 7 INVITE\r\nMax-Forwards: 70\r\nContent-Length: 4\r\n"),
                     testing::EndsWith(">\r\nSubject: a l: 0\r\nRetry-After: x\r\n\r\nbody")));
}

TEST_F(GatewayRulesTest, RejectsRequestThatTheCoreCouldReadDifferently) {
  const std::string via(kPhoneVia);
  const auto repeat_text = [](const std::string& text, std::size_t repetition_count) {
    return fmt::to_string(fmt::join(std::vector(repetition_count, text), ""));
  };
  const std::vector<std::pair<RequestParts, std::string>> cases = {
      {{.method = "register"}, "Method Is Not In Upper Case"},
      {{.method = "MSRP"}, "Reserved Method"},
      {{.method = "kdmq"}, "Reserved Method"},
      {{.uri = "sip:a\tb@h"}, "Malformed Request-URI"},
      {{.via = via + ";Branch=b"}, "Malformed Via"},
      {{.via = via + ";x=\"a,b\""}, "Malformed Via"},
      {{.via = via + ";received"}, "Malformed Via"},
      {{.via = via + ", SIP/2.0/UDP h:005060"}, "Malformed Via"},
      {{.via = via + repeat_text(";x", 32)}, "Malformed Via"},
      {{.via = via + repeat_text("," + via, 128)}, "More Than 128 Vias"},
      {{.to = "<sip:b@h>;tag=1;tag=2"}, "Malformed To"},
      {{.to = "<sip:b@h>;tag=\"1, <sip:c@h>\""}, "Malformed To"},
      {{.method = std::string(65, 'X')}, "Malformed CSeq"},
      {{.to = "<sip:b@h> <sip:c@h>"}, "Malformed To"},
      {{.headers = std::string("X: \0\r\n", 6)}, "NUL In Header Section"},
      {{.headers = repeat_text("X:\r\n", 1024)}, "More Than 1024 Headers"},
  };
  for (const auto& [parts, expected_reason] : cases) {
    EXPECT_THAT(copy_text(send_uplink(make_request(parts)).message),
                testing::StartsWith("SIP/2.0 400 " + expected_reason + "\r\n"));
  }
}

TEST_F(GatewayRulesTest, UnfoldsTheHeadersOfItsOwnResponseToTheCore) {
  const auto decision = send_downlink(make_request({.to = "a\n l: 9000\r\r\n <sip:b@h>"}));
  EXPECT_EQ(get_status_code(decision), 400);
  EXPECT_THAT(copy_text(decision.message), HasSubstr("To: a l: 9000 <sip:b@h>;tag="));
}

TEST_F(GatewayRulesTest, AcceptsReformattedViasButNoChangedOne) {
  RequestParts parts = make_downlink_parts();
  const std::string caller_via =
      "\r\nVia: SIP/2.0/UDP Caller.test:5060;branch=b;received=2001:db8::1";
  parts.via += caller_via;
  const std::string response = answer_request(send_downlink(make_request(parts)));
  EXPECT_TRUE(
      send_uplink(replace_once(response, caller_via,
                               " , sip/2.0/udp caller.test ; Received = 2001:DB8:0::1;branch=b"))
          .is_forwarded());
  const std::vector<std::array<std::string, 2>> changes = {
      {caller_via, ""},
      {caller_via, caller_via + caller_via},
      {"Caller", "other"},
      {":5060", ":5061"},
      {"db8::1", "db8::2"},
      {";branch=b", ";branch=b;maddr=h"},
      {"z9hG4bKcore", "z9hG4bKcore;branch=other"},
      {"call-1", "call-2"},
      {"CSeq: 7", "CSeq: 8"},
      {";list=", ";other="}};
  for (const auto& [old_text, new_text] : changes) {
    EXPECT_EQ(send_uplink(replace_once(response, old_text, new_text)).outcome,
              Outcome::kInvalidRoute)
        << new_text;
  }
}

// Registrars store it. This is the one that release 0.1.0 issues for this fixture.
TEST_F(GatewayRulesTest, KeepsEndpointTokenOfEarlierReleases) {
  EXPECT_EQ(make_endpoint_token(*key_ring_, alice_), "AQAAAAAAAAAAAAAAAAAAAP72F3cVPvsM2C3N");
}

TEST_F(GatewayRulesTest, RegistersTheSamePathForAGuestAsAtItsHome) {
  const auto register_phone = [&](CellId serving_cell) {
    return get_elements(rules_.route_uplink(alice_, "alice", make_request({.method = "REGISTER"}),
                                            {.cells = {{CellId{5}, serving_cell}}}),
                        kPath)
        .at(0);
  };
  const std::string path = register_phone(CellId{5});
  EXPECT_EQ(register_phone(CellId{6}), path);
  RequestParts parts = make_downlink_parts();
  parts.headers = "Route: " + path + "\r\n";
  const DownlinkDecision decision = send_downlink(make_request(parts));
  EXPECT_EQ(decision.endpoint, alice_);
  EXPECT_EQ(decision.cells, RecipientCells{CellId{5}});
}

TEST_F(GatewayRulesTest, RejectsEndpointTokenWithAnotherCell) {
  std::string token = make_endpoint_token(*key_ring_, alice_, {CellId{5}, CellId{5}});
  ASSERT_TRUE(verify_token(*key_ring_, token));
  token[22] = token[22] == 'A' ? 'B' : 'A';
  EXPECT_NE(decode_endpoint_token(token)->get_cells().home, CellId{5});
  EXPECT_FALSE(verify_token(*key_ring_, token));
}

TEST_F(GatewayRulesTest, NamesTheCellOfTheCoreNodeForResponsesAndRequestsOfACallee) {
  GatewayRules ingress({.advertised_address = "edge.test"}, key_ring_);
  ingress.set_cell(CellId{63});
  const DownlinkDecision invite =
      ingress.route_downlink(core_, {FrameType::kMessage, make_request(make_downlink_parts())});
  const UplinkDecision response = send_uplink(answer_request(invite));
  EXPECT_EQ(response.core_cell, CellId{63});
  EXPECT_EQ(response.return_path->source, core_);
  const std::string route = "Route: " + get_elements(invite, kRecordRoute).at(0) + "\r\n";
  EXPECT_EQ(send_uplink(make_request({.method = "BYE", .headers = route})).core_cell, CellId{63});
}

TEST_F(GatewayRulesTest, ConcealsTheCellsOfAnAnonymousCaller) {
  const auto send_invite = [&](TokenCells cells) {
    return rules_.route_uplink(alice_, "alice",
                               make_request({.headers = "Privacy: id\r\nm: <sip:alice@h>\r\n"}),
                               {.cells = cells});
  };
  const UplinkDecision invite = send_invite({CellId{63}, CellId{1}});
  EXPECT_EQ(invite.message.size(), send_invite({}).message.size());
  const DownlinkDecision response = send_downlink(answer_request(invite));
  EXPECT_EQ(response.cells, (RecipientCells{CellId{63}, CellId{1}, true}));
}

TEST_F(GatewayRulesTest, RejectsReturnTokenWithoutListTag) {
  const std::string request = make_request(
      {.via = "SIP/2.0/UDP edge.test;branch=b;token=AAAAAAAAAAAAAP__wAACCZxAARPYA4jVPKew_rAIXG81," +
              make_downlink_parts().via});
  const std::string response = copy_text(make_response(parse_message(request), {200, "OK"}, "2"));
  EXPECT_FALSE(send_uplink(response).is_forwarded());
}

TEST_F(GatewayRulesTest, DeliversConcealedContactOnlyToItsOwnerWhileItsKeyIsInTheRing) {
  const auto invite = send_uplink(make_request(
      {.headers = "Privacy: user;critical\r\nm: Al <sip:alice@h;gr=1>;+sip.instance=1;video\r\n"}));
  EXPECT_THAT(get_elements(invite, kPrivacy), ElementsAre("id;user;critical"));
  const std::string contact = get_elements(invite, kContact).at(0);
  EXPECT_THAT(contact, testing::MatchesRegex("<sip:anonymous@anonymous.invalid;edge=[^;]*>;video"));

  const std::string request = make_request({.uri = std::string(parse_name_address(contact).uri),
                                            .headers = "Route: " + make_route(bob_) + "\r\n"});
  rules_.set_key_ring(make_key_ring({2, 1}));
  const auto decision = send_downlink(request);
  EXPECT_EQ(decision.endpoint, alice_);
  EXPECT_EQ(parse_message(to_string_view(decision.message)).request_uri, "sip:alice@h;gr=1");
  rules_.set_key_ring(make_key_ring({2}));
  EXPECT_EQ(get_status_code(send_downlink(request)), 403);
}

TEST_F(GatewayRulesTest, BranchOfAnonymousRequestNeedsTheKeyAndIsSharedWithItsCancel) {
  const auto get_branch = [this](const RequestParts& parts) {
    const auto decision = send_uplink(replace_once(make_request(parts), "alice@", "anonymous@"));
    return std::string(parse_message(to_string_view(decision.message)).top_via.branch);
  };
  const std::string branch = get_branch({.headers = "Privacy: id\r\n"});
  rules_.set_key_ring(make_key_ring({2, 1}));
  EXPECT_EQ(get_branch({.method = "CANCEL"}), branch);
  rules_.set_key_ring(make_key_ring({3}));
  for (const char* method : {"CANCEL", "INVITE", "ACK"}) {
    EXPECT_EQ(get_branch({.method = method}), branch);
  }
  for (const Duration time : {1s, 400s}) rules_.advance_time(MonotonicTime(time));
  EXPECT_NE(get_branch({}), branch);
}

TEST_F(GatewayRulesTest, PhoneCannotReportTheGatewayAsUnavailable) {
  const auto request = send_downlink(make_request(make_downlink_parts()));
  const auto decision =
      send_uplink(answer_request(request, 503, "Retry-After: 9\r\nsigedge-reason: x\r\n"));
  EXPECT_EQ(get_status_code(decision), 500);
  EXPECT_THAT(copy_text(decision.message),
              Not(testing::ContainsRegex("Retry-After|sigedge-reason")));
}

TEST_F(GatewayRulesTest, AddsTheSpaceBeforeAnEmptyReasonPhrase) {
  const std::string response = answer_request(send_downlink(make_request(make_downlink_parts())));
  EXPECT_THAT(copy_text(send_uplink(replace_once(response, " Reason", "")).message),
              testing::StartsWith("SIP/2.0 200 \r\n"));
}

TEST_F(GatewayRulesTest, AppliesTheCoresSizeLimitToTheRewrittenMessage) {
  const std::size_t size = send_uplink(make_request()).message.size();
  for (const std::size_t limit : {size, size - 1}) {
    rules_ = GatewayRules({.advertised_address = "edge.test", .max_core_message_size = limit},
                          key_ring_);
    EXPECT_EQ(get_status_code(send_uplink(make_request())), limit == size ? 0 : 513);
  }
}

TEST_F(GatewayRulesTest, ReplacesOversizedFinalResponse) {
  rules_ =
      GatewayRules({.advertised_address = "edge.test", .max_core_message_size = 1300}, key_ring_);
  const auto request = send_downlink(make_request(make_downlink_parts()));
  const std::string header = "X: " + std::string(1300, 'x') + "\r\n";
  EXPECT_EQ(send_uplink(answer_request(request, 180, header)).outcome, Outcome::kTooLarge);
  const auto decision = send_uplink(answer_request(request, 200, header));
  EXPECT_EQ(get_status_code(decision), 500);
  EXPECT_THAT(get_elements(decision, kVia), ElementsAre(make_downlink_parts().via));
}

TEST_F(GatewayRulesTest, ReportsOnlyTheValidatedPhoneAddressAndOnlyToTheCore) {
  const std::string header = "Sigedge-Phone-Address: 192.0.2.1:1\r\n";
  const auto get_addresses = [&](const std::string& method) {
    return get_elements(
        rules_.route_uplink(alice_, "alice", make_request({.method = method, .headers = header}),
                            {*parse_socket_address("[2001:db8::7]:4000")}),
        kPhoneAddress);
  };
  EXPECT_THAT(get_addresses("REGISTER"), ElementsAre("[2001:db8::7]:4000"));
  EXPECT_THAT(get_addresses("INVITE"), IsEmpty());
  rules_ = GatewayRules(
      {.advertised_address = "edge.test", .reports_address_in_all_requests = true}, key_ring_);
  EXPECT_THAT(get_addresses("INVITE"), ElementsAre("[2001:db8::7]:4000"));

  RequestParts parts = make_downlink_parts();
  parts.headers += header;
  const auto decision = send_downlink(make_request(parts));
  EXPECT_TRUE(decision.is_forwarded());
  EXPECT_THAT(get_elements(decision, kPhoneAddress), IsEmpty());
}

TEST_F(GatewayRulesTest, ConvertsBetweenStrictAndLooseRouting) {
  const std::string own_route = make_route(alice_);
  const std::string from_strict_router =
      make_request({.uri = std::string(parse_name_address(own_route).uri),
                    .headers = "Route: <sip:next;%6cr>, <sip:target@h>\r\n"});
  const std::string to_strict_router =
      make_request({.uri = "sip:target@h",
                    .to = "sip:b@h;tag=2",
                    .headers = "Route: " + own_route + ", <sip:next>\r\n"});
  const auto expect_loose_routing = [](const Decision& decision) {
    EXPECT_THAT(copy_text(decision.message), testing::StartsWith("INVITE sip:target@h "));
    EXPECT_THAT(get_elements(decision, kRoute), ElementsAre("<sip:next;%6cr>"));
  };
  expect_loose_routing(send_uplink(from_strict_router));
  expect_loose_routing(send_downlink(from_strict_router));
  const auto decision = send_uplink(to_strict_router);
  EXPECT_THAT(copy_text(decision.message), testing::StartsWith("INVITE sip:next "));
  EXPECT_THAT(get_elements(decision, kRoute), ElementsAre("<sip:target@h>"));
  EXPECT_EQ(decision.next_hop, "next:5060");
}

TEST_F(GatewayRulesTest, PassesAttributionHeadersOnlyIfTheyNameTheSender) {
  const auto is_passed = [this](const std::string& header, const std::string& method = "INVITE") {
    const auto decision = send_uplink(make_request({.method = method, .headers = header + "\r\n"}));
    return copy_text(decision.message).find(header) != std::string::npos;
  };
  for (const std::string name : {"Diversion", "history-info", "P-Charge-Info"}) {
    EXPECT_TRUE(is_passed(name + ": <sip:alice@Example.net;user=phone>;index=1"));
    EXPECT_FALSE(is_passed(name + ": <sip:bob@example.net>"));
    EXPECT_FALSE(is_passed(name + ": <sip:alice@example.net>, <tel:+15550100>"));
    EXPECT_FALSE(is_passed(name + ": <sip:alice@example.net> <sip:bob@example.net>"));
  }
  EXPECT_FALSE(is_passed("P-Served-User: <sip:alice@example.net>"));
  EXPECT_FALSE(is_passed("b: <sip:bob@example.net>", "REFER"));
  EXPECT_TRUE(is_passed("b: <sip:bob@example.net>"));
  rules_ = GatewayRules({.advertised_address = "edge.test", .unverified_headers = {"diversion"}},
                        key_ring_);
  EXPECT_TRUE(is_passed("Diversion: <sip:bob@example.net>"));
}

TEST_F(GatewayRulesTest, AnonymousRequestDoesNotShowWhoseTokenIsInItsRoute) {
  const auto send_ack = [this](const std::string& token) {
    return send_uplink(make_request({.method = "ACK",
                                     .to = "sip:b@h;tag=2",
                                     .headers = "Privacy: id\r\nRoute: <sip:" + token +
                                                "@edge.test;lr>, <sip:core;lr>\r\n"}))
        .message;
  };
  const Bytes expected_ack = send_ack(make_endpoint_token(*key_ring_, alice_));
  EXPECT_THAT(expected_ack, Not(IsEmpty()));
  EXPECT_EQ(send_ack(make_endpoint_token(*key_ring_, bob_)), expected_ack);
  EXPECT_EQ(send_ack(make_private_token(*key_ring_, {bob_}, {"earlier call"})), expected_ack);
}

TEST_F(GatewayRulesTest, AnonymousResponseDoesNotShowWhoseTokenIsInItsRecordRoute) {
  const auto decision =
      send_uplink(answer_request(send_downlink(make_request(make_downlink_parts())), 200,
                                 fmt::format("Privacy: id\r\nRecord-Route: {0}, {0}, {1}\r\n",
                                             make_route(alice_), make_route(bob_))));
  EXPECT_THAT(get_elements(decision, kRecordRoute),
              ElementsAre(Not(make_route(alice_)), make_route(alice_), make_route(bob_)));
}

TEST_F(GatewayRulesTest, BindingCannotSelectAnotherPhone) {
  const std::string uri =
      "sip:a@h;edge=" +
      make_private_token(*key_ring_, {.endpoint = bob_, .contact_uri = "sip:bob@h"}, {"1"});
  EXPECT_EQ(
      get_status_code(send_uplink(make_request(
          {.method = "REGISTER", .headers = "m: <" + replace_once(uri, ";e", ";%45") + ">\r\n"}))),
      403);
  const std::string route = replace_once(make_route(alice_), ">", ";ob>");
  const auto decision =
      send_downlink(make_request({.uri = uri, .headers = "Route: " + route + "\r\n"}));
  EXPECT_EQ(decision.endpoint, alice_);
  EXPECT_THAT(copy_text(decision.message), Not(HasSubstr("sip:bob@h")));
}

TEST_F(GatewayRulesTest, RefusesOnlyTheBindingsOfRevokedDevices) {
  rules_.set_revocations(test::make_revocations(
      {{"alice@example.net", "", ClusterTime(100s)}, {"alice@example.net", "0A"}}));
  const auto call_binding = [this](Duration flow_time, std::string_view serial) {
    const auto registration =
        rules_.route_uplink(alice_, "sip:alice@example.net", make_request({.method = "REGISTER"}),
                            {{}, ClusterTime(flow_time), make_certificate_tag(serial)});
    return send_downlink(
        make_request({.headers = "Route: " + get_elements(registration, kPath).at(0) + "\r\n"}));
  };
  const auto answer_call = [](const Decision& call, std::uint32_t code, std::string_view reason) {
    EXPECT_TRUE(call.is_forwarded());
    const auto response = GatewayRules::answer_undelivered_downlink(
        call.message, {code, "Test"}, fmt::format("Sigedge-Reason: {}\r\n", reason));
    const Message message = parse_message(to_string_view(response.value().message));
    return fmt::format("{} {}", message.status_code, message.find_header("Sigedge-Reason")->value);
  };
  EXPECT_EQ(answer_call(call_binding(200s, "0B"), 430, "no-flow"), "430 no-flow");
  for (const auto& call : {call_binding(50s, "0B"), call_binding(200s, "0A")}) {
    EXPECT_EQ(answer_call(call, 430, "no-flow"), "430 revoked");
    EXPECT_EQ(answer_call(call, 430, "timeout"), "480 revoked");
    EXPECT_EQ(answer_call(call, 503, "no-trunk"), "503 revoked");
    EXPECT_EQ(answer_call(call, 100, "sent"), "100 revoked");
  }

  rules_.set_revocations(test::make_revocations({{"alice@example.net"}}));
  EXPECT_EQ(get_status_code(call_binding(200s, "0B")), 430);
  EXPECT_THAT(copy_text(call_binding(200s, "0B").message), HasSubstr("Sigedge-Reason: revoked"));
}

TEST_F(GatewayRulesTest, RoutesCancelWithoutRouteWhileItsInviteCanRing) {
  const std::string route = replace_once(make_route(alice_), ">", ";ob>");
  send_downlink(make_request({.headers = "Route: " + route + "\r\n"}));
  const std::string cancel = make_request({.method = "CANCEL"});
  rules_.advance_time(MonotonicTime(1s));
  rules_.advance_time(MonotonicTime(190s));
  EXPECT_EQ(send_downlink(cancel).endpoint, alice_);
  EXPECT_EQ(get_status_code(send_downlink(replace_once(cancel, "bKphone", "bKother"))), 403);
  rules_.advance_time(MonotonicTime(400s));
  EXPECT_EQ(get_status_code(send_downlink(cancel)), 403);
}

TEST_F(GatewayRulesTest, AnswersPingOfSilentPhoneWith408) {
  RequestParts parts = make_downlink_parts();
  parts.method = "OPTIONS";
  const auto ping = send_downlink(make_request(parts));
  EXPECT_EQ(
      get_status_code(send_uplink(answer_request(ping, 480, std::string(kPhoneSilentHeader)))),
      408);
  EXPECT_EQ(get_status_code(send_uplink(answer_request(ping, 480))), 480);
}

}  // namespace
}  // namespace sigedge::sip
