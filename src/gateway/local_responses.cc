#include "gateway/local_responses.h"

namespace sigedge::gateway {
namespace {

std::optional<sip::UplinkDecision> make_local_response(ByteView request, sip::Status status,
                                                       std::string_view reason) {
  auto response = sip::GatewayRules::answer_undelivered_downlink(request, status,
                                                                 sip::make_reason_header(reason));
  if (response && !response->return_path) return std::nullopt;
  return response;
}

}  // namespace

std::optional<sip::UplinkDecision> make_trying_response(ByteView message) {
  if (!to_string_view(message).starts_with("INVITE ")) return std::nullopt;
  return make_local_response(message, {100, "Trying"}, "sent");
}

std::optional<sip::UplinkDecision> make_failure_response(const sip::UndeliveredMessage& message) {
  const auto& [content, outcome] = message;
  if (!outcome) return make_local_response(content, sip::kUnavailable, "queue-full");
  if (outcome == SendOutcome::kNoTrunk) {
    return make_local_response(content, {503, "Service Unavailable"}, "no-trunk");
  }
  // 430 makes a registrar try the phone's next flow (RFC 5626 section 7). A dialog has no other,
  // and a request that may have arrived must not go there, unless it has been cancelled.
  const sip::Message request = sip::parse_message(to_string_view(content));
  const bool may_have_arrived = outcome == SendOutcome::kTimedOut;
  const bool may_use_other_flow =
      !sip::is_in_dialog(request) && (!may_have_arrived || request.method == "INVITE");
  return make_local_response(
      content, may_use_other_flow ? sip::Status{430, "Flow Failed"} : sip::kUnavailable,
      may_have_arrived ? "timeout" : "no-flow");
}

}  // namespace sigedge::gateway
