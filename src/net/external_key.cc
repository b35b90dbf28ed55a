#include "net/external_key.h"

#include <openssl/ec.h>
#include <openssl/err.h>

#include <algorithm>

#include "net/tls_credentials.h"

// OpenSSL 3 deprecates EC_KEY_METHOD, but its replacement is a whole provider.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"

namespace sigedge::net {
namespace {

// Returns the index of the application data in which an EC_KEY owns its SignFunction.
int get_sign_function_index() {
  const auto copy_function = [](CRYPTO_EX_DATA*, const CRYPTO_EX_DATA*, void** data, int, long,
                                void*) {
    if (*data != nullptr) *data = new SignFunction(*static_cast<SignFunction*>(*data));
    return 1;
  };
  const auto free_function = [](void*, void* data, CRYPTO_EX_DATA*, int, long, void*) {
    delete static_cast<SignFunction*>(data);
  };
  static const int kIndex =
      EC_KEY_get_ex_new_index(0, nullptr, nullptr, copy_function, free_function);
  return kIndex;
}

int sign_with_external_key(int /*type*/, const unsigned char* digest, int digest_size,
                           unsigned char* output, unsigned* output_size,
                           const BIGNUM* /*k_inverse*/, const BIGNUM* /*r*/, EC_KEY* key) {
  const auto& sign =
      *static_cast<SignFunction*>(EC_KEY_get_ex_data(key, get_sign_function_index()));
  const std::optional<Bytes> signature = sign(ByteView(digest, digest_size));
  if (!signature || std::ssize(*signature) > ECDSA_size(key)) {
    ERR_raise(ERR_LIB_EC, EC_R_MISSING_PRIVATE_KEY);
    return 0;
  }
  std::copy(signature->begin(), signature->end(), output);
  *output_size = signature->size();
  return 1;
}

const EC_KEY_METHOD* get_external_key_method() {
  static const EC_KEY_METHOD* const kMethod = [] {
    EC_KEY_METHOD* const method = EC_KEY_METHOD_new(EC_KEY_OpenSSL());
    SIGEDGE_CHECK(method != nullptr);
    EC_KEY_METHOD_set_sign(method, sign_with_external_key, nullptr, nullptr);
    return method;
  }();
  return kMethod;
}

Result<PrivateKeyPointer> create_external_key(const SignFunction& sign, X509& certificate) {
  const EVP_PKEY* const certified_key = X509_get0_pubkey(&certificate);
  const EC_KEY* const public_key =
      certified_key != nullptr ? EVP_PKEY_get0_EC_KEY(certified_key) : nullptr;
  if (public_key == nullptr) {
    ERR_clear_error();
    return Error{"the certificate's key is not ECDSA, expected ECDSA with a signing function"};
  }
  const std::unique_ptr<EC_KEY, void (*)(EC_KEY*)> ec_key(EC_KEY_dup(public_key), EC_KEY_free);
  PrivateKeyPointer key(EVP_PKEY_new());
  SIGEDGE_CHECK(ec_key && key && EC_KEY_set_method(ec_key.get(), get_external_key_method()) == 1);
  SIGEDGE_CHECK(
      EC_KEY_set_ex_data(ec_key.get(), get_sign_function_index(), new SignFunction(sign)) == 1);
  SIGEDGE_CHECK(EVP_PKEY_set1_EC_KEY(key.get(), ec_key.get()) == 1);
  return key;
}

}  // namespace

Result<std::shared_ptr<TlsContext>> create_context_with_external_key(const TlsPem& pem,
                                                                     const SignFunction& sign) {
  return TlsContext::Credentials::create_context(pem, std::bind_front(create_external_key, sign));
}

}  // namespace sigedge::net

#pragma GCC diagnostic pop
