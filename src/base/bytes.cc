#include "base/bytes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

namespace sigedge {

std::string encode_hex(ByteView bytes) {
  return absl::BytesToHexString({to_string_view(bytes).data(), bytes.size()});
}

std::optional<Bytes> decode_hex(std::string_view text) {
  if (text.size() % 2 != 0 || !std::all_of(text.begin(), text.end(), absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  return copy_bytes(to_byte_view(absl::HexStringToBytes({text.data(), text.size()})));
}

}  // namespace sigedge
