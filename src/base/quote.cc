#include "base/quote.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

namespace sigedge {

std::string escape_text(std::string_view text) {
  // TOML and Kamailio have no escape for an apostrophe.
  return absl::StrReplaceAll(absl::Utf8SafeCEscape(std::string(text)), {{"\\'", "'"}});
}

}  // namespace sigedge
