// The record layer of an established TLS 1.2 or 1.3 connection with AES-128-GCM. OpenSSL performs
// the handshake, and its state is then freed (journal/1161-idle-connection-memory.md).
#pragma once

#include <functional>

#include "base/result.h"
#include "crypto/aead.h"
#include "crypto/hash.h"

namespace sigedge::listener {

inline constexpr std::size_t kTlsRecordHeaderSize = 5;
inline constexpr std::size_t kMaxTlsPlaintextSize = 1 << 14;
inline constexpr std::size_t kMaxTlsRecordSize = kTlsRecordHeaderSize + kMaxTlsPlaintextSize + 256;

using ByteSink = std::function<void(ByteView)>;

enum class TlsVersion : std::uint8_t { kTls12, kTls13 };

// One direction of a connection.
struct TrafficState {
  // For TLS 1.3 (RFC 8446 section 7.3).
  static TrafficState derive_from_secret(const SecretKey& secret);
  // Replaces the secret with its successor (RFC 8446 section 7.2).
  void update_key();

  SecretKey secret;  // TLS 1.3 only.
  AeadKey key;       // In TLS 1.2, the IV is the salt followed by zeros.
  std::uint64_t sequence_number = 0;
};

// Move-only, because a copy would repeat nonces.
class TlsRecords {
 public:
  struct Record {
    std::size_t size = 0;   // In the input; 0 if the record is incomplete.
    bool is_close = false;  // An alert, which ends the input.
    ByteView plaintext;     // Empty unless the record has application data.
  };
  using PlaintextBuffer = ByteArray<kMaxTlsRecordSize>;

  TlsRecords(TlsVersion version, TrafficState reading, TrafficState writing,
             std::size_t max_fragment_size = kMaxTlsPlaintextSize)
      : reading_(std::move(reading)),
        writing_(std::move(writing)),
        max_fragment_size_(static_cast<std::uint16_t>(max_fragment_size)),
        version_(version) {}
  TlsRecords(TlsRecords&&) = default;
  TlsRecords& operator=(TlsRecords&&) = default;

  // Decrypts the first record of `input` into `buffer`. An error ends the input.
  Result<Record> read_record(ByteView input, PlaintextBuffer& buffer);
  void write_plaintext(ByteView plaintext, const ByteSink& sink);
  // Writes close_notify, or the fatal alert for an error of read_record().
  void write_closing_alert(const ByteSink& sink);
  // Whether the connection must end soon, because TLS 1.2 cannot replace its key.
  [[nodiscard]] bool is_key_exhausted() const;

 private:
  // RFC 8446 section 6.
  enum class Alert : std::uint8_t {
    kCloseNotify = 0,
    kUnexpectedMessage = 10,
    kBadRecordMac = 20,
    kRecordOverflow = 22,
    kIllegalParameter = 47,
  };

  Error reject_record(Alert alert, Error error);
  Result<> handle_handshake_record(ByteView content);
  void write_record(std::uint8_t content_type, ByteView content, const ByteSink& sink);

  TrafficState reading_;
  TrafficState writing_;
  std::uint16_t max_fragment_size_;
  TlsVersion version_;
  Alert closing_alert_ = Alert::kCloseNotify;
  bool is_key_update_requested_ = false;
};

}  // namespace sigedge::listener
