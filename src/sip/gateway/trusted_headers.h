// The headers that a core, carrier or voicemail server believes because they come from a gateway.
#pragma once

#include <span>
#include <string>

#include "sip/message/message_editor.h"

namespace sigedge::sip {

// Removes a phone's headers that only the network may write, and those that charge or attribute a
// call to any user but `identity_uri`. It keeps the extension headers in `unverified_names`.
void remove_trusted_headers(MessageEditor& editor, std::string_view identity_uri,
                            std::span<const std::string> unverified_names);

// Returns the URI for P-Asserted-Identity. `identity` is a sip, sips or tel URI, USER@HOST, or any
// text, which becomes a user at `default_domain`. Characters that could end the URI are escaped.
std::string make_identity_uri(std::string_view identity, std::string_view default_domain);

}  // namespace sigedge::sip
