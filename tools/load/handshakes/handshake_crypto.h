#pragma once

#include <absl/container/node_hash_map.h>
#include <openssl/evp.h>

#include "crypto/hash.h"
#include "crypto/openssl_pointer.h"
#include "net/tls_session.h"

namespace sigedge::load {

// The public-key operations of one thread's MinimalTlsClients. It keeps OpenSSL's operation
// contexts from one handshake to the next. Not thread-safe.
class HandshakeCrypto {
 public:
  using KeyPointer = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;
  using OperationPointer = OpensslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free>;

  // An ephemeral X25519 key pair.
  struct KeyShare {
    KeyPointer key;
    ByteArray<32> public_key{};
  };

  struct Signer {
    [[nodiscard]] Bytes sign_digest(const Digest& digest) const;

    std::vector<Bytes> chain;  // In DER, the holder's certificate first.
    OperationPointer operation;
  };

  struct Verifier {
    [[nodiscard]] bool verify_signature(const Digest& digest, ByteView signature) const;

    ClusterTime not_after;
    OperationPointer operation;
  };

  HandshakeCrypto();

  KeyShare generate_key_share();
  // Returns nothing if `peer_public_key` is invalid.
  std::optional<SecretKey> derive_shared_secret(const KeyShare& share, ByteView peer_public_key);

  // For both: `context` must outlive this object and never be reloaded. The result is valid as long
  // as this object.
  const Signer& get_signer(const net::TlsContext& context);
  // Applies the checks of net::TlsSession to a server's DER `chain`, unless the same bytes have
  // passed them and have not expired since. Every call must therefore have the same authorities in
  // `context` and the same `options`.
  Result<const Verifier*> verify_chain(const net::TlsContext& context,
                                       const net::TlsSessionOptions& options,
                                       const std::vector<Bytes>& chain);

 private:
  OperationPointer key_generation_;
  KeyPointer peer_key_;
  absl::node_hash_map<const net::TlsContext*, Signer> signers_;
  absl::node_hash_map<std::vector<Bytes>, Verifier> verifiers_;  // One for each proxy certificate.
};

}  // namespace sigedge::load
