#include "crypto/signature.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include "base/check.h"
#include "crypto/openssl_pointer.h"

namespace sigedge {
namespace {

using SignatureKey = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;
using SignatureContext = OpensslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;

SignatureKey import_private_key(const SecretKey& private_key) {
  const ByteView bytes = private_key.get_bytes();
  SignatureKey key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, bytes.data(), bytes.size()));
  SIGEDGE_CHECK(key != nullptr);
  return key;
}

}  // namespace

Bytes sign_message(EVP_PKEY& private_key, ByteView message) {
  const SignatureContext context(EVP_MD_CTX_new());
  Bytes signature(EVP_PKEY_get_size(&private_key));
  std::size_t size = signature.size();
  SIGEDGE_CHECK(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, &private_key) == 1);
  SIGEDGE_CHECK(
      EVP_DigestSign(context.get(), signature.data(), &size, message.data(), message.size()) == 1);
  signature.resize(size);
  return signature;
}

bool verify_signature(EVP_PKEY& public_key, ByteView message, ByteView signature) {
  const SignatureContext context(EVP_MD_CTX_new());
  const bool is_valid =
      EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, &public_key) == 1 &&
      EVP_DigestVerify(context.get(), signature.data(), signature.size(), message.data(),
                       message.size()) == 1;
  ERR_clear_error();
  return is_valid;
}

PublicKey derive_public_key(const SecretKey& private_key) {
  PublicKey public_key;
  std::size_t size = public_key.size();
  const SignatureKey key = import_private_key(private_key);
  SIGEDGE_CHECK(EVP_PKEY_get_raw_public_key(key.get(), public_key.data(), &size) == 1);
  return public_key;
}

Bytes sign_message(const SecretKey& private_key, ByteView message) {
  return sign_message(*import_private_key(private_key), message);
}

bool verify_signature(const PublicKey& public_key, ByteView message, ByteView signature) {
  const SignatureKey key(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, public_key.data(), public_key.size()));
  SIGEDGE_CHECK(key != nullptr);
  return verify_signature(*key, message, signature);
}

}  // namespace sigedge
