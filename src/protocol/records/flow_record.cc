#include "protocol/records/flow_record.h"

#include <algorithm>

#include "crypto/aead.h"
#include "crypto/certificate_tag.h"
#include "protocol/limits.h"

namespace sigedge {
namespace {

constexpr std::uint8_t kRecordFormatVersion = 1;
constexpr std::size_t kSaltSize = 16;

// The salt makes each key single-use, even if a flow ID repeats.
AeadKey derive_record_key(const SecretKey& cluster_key, const FlowId& flow_id, ByteView salt) {
  ByteArray<FlowId::kSize + kSaltSize> context;
  ByteWriter writer(context);
  writer.write_bytes(flow_id.bytes);
  writer.write_bytes(salt);
  return derive_key<AeadKey>(cluster_key, "record", context);
}

auto make_associated_data(const SealedRecord& sealed) {
  ByteArray<1 + FlowId::kSize + sizeof(ClusterTime)> associated_data;
  ByteWriter writer(associated_data);
  writer.write_u8(kRecordFormatVersion);
  writer.write_bytes(sealed.flow_id.bytes);
  writer.write_time(sealed.expires_at);
  return associated_data;
}

// In a record of release 0.1.0, these 12 bytes are an epoch, which starts with a small generation.
void write_certificate_fields(ByteWriter& writer, const FlowRecord& record) {
  writer.write_u32(record.issuer_tag);
  writer.write_u32(
      std::min<std::int64_t>(record.certificate_expires_at.time_since_epoch() / 1s, UINT32_MAX));
  writer.write_u32(record.certificate_tag);
}

void read_certificate_fields(ByteReader& reader, FlowRecord& record) {
  const std::uint32_t issuer_tag = reader.read_u32();
  const std::chrono::seconds expiry_time(reader.read_u32());
  const std::uint32_t tag = reader.read_u32();
  if (issuer_tag != 0 && (issuer_tag & kIssuerTagMarker) == 0) return;
  record.issuer_tag = issuer_tag;
  record.certificate_expires_at = ClusterTime(expiry_time);
  record.certificate_tag = tag;
}

}  // namespace

KeyId get_record_key_id(const SealedRecord& sealed) {
  ByteReader content(sealed.content);
  return content.read_u8() == kRecordFormatVersion ? content.read_u16() : 0;
}

Result<> validate_identity(std::string_view identity) {
  if (identity.empty() || identity.size() > kMaxIdentitySize) {
    return make_error("identity has {} bytes, expected 1 to {}", identity.size(), kMaxIdentitySize);
  }
  const auto is_control = [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; };
  if (std::any_of(identity.begin(), identity.end(), is_control)) {
    return make_error("identity contains a control character, expected printable text");
  }
  return {};
}

SealedRecord seal_record(const KeyRing& key_ring, const FlowRecord& record, RandomSource& random) {
  Secret<kMaxRecordSize> plaintext_buffer;
  ByteWriter plaintext(plaintext_buffer.get_mutable_bytes());
  plaintext.write_u8(kSuiteAes128GcmSha256);
  plaintext.write_bytes(record.secret.get_bytes());
  plaintext.write_bytes(record.instance.bytes);
  plaintext.write_bytes(record.service.bytes);
  write_certificate_fields(plaintext, record);
  plaintext.write_time(record.created_at);
  plaintext.write_bytes(to_byte_view(record.identity));

  const KeyId key_id = key_ring.get_active_key_id();
  const auto salt = random.generate_array<kSaltSize>();
  const AeadKey key =
      derive_record_key(*key_ring.find_key(key_id, KeyPurpose::kFlowRecord), record.flow_id, salt);

  SealedRecord sealed{.flow_id = record.flow_id, .expires_at = record.expires_at};
  ByteWriter content(sealed.content);
  content.write_u8(kRecordFormatVersion);
  content.write_u16(key_id);
  content.write_bytes(salt);
  seal_aead(key, 0, make_associated_data(sealed), plaintext.get_written(),
            content.reserve_bytes(plaintext.get_written().size() + kAeadTagSize));
  SIGEDGE_CHECK(sealed.get_size() <= kMaxRecordSize);
  return sealed;
}

std::optional<FlowRecord> open_record(const KeyRing& key_ring, const SealedRecord& sealed) {
  ByteReader content(sealed.content);
  const std::uint8_t format_version = content.read_u8();
  const KeyId key_id = content.read_u16();
  const SecretKey* cluster_key = key_ring.find_key(key_id, KeyPurpose::kFlowRecord);
  const ByteView salt = content.read_bytes(kSaltSize);
  const ByteView ciphertext = content.read_remaining();
  if (format_version != kRecordFormatVersion || cluster_key == nullptr ||
      ciphertext.size() < kAeadTagSize || sealed.get_size() > kMaxRecordSize) {
    return std::nullopt;
  }

  Secret<kMaxRecordSize> plaintext_buffer;
  const MutableByteView plaintext =
      plaintext_buffer.get_mutable_bytes().first(ciphertext.size() - kAeadTagSize);
  if (!open_aead(derive_record_key(*cluster_key, sealed.flow_id, salt), 0,
                 make_associated_data(sealed), ciphertext, plaintext)) {
    return std::nullopt;
  }

  ByteReader reader(plaintext);
  const std::uint8_t suite = reader.read_u8();
  const ByteView secret = reader.read_bytes(sizeof(SecretKey));
  FlowRecord record{.flow_id = sealed.flow_id,
                    .instance = InstanceId::read_from(reader),
                    .service = ServiceId::read_from(reader),
                    .expires_at = sealed.expires_at,
                    .key_id = key_id};
  read_certificate_fields(reader, record);
  record.created_at = reader.read_time();
  if (!reader.is_valid() || suite != kSuiteAes128GcmSha256) return std::nullopt;
  record.secret = SecretKey(secret);
  record.identity = to_string_view(reader.read_remaining());
  return record;
}

}  // namespace sigedge
