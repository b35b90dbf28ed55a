// crypto/aead.h on OpenSSL.

#include <openssl/evp.h>

#include "base/check.h"
#include "crypto/aead.h"
#include "crypto/aead_backends/nonce.h"
#include "crypto/aead_support.h"
#include "crypto/openssl_pointer.h"

namespace sigedge {
namespace {

enum class Operation : int { kDecrypt = 0, kEncrypt = 1 };

EVP_CIPHER_CTX* get_cipher_context() {
  thread_local const auto context = [] {
    OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> created(EVP_CIPHER_CTX_new());
    SIGEDGE_CHECK(EVP_EncryptInit(created.get(), EVP_aes_128_gcm(), nullptr, nullptr) == 1);
    return created;
  }();
  return context.get();
}

// Processes everything except the tag, and returns the context for the caller to finalize.
EVP_CIPHER_CTX* apply_cipher(Operation operation, const AeadKey& key, std::uint64_t sequence_number,
                             ByteView associated_data, ByteView input, std::uint8_t* output) {
  EVP_CIPHER_CTX* context = get_cipher_context();
  int size = 0;
  SIGEDGE_CHECK(EVP_CipherInit_ex2(context, nullptr, key.get_bytes().data(),
                                   make_nonce(key, sequence_number).data(),
                                   static_cast<int>(operation), nullptr) == 1);
  SIGEDGE_CHECK(EVP_CipherUpdate(context, nullptr, &size, associated_data.data(),
                                 static_cast<int>(associated_data.size())) == 1);
  SIGEDGE_CHECK(
      EVP_CipherUpdate(context, output, &size, input.data(), static_cast<int>(input.size())) == 1);
  return context;
}

}  // namespace

Result<> check_aead_support() { return {}; }

void seal_aead(const AeadKey& key, std::uint64_t sequence_number, ByteView associated_data,
               ByteView plaintext, MutableByteView output) {
  SIGEDGE_CHECK(output.size() == plaintext.size() + kAeadTagSize);
  EVP_CIPHER_CTX* context = apply_cipher(Operation::kEncrypt, key, sequence_number, associated_data,
                                         plaintext, output.data());
  std::uint8_t* tag = output.last(kAeadTagSize).data();
  int size = 0;
  SIGEDGE_CHECK(EVP_CipherFinal_ex(context, tag, &size) == 1);
  SIGEDGE_CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kAeadTagSize, tag) == 1);
}

bool open_aead(const AeadKey& key, std::uint64_t sequence_number, ByteView associated_data,
               ByteView sealed, MutableByteView output) {
  SIGEDGE_CHECK(sealed.size() == output.size() + kAeadTagSize);
  EVP_CIPHER_CTX* context = apply_cipher(Operation::kDecrypt, key, sequence_number, associated_data,
                                         sealed.first(output.size()), output.data());
  auto tag = copy_prefix<kAeadTagSize>(sealed.last(kAeadTagSize));
  SIGEDGE_CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kAeadTagSize, tag.data()) == 1);
  int size = 0;
  return EVP_CipherFinal_ex(context, tag.data(), &size) == 1;
}

}  // namespace sigedge
