// Removes the legal variations of a header section on which parsers disagree.
#pragma once

#include <optional>
#include <string>

#include "sip/message/message.h"

namespace sigedge::sip {

// Returns nothing if `message`, which must be well-formed, already has the canonical form:
// - No header is folded or has whitespace before its colon, and no Via has optional whitespace.
// - A status line has a space after the code, even without a reason phrase.
// - There is no Content_Length header, which Kamailio's TCP framer takes for Content-Length.
// - Extension headers that can stop Kamailio's parser follow all other headers.
std::optional<std::string> make_canonical_text(const Message& message);

}  // namespace sigedge::sip
