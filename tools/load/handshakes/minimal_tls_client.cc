#include "load/handshakes/minimal_tls_client.h"

#include <algorithm>

#include "base/byte_io.h"
#include "crypto/system_random.h"
#include "net/buffer.h"
#include "net/tls_credentials.h"

namespace sigedge::load {
namespace {

constexpr std::uint16_t kAes128GcmSha256Suite = 0x1301;
constexpr std::uint16_t kX25519Group = 0x001d;
constexpr std::uint16_t kEcdsaP256Sha256Scheme = 0x0403;

// A vector (RFC 8446 section 3.4) starts with its size, in `prefix_size` bytes.
ByteView read_tls_vector(ByteReader& reader, std::size_t prefix_size) {
  std::size_t size = 0;
  for (const std::uint8_t byte : reader.read_bytes(prefix_size)) size = size << 8 | byte;
  return reader.read_bytes(size);
}

// Concatenates `parts`. A `prefix_size` of 0 omits the size.
Bytes encode_tls_vector(std::size_t prefix_size, std::initializer_list<ByteView> parts) {
  std::size_t size = 0;
  for (const ByteView part : parts) size += part.size();
  Bytes vector(prefix_size + size);
  ByteWriter writer{MutableByteView(vector)};
  while (prefix_size > 0) writer.write_u8(size >> (8 * --prefix_size));
  for (const ByteView part : parts) writer.write_bytes(part);
  return vector;
}

Bytes join_fields(std::initializer_list<ByteView> fields) { return encode_tls_vector(0, fields); }

ByteArray<2> encode_u16(std::uint16_t value) {
  ByteArray<2> bytes;
  ByteWriter(bytes).write_u16(value);
  return bytes;
}

Bytes encode_protocol_list(std::string_view alpn) {
  return encode_tls_vector(2, {encode_tls_vector(1, {to_byte_view(alpn)})});
}

// `reader` is at the start of an extension list. Returns an empty view if that lacks `type`.
ByteView find_extension(ByteReader reader, std::uint16_t type) {
  for (ByteReader list(read_tls_vector(reader, 2)); list.has_remaining();) {
    const bool is_match = list.read_u16() == type;
    const ByteView content = read_tls_vector(list, 2);
    if (is_match) return content;
  }
  return {};
}

// HKDF-Expand-Label (section 7.1), for an `output` of at most one HMAC block.
void expand_tls_label(const SecretKey& secret, std::string_view label, ByteView context,
                      MutableByteView output) {
  const Digest block =
      compute_hmac(secret, {encode_u16(output.size()),
                            encode_tls_vector(1, {to_byte_view("tls13 "), to_byte_view(label)}),
                            encode_tls_vector(1, {context}), ByteArray<1>{1}});
  ByteWriter(output).write_bytes(ByteView(block).first(output.size()));
}

SecretKey derive_tls_secret(const SecretKey& secret, std::string_view label, ByteView context) {
  SecretKey derived;
  expand_tls_label(secret, label, context, derived.get_mutable_bytes());
  return derived;
}

// Returns the secret of the key schedule's next stage.
SecretKey advance_key_schedule(const SecretKey& secret, const SecretKey& input) {
  return SecretKey(
      compute_hmac(derive_tls_secret(secret, "derived", compute_sha256({})), {input.get_bytes()}));
}

Digest compute_finished(const SecretKey& traffic_secret, ByteView transcript) {
  return compute_hmac(derive_tls_secret(traffic_secret, "finished", {}),
                      {compute_sha256({transcript})});
}

// Returns the digest that the CertificateVerify of `side` signs (section 4.4.3).
Digest compute_signed_digest(std::string_view side, ByteView transcript) {
  const std::string prefix = fmt::format("{:64}TLS 1.3, {} CertificateVerify{}", "", side, '\0');
  return compute_sha256({to_byte_view(prefix), compute_sha256({transcript})});
}

}  // namespace

MinimalTlsClient::TrafficState::TrafficState(const SecretKey& traffic_secret)
    : secret(traffic_secret) {
  expand_tls_label(secret, "key", {}, key.get_mutable_bytes().first(kAeadKeySize));
  expand_tls_label(secret, "iv", {}, key.get_mutable_bytes().last(kAeadNonceSize));
}

MinimalTlsClient::MinimalTlsClient(HandshakeCrypto& crypto, const net::TlsContext& context,
                                   net::TlsSessionOptions options,
                                   std::function<Bytes()> issue_certificate)
    : crypto_(crypto),
      context_(context),
      options_(std::move(options)),
      issue_certificate_(std::move(issue_certificate)),
      key_share_(crypto.generate_key_share()),
      expected_type_(SSL3_MT_SERVER_HELLO) {
  write_client_hello();
}

Result<> MinimalTlsClient::process_input(ByteView ciphertext, Bytes& plaintext) {
  if (!result_) return result_;
  net::append_bytes(record_input_, ciphertext);
  return result_ = read_records(plaintext);
}

void MinimalTlsClient::write_plaintext(ByteView plaintext) {
  if (!result_) return;
  SIGEDGE_CHECK(is_established());
  write_records(SSL3_RT_APPLICATION_DATA, plaintext);
}

void MinimalTlsClient::export_keying_material(std::string_view label, ByteView context,
                                              MutableByteView output) const {
  SIGEDGE_CHECK(is_established());
  expand_tls_label(derive_tls_secret(exporter_secret_, label, compute_sha256({})), "exporter",
                   compute_sha256({context}), output);
}

Result<> MinimalTlsClient::read_records(Bytes& plaintext) {
  while (!is_closed_by_peer_) {
    ByteReader reader(record_input_);
    reader.read_bytes(SSL3_RT_HEADER_LENGTH - 2);
    const ByteView body = read_tls_vector(reader, 2);
    if (!reader.is_valid()) break;
    const ByteView header = ByteView(record_input_).first(SSL3_RT_HEADER_LENGTH);
    if (Result<> result = handle_record(header, body, plaintext); !result) return result;
    record_input_ = copy_bytes(reader.peek_remaining());
  }
  return {};
}

Result<> MinimalTlsClient::handle_record(ByteView header, ByteView body, Bytes& plaintext) {
  std::uint8_t content_type = header[0];
  Bytes content = copy_bytes(body);
  if (read_state_) {
    content.resize(std::max(body.size(), kAeadTagSize) - kAeadTagSize);
    if (content.empty() ||
        !open_aead(read_state_->key, read_state_->sequence_number++, header, body, content)) {
      return make_error("TLS record of {} bytes failed authentication", body.size());
    }
    // The inner content type is the last byte before the zero padding.
    for (content_type = 0; content_type == 0 && !content.empty(); content.pop_back()) {
      content_type = content.back();
    }
  }
  if (content_type == SSL3_RT_ALERT) return handle_alert(content);
  const int expected_type = is_established() ? SSL3_RT_APPLICATION_DATA : SSL3_RT_HANDSHAKE;
  if (content_type != expected_type) {
    return make_error("TLS content type is {}, expected {}", content_type, expected_type);
  }
  net::append_bytes(is_established() ? plaintext : message_input_, content);
  return read_messages();
}

Result<> MinimalTlsClient::handle_alert(ByteView alert) {
  const int description = alert.size() == 2 ? alert[1] : SSL_AD_DECODE_ERROR;
  is_closed_by_peer_ = is_established() && description == SSL_AD_CLOSE_NOTIFY;
  if (is_closed_by_peer_) return {};
  has_certificate_error_ = !net::describe_certificate_alert(description).empty();
  return make_error("peer sent the TLS alert \"{}\"", SSL_alert_desc_string_long(description));
}

Result<> MinimalTlsClient::read_messages() {
  while (!is_established()) {
    ByteReader reader(message_input_);
    const std::uint8_t type = reader.read_u8();
    const std::size_t size = SSL3_HM_HEADER_LENGTH + read_tls_vector(reader, 3).size();
    if (!reader.is_valid()) break;
    if (type != expected_type_) {
      return make_error("TLS handshake message type is {}, expected {}", type, *expected_type_);
    }
    if (Result<> result = handle_message(ByteView(message_input_).first(size)); !result) {
      return result;
    }
    message_input_ = copy_bytes(reader.peek_remaining());
  }
  return {};
}

Result<> MinimalTlsClient::handle_message(ByteView message) {
  net::append_bytes(transcript_, message);
  const ByteView earlier_messages =
      ByteView(transcript_).first(transcript_.size() - message.size());
  const ByteView body = message.subspan(SSL3_HM_HEADER_LENGTH);
  switch (message[0]) {
    case SSL3_MT_SERVER_HELLO:
      expected_type_ = SSL3_MT_ENCRYPTED_EXTENSIONS;
      return handle_server_hello(body);
    case SSL3_MT_ENCRYPTED_EXTENSIONS:
      expected_type_ = SSL3_MT_CERTIFICATE_REQUEST;
      return handle_encrypted_extensions(body);
    case SSL3_MT_CERTIFICATE_REQUEST:
      expected_type_ = SSL3_MT_CERTIFICATE;
      return {};
    case SSL3_MT_CERTIFICATE:
      expected_type_ = SSL3_MT_CERTIFICATE_VERIFY;
      return handle_certificate(body);
    case SSL3_MT_CERTIFICATE_VERIFY:
      expected_type_ = SSL3_MT_FINISHED;
      return handle_certificate_verify(body, earlier_messages);
    default:
      return handle_finished(body, earlier_messages);
  }
}

Result<> MinimalTlsClient::handle_server_hello(ByteView body) {
  ByteReader reader(body);
  reader.read_bytes(2 + SSL3_RANDOM_SIZE);  // legacy_version and random
  read_tls_vector(reader, 1);               // legacy_session_id_echo
  const std::uint16_t suite = reader.read_u16();
  reader.read_u8();  // legacy_compression_method
  ByteReader share(find_extension(reader, TLSEXT_TYPE_key_share));
  const std::uint16_t group = share.read_u16();
  if (suite != kAes128GcmSha256Suite || group != kX25519Group) {
    return make_error(
        "ServerHello has cipher suite {:#x} and group {:#x}, expected {:#x} and {:#x}", suite,
        group, kAes128GcmSha256Suite, kX25519Group);
  }
  const auto shared_secret = crypto_.derive_shared_secret(key_share_, read_tls_vector(share, 2));
  if (!shared_secret) return Error{"ServerHello has an invalid key share, expected an X25519 key"};
  key_share_ = {};

  static const SecretKey kEarlySecret(compute_hmac(SecretKey(), {Digest{}}));
  handshake_secret_ = advance_key_schedule(kEarlySecret, *shared_secret);
  const Digest hash = compute_sha256({transcript_});
  read_state_.emplace(derive_tls_secret(handshake_secret_, "s hs traffic", hash));
  write_state_.emplace(derive_tls_secret(handshake_secret_, "c hs traffic", hash));
  return {};
}

Result<> MinimalTlsClient::handle_encrypted_extensions(ByteView body) const {
  const ByteView protocols =
      find_extension(ByteReader(body), TLSEXT_TYPE_application_layer_protocol_negotiation);
  if (std::ranges::equal(protocols, encode_protocol_list(options_.alpn))) return {};
  return make_error("peer negotiated no ALPN protocol, expected \"{}\"", options_.alpn);
}

Result<> MinimalTlsClient::handle_certificate(ByteView body) {
  ByteReader reader(body);
  read_tls_vector(reader, 1);  // certificate_request_context
  std::vector<Bytes> chain;
  for (ByteReader list(read_tls_vector(reader, 3)); list.has_remaining();) {
    chain.push_back(copy_bytes(read_tls_vector(list, 3)));
    read_tls_vector(list, 2);  // extensions
  }
  const auto verifier = crypto_.verify_chain(context_, options_, chain);
  has_certificate_error_ = !verifier;
  if (!verifier) return make_error("peer certificate rejected: {}", verifier.error().message);
  verifier_ = *verifier;
  return {};
}

Result<> MinimalTlsClient::handle_certificate_verify(ByteView body, ByteView transcript) const {
  ByteReader reader(body);
  if (reader.read_u16() == kEcdsaP256Sha256Scheme &&
      verifier_->verify_signature(compute_signed_digest("server", transcript),
                                  read_tls_vector(reader, 2))) {
    return {};
  }
  return Error{
      "CertificateVerify is invalid, expected an ECDSA signature by the certificate's key"};
}

Result<> MinimalTlsClient::handle_finished(ByteView body, ByteView transcript) {
  if (!is_equal_in_constant_time(body, compute_finished(read_state_->secret, transcript))) {
    return Error{"the server's Finished does not match the transcript"};
  }
  const Digest hash = compute_sha256({transcript_});
  write_client_authentication();
  const SecretKey master_secret = advance_key_schedule(handshake_secret_, SecretKey());
  read_state_.emplace(derive_tls_secret(master_secret, "s ap traffic", hash));
  write_state_.emplace(derive_tls_secret(master_secret, "c ap traffic", hash));
  exporter_secret_ = derive_tls_secret(master_secret, "exp master", hash);
  expected_type_.reset();
  return {};
}

void MinimalTlsClient::write_client_hello() {
  const Bytes host_name = encode_tls_vector(2, {to_byte_view(options_.server_name)});
  const Bytes public_key = encode_tls_vector(2, {key_share_.public_key});
  Bytes extensions;
  const auto add_extension = [&](std::uint16_t type, ByteView content) {
    net::append_bytes(extensions,
                      join_fields({encode_u16(type), encode_u16(content.size()), content}));
  };
  add_extension(TLSEXT_TYPE_server_name,
                encode_tls_vector(2, {ByteArray<1>{TLSEXT_NAMETYPE_host_name}, host_name}));
  add_extension(TLSEXT_TYPE_application_layer_protocol_negotiation,
                encode_protocol_list(options_.alpn));
  add_extension(TLSEXT_TYPE_supported_versions, encode_tls_vector(1, {encode_u16(TLS1_3_VERSION)}));
  add_extension(TLSEXT_TYPE_supported_groups, encode_tls_vector(2, {encode_u16(kX25519Group)}));
  add_extension(TLSEXT_TYPE_signature_algorithms,
                encode_tls_vector(2, {encode_u16(kEcdsaP256Sha256Scheme)}));
  add_extension(TLSEXT_TYPE_key_share,
                encode_tls_vector(2, {encode_u16(kX25519Group), public_key}));

  constexpr ByteArray<1> kEmptySessionId{0};
  constexpr ByteArray<2> kNullCompression{1, 0};
  append_to_transcript(
      SSL3_MT_CLIENT_HELLO,
      join_fields({encode_u16(TLS1_2_VERSION),
                   get_system_random().generate_array<SSL3_RANDOM_SIZE>(), kEmptySessionId,
                   encode_tls_vector(2, {encode_u16(kAes128GcmSha256Suite)}), kNullCompression,
                   encode_tls_vector(2, {extensions})}));
  output_ = join_fields({ByteArray<1>{SSL3_RT_HANDSHAKE}, encode_u16(TLS1_2_VERSION),
                         encode_tls_vector(2, {transcript_})});
}

void MinimalTlsClient::write_client_authentication() {
  const std::size_t flight_offset = transcript_.size();
  const HandshakeCrypto::Signer& signer = crypto_.get_signer(context_);
  constexpr ByteArray<1> kEmptyRequestContext{0};
  constexpr ByteArray<2> kNoExtensions{0, 0};
  std::vector<Bytes> chain = signer.chain;
  if (issue_certificate_) chain.front() = issue_certificate_();
  Bytes entries;
  for (const Bytes& certificate : chain) {
    net::append_bytes(entries, join_fields({encode_tls_vector(3, {certificate}), kNoExtensions}));
  }
  append_to_transcript(SSL3_MT_CERTIFICATE,
                       join_fields({kEmptyRequestContext, encode_tls_vector(3, {entries})}));
  const Bytes signature = signer.sign_digest(compute_signed_digest("client", transcript_));
  append_to_transcript(
      SSL3_MT_CERTIFICATE_VERIFY,
      join_fields({encode_u16(kEcdsaP256Sha256Scheme), encode_tls_vector(2, {signature})}));
  append_to_transcript(SSL3_MT_FINISHED, compute_finished(write_state_->secret, transcript_));
  write_records(SSL3_RT_HANDSHAKE, ByteView(transcript_).subspan(flight_offset));
}

void MinimalTlsClient::append_to_transcript(std::uint8_t message_type, ByteView body) {
  transcript_.push_back(message_type);
  net::append_bytes(transcript_, encode_tls_vector(3, {body}));
}

void MinimalTlsClient::write_records(std::uint8_t content_type, ByteView content) {
  ByteWriter writer(output_);
  while (!content.empty()) {
    const std::size_t size = std::min<std::size_t>(content.size(), SSL3_RT_MAX_PLAIN_LENGTH);
    const Bytes inner = join_fields({content.first(size), ByteArray<1>{content_type}});
    const std::size_t sealed_size = inner.size() + kAeadTagSize;
    const Bytes header = join_fields({ByteArray<1>{SSL3_RT_APPLICATION_DATA},
                                      encode_u16(TLS1_2_VERSION), encode_u16(sealed_size)});
    writer.write_bytes(header);
    seal_aead(write_state_->key, write_state_->sequence_number++, header, inner,
              writer.reserve_bytes(sealed_size));
    content = content.subspan(size);
  }
}

}  // namespace sigedge::load
