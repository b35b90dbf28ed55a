#include "protocol/wire/tls_framing.h"

#include <algorithm>

#include "base/byte_io.h"

namespace sigedge {
namespace {

constexpr std::string_view kPreambleProtocolPrefix = "sigedge-preamble/";

// RFC 8446 sections 4.1.2, 5.1 and 6, and RFC 7301.
constexpr std::uint8_t kAlertRecord = 21;
constexpr std::uint8_t kHandshakeRecord = 22;
constexpr std::size_t kTlsRecordHeaderSize = 5;
constexpr std::size_t kHelloHeaderSize = 4 + 2 + 32;  // Type, size, version and random.
constexpr std::uint16_t kAlpnExtension = 16;
// A fatal internal_error, and the header of an application data record without its size.
constexpr ByteArray<10> kTlsRefusalPrefix = {kAlertRecord, 3, 3, 0, 2, 2, 80, 23, 3, 3};
// A fatal no_application_protocol.
constexpr ByteArray<7> kTlsAdmission = {kAlertRecord, 3, 3, 0, 2, 2, 120};

// Returns no bytes if `record` lacks it.
ByteView find_alpn_list(ByteView record) {
  ByteReader hello(record);
  hello.read_bytes(kTlsRecordHeaderSize + kHelloHeaderSize);
  hello.read_bytes(hello.read_u8());   // The session ID.
  hello.read_bytes(hello.read_u16());  // The cipher suites.
  hello.read_bytes(hello.read_u8());   // The compression methods.
  for (ByteReader extensions(hello.read_bytes(hello.read_u16())); extensions.has_remaining();) {
    const std::uint16_t type = extensions.read_u16();
    ByteReader body(extensions.read_bytes(extensions.read_u16()));
    if (type == kAlpnExtension) return body.read_bytes(body.read_u16());
  }
  return {};
}

}  // namespace

std::string encode_preamble_protocol(const Preamble& preamble) {
  return std::string(kPreambleProtocolPrefix) + encode_hex(encode_preamble(preamble));
}

std::optional<std::size_t> peek_tls_record_size(ByteView bytes) {
  ByteReader reader(bytes);
  const std::uint8_t type = reader.read_u8();
  reader.read_u16();
  const std::size_t size = kTlsRecordHeaderSize + reader.read_u16();
  return reader.is_valid() && type == kHandshakeRecord ? std::optional(size) : std::nullopt;
}

ClientHelloPreamble find_preamble(ByteView record) {
  const ByteView list = find_alpn_list(record);
  for (ByteReader reader(list); reader.has_remaining();) {
    const std::string_view protocol = to_string_view(reader.read_bytes(reader.read_u8()));
    if (!protocol.starts_with(kPreambleProtocolPrefix)) continue;
    const std::optional<Bytes> bytes = decode_hex(protocol.substr(kPreambleProtocolPrefix.size()));
    if (const auto preamble = decode_preamble(bytes.value_or(Bytes()))) {
      return {*preamble, list.size() == 1 + protocol.size()};
    }
  }
  return {};
}

Bytes encode_tls_verdict(const Verdict& verdict) {
  if (verdict.is_admitted) return copy_bytes(kTlsAdmission);
  Bytes bytes = copy_bytes(kTlsRefusalPrefix);
  const Bytes content = encode_verdict(verdict);
  ByteWriter writer(bytes);
  writer.write_u16(content.size());
  writer.write_bytes(content);
  return bytes;
}

std::optional<std::size_t> find_tls_verdict_offset(ByteView bytes) {
  const std::size_t size = std::min(bytes.size(), kTlsRefusalPrefix.size());
  if (!std::ranges::equal(bytes.first(size), ByteView(kTlsRefusalPrefix).first(size)))
    return std::nullopt;
  return kTlsRefusalPrefix.size() + sizeof(std::uint16_t);
}

bool is_tls_reply(ByteView bytes) {
  return !bytes.empty() && (bytes.front() == kHandshakeRecord || bytes.front() == kAlertRecord);
}

}  // namespace sigedge
