// crypto/aead.h on intel-ipsec-mb, which selects its instructions at run time. Every datagram has
// another key, and this library sets up a key much faster than OpenSSL's EVP interface does.

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include "base/check.h"
#include "crypto/aead.h"
#include "crypto/aead_backends/nonce.h"
#include "crypto/aead_support.h"

namespace sigedge {
namespace {

// The direct GCM functions only read function pointers from the manager, so threads can share it.
const IMB_MGR* get_manager() {
  static const IMB_MGR* const manager = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    SIGEDGE_CHECK(created != nullptr);
    init_mb_mgr_auto(created, nullptr);
    SIGEDGE_CHECK(imb_get_errno(created) == 0);
    return created;
  }();
  return manager;
}

// An expanded key takes 1,008 bytes: expanding it again is cheaper than fetching it from memory.
const gcm_key_data* expand_key(const AeadKey& key) {
  alignas(64) thread_local gcm_key_data expanded_key;
  IMB_AES128_GCM_PRE(get_manager(), key.get_bytes().data(), &expanded_key);
  return &expanded_key;
}

}  // namespace

Result<> check_aead_support() {
  if (__builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
      __builtin_cpu_supports("sse4.2")) {
    return {};
  }
  return Error{
      "the processor lacks AES-NI, PCLMULQDQ or SSE4.2, expected all three; in a virtual machine, "
      "select the host's CPU model"};
}

void seal_aead(const AeadKey& key, std::uint64_t sequence_number, ByteView associated_data,
               ByteView plaintext, MutableByteView output) {
  SIGEDGE_CHECK(output.size() == plaintext.size() + kAeadTagSize);
  gcm_context_data context;
  IMB_AES128_GCM_ENC(get_manager(), expand_key(key), &context, output.data(), plaintext.data(),
                     plaintext.size(), make_nonce(key, sequence_number).data(),
                     associated_data.data(), associated_data.size(),
                     output.last(kAeadTagSize).data(), kAeadTagSize);
}

bool open_aead(const AeadKey& key, std::uint64_t sequence_number, ByteView associated_data,
               ByteView sealed, MutableByteView output) {
  SIGEDGE_CHECK(sealed.size() == output.size() + kAeadTagSize);
  gcm_context_data context;
  ByteArray<kAeadTagSize> expected_tag;
  IMB_AES128_GCM_DEC(get_manager(), expand_key(key), &context, output.data(), sealed.data(),
                     output.size(), make_nonce(key, sequence_number).data(), associated_data.data(),
                     associated_data.size(), expected_tag.data(), kAeadTagSize);
  return CRYPTO_memcmp(expected_tag.data(), sealed.last(kAeadTagSize).data(), kAeadTagSize) == 0;
}

}  // namespace sigedge
