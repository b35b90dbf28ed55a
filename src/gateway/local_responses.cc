#include "gateway/local_responses.h"

#include "sip/proxied_message.h"
#include "sip/transaction_messages.h"

namespace sigedge::gateway {
namespace {

constexpr std::string_view kTimeoutTag = "sigedge-timeout";

}  // namespace

LocalResponse select_failure_response(const sip::Message& request,
                                      std::optional<SendOutcome> outcome) {
  if (!outcome) return {sip::kUnavailable, "queue-full"};
  if (outcome == SendOutcome::kNoTrunk) return {{503, "Service Unavailable"}, "no-trunk"};
  // 430 makes a registrar try the phone's next flow (RFC 5626 section 7). A dialog has no other,
  // and a request that may have arrived must not go there, unless it has been cancelled.
  const bool may_have_arrived = outcome == SendOutcome::kTimedOut;
  const bool may_use_other_flow =
      !sip::is_in_dialog(request) && (!may_have_arrived || request.method == "INVITE");
  return {may_use_other_flow ? sip::Status{430, "Flow Failed"} : sip::kUnavailable,
          may_have_arrived ? "timeout" : "no-flow"};
}

Bytes add_timeout_tag(const sip::Message& invite) {
  sip::MessageEditor editor(invite);
  editor.insert_after(invite.get_value(sip::HeaderType::kTo), {";tag=", kTimeoutTag});
  return editor.apply_edits();
}

Bytes replace_timeout_ack(Bytes forwarded_message) {
  if (!to_string_view(forwarded_message).starts_with("ACK ")) return forwarded_message;
  const sip::Message ack = sip::parse_message(to_string_view(forwarded_message));
  const auto tag = sip::find_parameter(
      sip::parse_name_address(ack.get_value(sip::HeaderType::kTo)).parameters, "tag");
  if (!tag || tag->value != kTimeoutTag) return forwarded_message;
  sip::MessageEditor editor(ack);
  editor.remove_text(tag->text);
  const Bytes untagged_ack = editor.apply_edits();
  return sip::make_cancel(sip::parse_message(to_string_view(untagged_ack)));
}

}  // namespace sigedge::gateway
