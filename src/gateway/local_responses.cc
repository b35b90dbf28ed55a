#include "gateway/local_responses.h"

#include "sip/message/request_priority.h"
#include "sip/transaction/proxied_message.h"
#include "sip/transaction/transaction_messages.h"

namespace sigedge::gateway {
namespace {

constexpr std::string_view kOverloadTag = "sigedge-overload";

}  // namespace

LocalResponse select_failure_response(const sip::Message& request,
                                      std::optional<SendOutcome> outcome) {
  if (!outcome) return {sip::kUnavailable, "queue-full"};
  if (outcome == SendOutcome::kRefused) return {sip::kUnavailable, "overload"};
  if (outcome == SendOutcome::kNoTrunk) return {{503, "Service Unavailable"}, "no-trunk"};
  // 430 makes a registrar try the phone's next flow (RFC 5626 section 7). A dialog has no other,
  // and a request that may have arrived must not go there, unless it has been cancelled.
  const bool may_have_arrived = outcome == SendOutcome::kTimedOut;
  const bool may_use_other_flow =
      !sip::is_in_dialog(request) && (!may_have_arrived || request.method == "INVITE");
  const std::string_view reason = may_have_arrived ? "timeout" : "no-flow";
  if (may_use_other_flow) return {{430, "Flow Failed"}, reason};
  // A core ends a dead phone's dialog only if its ping gets 408 or 481.
  const bool is_ping = request.method == "OPTIONS" && sip::is_in_dialog(request);
  return {is_ping ? sip::Status{408, "Request Timeout"} : sip::kUnavailable, reason};
}

// 503 would make the core try another gateway, which is likely to be as busy.
Bytes make_overload_response(const sip::Message& request, int admitted_percent) {
  std::string header_lines = sip::make_reason_header("overload");
  if (admitted_percent < 100) {
    header_lines += fmt::format("{}: {}\r\n", sip::kAdmittedHeaderName, admitted_percent);
  }
  return sip::make_response(request, sip::kUnavailable, kOverloadTag, header_lines);
}

Bytes make_avoided_response(const sip::Message& request) {
  return sip::make_response(request, kAvoidedResponse.status, kOverloadTag,
                            sip::make_reason_header(kAvoidedResponse.reason));
}

bool is_overload_ack(std::string_view text) {
  return text.starts_with("ACK ") && text.find(kOverloadTag) != std::string_view::npos &&
         sip::get_to_tag(sip::parse_message(text)) == kOverloadTag;
}

Bytes add_failure_tag(const sip::Message& invite, std::string_view tag) {
  sip::MessageEditor editor(invite);
  editor.insert_after(invite.get_value(sip::HeaderType::kTo), {";tag=", tag});
  return editor.apply_edits();
}

std::optional<Bytes> convert_tagged_ack(ByteView forwarded_message, std::string_view expected_tag) {
  const std::string_view text = to_string_view(forwarded_message);
  if (!text.starts_with("ACK ") || text.find(expected_tag) == std::string_view::npos)
    return std::nullopt;
  const sip::Message ack = sip::parse_message(text);
  const auto tag = sip::find_parameter(
      sip::parse_name_address(ack.get_value(sip::HeaderType::kTo)).parameters, "tag");
  if (!tag || tag->value != expected_tag) return std::nullopt;
  sip::MessageEditor editor(ack);
  editor.remove_text(tag->text);
  const Bytes untagged_ack = editor.apply_edits();
  return sip::make_cancel(sip::parse_message(to_string_view(untagged_ack)));
}

}  // namespace sigedge::gateway
