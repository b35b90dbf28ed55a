// On Nettle, whose contexts are plain structs. For inputs this short, the allocations and parameter
// lookups of OpenSSL's EVP interface cost more than the hashing (journal/0064-hash-library.md).

#include "crypto/hash.h"

#include <nettle/hkdf.h>
#include <nettle/sha2.h>
#include <openssl/crypto.h>

#include "crypto/hkdf_label.h"
#include "crypto/keyed_hmac.h"

namespace sigedge {
namespace {

void update_hmac(void* context, std::size_t size, const std::uint8_t* data) {
  hmac_sha256_update(static_cast<hmac_sha256_ctx*>(context), size, data);
}

void finish_hmac(void* context, std::size_t size, std::uint8_t* digest) {
  hmac_sha256_digest(static_cast<hmac_sha256_ctx*>(context), size, digest);
}

}  // namespace

Digest compute_sha256(std::initializer_list<ByteView> parts) {
  sha256_ctx context;
  sha256_init(&context);
  for (const ByteView part : parts) {
    if (!part.empty()) sha256_update(&context, part.size(), part.data());
  }
  Digest digest;
  sha256_digest(&context, digest.size(), digest.data());
  return digest;
}

Digest compute_hmac(const SecretKey& key, std::initializer_list<ByteView> parts) {
  return KeyedHmac(key).compute_hmac(parts);
}

KeyedHmac::KeyedHmac(const SecretKey& key) {
  hmac_sha256_set_key(&context_, key.get_bytes().size(), key.get_bytes().data());
}

Digest KeyedHmac::compute_hmac(std::initializer_list<ByteView> parts) {
  for (const ByteView part : parts) {
    if (!part.empty()) update_hmac(&context_, part.size(), part.data());
  }
  Digest digest;
  finish_hmac(&context_, digest.size(), digest.data());
  return digest;
}

bool is_equal_in_constant_time(ByteView left, ByteView right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

void expand_label(const SecretKey& secret, std::string_view label, ByteView context,
                  MutableByteView output) {
  KeyedHmac(secret).expand_label(label, context, output);
}

void KeyedHmac::expand_label(std::string_view label, ByteView context, MutableByteView output) {
  HkdfLabelBuffer buffer;
  const ByteView info = encode_hkdf_label(output.size(), label, context, buffer);
  hkdf_expand(&context_, update_hmac, finish_hmac, sizeof(Digest), info.size(), info.data(),
              output.size(), output.data());
}

}  // namespace sigedge
