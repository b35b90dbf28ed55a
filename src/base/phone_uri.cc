#include "base/phone_uri.h"

#include <absl/strings/match.h>

namespace sigedge {

bool has_phone_uri_scheme(std::string_view text) {
  const absl::string_view uri(text.data(), text.size());
  return absl::StartsWithIgnoreCase(uri, "sip:") || absl::StartsWithIgnoreCase(uri, "sips:") ||
         absl::StartsWithIgnoreCase(uri, "tel:");
}

}  // namespace sigedge
