// Shared by TlsContext and the implementations of TlsEngine.
#pragma once

#include <openssl/ssl.h>

#include "crypto/hash.h"
#include "crypto/openssl_pointer.h"
#include "net/tls_session.h"

namespace sigedge::net {

using CertificatePointer = OpensslPointer<X509, X509_free>;
using PrivateKeyPointer = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;

struct TlsContext::Credentials {
  // If set, provides the private key of `certificate` in place of TlsPem::key.
  using KeyFactory = std::function<Result<PrivateKeyPointer>(X509& certificate)>;

  // `names` identifies the three inputs in errors. A certificate that only web clients verify needs
  // no identity, and `certificate_info` then has only its expiry time.
  static Result<std::shared_ptr<Credentials>> parse(const TlsPem& pem, const TlsFiles& names,
                                                    const KeyFactory& create_key = {},
                                                    bool requires_identity = true);
  // The result has no certificate.
  static Result<std::shared_ptr<Credentials>> parse_authority(std::string_view pem,
                                                              const std::string& name);
  static Result<std::shared_ptr<TlsContext>> create_context(const TlsPem& pem,
                                                            const KeyFactory& create_key);

  [[nodiscard]] Result<> check_exclusion(const CertificateInfo& peer) const;

  std::shared_ptr<SSL_CTX> native_context;
  CertificateInfo certificate_info;
  Digest authority_digest{};  // Of the PEM text.
  std::set<std::string> excluded_names;
  std::string node_name;  // As in TlsFiles.
};

// `name` identifies `pem` in errors.
Result<std::vector<CertificatePointer>> parse_certificates(std::string_view pem,
                                                           const std::string& name);
// In the forms of CertificateInfo and make_certificate_id().
std::string format_serial_number(const ASN1_INTEGER& serial);
std::uint32_t hash_issuer_name(const X509_NAME& name);
ClusterTime convert_asn1_time(const ASN1_TIME& time);

// Installs the callbacks that apply each session's TlsSessionOptions.
void install_session_callbacks(SSL_CTX& native_context);

// Verifies the chain in `store` and the role of its holder. `not_after` is the chain's earliest.
Result<CertificateInfo> verify_peer(X509_STORE_CTX* store, const TlsSessionOptions& options);

// As verify_peer(), outside a handshake. Also rejects an excluded node, and one of another cell
// unless `options` allows that for `alpn`.
Result<CertificateInfo> verify_chain(const TlsContext::Credentials& credentials, X509* leaf,
                                     STACK_OF(X509) * intermediates,
                                     const TlsSessionOptions& options, std::string_view alpn = {});

// Returns an empty string if `alert` is not about the local certificate.
std::string_view describe_certificate_alert(int alert);

// Returns the reason of the thread's first OpenSSL error, and clears the error queue.
std::string take_openssl_error();

}  // namespace sigedge::net
