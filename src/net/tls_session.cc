#include "net/tls_session.h"

#include <absl/strings/ascii.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <exception>

#include "base/byte_io.h"
#include "crypto/certificate_tag.h"
#include "net/buffer.h"
#include "net/memory_bio.h"
#include "net/tls_credentials.h"

namespace sigedge::net {

// What OpenSSL's callbacks read and write.
struct SessionData : BioBuffers {
  std::shared_ptr<const TlsContext::Credentials> credentials;
  TlsSessionOptions options;
  CertificateInfo peer;
  std::optional<Error> verification_error;
  std::exception_ptr verification_exception;
};

namespace {

SessionData& get_session_data(BIO* bio) { return static_cast<SessionData&>(get_buffers(bio)); }

Result<> check_peer_role(const CertificateInfo& peer, const std::vector<NodeRole>& roles) {
  if (roles.empty() ? !peer.role : std::count(roles.begin(), roles.end(), peer.role) > 0) return {};
  std::string expected;
  for (const NodeRole role : roles) {
    expected += fmt::format("{}{}", expected.empty() ? "" : " or ", to_string(role));
  }
  return make_error("role of \"{}\" is {}, expected {}", peer.identity,
                    peer.role ? to_string(*peer.role) : "phone",
                    roles.empty() ? "phone" : expected);
}

Result<> check_peer_cell(const CertificateInfo& local, const CertificateInfo& peer,
                         bool is_cross_cell_protocol) {
  const auto has_cell = [](const CertificateInfo& holder) {
    return holder.role && holder.role != NodeRole::kAdmin;
  };
  if (!has_cell(local) || !has_cell(peer) || local.cell_id == peer.cell_id ||
      (is_cross_cell_protocol && local.role == peer.role))
    return {};
  return make_error("cell of \"{}\" is {}, expected {}", peer.identity, peer.cell_id,
                    local.cell_id);
}

Error describe_chain_error(int error_code, const TlsSessionOptions& options) {
  const char* const cause = X509_verify_cert_error_string(error_code);
  switch (error_code) {
    case X509_V_ERR_HOSTNAME_MISMATCH:
    case X509_V_ERR_IP_ADDRESS_MISMATCH:
      return make_error("{}, expected \"{}\"", cause, options.server_name);
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY:
    case X509_V_ERR_CERT_SIGNATURE_FAILURE:
    case X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT:
    case X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN:
      return make_error("not issued by a trusted authority ({})", cause);
    default:
      return Error{cause};
  }
}

// A node needs its peers to learn cluster time, so its wall clock must not keep it from them. A
// certificate that exists has been issued, whatever that clock says.
int accept_future_certificate(int is_valid, X509_STORE_CTX* store) {
  if (is_valid != 0 || X509_STORE_CTX_get_error(store) != X509_V_ERR_CERT_NOT_YET_VALID) {
    return is_valid;
  }
  X509_STORE_CTX_set_error(store, X509_V_OK);
  return 1;
}

Result<CertificateInfo> verify_unexcluded_peer(const TlsContext::Credentials& credentials,
                                               X509_STORE_CTX* store,
                                               const TlsSessionOptions& options,
                                               std::string_view alpn) {
  if (credentials.certificate_info.role && !options.peer_roles.empty()) {
    X509_STORE_CTX_set_verify_cb(store, accept_future_certificate);
  }
  Result<CertificateInfo> peer = verify_peer(store, options);
  if (!peer) return peer;
  Result<> result = credentials.check_exclusion(*peer);
  if (result) {
    result = check_peer_cell(credentials.certificate_info, *peer,
                             std::ranges::count(options.cross_cell_alpns, alpn) != 0);
  }
  return result ? peer : result.error();
}

int record_peer_certificate(SessionData& session, X509_STORE_CTX* store, std::string_view alpn) {
  Result<CertificateInfo> peer =
      verify_unexcluded_peer(*session.credentials, store, session.options, alpn);
  if (peer) {
    session.peer = *std::move(peer);
    return 1;
  }
  session.verification_error = make_error("peer certificate rejected: {}", peer.error().message);
  if (X509_STORE_CTX_get_error(store) == X509_V_OK) {
    X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REJECTED);
  }
  return 0;
}

std::string_view get_selected_alpn(const SSL* ssl) {
  const unsigned char* alpn = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(ssl, &alpn, &size);
  return to_string_view({alpn, size});
}

// A node with a shared certificate sends its name as the server name, which the handshake's
// transcript authenticates.
void adopt_claimed_name(const SSL* ssl, const X509& certificate, TlsSessionOptions& options) {
  if (SSL_is_server(ssl) == 0 || options.peer_roles.empty() || !options.peer_name.empty()) return;
  const char* const name = SSL_get_servername(ssl, TLSEXT_NAMETYPE_host_name);
  const Result<CertificateInfo> peer = read_certificate_info(certificate);
  if (name != nullptr && peer && is_name_pattern(peer->identity) &&
      std::ranges::all_of(std::string_view{name}, absl::ascii_isgraph))
    options.peer_name = name;
}

int handle_peer_certificate(X509_STORE_CTX* store, void* /*argument*/) {
  const auto* const ssl =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  SessionData& session = get_session_data(SSL_get_rbio(ssl));
  try {
    adopt_claimed_name(ssl, *X509_STORE_CTX_get0_cert(store), session.options);
    return record_peer_certificate(session, store, get_selected_alpn(ssl));
  } catch (...) {
    // Unwinding through OpenSSL would leak its objects.
    session.verification_exception = std::current_exception();
    return 0;
  }
}

// Returns the protocols in order of preference, in the format of RFC 7301 section 3.1.
std::string encode_alpn_list(const TlsSessionOptions& options) {
  std::string list = static_cast<char>(options.alpn.size()) + options.alpn;
  for (const std::string& alpn : options.fallback_alpns) {
    list += static_cast<char>(alpn.size()) + alpn;
  }
  return list;
}

int select_alpn(SSL* ssl, const unsigned char** selected, unsigned char* selected_size,
                const unsigned char* offered, unsigned offered_size, void* /*argument*/) {
  TlsSessionOptions& options = get_session_data(SSL_get_rbio(ssl)).options;
  if (options.alpn.empty()) return SSL_TLSEXT_ERR_NOACK;
  const auto select_if_offered = [&](std::string_view alpn) {
    for (ByteReader reader({offered, offered_size}); reader.has_remaining();) {
      const ByteView protocol = reader.read_bytes(reader.read_u8());
      if (to_string_view(protocol) == alpn) {
        *selected = protocol.data();
        *selected_size = protocol.size();
        for (const auto& [extra_alpn, role] : options.extra_roles_by_alpn) {
          if (extra_alpn == alpn) options.peer_roles.push_back(role);
        }
        return true;
      }
    }
    return false;
  };
  const bool requires_certificate = select_if_offered(options.alpn) ||
                                    std::ranges::any_of(options.fallback_alpns, select_if_offered);
  if (!requires_certificate && !std::ranges::any_of(options.anonymous_alpns, select_if_offered)) {
    return SSL_TLSEXT_ERR_ALERT_FATAL;
  }
  // A second ClientHello may offer other protocols than the first.
  SSL_set_verify(
      ssl, requires_certificate ? SSL_CTX_get_verify_mode(SSL_get_SSL_CTX(ssl)) : SSL_VERIFY_NONE,
      nullptr);
  return SSL_TLSEXT_ERR_OK;
}

void configure_client(SSL* ssl, const TlsContext::Credentials& credentials,
                      const TlsSessionOptions& options) {
  SSL_set_connect_state(ssl);
  if (!options.alpn.empty()) {
    if (!credentials.node_name.empty() && is_name_pattern(credentials.certificate_info.identity))
      SSL_set_tlsext_host_name(ssl, credentials.node_name.c_str());
    const std::string protocols = encode_alpn_list(options);
    SIGEDGE_CHECK(SSL_set_alpn_protos(ssl, to_byte_view(protocols).data(), protocols.size()) == 0);
  }
  if (!options.server_name.empty() && !parse_ip_address(options.server_name)) {
    SSL_set_tlsext_host_name(ssl, options.server_name.c_str());
  }
}

}  // namespace

Result<CertificateInfo> verify_peer(X509_STORE_CTX* store, const TlsSessionOptions& options) {
  if (X509_verify_cert(store) != 1) {
    return describe_chain_error(X509_STORE_CTX_get_error(store), options);
  }
  Result<CertificateInfo> peer = read_certificate_info(*X509_STORE_CTX_get0_cert(store));
  if (!peer) return peer;
  if (const Result<> result = check_peer_role(*peer, options.peer_roles); !result) {
    return result.error();
  }
  if (!options.peer_name.empty()) {
    if (!matches_node_name(peer->identity, options.peer_name))
      return make_error("node name is \"{}\", expected \"{}\"", peer->identity, options.peer_name);
    peer->identity = options.peer_name;
  }
  const STACK_OF(X509)* const chain = X509_STORE_CTX_get0_chain(store);
  for (int index = 1; index < sk_X509_num(chain); ++index) {
    peer->not_after = std::min(peer->not_after, read_expiry_time(*sk_X509_value(chain, index)));
    const X509& issued = *sk_X509_value(chain, index - 1);
    peer->chain_ids.push_back(
        make_certificate_id(hash_issuer_name(*X509_get_issuer_name(&issued)),
                            format_serial_number(*X509_get0_serialNumber(&issued))));
  }
  return peer;
}

Result<CertificateInfo> verify_chain(const TlsContext::Credentials& credentials, X509* leaf,
                                     STACK_OF(X509) * intermediates,
                                     const TlsSessionOptions& options, std::string_view alpn) {
  SSL_CTX* const context = credentials.native_context.get();
  const OpensslPointer<X509_STORE_CTX, X509_STORE_CTX_free> store(X509_STORE_CTX_new());
  SIGEDGE_CHECK(
      X509_STORE_CTX_init(store.get(), SSL_CTX_get_cert_store(context), leaf, intermediates) == 1);
  X509_VERIFY_PARAM* const parameters = X509_STORE_CTX_get0_param(store.get());
  SIGEDGE_CHECK(X509_VERIFY_PARAM_set1(parameters, SSL_CTX_get0_param(context)) == 1);
  X509_VERIFY_PARAM_set_auth_level(parameters, SSL_CTX_get_security_level(context));
  Result<CertificateInfo> peer = verify_unexcluded_peer(credentials, store.get(), options, alpn);
  ERR_clear_error();
  return peer;
}

std::string_view describe_certificate_alert(int alert) {
  switch (alert) {
    case SSL_AD_CERTIFICATE_EXPIRED:
      return "it has expired";
    case SSL_AD_UNKNOWN_CA:
      return "the peer does not trust its authority";
    case SSL_AD_DECRYPT_ERROR:  // A wrong signature, in the certificate or in the handshake.
      return "the peer does not trust its authority, or the private key is not the certificate's";
    case SSL_AD_BAD_CERTIFICATE:
      return "it has the wrong role or is not yet valid";
    case SSL_AD_UNSUPPORTED_CERTIFICATE:
      return "its key usage does not allow this connection";
    case SSL_AD_CERTIFICATE_REVOKED:
    case SSL_AD_CERTIFICATE_UNKNOWN:
    case SSL_AD_CERTIFICATE_REQUIRED:
      return "it is not acceptable";
    default:
      return {};
  }
}

void install_session_callbacks(SSL_CTX& native_context) {
  SSL_CTX_set_cert_verify_callback(&native_context, handle_peer_certificate, nullptr);
  SSL_CTX_set_alpn_select_cb(&native_context, select_alpn, nullptr);
}

struct TlsSession::State {
  Result<> advance_handshake() {
    const int status = SSL_do_handshake(ssl.get());
    if (data.verification_exception) {
      ERR_clear_error();
      std::rethrow_exception(data.verification_exception);
    }
    if (status != 1) return check_status(status);
    const std::string_view alpn = get_selected_alpn(ssl.get());
    if (alpn != data.options.alpn && std::ranges::count(data.options.fallback_alpns, alpn) == 0 &&
        std::ranges::count(data.options.anonymous_alpns, alpn) == 0) {
      return make_error("peer negotiated no ALPN protocol, expected \"{}\"", data.options.alpn);
    }
    is_established = true;
    return {};
  }

  Result<> read_records(Bytes& plaintext) {
    ByteArray<SSL3_RT_MAX_PLAIN_LENGTH> record;
    while (!data.input.empty()) {
      const int size = SSL_read(ssl.get(), record.data(), record.size());
      if (size <= 0) return check_status(size);
      append_bytes(plaintext, ByteView(record).first(size));
    }
    return {};
  }

  // Interprets the `status` of an OpenSSL call that did not complete.
  Result<> check_status(int status) {
    const int error_class = SSL_get_error(ssl.get(), status);
    if (error_class == SSL_ERROR_WANT_READ) return {};
    if (error_class == SSL_ERROR_ZERO_RETURN) {
      return is_established ? Result<>()
                            : Error{"peer closed the TLS session during the handshake"};
    }
    const int alert = ERR_GET_REASON(ERR_peek_error()) - SSL_AD_REASON_OFFSET;
    const std::string_view rejection = describe_certificate_alert(alert);
    const std::string cause = take_openssl_error();
    has_certificate_error = data.verification_error || !rejection.empty();
    if (data.verification_error) return *data.verification_error;
    if (!rejection.empty()) {
      return make_error("peer rejected our certificate: {} ({})", rejection, cause);
    }
    if (alert == SSL_AD_NO_APPLICATION_PROTOCOL) {
      return make_error("peer is not configured for protocol \"{}\" ({})", data.options.alpn,
                        cause);
    }
    return make_error("TLS {} failed: {}", is_established ? "session" : "handshake", cause);
  }

  SessionData data;
  OpensslPointer<SSL, SSL_free> ssl;
  Result<> result;
  std::size_t record_count = 0;  // Sent under the current key.
  bool is_established = false;
  bool has_certificate_error = false;
};

TlsSession::TlsSession(const TlsContext& context, TlsSide side, TlsSessionOptions options)
    : state_(std::make_unique<State>()) {
  state_->data.credentials = context.get_credentials();
  state_->ssl.reset(SSL_new(state_->data.credentials->native_context.get()));
  SSL* const ssl = state_->ssl.get();
  SIGEDGE_CHECK(ssl != nullptr);
  attach_buffers(*ssl, state_->data);
  if (options.is_middlebox_compatible) SSL_set_options(ssl, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  if (options.verification_time) {
    X509_VERIFY_PARAM_set_time(SSL_get0_param(ssl),
                               options.verification_time->time_since_epoch() / 1s);
  }
  if (!options.server_name.empty()) {
    SSL_set_hostflags(ssl, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
    SIGEDGE_CHECK(SSL_set1_host(ssl, options.server_name.c_str()) == 1);
  }
  state_->data.options = std::move(options);
  if (side == TlsSide::kServer) {
    SSL_set_accept_state(ssl);
  } else {
    configure_client(ssl, *state_->data.credentials, state_->data.options);
    ERR_clear_error();
    state_->result = state_->advance_handshake();
  }
}

TlsSession::TlsSession(TlsSession&&) noexcept = default;
TlsSession& TlsSession::operator=(TlsSession&&) noexcept = default;
TlsSession::~TlsSession() = default;

Result<> TlsSession::process_input(ByteView ciphertext, Bytes& plaintext) {
  State& state = *state_;
  // SSL_get_error() would report an error that other code left in the thread's queue.
  if (ERR_peek_error() != 0) ERR_clear_error();
  state.data.input = ciphertext;
  if (state.result && !state.is_established) state.result = state.advance_handshake();
  if (state.result && state.is_established) state.result = state.read_records(plaintext);
  state.data.input = {};
  return state.result;
}

void TlsSession::write_plaintext(ByteView plaintext) {
  if (!state_->result || plaintext.empty()) return;
  SIGEDGE_CHECK(state_->is_established);
  if (state_->record_count >= state_->data.options.max_records_per_key &&
      SSL_key_update(state_->ssl.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    state_->record_count = 0;
  }
  state_->record_count += 1 + plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH;
  std::size_t written_size = 0;
  if (SSL_write_ex(state_->ssl.get(), plaintext.data(), plaintext.size(), &written_size) != 1) {
    state_->result = make_error("TLS write failed: {}", take_openssl_error());
  }
}

void TlsSession::write_close_notify() {
  if (state_->result && state_->is_established) SSL_shutdown(state_->ssl.get());
}

ByteView TlsSession::get_output() const { return state_->data.output; }

void TlsSession::clear_output() { reset_buffer(state_->data.output); }

bool TlsSession::is_established() const { return state_->is_established; }

bool TlsSession::is_closed_by_peer() const {
  return state_->result && (SSL_get_shutdown(state_->ssl.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
}

bool TlsSession::has_certificate_error() const { return state_->has_certificate_error; }

const CertificateInfo& TlsSession::get_peer() const {
  SIGEDGE_CHECK(state_->is_established);
  return state_->data.peer;
}

Result<> TlsSession::verify_peer_again(const TlsContext& context, ClusterTime now) {
  SessionData& data = state_->data;
  auto credentials = context.get_credentials();
  if (credentials->authority_digest != data.credentials->authority_digest) {
    const SSL* const ssl = state_->ssl.get();
    const Result<CertificateInfo> peer =
        verify_chain(*credentials, SSL_get0_peer_certificate(ssl), SSL_get_peer_cert_chain(ssl),
                     data.options, get_selected_alpn(ssl));
    if (!peer) return peer.error();
    data.peer.not_after = peer->not_after;
  }
  data.credentials = std::move(credentials);
  if (now > get_peer().not_after) return Error{"certificate has expired"};
  return data.credentials->check_exclusion(data.peer);
}

std::string_view TlsSession::get_alpn() const { return get_selected_alpn(state_->ssl.get()); }

void TlsSession::export_keying_material(std::string_view label, ByteView context,
                                        MutableByteView output) const {
  SIGEDGE_CHECK(state_->is_established);
  SIGEDGE_CHECK(SSL_export_keying_material(state_->ssl.get(), output.data(), output.size(),
                                           label.data(), label.size(), context.data(),
                                           context.size(), /*use_context=*/1) == 1);
}

SSL_CTX* TlsSession::get_native_context(const TlsContext& context) {
  return context.get_credentials()->native_context.get();
}

}  // namespace sigedge::net
