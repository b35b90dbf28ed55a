#pragma once

#include <string_view>

namespace sigedge {

// Returns whether `text` starts with "sip:", "sips:" or "tel:", in any letter case.
bool has_phone_uri_scheme(std::string_view text);

}  // namespace sigedge
