// SHA-256, HMAC and HKDF. Thread-safe.
#pragma once

#include <initializer_list>
#include <string_view>

#include "base/bytes.h"
#include "base/secret.h"

namespace sigedge {

using Digest = ByteArray<32>;
using SecretKey = Secret<32>;

// Both hash the concatenation of `parts`, so at most one part may have a variable size.
Digest compute_sha256(std::initializer_list<ByteView> parts);
Digest compute_hmac(const SecretKey& key, std::initializer_list<ByteView> parts);

[[nodiscard]] bool is_equal_in_constant_time(ByteView left, ByteView right);

// HKDF-Expand-Label of RFC 8446 section 7.1 with SHA-256, and "sigedge " in place of "tls13 ".
void expand_label(const SecretKey& secret, std::string_view label, ByteView context,
                  MutableByteView output);

template <typename Key>
Key derive_key(const SecretKey& secret, std::string_view label, ByteView context = {}) {
  Key key;
  expand_label(secret, label, context, key.get_mutable_bytes());
  return key;
}

}  // namespace sigedge
