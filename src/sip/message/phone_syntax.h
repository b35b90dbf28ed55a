// The stricter grammar for what a phone sends to the core. Phones share the gateway's connections
// and the trust that the core places in them, so the core must read a message exactly as the
// gateway did.
#pragma once

#include "sip/message/message.h"

namespace sigedge::sip {

// Returns whether every parser finds the same one URI, and the same tag, in `value`.
bool is_single_address(std::string_view value);

// Each function below requires a message in canonical form. It returns a reason phrase, or an empty
// view if it finds no error.

// Checks all that the phone has written: of a response, not the Vias that it has copied.
std::string_view find_phone_syntax_error(const Message& message);
std::string_view find_via_syntax_error(const Message& message);

}  // namespace sigedge::sip
