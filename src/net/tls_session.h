#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "net/tls_context.h"

namespace sigedge::net {

enum class TlsSide : std::uint8_t { kClient, kServer };

// What the peer must present. The handshake fails otherwise.
struct TlsSessionOptions {
  // The roles that the peer may have. If empty, the peer must be a phone.
  std::vector<NodeRole> peer_roles;
  // If not empty, the ALPN protocol that both sides must use.
  std::string alpn;
  // Clients only. If not empty, a DNS name or IP address that the server's certificate must have.
  std::string server_name;
  // The Unix time at which the peer's chain must be valid. Defaults to this machine's clock.
  std::optional<ClusterTime> verification_time;
};

// One mutual TLS 1.3 connection, without I/O. After each call, including the constructor and a
// failed call, send get_output() to the peer and call clear_output(). Not thread-safe.
class TlsSession {
 public:
  // The session keeps the current credentials of `context`, and may outlive it.
  TlsSession(const TlsContext& context, TlsSide side, TlsSessionOptions options);
  TlsSession(TlsSession&&) noexcept;
  TlsSession& operator=(TlsSession&&) noexcept;
  ~TlsSession();

  // Consumes all of `ciphertext`, advances the handshake, and appends application data to
  // `plaintext`. An error is final. A client learns that its certificate was rejected only after
  // is_established(), from the next input.
  Result<> process_input(ByteView ciphertext, Bytes& plaintext);
  // Requires is_established(). Does nothing after an error.
  void write_plaintext(ByteView plaintext);
  void write_close_notify();

  [[nodiscard]] ByteView get_output() const;
  void clear_output();

  [[nodiscard]] bool is_established() const;
  [[nodiscard]] bool is_closed_by_peer() const;
  // Whether the session failed because either side rejected the other's certificate.
  [[nodiscard]] bool has_certificate_error() const;

  // Requires is_established(). `not_after` is the earliest in the verified chain.
  [[nodiscard]] const CertificateInfo& get_peer() const;
  // Fills `output` (RFC 8446 section 7.5). Requires is_established().
  void export_keying_material(std::string_view label, ByteView context,
                              MutableByteView output) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sigedge::net
