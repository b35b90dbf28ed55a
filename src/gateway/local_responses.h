// What a gateway itself tells the core about a request for a phone; docs/core.md has the table.
#pragma once

#include <optional>
#include <string_view>

#include "messaging/message_types.h"
#include "sip/response.h"

namespace sigedge::gateway {

struct LocalResponse {
  sip::Status status;
  std::string_view reason;  // For sip::make_reason_header().
};

inline constexpr LocalResponse kTryingResponse = {{100, "Trying"}, "sent"};

// `outcome` is empty if the Relay refused `request`.
LocalResponse select_failure_response(const sip::Message& request,
                                      std::optional<SendOutcome> outcome);

}  // namespace sigedge::gateway
