#include "load/handshakes/certificate_issuer.h"

#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "crypto/system_random.h"
#include "net/tls_session.h"

namespace sigedge::load {

CertificateIssuer::CertificateIssuer(const PhoneCredentials& credentials)
    : certificate_(X509_dup(SSL_CTX_get0_certificate(
          net::TlsSession::get_native_context(*credentials.tls_context)))) {
  const OpensslPointer<BIO, BIO_free> pem(
      BIO_new_mem_buf(credentials.authority_key_pem.c_str(), -1));
  authority_key_.reset(PEM_read_bio_PrivateKey(pem.get(), nullptr, nullptr, nullptr));
  SIGEDGE_CHECK(certificate_ && authority_key_);
}

Bytes CertificateIssuer::issue_certificate(const std::string& identity) {
  const OpensslPointer<GENERAL_NAMES, GENERAL_NAMES_free> names(GENERAL_NAMES_new());
  sk_GENERAL_NAME_push(names.get(),
                       a2i_GENERAL_NAME(nullptr, nullptr, nullptr, GEN_URI, identity.c_str(), 0));
  X509* const certificate = certificate_.get();
  const bool is_signed = ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate),
                                                 get_system_random().generate_u64()) == 1 &&
                         X509_add1_ext_i2d(certificate, NID_subject_alt_name, names.get(), 0,
                                           X509V3_ADD_REPLACE) == 1 &&
                         X509_sign(certificate, authority_key_.get(), EVP_sha256()) > 0;
  SIGEDGE_CHECK(is_signed);
  return encode_der_certificate(certificate);
}

Bytes encode_der_certificate(const X509* certificate) {
  Bytes der(i2d_X509(certificate, nullptr));
  std::uint8_t* cursor = der.data();
  i2d_X509(certificate, &cursor);
  return der;
}

}  // namespace sigedge::load
