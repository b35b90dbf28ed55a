#include "gateway/local_responses.h"

#include "sip/proxied_message.h"
#include "sip/transaction_messages.h"

namespace sigedge::gateway {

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

}  // namespace sigedge::gateway
