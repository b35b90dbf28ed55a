#include "proxy/handshake/handshake_session.h"

#include "protocol/wire/tls_framing.h"

namespace sigedge::proxy {

void HandshakeSession::process_input(ByteView input) {
  if (!tls_session_) {
    net::TlsSessionOptions options{.alpn = std::string(kAlpnProtocol),
                                   .verification_time = now_,
                                   .is_middlebox_compatible = kind_ != SessionKind::kHandshake};
    if (kind_ == SessionKind::kDatagramStream) {
      options.anonymous_alpns.emplace_back(kStreamAlpnProtocol);
    } else if (token_verifier_ != nullptr) {
      options.anonymous_alpns.emplace_back(kTokenAlpnProtocol);
    }
    tls_session_.emplace(context_, net::TlsSide::kServer, std::move(options));
  }
  if (const Result<> processed = tls_session_->process_input(input, plaintext_); !processed) {
    result_ =
        LoginFailure{tls_session_->has_certificate_error() ? HandshakeFailureReason::kCertificate
                                                           : HandshakeFailureReason::kMalformed,
                     processed.error().message};
    return;
  }
  if (kind_ == SessionKind::kDatagramStream) {
    if (tls_session_->is_established() && tls_session_->get_alpn() != kStreamAlpnProtocol) {
      result_ =
          LoginFailure{HandshakeFailureReason::kMalformed, "a stream's preamble in a handshake"};
    }
    return;
  }
  const bool expects_token = tls_session_->get_alpn() == kTokenAlpnProtocol;
  if (is_flow_request_complete(plaintext_, expects_token))
    result_ = authenticate_phone(expects_token);
}

std::optional<AcceptedStream> HandshakeSession::take_stream() {
  if (kind_ != SessionKind::kDatagramStream || result_ || !tls_session_->is_established())
    return std::nullopt;
  return AcceptedStream{.tls_session = std::make_unique<net::TlsSession>(*std::move(tls_session_)),
                        .plaintext = std::move(plaintext_)};
}

LoginResult HandshakeSession::authenticate_phone(bool expects_token) const {
  const std::optional<FlowRequest> request = decode_flow_request(plaintext_);
  if (!request || request->token.empty() == expects_token) {
    return LoginFailure{HandshakeFailureReason::kMalformed, "invalid flow request",
                        FlowDenial::kInvalidRequest};
  }
  if (!expects_token) {
    const net::CertificateInfo& certificate = tls_session_->get_peer();
    return AuthenticatedPhone{.identity = certificate.identity,
                              .instance = request->instance,
                              .certificate_expires_at = certificate.not_after,
                              .certificate_serial = certificate.serial,
                              .chain_ids = certificate.chain_ids};
  }
  const auto token = token_verifier_->verify_token(request->token, now_);
  if (!token)
    return LoginFailure{HandshakeFailureReason::kToken, token.error().message,
                        token.error().denial};
  return AuthenticatedPhone{.identity = token->identity,
                            .instance = request->instance,
                            .has_token = true,
                            .token_issued_at = token->issued_at};
}

}  // namespace sigedge::proxy
