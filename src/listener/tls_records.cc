#include "listener/tls_records.h"

#include "base/byte_io.h"
#include "crypto/hkdf_label.h"

namespace sigedge::listener {
namespace {

constexpr std::uint8_t kAlertType = 21;
constexpr std::uint8_t kHandshakeType = 22;
constexpr std::uint8_t kApplicationDataType = 23;
constexpr std::uint16_t kRecordVersion = 0x0303;
constexpr std::size_t kExplicitNonceSize = 8;  // In TLS 1.2.
// A KeyUpdate without its last byte, request_update.
constexpr ByteArray<4> kKeyUpdatePrefix = {24, 0, 0, 1};
// RFC 8446 section 5.5 and RFC 9325 section 4.4 allow 2^24.5 full records.
constexpr std::uint64_t kMaxRecordsPerKey = std::uint64_t{1} << 24;

// HKDF-Expand of at most one block is one HMAC (RFC 5869 section 2.3).
void expand_tls_label(const SecretKey& secret, std::string_view label, MutableByteView output) {
  HkdfLabelBuffer buffer;
  const SecretKey block(compute_hmac(
      secret, {encode_hkdf_label(output.size(), label, {}, buffer, "tls13 "), ByteArray<1>{1}}));
  std::copy_n(block.get_bytes().begin(), output.size(), output.begin());
}

// RFC 5246 section 6.2.3.3.
ByteArray<13> make_tls12_associated_data(std::uint64_t sequence_number, std::uint8_t content_type,
                                         std::size_t plaintext_size) {
  ByteArray<13> data;
  ByteWriter writer(data);
  writer.write_u64(sequence_number);
  writer.write_u8(content_type);
  writer.write_u16(kRecordVersion);
  writer.write_u16(plaintext_size);
  return data;
}

}  // namespace

TrafficState TrafficState::derive_from_secret(const SecretKey& secret) {
  TrafficState state{.secret = secret};
  expand_tls_label(secret, "key", state.key.get_mutable_bytes().first(kAeadKeySize));
  expand_tls_label(secret, "iv", state.key.get_mutable_bytes().last(kAeadNonceSize));
  return state;
}

void TrafficState::update_key() {
  SecretKey next_secret;
  expand_tls_label(secret, "traffic upd", next_secret.get_mutable_bytes());
  *this = derive_from_secret(next_secret);
}

Result<TlsRecords::Record> TlsRecords::read_record(ByteView input, PlaintextBuffer& buffer) {
  if (input.size() < kTlsRecordHeaderSize) return Record{};
  const bool is_tls13 = version_ == TlsVersion::kTls13;
  ByteReader reader(input);
  std::uint8_t content_type = reader.read_u8();
  const std::uint16_t record_version = reader.read_u16();
  const std::size_t body_size = reader.read_u16();
  const std::size_t overhead = kAeadTagSize + (is_tls13 ? 1 : kExplicitNonceSize);
  if (is_tls13 ? content_type != kApplicationDataType : record_version != kRecordVersion) {
    return reject_record(Alert::kUnexpectedMessage, {"malformed TLS record header"});
  }
  if (body_size < overhead || body_size > kMaxTlsPlaintextSize + overhead) {
    return reject_record(body_size < overhead ? Alert::kBadRecordMac : Alert::kRecordOverflow,
                         make_error("TLS record has {} bytes, expected {} to {}", body_size,
                                    overhead, kMaxTlsPlaintextSize + overhead));
  }
  if (reader.peek_remaining().size() < body_size) return Record{};

  ByteReader body(reader.read_bytes(body_size));
  const std::uint64_t sequence_number = reading_.sequence_number++;
  const std::uint64_t nonce = is_tls13 ? sequence_number : body.read_u64();
  const ByteView sealed = body.read_remaining();
  MutableByteView content = MutableByteView(buffer).first(sealed.size() - kAeadTagSize);
  const auto tls12_data = make_tls12_associated_data(sequence_number, content_type, content.size());
  if (!open_aead(reading_.key, nonce, is_tls13 ? input.first(kTlsRecordHeaderSize) : tls12_data,
                 sealed, content)) {
    return reject_record(Alert::kBadRecordMac, {"TLS record is not authentic"});
  }
  // In TLS 1.3, the real type is the last byte before the padding.
  if (is_tls13) content_type = 0;
  while (is_tls13 && content_type == 0 && !content.empty()) {
    content_type = content.back();
    content = content.first(content.size() - 1);
  }

  const std::size_t size = kTlsRecordHeaderSize + body_size;
  if (content_type == kApplicationDataType) return Record{.size = size, .plaintext = content};
  if (content_type == kAlertType) return Record{.size = size, .is_close = true};
  if (content_type != kHandshakeType) {
    return reject_record(
        Alert::kUnexpectedMessage,
        make_error("TLS content type is {}, expected application data", content_type));
  }
  if (const Result<> handled = handle_handshake_record(content); !handled) return handled.error();
  return Record{size};
}

Result<> TlsRecords::handle_handshake_record(ByteView content) {
  if (version_ != TlsVersion::kTls13) {
    return reject_record(Alert::kUnexpectedMessage, {"TLS renegotiation is not supported"});
  }
  ByteReader reader(content);
  const bool is_key_update = reader.read_array<kKeyUpdatePrefix.size()>() == kKeyUpdatePrefix;
  const std::uint8_t request_update = reader.read_u8();
  if (!is_key_update || request_update > 1 || !reader.is_complete()) {
    return reject_record(
        is_key_update && request_update > 1 ? Alert::kIllegalParameter : Alert::kUnexpectedMessage,
        {"unexpected TLS handshake message, expected KeyUpdate"});
  }
  reading_.update_key();
  is_key_update_requested_ |= request_update == 1;
  return {};
}

void TlsRecords::write_plaintext(ByteView plaintext, const ByteSink& sink) {
  if (version_ == TlsVersion::kTls13 && (std::exchange(is_key_update_requested_, false) ||
                                         writing_.sequence_number >= kMaxRecordsPerKey)) {
    write_record(kHandshakeType, ByteArray<5>{24, 0, 0, 1, 0}, sink);
    writing_.update_key();
  }
  while (!plaintext.empty()) {
    const std::size_t size = std::min<std::size_t>(plaintext.size(), max_fragment_size_);
    write_record(kApplicationDataType, plaintext.first(size), sink);
    plaintext = plaintext.subspan(size);
  }
}

void TlsRecords::write_closing_alert(const ByteSink& sink) {
  const std::uint8_t level = closing_alert_ == Alert::kCloseNotify ? 1 : 2;  // Warning or fatal.
  write_record(kAlertType, ByteArray<2>{level, static_cast<std::uint8_t>(closing_alert_)}, sink);
}

bool TlsRecords::is_key_exhausted() const {
  return version_ == TlsVersion::kTls12 && writing_.sequence_number >= kMaxRecordsPerKey;
}

Error TlsRecords::reject_record(Alert alert, Error error) {
  closing_alert_ = alert;
  return error;
}

void TlsRecords::write_record(std::uint8_t content_type, ByteView content, const ByteSink& sink) {
  const bool is_tls13 = version_ == TlsVersion::kTls13;
  const std::uint64_t sequence_number = writing_.sequence_number++;
  ByteArray<kMaxTlsRecordSize> buffer;
  ByteWriter record(buffer);
  record.write_u8(is_tls13 ? kApplicationDataType : content_type);
  record.write_u16(kRecordVersion);
  record.write_u16(content.size() + kAeadTagSize + (is_tls13 ? 1 : kExplicitNonceSize));
  if (is_tls13) {
    ByteArray<kMaxTlsPlaintextSize + 1> inner_buffer;
    ByteWriter inner(inner_buffer);
    inner.write_bytes(content);
    inner.write_u8(content_type);
    const ByteView header = record.get_written();
    seal_aead(writing_.key, sequence_number, header, inner.get_written(),
              record.reserve_bytes(inner.get_written().size() + kAeadTagSize));
  } else {
    record.write_u64(sequence_number);
    seal_aead(writing_.key, sequence_number,
              make_tls12_associated_data(sequence_number, content_type, content.size()), content,
              record.reserve_bytes(content.size() + kAeadTagSize));
  }
  sink(record.get_written());
}

}  // namespace sigedge::listener
