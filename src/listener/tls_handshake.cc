#include "listener/tls_handshake.h"

#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/kdf.h>

#include "base/byte_io.h"
#include "crypto/system_random.h"
#include "net/file.h"
#include "net/memory_bio.h"
#include "net/tls_credentials.h"
#include "protocol/limits.h"
#include "protocol/records/revocations.h"
#include "service/secret_file.h"

namespace sigedge::listener {

struct TlsHandshake::State {
  HandshakeOptions options;
  net::BioBuffers buffers;
  OpensslPointer<SSL, SSL_free> ssl;
  std::optional<Credential> certificate_credential;
  std::optional<Credential> credential;  // From settle_credential().
  std::optional<Error> rejection;
  SecretKey client_secret;  // These two are of TLS 1.3.
  SecretKey server_secret;
  std::size_t ticket_record_count = 0;
};

namespace {

using State = TlsHandshake::State;

// The maximum of RFC 8446 section 4.6.1.
constexpr Duration kTicketLifetime = 7 * 24h;
constexpr std::size_t kTicketKeyNameSize = 16;
constexpr std::string_view kSessionContext = "sigedge listener";

State& get_state(const SSL* ssl) { return *static_cast<State*>(SSL_get_app_data(ssl)); }

std::uint64_t hash_authority(const X509& certificate) {
  const ASN1_BIT_STRING* const key = X509_get0_pubkey_bitstr(&certificate);
  const Digest digest =
      compute_sha256({ByteView(ASN1_STRING_get0_data(key), ASN1_STRING_length(key))});
  return ByteReader(digest).read_u64();
}

Result<Credential> verify_certificate(const HandshakeOptions& options, X509_STORE_CTX* store) {
  const Result<net::CertificateInfo> peer = net::verify_peer(store, {});
  if (!peer) return peer.error();
  if (peer->identity.size() > kMaxIdentitySize) {
    return make_error("identity has {} bytes, expected at most {}", peer->identity.size(),
                      kMaxIdentitySize);
  }
  const STACK_OF(X509)* const chain = X509_STORE_CTX_get0_chain(store);
  Credential credential{
      .device_secret = Secret<16>(compute_sha256(
          {to_byte_view(fmt::format("sigedge device {} {}", peer->serial, peer->identity))})),
      .authenticated_at = options.now,
      .identity = peer->identity,
      .certificate_tag = make_certificate_tag(peer->serial),
      .chain_ids = peer->chain_ids,
      .authority_hash = hash_authority(*sk_X509_value(chain, sk_X509_num(chain) - 1)),
      .expires_at = peer->not_after};
  if (const Result<> checked = options.check_credential(credential); !checked) {
    X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REVOKED);
    return checked.error();
  }
  return credential;
}

bool has_unknown_authority(X509_STORE_CTX* store) {
  const int error = X509_STORE_CTX_get_error(store);
  return error == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY ||
         error == X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT ||
         error == X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN;
}

int handle_certificate(X509_STORE_CTX* store, void* /*argument*/) {
  State& state = get_state(
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx())));
  Result<Credential> credential = verify_certificate(state.options, store);
  if (credential) {
    state.certificate_credential = *std::move(credential);
    return 1;
  }
  if (state.options.certificate_request != CertificateRequest::kRequired &&
      has_unknown_authority(store)) {
    return 1;
  }
  state.rejection = make_error("certificate rejected: {}", credential.error().message);
  if (X509_STORE_CTX_get_error(store) == X509_V_OK) {
    X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REJECTED);
  }
  return 0;
}

// Two kinds of client fail when they are asked for a certificate that they lack. Chromium, which
// like all browsers offers ALPN, ends a WebSocket connection. linphonec waits at a password prompt;
// its TLS library is the only common one that offers Camellia-GCM.
bool tolerates_certificate_request(SSL* ssl, CertificateRequest request) {
  constexpr std::uint16_t kEcdheEcdsaCamellia128Gcm = 0xc086;
  const unsigned char* data = nullptr;
  std::size_t size = SSL_client_hello_get0_ciphers(ssl, &data);
  for (ByteReader suites({data, size}); suites.has_remaining();) {
    if (suites.read_u16() == kEcdheEcdsaCamellia128Gcm) return false;
  }
  return request != CertificateRequest::kOptionalExceptBrowsers ||
         SSL_client_hello_get0_ext(ssl, TLSEXT_TYPE_application_layer_protocol_negotiation, &data,
                                   &size) != 1;
}

int handle_client_hello(SSL* ssl, int* /*alert*/, void* /*argument*/) {
  const CertificateRequest request = get_state(ssl).options.certificate_request;
  if (request != CertificateRequest::kRequired) {
    SSL_set_verify(ssl,
                   tolerates_certificate_request(ssl, request) ? SSL_VERIFY_PEER : SSL_VERIFY_NONE,
                   nullptr);
  }
  return SSL_CLIENT_HELLO_SUCCESS;
}

std::optional<Credential> read_ticket_credential(SSL_SESSION* session) {
  void* data = nullptr;
  std::size_t size = 0;
  SSL_SESSION_get0_ticket_appdata(session, &data, &size);
  return decode_credential({static_cast<const std::uint8_t*>(data), size});
}

// A ticket proves its credential only if the session was resumed, because anyone can repeat it
// without its secret.
void settle_credential(State& state) {
  if (state.credential) return;
  const SSL* const ssl = state.ssl.get();
  state.credential = SSL_session_reused(ssl) == 1 ? read_ticket_credential(SSL_get0_session(ssl))
                                                  : state.certificate_credential;
  if (state.credential) return;
  state.credential = {.authenticated_at = state.options.now};
  get_system_random().fill_bytes(state.credential->device_secret.get_mutable_bytes());
}

// OpenSSL would put the client's certificate in the ticket, and parse it at each resumption.
// TLS 1.2 keeps it, because its session has flags that no function can copy.
void remove_peer_certificate(SSL* ssl) {
  SSL_SESSION* session = SSL_get0_session(ssl);
  if (SSL_version(ssl) != TLS1_3_VERSION || SSL_get0_peer_certificate(ssl) == nullptr ||
      SSL_SESSION_get_max_fragment_length(session) - 1U < TLSEXT_max_fragment_length_4096) {
    return;
  }
  SecretKey secret;
  const std::size_t secret_size =
      SSL_SESSION_get_master_key(session, secret.get_mutable_bytes().data(), sizeof(SecretKey));
  const OpensslPointer<SSL_SESSION, SSL_SESSION_free> copy(SSL_SESSION_new());
  SIGEDGE_CHECK(copy != nullptr &&
                SSL_SESSION_set1_master_key(copy.get(), secret.get_bytes().data(), secret_size) &&
                SSL_SESSION_set_cipher(copy.get(), SSL_SESSION_get0_cipher(session)) &&
                SSL_SESSION_set_protocol_version(copy.get(), TLS1_3_VERSION) &&
                SSL_SESSION_set_timeout(copy.get(), kTicketLifetime / 1s) &&
                SSL_SESSION_set1_id_context(copy.get(), to_byte_view(kSessionContext).data(),
                                            kSessionContext.size()));
  // Decoding into the session replaces its fields. SSL_set_session() would reset the connection.
  Secret<512> encoding;
  SIGEDGE_CHECK(i2d_SSL_SESSION(copy.get(), nullptr) <= static_cast<int>(sizeof encoding));
  unsigned char* output = encoding.get_mutable_bytes().data();
  const int size = i2d_SSL_SESSION(copy.get(), &output);
  const unsigned char* input = encoding.get_bytes().data();
  SIGEDGE_CHECK(d2i_SSL_SESSION(&session, &input, size) != nullptr);
}

int fill_ticket(SSL* ssl, void* /*argument*/) {
  State& state = get_state(ssl);
  settle_credential(state);
  remove_peer_certificate(ssl);
  const Bytes data = encode_credential(*state.credential);
  return SSL_SESSION_set1_ticket_appdata(SSL_get0_session(ssl), data.data(), data.size());
}

SSL_TICKET_RETURN check_ticket(SSL* ssl, SSL_SESSION* session, const unsigned char* /*key_name*/,
                               std::size_t /*key_name_size*/, SSL_TICKET_STATUS status,
                               void* /*argument*/) {
  if (status != SSL_TICKET_SUCCESS && status != SSL_TICKET_SUCCESS_RENEW) {
    return SSL_TICKET_RETURN_IGNORE_RENEW;
  }
  const State& state = get_state(ssl);
  const std::optional<Credential> credential = read_ticket_credential(session);
  const bool is_valid =
      credential && (credential->has_certificate()
                         ? static_cast<bool>(state.options.check_credential(*credential))
                         : state.options.certificate_request != CertificateRequest::kRequired);
  return is_valid ? SSL_TICKET_RETURN_USE_RENEW : SSL_TICKET_RETURN_IGNORE_RENEW;
}

// A ticket's key name is a key ID and random bytes, from which the keys of that ticket derive.
int select_ticket_key(SSL* ssl, unsigned char* key_name, unsigned char* iv,
                      EVP_CIPHER_CTX* cipher_context, EVP_MAC_CTX* mac_context, int is_encrypting) {
  static const EVP_CIPHER* const kCipher = EVP_CIPHER_fetch(nullptr, "AES-256-CBC", nullptr);
  const KeyRing& ring = *get_state(ssl).options.ticket_keys;
  const MutableByteView name(key_name, kTicketKeyNameSize);
  if (is_encrypting != 0) {
    get_system_random().fill_bytes(name);
    get_system_random().fill_bytes(MutableByteView(iv, EVP_CIPHER_get_iv_length(kCipher)));
    ByteWriter(name).write_u16(ring.get_active_key_id());
  }
  const SecretKey* const key =
      ring.find_key(ByteReader(name).read_u16(), KeyPurpose::kSessionTicket);
  if (key == nullptr) return 0;
  const auto cipher_key = derive_key<SecretKey>(*key, "ticket cipher", name);
  const auto mac_key = derive_key<SecretKey>(*key, "ticket mac", name);
  std::string digest_name = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  const bool is_initialized =
      EVP_MAC_init(mac_context, mac_key.get_bytes().data(), sizeof mac_key, parameters.data()) &&
      EVP_CipherInit_ex2(cipher_context, kCipher, cipher_key.get_bytes().data(), iv, is_encrypting,
                         nullptr);
  return is_initialized ? 1 : -1;
}

// The key log is OpenSSL's only interface to the traffic secrets of TLS 1.3.
void record_traffic_secret(const SSL* ssl, const char* key_log_line) {
  const std::string_view line = key_log_line;
  const bool is_client = line.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_client && !line.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  SecretKey& secret = is_client ? get_state(ssl).client_secret : get_state(ssl).server_secret;
  std::size_t size = 0;
  SIGEDGE_CHECK(OPENSSL_hexstr2buf_ex(secret.get_mutable_bytes().data(), sizeof secret, &size,
                                      key_log_line + line.rfind(' ') + 1, '\0') == 1 &&
                size == sizeof secret);
}

void configure_context(SSL_CTX* context) {
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  // TlsRecords has one AEAD, which RFC 8446 and RFC 9325 require of every client.
  SIGEDGE_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                SSL_CTX_set_cipher_list(
                    context, "ECDHE-ECDSA-AES128-GCM-SHA256:ECDHE-RSA-AES128-GCM-SHA256") == 1);
  SSL_CTX_clear_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_num_tickets(context, 1);
  SSL_CTX_set_timeout(context, kTicketLifetime / 1s);
  SSL_CTX_set_session_id_context(context, to_byte_view(kSessionContext).data(),
                                 kSessionContext.size());
  SSL_CTX_set_max_cert_list(context, kMaxTlsPlaintextSize);
  SSL_CTX_set_alpn_select_cb(context, nullptr, nullptr);
  SSL_CTX_set_cert_verify_callback(context, handle_certificate, nullptr);
  SSL_CTX_set_client_hello_cb(context, handle_client_hello, nullptr);
  SSL_CTX_set_session_ticket_cb(context, fill_ticket, check_ticket, nullptr);
  SSL_CTX_set_tlsext_ticket_key_evp_cb(context, select_ticket_key);
  SSL_CTX_set_keylog_callback(context, record_traffic_secret);
}

std::size_t count_records(ByteView bytes) {
  std::size_t count = 0;
  for (ByteReader reader(bytes); reader.has_remaining(); ++count) {
    reader.read_bytes(kTlsRecordHeaderSize - sizeof(std::uint16_t));
    reader.read_bytes(reader.read_u16());
  }
  return count;
}

// Returns the client's state and the server's after their Finished (RFC 5246 section 6.3).
std::array<TrafficState, 2> derive_tls12_states(const SSL* ssl) {
  static EVP_KDF* const kPrf = EVP_KDF_fetch(nullptr, "TLS1-PRF", nullptr);
  constexpr std::size_t kSaltSize = 4;
  Secret<SSL_MAX_MASTER_KEY_LENGTH> master_secret;
  SSL_SESSION_get_master_key(SSL_get0_session(ssl), master_secret.get_mutable_bytes().data(),
                             sizeof master_secret);
  Bytes seed = copy_bytes(to_byte_view("key expansion"));
  ByteWriter writer(seed);
  SSL_get_server_random(ssl, writer.reserve_bytes(SSL3_RANDOM_SIZE).data(), SSL3_RANDOM_SIZE);
  SSL_get_client_random(ssl, writer.reserve_bytes(SSL3_RANDOM_SIZE).data(), SSL3_RANDOM_SIZE);
  std::string digest_name = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_octet_string(
          OSSL_KDF_PARAM_SECRET, master_secret.get_mutable_bytes().data(), sizeof master_secret),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_SEED, seed.data(), seed.size()),
      OSSL_PARAM_construct_end()};
  Secret<2 * (kAeadKeySize + kSaltSize)> key_block;
  const OpensslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(kPrf));
  SIGEDGE_CHECK(EVP_KDF_derive(context.get(), key_block.get_mutable_bytes().data(),
                               sizeof key_block, parameters.data()) == 1);
  std::array<TrafficState, 2> states;
  for (std::size_t index = 0; index < states.size(); ++index) {
    ByteWriter key(states[index].key.get_mutable_bytes());
    key.write_bytes(key_block.get_bytes().subspan(index * kAeadKeySize, kAeadKeySize));
    key.write_bytes(key_block.get_bytes().subspan(2 * kAeadKeySize + index * kSaltSize, kSaltSize));
    states[index].sequence_number = 1;
  }
  return states;
}

}  // namespace

Result<std::shared_ptr<const TlsServerContext>> TlsServerContext::load(const net::TlsFiles& files) {
  const Result<std::string> certificate = net::read_text_file(files.certificate);
  if (!certificate) return certificate.error();
  const Result<std::string> key = net::read_text_file(files.key);
  if (!key) return key.error();
  if (const Result<> checked = service::check_secret_file_mode(files.key); !checked)
    return checked.error();
  const Result<std::string> authority = net::read_text_file(files.authority);
  if (!authority) return authority.error();
  return parse({*certificate, *key, *authority}, files);
}

Result<std::shared_ptr<const TlsServerContext>> TlsServerContext::parse(
    const net::TlsPem& pem, const net::TlsFiles& names) {
  const auto credentials =
      net::TlsContext::Credentials::parse(pem, names, {}, /*requires_identity=*/false);
  if (!credentials) return credentials.error();
  auto server = std::make_shared<TlsServerContext>();
  server->native_context_ = (*credentials)->native_context;
  server->expires_at_ = (*credentials)->certificate_info.not_after;
  SSL_CTX* const context = server->native_context_.get();
  configure_context(context);
  const auto* const objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    X509* const authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index));
    if (authority == nullptr) continue;
    server->authority_hashes_.insert(hash_authority(*authority));
    SIGEDGE_CHECK(SSL_CTX_add_client_CA(context, authority) == 1);
  }
  return std::shared_ptr<const TlsServerContext>(std::move(server));
}

TlsHandshake::TlsHandshake(HandshakeOptions options)
    : state_(std::make_unique<State>(State{std::move(options)})) {
  state_->ssl.reset(SSL_new(state_->options.context->native_context_.get()));
  SSL* const ssl = state_->ssl.get();
  SIGEDGE_CHECK(ssl != nullptr);
  net::attach_buffers(*ssl, state_->buffers);
  SSL_set_app_data(ssl, state_.get());
  X509_VERIFY_PARAM_set_time(SSL_get0_param(ssl), state_->options.now.time_since_epoch() / 1s);
  SSL_set_accept_state(ssl);
}

TlsHandshake::~TlsHandshake() = default;

Result<std::size_t> TlsHandshake::process_input(ByteView input, Bytes& output) {
  State& state = *state_;
  SSL* const ssl = state.ssl.get();
  ERR_clear_error();
  state.buffers.input = input;
  const int status = SSL_do_handshake(ssl);
  const std::size_t consumed_size = input.size() - std::exchange(state.buffers.input, {}).size();
  output = std::exchange(state.buffers.output, {});
  if (status == 1) {
    settle_credential(state);
    // In TLS 1.3, the client's Finished depends on all earlier output, so this is only the ticket.
    state.ticket_record_count = count_records(output);
  } else if (SSL_get_error(ssl, status) != SSL_ERROR_WANT_READ) {
    const std::string cause = net::take_openssl_error();
    return state.rejection.value_or(make_error("TLS handshake failed: {}", cause));
  }
  return consumed_size;
}

bool TlsHandshake::is_complete() const { return SSL_is_init_finished(state_->ssl.get()) == 1; }

bool TlsHandshake::is_resumed() const { return SSL_session_reused(state_->ssl.get()) == 1; }

const Credential& TlsHandshake::get_credential() const { return *state_->credential; }

TlsRecords TlsHandshake::take_records() {
  const auto ssl = std::move(state_->ssl);
  // RFC 6066 section 4.
  const unsigned length_code = SSL_SESSION_get_max_fragment_length(SSL_get0_session(ssl.get()));
  const std::size_t max_fragment_size = length_code - 1 < TLSEXT_max_fragment_length_4096
                                            ? 256U << length_code
                                            : kMaxTlsPlaintextSize;
  if (SSL_version(ssl.get()) != TLS1_3_VERSION) {
    const auto [reading, writing] = derive_tls12_states(ssl.get());
    return {TlsVersion::kTls12, reading, writing, max_fragment_size};
  }
  TrafficState writing = TrafficState::derive_from_secret(state_->server_secret);
  writing.sequence_number = state_->ticket_record_count;
  return {TlsVersion::kTls13, TrafficState::derive_from_secret(state_->client_secret), writing,
          max_fragment_size};
}

}  // namespace sigedge::listener
