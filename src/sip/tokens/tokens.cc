#include "sip/tokens/tokens.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/byte_io.h"
#include "crypto/aead.h"
#include "sip/message/syntax.h"

namespace sigedge::sip {
namespace {

// Makes all token sizes multiples of 3 bytes, so that each token has exactly one encoding.
constexpr std::size_t kTokenTagSize = 11;
// Unless both cells are 0, they and a zero byte follow the ID in an endpoint token.
constexpr std::size_t kCellPayloadSize = EndpointId::kSize + 3;
constexpr std::size_t kReturnPathSize = 22;
constexpr std::size_t kListTagSize = 12;
constexpr std::size_t kContactTagSize = 9;
// The remaining bit is set. Without it, a gateway of release 0.4.0 would not require the list tag.
constexpr std::uint8_t kWorkerIndexMask = 0x7f;

// A private token is a salt, and the sealed endpoint and text fields. LF separates those, and zero
// bytes pad them to a multiple of the block size, because their length could identify the phone.
constexpr std::size_t kSaltSize = 16;
constexpr std::size_t kMinPrivateTokenSize = kSaltSize + EndpointId::kSize + kAeadTagSize;
constexpr std::size_t kTextBlockSize = 96;
// Is added to a cell's ID in that text.
constexpr char kFirstCellCharacter = '0';

// The first byte of the authenticated data, which separates the uses of the key.
constexpr ByteArray<1> kEndpointDomain = {1};
constexpr ByteArray<1> kReturnDomain = {2};
constexpr ByteArray<1> kListDomain = {3};
constexpr ByteArray<1> kSaltDomain = {4};
constexpr ByteArray<1> kEndpointSecretDomain = {5};
constexpr ByteArray<1> kContactDomain = {6};

// Accepts only whole groups of 4 characters, so that the bytes have exactly one encoding.
std::optional<std::string> decode_base64url(std::string_view text) {
  std::string bytes;
  if (!absl::WebSafeBase64Unescape({text.data(), text.size()}, &bytes) ||
      bytes.size() * 4 != text.size() * 3) {
    return std::nullopt;
  }
  return bytes;
}

std::string encode_host_port(const HostPort& contact) {
  return absl::AsciiStrToLower(std::string(contact.host)) + ":" + std::to_string(contact.port);
}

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
  if (text.size() != Token<PayloadSize>::kSize / 3 * 4) return std::nullopt;
  const auto bytes = decode_base64url(text);
  if (!bytes || bytes->size() != Token<PayloadSize>::kSize) return std::nullopt;
  ByteReader reader(to_byte_view(*bytes));
  return Token<PayloadSize>{reader.read_array<PayloadSize>(), reader.read_array<kTokenTagSize>()};
}

template <std::size_t PayloadSize>
std::string sign_endpoint_token(const KeyRing& key_ring, const ByteArray<PayloadSize>& payload) {
  return encode_token(payload,
                      key_ring.compute_tag(KeyPurpose::kSipToken, {kEndpointDomain, payload}));
}

// Verifies the tag unless `key_ring` is null.
template <std::size_t PayloadSize>
std::optional<TokenContent> read_endpoint_token(const KeyRing* key_ring, std::string_view text) {
  const auto token = decode_token<PayloadSize>(text);
  if (!token || (key_ring != nullptr &&
                 !key_ring->verify_tag(KeyPurpose::kSipToken, {kEndpointDomain, token->payload},
                                       token->tag))) {
    return std::nullopt;
  }
  ByteReader reader(token->payload);
  TokenContent content{EndpointId{reader.read_array<EndpointId::kSize>()}};
  if (reader.has_remaining()) content.cells = {CellId{reader.read_u8()}, CellId{reader.read_u8()}};
  return content;
}

std::optional<TokenContent> read_any_endpoint_token(const KeyRing* key_ring,
                                                    std::string_view text) {
  return text.size() == Token<kCellPayloadSize>::kSize / 3 * 4
             ? read_endpoint_token<kCellPayloadSize>(key_ring, text)
             : read_endpoint_token<EndpointId::kSize>(key_ring, text);
}

ByteArray<kReturnPathSize> encode_return_path(const ReturnPath& path) {
  ByteArray<kReturnPathSize> bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(path.source.address.ip.bytes);
  writer.write_u16(path.source.address.port);
  writer.write_u8(static_cast<std::uint8_t>(path.cell) << 1 |
                  (path.source.transport == Transport::kTcp ? 1 : 0));
  writer.write_u16(path.listening_port);
  writer.write_u8(path.worker_index | static_cast<std::uint8_t>(~kWorkerIndexMask));
  return bytes;
}

ReturnPath decode_return_path(const ByteArray<kReturnPathSize>& bytes) {
  ByteReader reader(bytes);
  ReturnPath path;
  path.source.address.ip.bytes = reader.read_array<sizeof(IpAddress::bytes)>();
  path.source.address.port = reader.read_u16();
  const std::uint8_t cell_and_transport = reader.read_u8();
  path.cell = static_cast<CellId>(cell_and_transport >> 1);
  path.source.transport = (cell_and_transport & 1) != 0 ? Transport::kTcp : Transport::kUdp;
  path.listening_port = reader.read_u16();
  path.worker_index = reader.read_u8() & kWorkerIndexMask;
  return path;
}

AeadKey derive_private_token_key(const KeyRing& key_ring, KeyId key_id, ByteView salt) {
  return derive_key<AeadKey>(*key_ring.find_key(key_id, KeyPurpose::kSipToken), "private token",
                             salt);
}

Bytes encode_private_content(const TokenContent& content) {
  std::string text = content.contact_uri;
  if (!content.call_id.empty() || content.cells) {
    append_parts(text, {"\n", content.call_id, "\n", content.routes, "\n", content.vias});
  }
  if (content.cells) {
    text += '\n';
    for (const CellId cell : {content.cells->home, content.cells->origin}) {
      text += static_cast<char>(kFirstCellCharacter + static_cast<char>(cell));
    }
  }
  const std::size_t block_count = (text.size() + kTextBlockSize - 1) / kTextBlockSize;
  Bytes plaintext(EndpointId::kSize + block_count * kTextBlockSize);
  std::ranges::copy(text, std::ranges::copy(content.endpoint.bytes, plaintext.begin()).out);
  return plaintext;
}

TokenContent decode_private_content(ByteView plaintext) {
  TokenContent content{EndpointId{copy_prefix<EndpointId::kSize>(plaintext)}, true};
  std::string_view text = to_string_view(plaintext).substr(EndpointId::kSize);
  text = text.substr(0, text.find_last_not_of('\0') + 1);
  for (std::string* field :
       {&content.contact_uri, &content.call_id, &content.routes, &content.vias}) {
    *field = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(field->size() + 1, text.size()));
  }
  if (text.size() == 2) {
    content.cells = {static_cast<CellId>(text[0] - kFirstCellCharacter),
                     static_cast<CellId>(text[1] - kFirstCellCharacter)};
  }
  return content;
}

Digest hash_dialog(const DialogReference& dialog) {
  return compute_sha256({to_byte_view(find_call_id(dialog.call_id)), to_byte_view(kCrlf),
                         to_byte_view(dialog.recipient_tag)});
}

std::optional<TokenContent> open_private_token(const KeyRing& key_ring, std::string_view token) {
  const auto decoded = decode_base64url(token);
  if (!decoded || decoded->size() < kMinPrivateTokenSize) return std::nullopt;
  const ByteView salt = to_byte_view(*decoded).first(kSaltSize);
  const ByteView sealed = to_byte_view(*decoded).subspan(kSaltSize);
  Bytes plaintext(sealed.size() - kAeadTagSize);
  for (const KeyId key_id : key_ring.get_key_ids()) {
    if (open_aead(derive_private_token_key(key_ring, key_id, salt), 0, {}, sealed, plaintext)) {
      return decode_private_content(plaintext);
    }
  }
  return std::nullopt;
}

void append_lowercase(std::string& output, std::string_view text) {
  const std::size_t offset = output.size();
  output += text;
  std::ranges::transform(text, output.begin() + offset, absl::ascii_tolower);
}

// Parameters with equal names keep their order, which decides the one that a parser uses.
bool is_ordered_before(const Parameter& left, const Parameter& right) {
  if (is_equal_ignoring_case(left.name, right.name)) return left.text.data() < right.text.data();
  return std::ranges::lexicographical_compare(left.name, right.name, {}, absl::ascii_tolower,
                                              absl::ascii_tolower);
}

// SIP stacks parse a Via and print it again. This form is independent of what they change: letter
// case, the order of parameters, a default port and the notation of an IPv6 address. CR
// separates its fields, because no unfolded header contains one.
void append_comparable_via(std::string& output, std::string_view element) {
  const auto via = parse_via(element);
  if (!via) return append_parts(output, {element});
  const auto append_host = [&output](std::string_view host) {
    if (host.find(':') == host.npos) return append_lowercase(output, host);
    const auto ip = parse_ip_address(host);
    append_lowercase(output, ip ? to_string(*ip) : host);
  };
  append_lowercase(output, via->transport);
  append_parts(output, {"\r", std::to_string(via->sent_by.port), "\r"});
  append_host(via->sent_by.host);

  absl::InlinedVector<Parameter, 8> parameters;
  std::string_view remainder = via->parameters;
  while (const auto parameter = consume_parameter(remainder)) parameters.push_back(*parameter);
  std::ranges::sort(parameters, is_ordered_before);
  for (const Parameter& parameter : parameters) {
    output += '\r';
    append_lowercase(output, parameter.name);
    output += '\r';
    if (is_equal_ignoring_case(parameter.name, "received")) {
      append_host(parameter.value);
    } else {
      output += parameter.value;
    }
  }
}

std::string encode_binding(const RequestBinding& request, std::string_view token) {
  std::string text;
  text.reserve(512);
  append_parts(text, {token, "\n", std::to_string(request.cseq_number), "\n", request.call_id});
  for (const std::string_view via : request.vias) {
    text += '\n';
    append_comparable_via(text, via);
  }
  return text;
}

ByteView get_core_branch(const RequestBinding& request) {
  return to_byte_view(parse_via(request.vias.front()).value_or(Via{}).branch);
}

}  // namespace

std::string encode_base64url(ByteView bytes) {
  return absl::WebSafeBase64Escape({to_string_view(bytes).data(), bytes.size()});
}

std::string make_endpoint_token(const KeyRing& key_ring, const EndpointId& endpoint,
                                const TokenCells& cells) {
  if (cells == TokenCells{}) return sign_endpoint_token(key_ring, endpoint.bytes);
  ByteArray<kCellPayloadSize> payload{};
  ByteWriter writer(payload);
  writer.write_bytes(endpoint.bytes);
  writer.write_u8(static_cast<std::uint8_t>(cells.home));
  writer.write_u8(static_cast<std::uint8_t>(cells.origin));
  return sign_endpoint_token(key_ring, payload);
}

std::string make_private_token(const KeyRing& key_ring, const TokenContent& content,
                               const DialogReference& dialog) {
  const Bytes plaintext = encode_private_content(content);
  // The salt is a MAC of the plaintext: a retransmission gets the same token, and no derived key
  // seals two different plaintexts.
  const auto salt = copy_prefix<kSaltSize>(
      key_ring.compute_tag(KeyPurpose::kSipToken, {kSaltDomain, hash_dialog(dialog), plaintext}));
  Bytes token(kSaltSize + plaintext.size() + kAeadTagSize);
  std::ranges::copy(salt, token.begin());
  seal_aead(derive_private_token_key(key_ring, key_ring.get_active_key_id(), salt), 0, {},
            plaintext, MutableByteView(token).subspan(kSaltSize));
  return encode_base64url(token);
}

std::optional<TokenContent> verify_token(const KeyRing& key_ring, std::string_view token) {
  if (token.empty()) return std::nullopt;
  return token.size() >= kMinPrivateTokenSize / 3 * 4 ? open_private_token(key_ring, token)
                                                      : read_any_endpoint_token(&key_ring, token);
}

bool is_token_of_dialog(const KeyRing& key_ring, std::string_view token,
                        const TokenContent& content, const DialogReference& dialog) {
  const std::string salt = decode_base64url(token).value_or("").substr(0, kSaltSize);
  const Bytes plaintext = encode_private_content(content);
  const auto has_salt = [&](const Digest& dialog_hash) {
    return key_ring.verify_tag(KeyPurpose::kSipToken, {kSaltDomain, dialog_hash, plaintext},
                               to_byte_view(salt));
  };
  return salt.size() == kSaltSize && (has_salt(hash_dialog(dialog)) ||
                                      has_salt(compute_sha256({to_byte_view(dialog.call_id)})));
}

std::optional<TokenContent> decode_endpoint_token(std::string_view token) {
  return read_any_endpoint_token(nullptr, token);
}

Digest derive_endpoint_secret(const KeyRing& key_ring, const EndpointId& endpoint) {
  const KeyId key_id = std::ranges::min(key_ring.get_key_ids());
  return compute_hmac(*key_ring.find_key(key_id, KeyPurpose::kSipToken),
                      {kEndpointSecretDomain, endpoint.bytes});
}

std::string make_contact_tag(const KeyRing& key_ring, const EndpointId& endpoint,
                             const HostPort& contact) {
  const Digest tag = key_ring.compute_tag(
      KeyPurpose::kSipToken,
      {kContactDomain, endpoint.bytes, to_byte_view(encode_host_port(contact))});
  return encode_base64url(ByteView(tag).first(kContactTagSize));
}

bool verify_contact_tag(const KeyRing& key_ring, const EndpointId& endpoint,
                        const HostPort& contact, std::string_view tag) {
  const auto bytes = decode_base64url(tag);
  return bytes && bytes->size() == kContactTagSize &&
         key_ring.verify_tag(
             KeyPurpose::kSipToken,
             {kContactDomain, endpoint.bytes, to_byte_view(encode_host_port(contact))},
             to_byte_view(*bytes));
}

ReturnToken make_return_token(const KeyRing& key_ring, const RequestBinding& request,
                              const ReturnPath& path) {
  const auto payload = encode_return_path(path);
  std::string token = encode_token(
      payload, key_ring.compute_tag(KeyPurpose::kSipToken, {kReturnDomain, request.endpoint.bytes,
                                                            payload, get_core_branch(request)}));
  const Digest list_tag = key_ring.compute_tag(
      KeyPurpose::kSipToken,
      {kListDomain, request.endpoint.bytes, to_byte_view(encode_binding(request, token))});
  return {std::move(token), encode_base64url(ByteView(list_tag).first(kListTagSize))};
}

std::optional<ReturnPath> verify_return_token(const KeyRing& key_ring,
                                              const RequestBinding& request, std::string_view token,
                                              std::string_view list_tag) {
  const auto tag = decode_base64url(list_tag);
  if (!tag || tag->size() != kListTagSize ||
      !key_ring.verify_tag(
          KeyPurpose::kSipToken,
          {kListDomain, request.endpoint.bytes, to_byte_view(encode_binding(request, token))},
          to_byte_view(*tag))) {
    return std::nullopt;
  }
  return decode_return_token(token);
}

std::optional<ReturnPath> decode_return_token(std::string_view token) {
  const auto decoded = decode_token<kReturnPathSize>(token);
  if (!decoded) return std::nullopt;
  return decode_return_path(decoded->payload);
}

}  // namespace sigedge::sip
