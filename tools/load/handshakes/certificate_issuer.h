#pragma once

#include <openssl/x509.h>

#include <memory>
#include <string>

#include "base/bytes.h"
#include "crypto/openssl_pointer.h"
#include "net/tls_context.h"

namespace sigedge::load {

// The key that all simulated phones share, and the authority that certifies it.
struct PhoneCredentials {
  std::shared_ptr<const net::TlsContext> tls_context;
  std::string authority_key_pem;
};

// Gives each handshake a certificate with its phone's own identity. That costs one signature, where
// cluster::Authority would generate and encode a key, and no memory per phone. Not thread-safe.
class CertificateIssuer {
 public:
  explicit CertificateIssuer(const PhoneCredentials& credentials);

  // Returns the certificate in DER. `identity` must be a SIP URI.
  Bytes issue_certificate(const std::string& identity);

 private:
  OpensslPointer<X509, X509_free> certificate_;
  OpensslPointer<EVP_PKEY, EVP_PKEY_free> authority_key_;
};

Bytes encode_der_certificate(const X509* certificate);

}  // namespace sigedge::load
