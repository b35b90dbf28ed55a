#pragma once

#include <string>
#include <string_view>

namespace sigedge {

// Returns one text for all spellings of an identity that a SIP core treats as one user: with or
// without the sip: or sips: scheme, with escapes or URI parameters, with the host in any letter
// case, and a tel: number with any visual separators. Its ext, isub and phone-context parameters
// stay. "sip:%62ob@Example.org;x" is "bob@example.org".
std::string canonicalize_identity(std::string_view identity);

}  // namespace sigedge
