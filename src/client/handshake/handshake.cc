#include "client/handshake/handshake.h"

#include "base/overloaded.h"
#include "protocol/limits.h"
#include "protocol/timing.h"
#include "protocol/wire/tls_framing.h"

namespace sigedge::client {
namespace {

// The application may have to reach its issuer first.
constexpr Duration kTokenTimeout = 30s;

HandshakeFailure make_denial_failure(std::string message) {
  return {.message = std::move(message), .is_credential_error = true, .is_denied = true};
}

HandshakeFailure describe_denial(FlowDenial denial, bool has_token) {
  switch (denial) {
    case FlowDenial::kInvalidIdentity:
      return make_denial_failure(
          has_token ? "the proxy rejected our token's identity; its log has the cause"
                    : fmt::format("the proxy rejected our certificate's identity, expected 1 to "
                                  "{} bytes of printable text",
                                  kMaxIdentitySize));
    case FlowDenial::kRevoked:
      return make_denial_failure(fmt::format("the proxy rejected our {}'s identity: revoked",
                                             has_token ? "token" : "certificate"));
    case FlowDenial::kInvalidToken:
      return make_denial_failure("the proxy rejected our token as invalid; its log has the cause");
    case FlowDenial::kExpiredToken:
      return {.message = "the proxy rejected our token: it has expired",
              .is_credential_error = true};
    case FlowDenial::kInvalidRequest:
      break;
  }
  return {.message = "the proxy rejected our flow request as invalid"};
}

HandshakeFailure describe_refusal(Duration retry_after, bool is_unavailable = false) {
  return {.message =
              fmt::format("the proxy refused the handshake: retry_after_ms={}", retry_after / 1ms),
          .retry_after = retry_after,
          .is_unavailable = is_unavailable};
}

}  // namespace

std::unique_ptr<net::TlsEngine> create_tls_session(const net::TlsContext& context,
                                                   net::TlsSessionOptions options) {
  return std::make_unique<net::TlsSession>(context, net::TlsSide::kClient, std::move(options));
}

SocketAddress get_stream_destination(const HandshakeOptions& options,
                                     const SocketAddress& address) {
  return {address.ip, options.tls_port != 0 ? options.tls_port : address.port};
}

std::unique_ptr<net::TlsEngine> start_tls_client(const HandshakeOptions& options,
                                                 std::string_view alpn, const Preamble& preamble) {
  net::TlsSessionOptions session{.peer_roles = {net::NodeRole::kProxy},
                                 .alpn = std::string(alpn),
                                 .server_name = options.service_name,
                                 .is_middlebox_compatible = options.tls_port != 0};
  if (options.tls_port != 0) {
    (alpn.empty() ? session.alpn : session.fallback_alpns.emplace_back()) =
        encode_preamble_protocol(preamble);
  }
  return options.create_tls_engine(*options.tls_context, std::move(session));
}

HandshakeFailure add_proxy_address(HandshakeFailure failure, const SocketAddress& proxy_address) {
  failure.message =
      fmt::format("handshake with {} failed: {}", to_string(proxy_address), failure.message);
  return failure;
}

Handshake::Handshake(HandshakeOptions options, const Preamble& preamble)
    : options_(std::move(options)),
      needs_token_(!options_.stops_at_verdict && !options_.tls_context->has_certificate()),
      preamble_(preamble) {}

void Handshake::restart(const Preamble& preamble) {
  preamble_ = preamble;
  has_sent_preamble_ = has_verdict_ = false;
  if (options_.tls_port != 0) tls_session_.reset();
}

void Handshake::set_token(std::string token) {
  token_ = std::move(token);
  needs_token_ = false;
}

std::optional<HandshakeResult> Handshake::handle_input(ByteView input) {
  if (!has_verdict_) return handle_verdict_input(input);
  std::optional<HandshakeResult> result = handle_tls_input(input);
  if (!result || *result) return result;
  HandshakeFailure failure = result->error();
  failure.was_admitted = true;
  return failure;
}

Bytes Handshake::take_output() {
  const auto take_tls_output = [this] {
    Bytes output = copy_bytes(tls_session_->get_output());
    tls_session_->clear_output();
    return output;
  };
  if (std::exchange(has_sent_preamble_, true)) return tls_session_ ? take_tls_output() : Bytes();
  if (!tls_session_ &&
      (options_.tls_port != 0 || (!options_.waits_for_verdict && !options_.stops_at_verdict))) {
    start_tls_session();
    client_hello_ = take_tls_output();
  }
  Bytes output;
  ByteWriter writer(output);
  if (options_.tls_port == 0) writer.write_bytes(encode_preamble(preamble_));
  writer.write_bytes(client_hello_);
  return output;
}

Duration Handshake::get_timeout() const {
  if (needs_token_) return kTokenTimeout;
  return has_verdict() ? timing::kHandshakeTimeout : options_.verdict_timeout;
}

HandshakeFailure Handshake::make_timeout_failure() const {
  const std::string_view reply = has_verdict() ? "flow response" : "verdict";
  return make_failure(
      fmt::format("no {} within {} ms", needs_token_ ? "token" : reply, get_timeout() / 1ms));
}

HandshakeFailure Handshake::make_failure(std::string_view reason) const {
  return {.message = std::string(reason), .was_admitted = has_verdict()};
}

void Handshake::start_tls_session() {
  const std::string_view alpn =
      options_.tls_context->has_certificate() ? kAlpnProtocol : kTokenAlpnProtocol;
  tls_session_ = start_tls_client(options_, options_.stops_at_verdict ? "" : alpn, preamble_);
}

std::optional<HandshakeResult> Handshake::handle_verdict_input(ByteView input) {
  ByteWriter(first_input_).write_bytes(input);
  const std::optional<std::size_t> offset =
      options_.tls_port != 0 ? find_tls_verdict_offset(first_input_) : 0;
  if (offset > first_input_.size()) return std::nullopt;
  const std::size_t size =
      offset ? *offset + peek_verdict_size(ByteView(first_input_).subspan(*offset)) : 0;
  if (first_input_.size() < size) return std::nullopt;
  has_verdict_ = true;
  const Bytes bytes = std::exchange(first_input_, {});

  std::optional<Verdict> verdict;
  if (offset) {
    verdict = decode_verdict(ByteView(bytes).first(size).subspan(*offset));
  } else if (is_tls_reply(bytes)) {
    verdict = {.is_admitted = true};
  }
  if (!verdict) {
    return HandshakeFailure{fmt::format(
        "the server's first bytes are {}, expected a {} verdict",
        encode_hex(ByteView(bytes).first(std::min(bytes.size(), Verdict::kSize))), kAlpnProtocol)};
  }
  if (!verdict->homes.empty()) {
    return HandshakeFailure{.message = "the proxy redirected us to our home cell",
                            .homes = std::move(verdict->homes)};
  }
  if (!verdict->is_admitted) return describe_refusal(verdict->retry_after, verdict->is_unavailable);
  if (options_.stops_at_verdict) {
    return HandshakeFailure{.message = "stopped at the verdict", .was_admitted = true};
  }
  if (!tls_session_) start_tls_session();
  return handle_input(ByteView(bytes).subspan(size));
}

std::optional<HandshakeResult> Handshake::handle_tls_input(ByteView input) {
  if (input.empty()) return std::nullopt;
  const bool was_established = tls_session_->is_established();
  if (const Result<> result = tls_session_->process_input(input, response_bytes_); !result) {
    return HandshakeFailure{.message = result.error().message,
                            .is_credential_error = tls_session_->has_certificate_error()};
  }
  if (!tls_session_->is_established()) return std::nullopt;
  if (!was_established)
    tls_session_->write_plaintext(encode_flow_request({options_.instance, token_}));
  if (tls_session_->is_closed_by_peer() || response_bytes_.size() > kMaxFlowResponseSize) {
    return interpret_response();
  }
  return std::nullopt;
}

HandshakeResult Handshake::interpret_response() const {
  const std::optional<FlowResponse> response = decode_flow_response(response_bytes_);
  if (!response) {
    return HandshakeFailure{
        fmt::format("the proxy's flow response of {} bytes is malformed", response_bytes_.size())};
  }
  return std::visit(Overloaded{[&](const FlowGrant& grant) -> HandshakeResult {
                                 HandshakeSuccess success{.grant = grant};
                                 tls_session_->export_keying_material(
                                     kExporterLabel, make_exporter_context(grant.flow_id),
                                     success.secret.get_mutable_bytes());
                                 return success;
                               },
                               [](FlowRetry retry) -> HandshakeResult {
                                 return describe_refusal(retry.retry_after);
                               },
                               [&](FlowDenial denial) -> HandshakeResult {
                                 return describe_denial(denial, !token_.empty());
                               }},
                    *response);
}

}  // namespace sigedge::client
