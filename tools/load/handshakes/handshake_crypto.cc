#include "load/handshakes/handshake_crypto.h"

#include <openssl/x509v3.h>

#include "load/handshakes/certificate_issuer.h"
#include "net/clock.h"
#include "net/tls_credentials.h"

namespace sigedge::load {
namespace {

HandshakeCrypto::OperationPointer start_key_operation(EVP_PKEY* key,
                                                      int (*initialize)(EVP_PKEY_CTX*)) {
  HandshakeCrypto::OperationPointer operation(EVP_PKEY_CTX_new_from_pkey(nullptr, key, nullptr));
  SIGEDGE_CHECK(operation && initialize(operation.get()) == 1);
  return operation;
}

void free_certificate_stack(STACK_OF(X509) * stack) { sk_X509_pop_free(stack, X509_free); }

Result<HandshakeCrypto::Verifier> create_verifier(const net::TlsContext& context,
                                                  const net::TlsSessionOptions& options,
                                                  const std::vector<Bytes>& chain) {
  const OpensslPointer<STACK_OF(X509), free_certificate_stack> stack(sk_X509_new_null());
  for (const Bytes& der : chain) {
    const std::uint8_t* cursor = der.data();
    X509* const certificate = d2i_X509(nullptr, &cursor, std::ssize(der));
    if (certificate == nullptr) return Error{net::take_openssl_error()};
    sk_X509_push(stack.get(), certificate);
  }
  X509* const leaf = sk_X509_value(stack.get(), 0);
  EVP_PKEY* const key = X509_get0_pubkey(leaf);
  if (key == nullptr || EVP_PKEY_is_a(key, "EC") != 1) {
    return Error{"the first certificate has no EC key, expected ECDSA P-256"};
  }

  SSL_CTX* const native_context = net::TlsSession::get_native_context(context);
  const OpensslPointer<X509_STORE_CTX, X509_STORE_CTX_free> store(X509_STORE_CTX_new());
  SIGEDGE_CHECK(X509_STORE_CTX_init(store.get(), SSL_CTX_get_cert_store(native_context), leaf,
                                    stack.get()) == 1);
  X509_STORE_CTX_set_default(store.get(), "ssl_server");
  X509_VERIFY_PARAM* const parameters = X509_STORE_CTX_get0_param(store.get());
  X509_VERIFY_PARAM_set1(parameters, SSL_CTX_get0_param(native_context));
  X509_VERIFY_PARAM_set_hostflags(parameters, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  SIGEDGE_CHECK(X509_VERIFY_PARAM_set1_host(parameters, options.server_name.c_str(), 0) == 1);
  const Result<net::CertificateInfo> peer = net::verify_peer(store.get(), options);
  if (!peer) return peer.error();
  return HandshakeCrypto::Verifier{peer->not_after, start_key_operation(key, EVP_PKEY_verify_init)};
}

}  // namespace

Bytes HandshakeCrypto::Signer::sign_digest(const Digest& digest) const {
  std::size_t size = EVP_PKEY_get_size(EVP_PKEY_CTX_get0_pkey(operation.get()));
  Bytes signature(size);
  SIGEDGE_CHECK(
      EVP_PKEY_sign(operation.get(), signature.data(), &size, digest.data(), digest.size()) == 1);
  signature.resize(size);
  return signature;
}

bool HandshakeCrypto::Verifier::verify_signature(const Digest& digest, ByteView signature) const {
  return EVP_PKEY_verify(operation.get(), signature.data(), signature.size(), digest.data(),
                         digest.size()) == 1;
}

HandshakeCrypto::HandshakeCrypto()
    : key_generation_(EVP_PKEY_CTX_new_from_name(nullptr, "X25519", nullptr)) {
  SIGEDGE_CHECK(key_generation_ && EVP_PKEY_keygen_init(key_generation_.get()) == 1);
  peer_key_ = generate_key_share().key;
}

HandshakeCrypto::KeyShare HandshakeCrypto::generate_key_share() {
  EVP_PKEY* key = nullptr;
  SIGEDGE_CHECK(EVP_PKEY_keygen(key_generation_.get(), &key) == 1);
  KeyShare share{KeyPointer(key)};
  std::size_t size = share.public_key.size();
  SIGEDGE_CHECK(EVP_PKEY_get_raw_public_key(key, share.public_key.data(), &size) == 1);
  return share;
}

std::optional<SecretKey> HandshakeCrypto::derive_shared_secret(const KeyShare& share,
                                                               ByteView peer_public_key) {
  const OperationPointer operation = start_key_operation(share.key.get(), EVP_PKEY_derive_init);
  SecretKey secret;
  std::size_t size = secret.get_bytes().size();
  // Every 32-byte string is an X25519 public key, and the derivation rejects an all-zero result.
  const bool is_derived =
      EVP_PKEY_set1_encoded_public_key(peer_key_.get(), peer_public_key.data(),
                                       peer_public_key.size()) == 1 &&
      EVP_PKEY_derive_set_peer_ex(operation.get(), peer_key_.get(), /*validate_peer=*/0) == 1 &&
      EVP_PKEY_derive(operation.get(), secret.get_mutable_bytes().data(), &size) == 1;
  return is_derived ? std::optional(secret) : std::nullopt;
}

const HandshakeCrypto::Signer& HandshakeCrypto::get_signer(const net::TlsContext& context) {
  Signer& signer = signers_[&context];
  if (signer.operation) return signer;
  SSL_CTX* const native_context = net::TlsSession::get_native_context(context);
  signer.chain.push_back(encode_der_certificate(SSL_CTX_get0_certificate(native_context)));
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(native_context, &intermediates);
  for (int index = 0; index < sk_X509_num(intermediates); ++index) {
    signer.chain.push_back(encode_der_certificate(sk_X509_value(intermediates, index)));
  }
  signer.operation =
      start_key_operation(SSL_CTX_get0_privatekey(native_context), EVP_PKEY_sign_init);
  return signer;
}

Result<const HandshakeCrypto::Verifier*> HandshakeCrypto::verify_chain(
    const net::TlsContext& context, const net::TlsSessionOptions& options,
    const std::vector<Bytes>& chain) {
  const auto entry = verifiers_.find(chain);
  if (entry != verifiers_.end() && net::read_wall_time() < entry->second.not_after) {
    return &entry->second;
  }
  Result<Verifier> verifier = create_verifier(context, options, chain);
  if (!verifier) return verifier.error();
  return &(verifiers_[chain] = *std::move(verifier));
}

}  // namespace sigedge::load
