#include "protocol/flow_id.h"

#include "protocol/limits.h"

namespace sigedge {
namespace {

constexpr std::size_t kRandomSize = 7;
constexpr std::size_t kIdentityTagSize = 3;
constexpr std::size_t kTagSize = 3;
constexpr std::size_t kTagOffset = FlowId::kSize - kTagSize;
constexpr std::size_t kIdentityTagOffset = kTagOffset - kIdentityTagSize;
// Flows stay loadable after a correction of cluster time by up to this much, such as a time zone's.
constexpr Duration kMaxReferenceTimeLag = 12h;
static_assert(kMaxReferenceTimeLag + kMaxFlowLifetime < kCreationSlotDuration * UINT16_MAX);

ByteArray<4> encode_slot(CreationSlot slot) {
  ByteArray<4> bytes;
  ByteWriter(bytes).write_u32(slot);
  return bytes;
}

}  // namespace

FlowId generate_flow_id(const KeyRing& key_ring, const EndpointId& endpoint, ClusterTime now,
                        RandomSource& random, std::string_view identity) {
  const CreationSlot slot = to_creation_slot(now);
  FlowId flow_id;
  ByteWriter writer(flow_id.bytes);
  writer.write_u16(static_cast<std::uint16_t>(slot));
  writer.write_u8(get_shard(endpoint));
  random.fill_bytes(writer.reserve_bytes(kRandomSize));
  const Digest mask =
      key_ring.compute_tag(KeyPurpose::kFlowId, {encode_slot(slot), writer.get_written()});
  const Digest identity_hash = compute_sha256({to_byte_view(identity)});
  for (std::size_t index = 0; index < kIdentityTagSize; ++index) {
    writer.write_u8(identity_hash[index] ^ mask[index]);
  }
  const Digest tag =
      key_ring.compute_tag(KeyPurpose::kFlowId, {encode_slot(slot), writer.get_written()});
  writer.write_bytes(ByteView(tag).first(kTagSize));
  return flow_id;
}

std::optional<KeyId> find_issuing_key(const KeyRing& key_ring, const FlowId& flow_id,
                                      ClusterTime now) {
  const ByteView bytes = flow_id.bytes;
  return key_ring.find_tag_key(
      KeyPurpose::kFlowId, {encode_slot(get_creation_slot(flow_id, now)), bytes.first(kTagOffset)},
      bytes.subspan(kTagOffset));
}

bool verify_flow_id(const KeyRing& key_ring, const FlowId& flow_id, ClusterTime now) {
  return find_issuing_key(key_ring, flow_id, now).has_value();
}

std::optional<IdentityTag> decode_identity_tag(const KeyRing& key_ring, const FlowId& flow_id,
                                               ClusterTime now) {
  const std::optional<KeyId> key_id = find_issuing_key(key_ring, flow_id, now);
  if (!key_id) return std::nullopt;
  const SecretKey* key = key_ring.find_key(*key_id, KeyPurpose::kFlowId);
  const Digest mask = compute_hmac(*key, {encode_slot(get_creation_slot(flow_id, now)),
                                          ByteView(flow_id.bytes).first(kIdentityTagOffset)});
  std::uint32_t value = 0;
  for (std::size_t index = 0; index < kIdentityTagSize; ++index) {
    value = value << 8 | (flow_id.bytes[kIdentityTagOffset + index] ^ mask[index]);
  }
  return IdentityTag{value};
}

CreationSlot to_creation_slot(ClusterTime time) {
  return static_cast<CreationSlot>(time.time_since_epoch() / kCreationSlotDuration);
}

CreationSlot get_creation_slot(const FlowId& flow_id, ClusterTime reference_time) {
  const CreationSlot latest_slot = to_creation_slot(reference_time + kMaxReferenceTimeLag);
  const std::uint16_t truncated_slot = ByteReader(flow_id.bytes).read_u16();
  return latest_slot - static_cast<std::uint16_t>(latest_slot - truncated_slot);
}

}  // namespace sigedge
