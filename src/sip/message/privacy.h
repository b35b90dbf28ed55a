// Requests to withhold the sender's identity (RFC 3323 and RFC 3325).
#pragma once

#include "sip/message/message_editor.h"

namespace sigedge::sip {

// Parameters of the gateway's Via toward a phone. They say how the request addressed the phone, and
// return in its responses.
//
//   public          with its registration or its permanent token, outside a dialog
//   public=dialog   the same, in a dialog
//   private         with a private token, in that token's dialog
//   private=ID      with the private token ID, outside that token's dialog
inline constexpr std::string_view kPublicParameter = "public";
inline constexpr std::string_view kPublicDialogValue = "dialog";
inline constexpr std::string_view kPrivateParameter = "private";
// The phone's side adds it to that Via in a response, with add_presumed_privacy().
inline constexpr std::string_view kPresumedPrivacyParameter = "presumed-privacy";

// Returns whether the From of a request, or the To of a response, is an anonymous URI.
bool has_anonymous_sender(const Message& message);

// Returns whether Privacy or Remote-Party-ID asks to withhold the identity. An anonymous sender
// implies that, unless Privacy is "none".
bool is_privacy_requested(const Message& message);

// Returns whether a phone's `response`, with the gateway's Via, gets private tokens. In a public
// dialog it gets none, because the requester has chosen the tag for which they would be valid.
bool is_private_response(const Message& response);

// Leaves the message with exactly one Privacy header, which lists "id".
void add_identity_privacy(MessageEditor& editor);

// Does the same for a message of a dialog that began in another process or connection, and may be
// public. A response's second Via must be the gateway's.
void add_presumed_privacy(MessageEditor& editor);

}  // namespace sigedge::sip
