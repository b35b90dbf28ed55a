#pragma once

#include <nettle/hmac.h>

#include "crypto/hash.h"

namespace sigedge {

// HMAC-SHA-256 with its key set up, which is half the cost for a short input. It is equivalent to
// the key, and is zeroed on destruction. Not thread-safe.
class KeyedHmac {
 public:
  explicit KeyedHmac(const SecretKey& key);
  KeyedHmac(const KeyedHmac&) = delete;
  KeyedHmac& operator=(const KeyedHmac&) = delete;
  ~KeyedHmac() { explicit_bzero(&context_, sizeof context_); }

  // Both equal the functions of crypto/hash.h, and may be called repeatedly.
  Digest compute_hmac(std::initializer_list<ByteView> parts);
  void expand_label(std::string_view label, ByteView context, MutableByteView output);

 private:
  hmac_sha256_ctx context_;
};

}  // namespace sigedge
