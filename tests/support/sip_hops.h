// The four hops between a phone and the core, with a check of everything that each one writes.
#pragma once

#include <stdexcept>

#include "gateway/local_responses.h"
#include "sip/gateway/gateway_rules.h"
#include "sip/phone/agent_rules.h"
#include "sip/transaction/transaction_messages.h"
#include "unit/sip/rules_helpers.h"

namespace sigedge::sip {

// Each route function returns the forwarded message, or no text. It throws std::logic_error if the
// hop writes a wrong message.
class SipHops {
 public:
  void route_in_both_directions(std::string_view text) {
    route_gateway_uplink(text);
    route_gateway_uplink(route_agent_uplink(text));
    route_agent_downlink(text);
    route_agent_downlink(route_gateway_downlink(text));
  }

  // Returns requests and responses as each hop sees them, with valid tokens.
  std::vector<std::string> make_sample_messages() {
    const std::string headers = fmt::format(
        "Route: <sip:{}@edge.test;lr>,\r\n <sip:127.0.0.1:5060;lr>\r\nMax-Forwards: 9\r\n"
        "m: \"A, \\\"B\" <sip:alice@127.0.0.1:5070;transport=tcp>;q=1, sip:b@[::1]\r\nk: gruu\r\n"
        "Privacy: id\r\nP-Asserted-Identity: <tel:1>\r\nPath: <sip:a>\r\nRecord-Route: <sip:b>\r\n",
        make_endpoint_token(*key_ring_, kEndpoint));
    std::vector<std::string> messages;
    const auto add_transaction = [&messages](const std::string& text) {
      if (text.empty()) return;
      const Message request = parse_message(text);
      const std::string response_headers =
          fmt::format("Record-Route: {}\r\nContact: <sip:b@h.invalid>\r\nRetry-After: 1\r\n",
                      request.get_value(HeaderType::kRecordRoute));
      messages.push_back(text);
      for (const Status status : {Status{200, "OK"}, Status{503, "Unavailable"}}) {
        messages.push_back(copy_text(make_response(request, status, "2", response_headers)));
      }
    };
    for (const char* method : {"INVITE", "REGISTER", "OPTIONS", "ACK"}) {
      const std::string request = make_request({.method = method, .headers = headers, .body = "v"});
      const std::string uplink = route_agent_uplink(request);
      const std::string downlink = route_gateway_downlink(request);
      for (const std::string& text : {request, uplink, route_gateway_uplink(uplink), downlink,
                                      route_agent_downlink(downlink)}) {
        add_transaction(text);
      }
    }

    const std::string anonymous_request =
        replace_once(make_request({.headers = headers}), "alice@", "anonymous@");
    const std::string invite_text = route_gateway_uplink(anonymous_request);
    const Message invite = parse_message(invite_text);
    const std::string contact(parse_name_address(invite.get_value(HeaderType::kContact)).uri);
    const std::string_view alias = invite.get_value(HeaderType::kCallId);
    const std::string transfer =
        make_request({.uri = contact,
                      .headers = fmt::format("Replaces: {};to-tag=1;from-tag=2\r\n"
                                             "r: <sip:b?Replaces=a%3Bto-tag%3D2.edge.YWJj>\r\n",
                                             alias)});
    const std::string caller_bye =
        make_request({.method = "BYE", .to = "<sip:bob@example.net>;tag=.edge.YWJj"});
    const std::string callee_bye = replace_once(
        make_request({.method = "BYE", .uri = contact, .to = "<sip:a@b>;tag=1"}), "call-1", alias);
    for (const std::string& text :
         {anonymous_request, invite_text, transfer, route_gateway_downlink(transfer), caller_bye,
          callee_bye, route_gateway_downlink(callee_bye),
          route_gateway_downlink(replace_once(callee_bye, ";tag=1", ""))}) {
      expect_true(!text.empty(), "a sample is not forwarded", text, {});
      add_transaction(text);
    }
    return messages;
  }

  [[nodiscard]] std::size_t get_forwarded_count() const { return forwarded_count_; }

 private:
  static constexpr std::string_view kIdentity = "sip:alice@example.net";
  static constexpr EndpointId kEndpoint{{1}};

  static void expect_true(bool condition, std::string_view error, std::string_view input,
                          ByteView output) {
    if (condition) return;
    throw std::logic_error(
        fmt::format("{}\ninput:\n{}\noutput:\n{}", error, input, to_string_view(output)));
  }

  // On TCP, `output` must be exactly one message, or its sender could smuggle a second one.
  static void check_framing(std::string_view input, ByteView output) {
    if (output.empty()) return;
    StreamFramer framer(output.size());
    framer.append_bytes(to_string_view(output));
    const std::optional<Frame> frame = framer.read_frame();
    expect_true(frame && frame->type == FrameType::kMessage && frame->text.size() == output.size(),
                "output is not one frame", input, output);
  }

  static void check_syntax(std::string_view input, ByteView output) {
    check_framing(input, output);
    const std::string_view error = parse_message(to_string_view(output)).syntax_error;
    expect_true(output.empty() || error.empty(), error, input, output);
  }

  std::string check_decision(std::string_view input, const Decision& decision) {
    const Message original = parse_message(input);
    // The 400 response to a malformed request repeats its headers.
    (original.is_valid() ? check_syntax : check_framing)(input, decision.message);
    if (!decision.is_forwarded()) {
      const std::string status_line =
          fmt::format("SIP/2.0 400 {}", kMalformedAfterEdits.reason_phrase);
      expect_true(!to_string_view(decision.message).starts_with(status_line),
                  "a rule has made the request malformed", input, decision.message);
      return {};
    }
    ++forwarded_count_;
    const Message message = parse_message(to_string_view(decision.message));
    expect_true(original.is_valid() && decision.message.size() <= kMaxMessageSize &&
                    message.body == original.body,
                "input is malformed, or output is too large or has another body", input,
                decision.message);
    for (const Header& header : message.headers) {
      expect_true(header.type != HeaderType::kOther || original.find_header(header.name) != nullptr,
                  "output has an extension header that input lacks", input, decision.message);
    }
    return copy_text(decision.message);
  }

  std::string route_agent_uplink(std::string_view text) {
    return check_decision(text, agent_.route_uplink(make_peer("127.0.0.1:5070"), {.text = text}));
  }

  std::string route_gateway_uplink(std::string_view text) {
    const UplinkDecision decision = gateway_.route_uplink(kEndpoint, kIdentity, text);
    std::string output = check_decision(text, decision);
    if (output.empty()) return output;
    const auto identities = parse_message(output).get_elements(HeaderType::kAssertedIdentity);
    expect_true(identities.size() == 1 && identities[0] == fmt::format("<{}>", kIdentity),
                "output asserts another identity", text, decision.message);
    return output;
  }

  std::string route_gateway_downlink(std::string_view text) {
    const DownlinkDecision decision =
        gateway_.route_downlink(make_peer("192.0.2.9:5060"), {.text = text});
    std::string output = check_decision(text, decision);
    if (output.empty()) return output;
    if (const auto response = GatewayRules::answer_undelivered_downlink(decision.message)) {
      check_syntax(text, response->message);
      expect_true(response->return_path.has_value(), "no return path", text, response->message);
    }
    if (const Message invite = parse_message(output); invite.method == "INVITE") {
      check_syntax(text, make_cancel(invite));
      check_syntax(text, gateway::add_failure_tag(invite, gateway::kTimeoutTag));
    }
    check_syntax(text, gateway::convert_tagged_ack(decision.message, gateway::kTimeoutTag)
                           .value_or(decision.message));
    return output;
  }

  std::string route_agent_downlink(std::string_view text) {
    return check_decision(text, agent_.route_downlink(text));
  }

  const std::shared_ptr<const KeyRing> key_ring_ = make_key_ring({1});
  AgentRules agent_{{.listen_address = *parse_socket_address("127.0.0.1:5060")}};
  GatewayRules gateway_{{.advertised_address = "edge.test"}, key_ring_};
  std::size_t forwarded_count_ = 0;
};

}  // namespace sigedge::sip
