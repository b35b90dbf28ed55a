#pragma once

#include "base/bytes.h"
#include "sip/message/message.h"

namespace sigedge::sip {

struct Status {
  std::uint32_t code = 0;
  std::string_view reason_phrase;
};

// Builds a response without a body (RFC 3261 section 8.2.6). `request` may be malformed. `to_tag`
// is added unless the To header has a tag or the status is 100. Each of `header_lines` ends with
// CRLF.
Bytes make_response(const Message& request, Status status, std::string_view to_tag,
                    std::string_view header_lines = {});

// Returns an empty view if the To header has no tag.
std::string_view get_to_tag(const Message& message);
// Returns the From tag of a request, or the To tag of a response.
std::string_view get_sender_tag(const Message& message);

}  // namespace sigedge::sip
