#pragma once

#include <string>
#include <string_view>

namespace sigedge {

// Escapes `text` as in a C string literal. Bytes from 0x80 are unchanged.
std::string escape_text(std::string_view text);

// Use it instead of the debug format of fmt 9, which aborts on some invalid UTF-8.
inline std::string quote_text(std::string_view text) { return '"' + escape_text(text) + '"'; }

}  // namespace sigedge
