#pragma once

#include <functional>

#include "crypto/aead.h"
#include "load/handshakes/handshake_crypto.h"

namespace sigedge::load {

// The TLS 1.3 client (RFC 8446) of simulated phones, at less than half of libssl's CPU time
// (journal/0073-flow-establishment-cost.md). Each handshake is full and mutual, with a new key
// share. It supports only X25519, ECDSA P-256 and TLS_AES_128_GCM_SHA256, accepts no handshake
// message after Finished, sends no alerts, and exports at most 32 bytes. It is not for real phones.
class MinimalTlsClient final : public net::TlsEngine {
 public:
  // `crypto` and `context` must outlive the client. `options` must have an ALPN protocol, and a DNS
  // name as the server name. If `issue_certificate` is set, its result replaces the first
  // certificate of `context`.
  MinimalTlsClient(HandshakeCrypto& crypto, const net::TlsContext& context,
                   net::TlsSessionOptions options, std::function<Bytes()> issue_certificate = {});

  Result<> process_input(ByteView ciphertext, Bytes& plaintext) override;
  void write_plaintext(ByteView plaintext) override;
  [[nodiscard]] ByteView get_output() const override { return output_; }
  void clear_output() override { output_.clear(); }
  [[nodiscard]] bool is_established() const override { return !expected_type_; }
  [[nodiscard]] bool is_closed_by_peer() const override { return is_closed_by_peer_; }
  [[nodiscard]] bool has_certificate_error() const override { return has_certificate_error_; }
  void export_keying_material(std::string_view label, ByteView context,
                              MutableByteView output) const override;

 private:
  // One direction of the record layer.
  struct TrafficState {
    explicit TrafficState(const SecretKey& traffic_secret);

    SecretKey secret;
    AeadKey key;
    std::uint64_t sequence_number = 0;
  };

  Result<> read_records(Bytes& plaintext);
  Result<> handle_record(ByteView header, ByteView body, Bytes& plaintext);
  Result<> handle_alert(ByteView alert);
  Result<> read_messages();
  Result<> handle_message(ByteView message);
  Result<> handle_server_hello(ByteView body);
  Result<> handle_encrypted_extensions(ByteView body) const;
  Result<> handle_certificate(ByteView body);
  Result<> handle_certificate_verify(ByteView body, ByteView transcript) const;
  Result<> handle_finished(ByteView body, ByteView transcript);

  void write_client_hello();
  void write_client_authentication();
  void append_to_transcript(std::uint8_t message_type, ByteView body);
  void write_records(std::uint8_t content_type, ByteView content);

  HandshakeCrypto& crypto_;
  const net::TlsContext& context_;
  net::TlsSessionOptions options_;
  std::function<Bytes()> issue_certificate_;
  HandshakeCrypto::KeyShare key_share_;
  const HandshakeCrypto::Verifier* verifier_ = nullptr;

  std::optional<std::uint8_t> expected_type_;  // Of the server's next handshake message.
  Bytes transcript_;
  SecretKey handshake_secret_;
  SecretKey exporter_secret_;
  std::optional<TrafficState> read_state_;
  std::optional<TrafficState> write_state_;

  Bytes record_input_;   // An incomplete record.
  Bytes message_input_;  // An incomplete handshake message.
  Bytes output_;
  Result<> result_;
  bool is_closed_by_peer_ = false;
  bool has_certificate_error_ = false;
};

}  // namespace sigedge::load
