// The headers with which a request names a dialog of its recipient.
#pragma once

#include <vector>

#include "sip/message/message.h"

namespace sigedge::sip {

struct DialogReference {
  std::string_view call_id;        // A view into the message, without quotation marks.
  std::string_view recipient_tag;  // Empty unless the reference has exactly one.
  std::string_view sender_tag;     // The same.
};

// Returns the dialogs in Replaces, Join, Target-Dialog and the Event of a SUBSCRIBE, in the order
// of the text. It accepts malformed values, because a phone may do so too.
std::vector<DialogReference> list_dialog_references(const Message& request);
// The same for one header, in a request of any method.
std::vector<DialogReference> list_header_references(std::string_view name, std::string_view value);

// Returns the start of `text` that a lenient parser takes for a Call-ID.
std::string_view find_call_id(std::string_view text);

}  // namespace sigedge::sip
