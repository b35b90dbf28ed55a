// Requests to withhold the sender's identity (RFC 3323 and RFC 3325).
#pragma once

#include "sip/message_editor.h"

namespace sigedge::sip {

// Returns whether the From of a request, or the To of a response, is an anonymous URI.
bool has_anonymous_sender(const Message& message);

// Returns whether Privacy or Remote-Party-ID asks to withhold the identity. An anonymous sender
// implies that, unless Privacy is "none".
bool is_privacy_requested(const Message& message);

// Leaves the message with exactly one Privacy header, which lists "id".
void add_identity_privacy(MessageEditor& editor);

}  // namespace sigedge::sip
