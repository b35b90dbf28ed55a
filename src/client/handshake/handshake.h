#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "client/client_types.h"
#include "net/tls_session.h"
#include "protocol/wire/handshake_messages.h"

namespace sigedge::client {

using TlsEngineFactory =
    std::function<std::unique_ptr<net::TlsEngine>(const net::TlsContext&, net::TlsSessionOptions)>;

// Creates the client side of a net::TlsSession.
std::unique_ptr<net::TlsEngine> create_tls_session(const net::TlsContext& context,
                                                   net::TlsSessionOptions options);

struct HandshakeOptions {
  // The authority that issues proxy certificates, and the phone's certificate and key. A phone
  // without those logs in with a token.
  std::shared_ptr<const net::TlsContext> tls_context;
  std::string service_name;  // The DNS name that a proxy's certificate must have.
  InstanceId instance;
  // Sends the ClientHello only once admitted. That adds a round trip, but a refusal then costs the
  // phone no public-key work either.
  bool waits_for_verdict = false;
  // For HandshakeReason::kAdmissionCheck: sends no ClientHello, and fails at the verdict.
  bool stops_at_verdict = false;
  Duration verdict_timeout = kVerdictTimeout;
  // The key of `tls_context` signs with net::SigningTask::wait_for_signature().
  bool signs_asynchronously = false;
  // Unless 0, every TCP connection goes to this port, in the form of protocol/wire/tls_framing.h.
  std::uint16_t tls_port = 0;
  TlsEngineFactory create_tls_engine = create_tls_session;
  // Names the owner of the tokens, to whom saved state is bound. No proxy receives it.
  std::string user;
};

// Returns where a TCP connection to the proxy at `address` goes.
SocketAddress get_stream_destination(const HandshakeOptions& options, const SocketAddress& address);
// An empty `alpn` makes a ClientHello that only asks for a verdict.
std::unique_ptr<net::TlsEngine> start_tls_client(const HandshakeOptions& options,
                                                 std::string_view alpn, const Preamble& preamble);

struct HandshakeSuccess {
  FlowGrant grant;
  SecretKey secret;
};

struct HandshakeFailure {
  std::string message;
  std::optional<Duration> retry_after;  // The proxy's hint, if it refused.
  bool is_credential_error = false;     // Either side rejected the other's credential or identity.
  bool is_denied = false;               // The credential error is the proxy's FlowDenial.
  bool was_admitted = false;            // If not, the proxy has written no record.
  bool is_unavailable = false;          // See Verdict.
  HomeList homes;                       // If not empty, the proxy has redirected the phone.
  std::optional<std::size_t> attempt_index;  // Of the connection, from a HandshakeDriver.
};

// Returns `failure` with a message that names the proxy.
HandshakeFailure add_proxy_address(HandshakeFailure failure, const SocketAddress& proxy_address);

using HandshakeResult = Result<HandshakeSuccess, HandshakeFailure>;

// Returns false if the phone may still have a TLS alert to send.
inline bool has_sent_all(const HandshakeResult& result) {
  return result || result.error().retry_after || !result.error().homes.empty();
}

// The phone's side of protocol/wire/handshake_messages.h. It performs no I/O. After each call,
// including the constructor, send take_output() to the proxy. Not thread-safe.
class Handshake {
 public:
  Handshake(HandshakeOptions options, const Preamble& preamble);

  // Consumes all of `input`. Returns nothing while more is needed, and must not be called again
  // after it has returned a result.
  std::optional<HandshakeResult> handle_input(ByteView input);
  Bytes take_output();

  // Starts again for another connection, before the first output or after a redirect. It keeps the
  // token, and without TLS framing the ClientHello, on which no proxy has done any work.
  void restart(const Preamble& preamble);

  // If so, call set_token() before opening the connection.
  [[nodiscard]] bool needs_token() const { return needs_token_; }
  // The token is sent only to a proxy that has proved its certificate.
  void set_token(std::string token);

  [[nodiscard]] const std::string& get_token() const { return token_; }
  [[nodiscard]] bool has_verdict() const { return has_verdict_; }
  // Counts from the start or from set_token(), and grows when the verdict arrives.
  [[nodiscard]] Duration get_timeout() const;
  [[nodiscard]] HandshakeFailure make_timeout_failure() const;
  // For a connection that has ended without a result.
  [[nodiscard]] HandshakeFailure make_failure(std::string_view reason) const;

 private:
  void start_tls_session();
  std::optional<HandshakeResult> handle_verdict_input(ByteView input);
  std::optional<HandshakeResult> handle_tls_input(ByteView input);
  [[nodiscard]] HandshakeResult interpret_response() const;

  HandshakeOptions options_;
  bool needs_token_;
  std::string token_;
  Preamble preamble_;
  bool has_sent_preamble_ = false;
  Bytes client_hello_;
  Bytes first_input_;  // Until the verdict.
  bool has_verdict_ = false;
  Bytes response_bytes_;
  std::unique_ptr<net::TlsEngine> tls_session_;
};

}  // namespace sigedge::client
