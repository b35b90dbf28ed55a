#include "net/address_alias.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "crypto/hash.h"

namespace sigedge::net {

IpAddress make_address_alias(std::string_view host_name) {
  constexpr std::size_t kPrefixSize = 8;
  const Digest digest =
      compute_sha256({to_byte_view(absl::AsciiStrToLower(std::string(host_name)))});
  IpAddress alias{{0x01, 0x00}};
  std::copy_n(digest.begin(), alias.bytes.size() - kPrefixSize, alias.bytes.begin() + kPrefixSize);
  return alias;
}

}  // namespace sigedge::net
