// An anonymous phone and the other party know their call by different Call-IDs, so that a request
// which names it matches nothing at any phone's public address. Only a private token contains the
// phone's Call-ID. The core's Call-ID reaches the phone as a suffix of the other party's tag, and
// so returns in every message and header that names the dialog:
//
//   core side:   Call-ID: ALIAS      To: <sip:bob@example.net>;tag=TAG
//   phone side:  Call-ID: ORIGINAL   To: <sip:bob@example.net>;tag=TAG.edge.BASE64URL(ALIAS)
#pragma once

#include <optional>
#include <string>

#include "sip/message/message_editor.h"
#include "sip/tokens/tokens.h"

namespace sigedge::sip {

// Returns the Call-ID that replaces `call_id` on the other side of the gateway.
std::string derive_call_alias(ByteView secret, std::string_view call_id);

// Gives a message of the core the identifiers that the owner of `token` knows. A request that is
// not in the token's dialog gets a Call-ID that no request with another token can have.
void translate_for_phone(MessageEditor& editor, const TokenContent& token, bool is_in_token_dialog);

// Returns the core's Call-ID for a phone's message, if the other party's tag has the suffix.
std::optional<std::string> find_core_call_id(const Message& message);
// Writes `core_call_id` into a phone's message, and removes the suffix.
void translate_for_core(MessageEditor& editor, std::string_view core_call_id);
// Does the same in each header of a phone's request that names a dialog, Refer-To included.
void translate_references_for_core(MessageEditor& editor);

}  // namespace sigedge::sip
