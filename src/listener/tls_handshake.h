// The server side of a client's TLS handshake, with session tickets that every listener accepts.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "crypto/key_ring.h"
#include "listener/credential.h"
#include "listener/tls_records.h"
#include "net/tls_context.h"

struct ssl_ctx_st;

namespace sigedge::listener {

// The certificate that clients see, and the authorities of theirs. Immutable, and therefore
// thread-safe.
class TlsServerContext {
 public:
  static Result<std::shared_ptr<const TlsServerContext>> load(const net::TlsFiles& files);
  static Result<std::shared_ptr<const TlsServerContext>> parse(const net::TlsPem& pem,
                                                               const net::TlsFiles& names = {});

  // `authority_hash` is as in Credential.
  [[nodiscard]] bool has_authority(std::uint64_t authority_hash) const {
    return authority_hashes_.contains(authority_hash);
  }
  [[nodiscard]] ClusterTime get_expiry_time() const { return expires_at_; }

 private:
  friend class TlsHandshake;

  std::shared_ptr<ssl_ctx_st> native_context_;
  std::set<std::uint64_t> authority_hashes_;
  ClusterTime expires_at_;
};

enum class CertificateRequest : std::uint8_t {
  kRequired,
  kOptional,  // A certificate of an unknown authority, such as a manufacturer's, counts as none.
  // As kOptional, but none is requested from a client that offers ALPN, as browsers do.
  kOptionalExceptBrowsers,
};

struct HandshakeOptions {
  std::shared_ptr<const TlsServerContext> context;
  std::shared_ptr<const KeyRing> ticket_keys;
  CertificateRequest certificate_request = CertificateRequest::kRequired;
  ClusterTime now;
  // Applies to the credential of a certificate, and again to that of a ticket.
  std::function<Result<>(const Credential&)> check_credential;
};

class TlsHandshake {
 public:
  explicit TlsHandshake(HandshakeOptions options);
  ~TlsHandshake();

  // Returns how many bytes it has consumed: all, unless the handshake is complete. Also on an
  // error, `output` is for the client.
  Result<std::size_t> process_input(ByteView input, Bytes& output);

  [[nodiscard]] bool is_complete() const;
  // These three require is_complete(). Call take_records() once.
  [[nodiscard]] bool is_resumed() const;
  [[nodiscard]] const Credential& get_credential() const;
  TlsRecords take_records();

  struct State;

 private:
  std::unique_ptr<State> state_;
};

}  // namespace sigedge::listener
