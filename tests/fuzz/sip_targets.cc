#include "fuzz/fixtures.h"
#include "fuzz/fuzz_target.h"
#include "sip/agent_rules.h"
#include "sip/gateway_rules.h"
#include "sip/stun.h"
#include "sip/tokens.h"
#include "unit/sip/test_messages.h"

namespace sigedge::fuzz {
namespace {

using sip::HeaderType;

constexpr std::string_view kSipIdentity = "sip:alice@example.net";
constexpr EndpointId kSipEndpoint{{1}};

// Returns the forwarded message, which must be well-formed and have its original body.
std::string check_decision(std::string_view input, const sip::Decision& decision) {
  if (!decision.is_forwarded()) return {};
  const sip::Message message = sip::parse_message(to_string_view(decision.message));
  SIGEDGE_CHECK(message.is_valid());
  SIGEDGE_CHECK(message.body == sip::parse_message(input).body);

  // On TCP it must be exactly one message, or its sender could smuggle a second one.
  sip::StreamFramer framer(kMaxMessageSize);
  framer.append_bytes(to_string_view(decision.message));
  const std::optional<sip::Frame> frame = framer.read_frame();
  SIGEDGE_CHECK(frame && frame->type == sip::FrameType::kMessage);
  SIGEDGE_CHECK(frame->text.size() == decision.message.size());
  return std::string(frame->text);
}

// The four hops between a phone and the core. Each returns the forwarded message, or no text.
class SipHops {
 public:
  std::string route_agent_uplink(std::string_view text) {
    const sip::Peer phone{*parse_socket_address("127.0.0.1:5070")};
    return check_decision(text, agent_.route_uplink(phone, {.text = text}));
  }

  std::string route_gateway_uplink(std::string_view text) {
    std::string output =
        check_decision(text, gateway_.route_uplink(kSipEndpoint, kSipIdentity, text));
    const auto identities = sip::parse_message(output).get_elements(HeaderType::kAssertedIdentity);
    SIGEDGE_CHECK(output.empty() ||
                  (identities.size() == 1 && identities[0] == fmt::format("<{}>", kSipIdentity)));
    return output;
  }

  std::string route_gateway_downlink(std::string_view text) {
    std::string output =
        check_decision(text, gateway_.route_downlink({make_address(9)}, {.text = text}));
    if (!output.empty()) sip::GatewayRules::answer_undelivered_downlink(to_byte_view(output));
    return output;
  }

  std::string route_agent_downlink(std::string_view text) {
    return check_decision(text, agent_.route_downlink(text));
  }

 private:
  sip::AgentRules agent_{{.listen_address = *parse_socket_address("127.0.0.1:5060")}};
  sip::GatewayRules gateway_{{.advertised_address = "edge.test"}, get_key_ring()};
};

void test_sip_message(ByteView input) {
  const std::string_view text = to_string_view(input);
  SipHops hops;
  hops.route_gateway_uplink(text);
  hops.route_gateway_uplink(hops.route_agent_uplink(text));
  hops.route_agent_downlink(text);
  hops.route_agent_downlink(hops.route_gateway_downlink(text));
}

// Returns requests and responses as each hop sees them, with valid tokens.
std::vector<Bytes> make_sip_messages() {
  SipHops hops;
  const std::string headers = fmt::format(
      "Route: <sip:{}@edge.test;lr>,\r\n <sip:127.0.0.1:5060;lr>\r\nMax-Forwards: 9\r\n"
      "m: \"A, \\\"B\" <sip:alice@127.0.0.1:5070;transport=tcp>;q=1, sip:b@[::1]\r\nk: gruu\r\n"
      "Privacy: id\r\nP-Asserted-Identity: <tel:1>\r\nPath: <sip:a>\r\nRecord-Route: <sip:b>\r\n",
      sip::make_endpoint_token(*get_key_ring(), kSipEndpoint));
  std::vector<Bytes> messages;
  for (const char* method : {"INVITE", "REGISTER", "OPTIONS", "ACK"}) {
    const std::string request = sip::make_request({.method = method, .headers = headers});
    const std::string uplink = hops.route_agent_uplink(request);
    const std::string downlink = hops.route_gateway_downlink(request);
    for (const std::string& text : {request, uplink, hops.route_gateway_uplink(uplink), downlink,
                                    hops.route_agent_downlink(downlink)}) {
      if (text.empty()) continue;
      messages.push_back(copy_text_bytes(text));
      messages.push_back(sip::make_response(sip::parse_message(text), {200, "OK"}, "2"));
    }
  }
  const std::string anonymous_request =
      sip::replace_once(sip::make_request({.headers = headers}), "alice@", "anonymous@");
  const std::string invite_text = hops.route_gateway_uplink(anonymous_request);
  const sip::Message invite = sip::parse_message(invite_text);
  const std::string transfer = sip::make_request(
      {.uri = std::string(sip::parse_name_address(invite.get_value(HeaderType::kContact)).uri),
       .headers = fmt::format("Replaces: {};to-tag=1;from-tag=2\r\n"
                              "r: <sip:b?Replaces=a%3Bto-tag%3D2.edge.YWJj>\r\n",
                              invite.get_value(HeaderType::kCallId))});
  for (const std::string& text :
       {anonymous_request, invite_text, transfer, hops.route_gateway_downlink(transfer)}) {
    messages.push_back(copy_text_bytes(text));
    const sip::Message request = sip::parse_message(text);
    const std::string route =
        fmt::format("Record-Route: {}\r\n", request.get_value(HeaderType::kRecordRoute));
    messages.push_back(sip::make_response(request, {200, "OK"}, "2", route));
  }
  return messages;
}

auto split_sip_stream(std::string_view stream, std::size_t segment_size) {
  std::vector<std::pair<sip::FrameType, std::string>> frames;
  sip::StreamFramer framer(/*max_message_size=*/512);
  for (std::size_t offset = 0; offset < stream.size(); offset += segment_size) {
    framer.append_bytes(stream.substr(offset, segment_size));
    while (const auto frame = framer.read_frame()) frames.emplace_back(frame->type, frame->text);
  }
  return frames;
}

void test_sip_stream(ByteView input) {
  const std::string_view stream = to_string_view(input);
  SIGEDGE_CHECK(split_sip_stream(stream, stream.size()) ==
                split_sip_stream(stream, 1 + stream.size() % 7));
}

void test_stun_request(ByteView input) {
  for (const SocketAddress& source : {make_address(1), SocketAddress{}}) {
    const std::optional<Bytes> response = sip::answer_stun_request(input, source);
    // Two agents must not answer each other's responses.
    SIGEDGE_CHECK(!response || !sip::answer_stun_request(*response, source));
  }
}

}  // namespace

std::vector<FuzzTarget> make_sip_targets() {
  const std::string stream = sip::make_request({.body = "v=0"}) + "\r\n\r\n" + sip::make_request();
  return {{"sip_message", test_sip_message, make_sip_messages()},
          {"sip_stream", test_sip_stream, {copy_text_bytes(stream)}},
          {"stun", test_stun_request, {*decode_hex("000100002112a442000102030405060708090a0b")}}};
}

}  // namespace sigedge::fuzz
