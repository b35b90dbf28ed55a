#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "net/tls_context.h"
#include "net/tls_engine.h"

struct ssl_ctx_st;

namespace sigedge::net {

enum class TlsSide : std::uint8_t { kClient, kServer };

// What the peer must present. The handshake fails otherwise.
struct TlsSessionOptions {
  // The roles that the peer may have. If empty, the peer must be a phone.
  std::vector<NodeRole> peer_roles;
  // If not empty, the name that the peer's node certificate must have.
  std::string peer_name;
  // If not empty, both sides must use this ALPN protocol or one of `fallback_alpns`. The server
  // selects the first of its protocols that the client offers.
  std::string alpn;
  std::vector<std::string> fallback_alpns;
  // Servers only. Further protocols, with which no certificate is requested of the client.
  std::vector<std::string> anonymous_alpns;
  // Servers only. Roles that are accepted, besides `peer_roles`, for one ALPN protocol.
  std::multimap<std::string, NodeRole, std::less<>> extra_roles_by_alpn;
  // The protocols on which the peer may be a node of another cell, if it has the local node's role.
  std::vector<std::string> cross_cell_alpns;
  // If not empty, a DNS name or IP address that the peer's certificate must have.
  std::string server_name;
  // The Unix time at which the peer's chain must be valid. Defaults to this machine's clock.
  std::optional<ClusterTime> verification_time;
  // Both sides look like a resumed TLS 1.2 session to a firewall (RFC 8446 appendix D.4).
  bool is_middlebox_compatible = false;
  // The sending key is updated after this many records. RFC 8446 section 5.5 allows 2^24.5.
  std::size_t max_records_per_key = std::size_t{1} << 22;
};

// A TlsEngine on libssl.
class TlsSession final : public TlsEngine {
 public:
  // The session keeps the current credentials of `context`, and may outlive it.
  TlsSession(const TlsContext& context, TlsSide side, TlsSessionOptions options);
  TlsSession(TlsSession&&) noexcept;
  TlsSession& operator=(TlsSession&&) noexcept;
  ~TlsSession() override;

  Result<> process_input(ByteView ciphertext, Bytes& plaintext) override;
  void write_plaintext(ByteView plaintext) override;
  void write_close_notify();

  [[nodiscard]] ByteView get_output() const override;
  void clear_output() override;

  [[nodiscard]] bool is_established() const override;
  [[nodiscard]] bool is_closed_by_peer() const override;
  [[nodiscard]] bool has_certificate_error() const override;

  // Requires is_established(). `not_after` is the earliest in the verified chain. It is empty with
  // one of `anonymous_alpns`.
  [[nodiscard]] const CertificateInfo& get_peer() const;
  // Fails if the peer's chain has expired, or if `context` no longer accepts it. Cheap unless the
  // authorities have changed. Requires is_established().
  Result<> verify_peer_again(const TlsContext& context, ClusterTime now);
  // Returns the negotiated ALPN protocol, or an empty string. Valid while the session exists.
  [[nodiscard]] std::string_view get_alpn() const;
  void export_keying_material(std::string_view label, ByteView context,
                              MutableByteView output) const override;

  // Returns the current credentials of `context`, which stay valid until it is reloaded.
  static ssl_ctx_st* get_native_context(const TlsContext& context);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sigedge::net
