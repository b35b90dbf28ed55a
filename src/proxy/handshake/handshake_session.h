#pragma once

#include <optional>

#include "net/tls_session.h"
#include "proxy/handshake/flow_issuer.h"
#include "proxy/handshake/handshake_metrics.h"
#include "proxy/handshake/token_verifier.h"
#include "proxy/sockets/accepted_stream.h"

namespace sigedge::proxy {

struct LoginFailure {
  HandshakeFailureReason reason{};
  std::string message;
  std::optional<FlowDenial> denial;  // Absent if TLS has failed.
};

using LoginResult = Result<AuthenticatedPhone, LoginFailure>;

enum class SessionKind : std::uint8_t { kHandshake, kTlsFramedHandshake, kDatagramStream };

// The proxy's side of one admitted connection, from the ClientHello until it knows the phone. This
// is all of a handshake's public-key work. It performs no I/O. Not thread-safe.
class HandshakeSession {
 public:
  // `token_verifier` may be null. Both must outlive the session.
  HandshakeSession(SessionKind kind, const net::TlsContext& context,
                   const TokenVerifier* token_verifier, ClusterTime now)
      : kind_(kind), context_(context), token_verifier_(token_verifier), now_(now) {}

  // Must not be called once there is a result.
  void process_input(ByteView input);
  // Empty while more input is needed. The phone's `ip` is not set.
  [[nodiscard]] std::optional<LoginResult>& get_result() { return result_; }
  // Requires a call of process_input().
  [[nodiscard]] net::TlsSession& get_tls_session() { return *tls_session_; }
  // A datagram stream has a result only if it fails. Once it is open, this moves its TLS state out.
  std::optional<AcceptedStream> take_stream();

 private:
  [[nodiscard]] LoginResult authenticate_phone(bool expects_token) const;

  SessionKind kind_;
  const net::TlsContext& context_;
  const TokenVerifier* token_verifier_;
  ClusterTime now_;
  std::optional<net::TlsSession> tls_session_;
  Bytes plaintext_;
  std::optional<LoginResult> result_;
};

}  // namespace sigedge::proxy
