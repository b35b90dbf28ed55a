#include "sip/tokens.h"

#include <absl/strings/escaping.h>

#include "base/byte_io.h"

namespace sigedge::sip {
namespace {

// Makes both token sizes multiples of 3 bytes, so that each token has exactly one encoding.
constexpr std::size_t kTokenTagSize = 11;
constexpr std::size_t kReturnPathSize = 22;

// The first byte of the authenticated data, which separates the two kinds of token.
constexpr ByteArray<1> kEndpointDomain = {1};
constexpr ByteArray<1> kReturnDomain = {2};

template <std::size_t PayloadSize>
struct Token {
  static constexpr std::size_t kSize = PayloadSize + kTokenTagSize;
  static_assert(kSize % 3 == 0);

  ByteArray<PayloadSize> payload;
  ByteArray<kTokenTagSize> tag;
};

template <std::size_t PayloadSize>
std::string encode_token(const ByteArray<PayloadSize>& payload, const Digest& tag) {
  ByteArray<Token<PayloadSize>::kSize> bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(payload);
  writer.write_bytes(ByteView(tag).first(kTokenTagSize));
  return encode_base64url(bytes);
}

template <std::size_t PayloadSize>
std::optional<Token<PayloadSize>> decode_token(std::string_view text) {
  constexpr std::size_t kSize = Token<PayloadSize>::kSize;
  std::string bytes;
  if (text.size() != kSize / 3 * 4 ||
      !absl::WebSafeBase64Unescape({text.data(), text.size()}, &bytes) || bytes.size() != kSize) {
    return std::nullopt;
  }
  ByteReader reader(to_byte_view(bytes));
  return Token<PayloadSize>{reader.read_array<PayloadSize>(), reader.read_array<kTokenTagSize>()};
}

ByteArray<kReturnPathSize> encode_return_path(const ReturnPath& path) {
  ByteArray<kReturnPathSize> bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(path.source.address.ip.bytes);
  writer.write_u16(path.source.address.port);
  writer.write_u8(path.source.transport == Transport::kTcp ? 1 : 0);
  writer.write_u16(path.listening_port);
  writer.write_u8(path.worker_index);
  return bytes;
}

ReturnPath decode_return_path(const ByteArray<kReturnPathSize>& bytes) {
  ByteReader reader(bytes);
  ReturnPath path;
  path.source.address.ip.bytes = reader.read_array<sizeof(IpAddress::bytes)>();
  path.source.address.port = reader.read_u16();
  path.source.transport = reader.read_u8() == 1 ? Transport::kTcp : Transport::kUdp;
  path.listening_port = reader.read_u16();
  path.worker_index = reader.read_u8();
  return path;
}

}  // namespace

std::string encode_base64url(ByteView bytes) {
  return absl::WebSafeBase64Escape({to_string_view(bytes).data(), bytes.size()});
}

std::string make_endpoint_token(const KeyRing& key_ring, const EndpointId& endpoint) {
  return encode_token(endpoint.bytes, key_ring.compute_tag(KeyPurpose::kSipToken,
                                                           {kEndpointDomain, endpoint.bytes}));
}

std::optional<EndpointId> verify_endpoint_token(const KeyRing& key_ring, std::string_view token) {
  const auto decoded = decode_token<EndpointId::kSize>(token);
  if (!decoded || !key_ring.verify_tag(KeyPurpose::kSipToken, {kEndpointDomain, decoded->payload},
                                       decoded->tag)) {
    return std::nullopt;
  }
  return EndpointId{decoded->payload};
}

std::optional<EndpointId> decode_endpoint_token(std::string_view token) {
  const auto decoded = decode_token<EndpointId::kSize>(token);
  if (!decoded) return std::nullopt;
  return EndpointId{decoded->payload};
}

std::string make_return_token(const KeyRing& key_ring, const EndpointId& endpoint,
                              std::string_view core_branch, const ReturnPath& path) {
  const auto payload = encode_return_path(path);
  return encode_token(
      payload, key_ring.compute_tag(KeyPurpose::kSipToken, {kReturnDomain, endpoint.bytes, payload,
                                                            to_byte_view(core_branch)}));
}

std::optional<ReturnPath> verify_return_token(const KeyRing& key_ring, const EndpointId& endpoint,
                                              std::string_view core_branch,
                                              std::string_view token) {
  const auto decoded = decode_token<kReturnPathSize>(token);
  if (!decoded || !key_ring.verify_tag(
                      KeyPurpose::kSipToken,
                      {kReturnDomain, endpoint.bytes, decoded->payload, to_byte_view(core_branch)},
                      decoded->tag)) {
    return std::nullopt;
  }
  return decode_return_path(decoded->payload);
}

std::optional<ReturnPath> decode_return_token(std::string_view token) {
  const auto decoded = decode_token<kReturnPathSize>(token);
  if (!decoded) return std::nullopt;
  return decode_return_path(decoded->payload);
}

}  // namespace sigedge::sip
