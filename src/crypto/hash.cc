#include "crypto/hash.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

#include "base/byte_io.h"
#include "base/check.h"
#include "crypto/openssl_pointer.h"

namespace sigedge {
namespace {

constexpr std::string_view kLabelPrefix = "sigedge ";

OSSL_PARAM make_digest_parameter() {
  return OSSL_PARAM_construct_utf8_string(OSSL_ALG_PARAM_DIGEST, const_cast<char*>("SHA256"), 0);
}

OSSL_PARAM make_bytes_parameter(const char* name, ByteView bytes) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<std::uint8_t*>(bytes.data()),
                                           bytes.size());
}

EVP_MAC_CTX* get_hmac_context() {
  thread_local const auto context = [] {
    const OpensslPointer<EVP_MAC, EVP_MAC_free> hmac(EVP_MAC_fetch(nullptr, "HMAC", nullptr));
    OpensslPointer<EVP_MAC_CTX, EVP_MAC_CTX_free> created(EVP_MAC_CTX_new(hmac.get()));
    const std::array parameters = {make_digest_parameter(), OSSL_PARAM_construct_end()};
    SIGEDGE_CHECK(EVP_MAC_CTX_set_params(created.get(), parameters.data()) == 1);
    return created;
  }();
  return context.get();
}

EVP_KDF_CTX* get_hkdf_context() {
  thread_local const auto context = [] {
    const OpensslPointer<EVP_KDF, EVP_KDF_free> hkdf(EVP_KDF_fetch(nullptr, "HKDF", nullptr));
    OpensslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> created(EVP_KDF_CTX_new(hkdf.get()));
    int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
    const std::array parameters = {make_digest_parameter(),
                                   OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
                                   OSSL_PARAM_construct_end()};
    SIGEDGE_CHECK(EVP_KDF_CTX_set_params(created.get(), parameters.data()) == 1);
    return created;
  }();
  return context.get();
}

}  // namespace

Digest compute_sha256(std::initializer_list<ByteView> parts) {
  static const EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  thread_local const OpensslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  SIGEDGE_CHECK(EVP_DigestInit_ex2(context.get(), sha256, nullptr) == 1);
  for (const ByteView part : parts) {
    SIGEDGE_CHECK(EVP_DigestUpdate(context.get(), part.data(), part.size()) == 1);
  }
  Digest digest;
  SIGEDGE_CHECK(EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) == 1);
  return digest;
}

Digest compute_hmac(const SecretKey& key, std::initializer_list<ByteView> parts) {
  EVP_MAC_CTX* context = get_hmac_context();
  SIGEDGE_CHECK(EVP_MAC_init(context, key.get_bytes().data(), key.get_bytes().size(), nullptr) ==
                1);
  for (const ByteView part : parts) {
    SIGEDGE_CHECK(EVP_MAC_update(context, part.data(), part.size()) == 1);
  }
  Digest digest;
  std::size_t size = 0;
  SIGEDGE_CHECK(EVP_MAC_final(context, digest.data(), &size, digest.size()) == 1);
  return digest;
}

bool is_equal_in_constant_time(ByteView left, ByteView right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

void expand_label(const SecretKey& secret, std::string_view label, ByteView context,
                  MutableByteView output) {
  ByteArray<128> info_buffer;
  ByteWriter info(info_buffer);
  info.write_u16(output.size());
  info.write_u8(kLabelPrefix.size() + label.size());
  info.write_bytes(to_byte_view(kLabelPrefix));
  info.write_bytes(to_byte_view(label));
  info.write_u8(context.size());
  info.write_bytes(context);

  const std::array parameters = {make_bytes_parameter(OSSL_KDF_PARAM_KEY, secret.get_bytes()),
                                 make_bytes_parameter(OSSL_KDF_PARAM_INFO, info.get_written()),
                                 OSSL_PARAM_construct_end()};
  SIGEDGE_CHECK(
      EVP_KDF_derive(get_hkdf_context(), output.data(), output.size(), parameters.data()) == 1);
}

}  // namespace sigedge
