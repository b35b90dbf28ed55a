#include "net/tls_context.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include "net/tls_credentials.h"

namespace sigedge::net {
namespace {

OpensslPointer<BIO, BIO_free> open_pem(std::string_view pem) {
  const std::string text = normalize_pem(pem);
  OpensslPointer<BIO, BIO_free> input(BIO_new(BIO_s_secmem()));
  BIO_write(input.get(), text.data(), static_cast<int>(text.size()));
  return input;
}

// Replaces OpenSSL's prompt on the terminal.
int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*argument*/) {
  return -1;
}

Result<PrivateKeyPointer> parse_private_key(std::string_view pem, const std::string& name) {
  PrivateKeyPointer key(
      PEM_read_bio_PrivateKey(open_pem(pem).get(), nullptr, refuse_passphrase, nullptr));
  ERR_clear_error();
  if (key) return key;
  const bool is_encrypted = pem.find("ENCRYPTED") != std::string_view::npos;
  return make_error("cannot load {}: {}, expected unencrypted PEM (BEGIN PRIVATE KEY)", name,
                    is_encrypted ? "private key is encrypted" : "no valid private key found");
}

OpensslPointer<SSL_CTX, SSL_CTX_free> create_native_context() {
  OpensslPointer<SSL_CTX, SSL_CTX_free> owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* const context = owner.get();
  SIGEDGE_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_security_level(context, 2);
  SSL_CTX_set_ciphersuites(
      context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  // The hybrid group needs OpenSSL 3.5 at run time. A client sends both key shares that have a "*",
  // so that a server without it needs no second round trip.
  if (SSL_CTX_set1_groups_list(context, "*X25519MLKEM768/*X25519:P-256:P-384") != 1) {
    ERR_clear_error();
    SIGEDGE_CHECK(SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384") == 1);
  }
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // Without NO_AUTO_CHAIN, each handshake also builds and verifies the local chain.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // An intermediate may be the trust anchor, so that phones and nodes can share a root.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
  install_session_callbacks(*context);
  return owner;
}

}  // namespace

Result<std::vector<CertificatePointer>> parse_certificates(std::string_view pem,
                                                           const std::string& name) {
  const auto input = open_pem(pem);
  std::vector<CertificatePointer> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr)) {
    certificates.push_back(CertificatePointer(certificate));
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  const std::string cause = take_openssl_error();
  if (!is_at_end) {
    return make_error("cannot load {}: certificate {} is malformed: {}", name,
                      certificates.size() + 1, cause);
  }
  if (certificates.empty()) {
    return make_error("cannot load {}: no certificate found, expected PEM (BEGIN CERTIFICATE)",
                      name);
  }
  return certificates;
}

std::string take_openssl_error() {
  const char* const reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

Result<std::shared_ptr<TlsContext::Credentials>> TlsContext::Credentials::parse(
    const TlsPem& pem, const TlsFiles& names, const KeyFactory& create_key,
    bool requires_identity) {
  const auto chain = parse_certificates(pem.certificate, names.certificate);
  if (!chain) return chain.error();
  const auto key = create_key ? create_key(*chain->front()) : parse_private_key(pem.key, names.key);
  if (!key) return key.error();
  auto credentials = parse_authority(pem.authority, names.authority);
  if (!credentials) return credentials;

  X509* const leaf = chain->front().get();
  if (X509_check_private_key(leaf, key->get()) != 1) {
    ERR_clear_error();
    return make_error("cannot load {}: private key does not match the first certificate in {}",
                      names.key, names.certificate);
  }
  Result<CertificateInfo> info = requires_identity
                                     ? read_certificate_info(*leaf)
                                     : CertificateInfo{.not_after = read_expiry_time(*leaf)};
  if (!info) return make_error("cannot load {}: {}", names.certificate, info.error().message);
  (*credentials)->certificate_info = *std::move(info);

  const std::shared_ptr<SSL_CTX>& context = (*credentials)->native_context;
  bool is_accepted = SSL_CTX_use_certificate(context.get(), leaf) == 1 &&
                     SSL_CTX_use_PrivateKey(context.get(), key->get()) == 1;
  for (std::size_t index = 1; is_accepted && index < chain->size(); ++index) {
    is_accepted = SSL_CTX_add1_chain_cert(context.get(), (*chain)[index].get()) == 1;
  }
  if (!is_accepted)
    return make_error("cannot load {}: {}", names.certificate, take_openssl_error());
  return credentials;
}

Result<std::shared_ptr<TlsContext::Credentials>> TlsContext::Credentials::parse_authority(
    std::string_view pem, const std::string& name) {
  const auto authorities = parse_certificates(pem, name);
  if (!authorities) return authorities.error();
  auto context = create_native_context();
  for (const CertificatePointer& authority : *authorities) {
    // Purpose -1 only fills the extension cache, which the first verifying thread would do
    // otherwise.
    X509_check_purpose(authority.get(), -1, 0);
    SIGEDGE_CHECK(X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), authority.get()) == 1);
  }
  return std::make_shared<Credentials>(
      Credentials{std::move(context), {}, compute_sha256({to_byte_view(pem)})});
}

Result<> TlsContext::Credentials::check_exclusion(const CertificateInfo& peer) const {
  if (!peer.role || !matches_any_node_name(excluded_names, peer.identity)) return {};
  return make_error("node {} is excluded", peer.identity);
}

Result<std::shared_ptr<TlsContext>> TlsContext::parse(const TlsPem& pem) {
  return Credentials::create_context(pem, {});
}

Result<std::shared_ptr<TlsContext>> TlsContext::Credentials::create_context(
    const TlsPem& pem, const KeyFactory& create_key) {
  return create(parse(pem, {"the certificate", "the key", "the authority"}, create_key));
}

Result<std::shared_ptr<TlsContext>> TlsContext::parse_authority(std::string_view pem) {
  return create(Credentials::parse_authority(pem, "the authority"));
}

Result<std::shared_ptr<TlsContext>> TlsContext::create(
    const Result<std::shared_ptr<Credentials>>& credentials) {
  if (!credentials) return credentials.error();
  std::shared_ptr<TlsContext> context(new TlsContext);
  context->credentials_ = *credentials;
  return context;
}

bool TlsContext::is_excluded(const std::string& name) const {
  return matches_any_node_name(get_credentials()->excluded_names, name);
}

void TlsContext::exclude_nodes(std::set<std::string> names) {
  const std::lock_guard lock(mutex_);
  auto credentials = std::make_shared<Credentials>(*credentials_);
  credentials->excluded_names = std::move(names);
  credentials_ = std::move(credentials);
}

void TlsContext::set_peer_address(std::string name, const SocketAddress& alias,
                                  const SocketAddress& address) {
  const std::lock_guard lock(mutex_);
  peer_addresses_[std::move(name)] = {alias, address};
}

SocketAddress TlsContext::resolve_peer_address(const std::string& name,
                                               const SocketAddress& address) const {
  const std::lock_guard lock(mutex_);
  const auto peer = peer_addresses_.find(name);
  return peer != peer_addresses_.end() && peer->second.first == address ? peer->second.second
                                                                        : address;
}

bool TlsContext::has_certificate() const {
  return SSL_CTX_get0_certificate(get_credentials()->native_context.get()) != nullptr;
}

CertificateInfo TlsContext::get_certificate_info() const {
  return get_credentials()->certificate_info;
}

std::shared_ptr<const TlsContext::Credentials> TlsContext::get_credentials() const {
  const std::lock_guard lock(mutex_);
  return credentials_;
}

}  // namespace sigedge::net
