// crypto/hash.h on OpenSSL. The client libraries link it in place of crypto/hash.cc, so that their
// only cryptographic dependency is the TLS library.

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/kdf.h>

#include <array>

#include "crypto/hash.h"
#include "crypto/hkdf_label.h"
#include "crypto/openssl_pointer.h"

namespace sigedge {
namespace {

Bytes concatenate_parts(std::initializer_list<ByteView> parts) {
  Bytes input;
  for (const ByteView part : parts) ByteWriter(input).write_bytes(part);
  return input;
}

OSSL_PARAM make_octet_parameter(const char* name, ByteView value) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<std::uint8_t*>(value.data()),
                                           value.size());
}

}  // namespace

Digest compute_sha256(std::initializer_list<ByteView> parts) {
  const Bytes input = concatenate_parts(parts);
  Digest digest;
  SIGEDGE_CHECK(
      EVP_Digest(input.data(), input.size(), digest.data(), nullptr, EVP_sha256(), nullptr) == 1);
  return digest;
}

Digest compute_hmac(const SecretKey& key, std::initializer_list<ByteView> parts) {
  const Bytes input = concatenate_parts(parts);
  Digest digest;
  SIGEDGE_CHECK(HMAC(EVP_sha256(), key.get_bytes().data(), key.get_bytes().size(), input.data(),
                     input.size(), digest.data(), nullptr) != nullptr);
  return digest;
}

bool is_equal_in_constant_time(ByteView left, ByteView right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

void expand_label(const SecretKey& secret, std::string_view label, ByteView context,
                  MutableByteView output) {
  const OpensslPointer<EVP_KDF, EVP_KDF_free> kdf(EVP_KDF_fetch(nullptr, "HKDF", nullptr));
  const OpensslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> kdf_context(EVP_KDF_CTX_new(kdf.get()));
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  auto digest_name = std::to_array("SHA256");
  HkdfLabelBuffer buffer;
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest_name.data(), 0),
      make_octet_parameter(OSSL_KDF_PARAM_KEY, secret.get_bytes()),
      make_octet_parameter(OSSL_KDF_PARAM_INFO,
                           encode_hkdf_label(output.size(), label, context, buffer)),
      OSSL_PARAM_construct_end()};
  SIGEDGE_CHECK(
      EVP_KDF_derive(kdf_context.get(), output.data(), output.size(), parameters.data()) == 1);
}

}  // namespace sigedge
