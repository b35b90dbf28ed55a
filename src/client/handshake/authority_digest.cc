#include "client/handshake/authority_digest.h"

#include <openssl/ssl.h>

#include <set>

#include "net/tls_session.h"

namespace sigedge::client {

Digest compute_authority_digest(const net::TlsContext& context) {
  const auto* const objects =
      X509_STORE_get0_objects(SSL_CTX_get_cert_store(net::TlsSession::get_native_context(context)));
  std::set<Digest> fingerprints;
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    const X509* const authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index));
    if (authority == nullptr) continue;
    Digest fingerprint;
    SIGEDGE_CHECK(X509_digest(authority, EVP_sha256(), fingerprint.data(), nullptr) == 1);
    fingerprints.insert(fingerprint);
  }
  Digest digest{};
  for (const Digest& fingerprint : fingerprints) digest = compute_sha256({digest, fingerprint});
  return digest;
}

}  // namespace sigedge::client
