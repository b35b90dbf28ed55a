#include "protocol/flow_id.h"

namespace sigedge {
namespace {

constexpr std::size_t kRandomSize = 10;
constexpr std::size_t kTagSize = 3;
constexpr std::size_t kTagOffset = FlowId::kSize - kTagSize;
constexpr Duration kMaxReferenceTimeLag = 2h;

ByteArray<4> encode_slot(CreationSlot slot) {
  ByteArray<4> bytes;
  ByteWriter(bytes).write_u32(slot);
  return bytes;
}

}  // namespace

FlowId generate_flow_id(const KeyRing& key_ring, const EndpointId& endpoint, ClusterTime now,
                        RandomSource& random) {
  const CreationSlot slot = to_creation_slot(now);
  FlowId flow_id;
  ByteWriter writer(flow_id.bytes);
  writer.write_u16(static_cast<std::uint16_t>(slot));
  writer.write_u8(get_shard(endpoint));
  random.fill_bytes(writer.reserve_bytes(kRandomSize));
  const Digest tag =
      key_ring.compute_tag(KeyPurpose::kFlowId, {encode_slot(slot), writer.get_written()});
  writer.write_bytes(ByteView(tag).first(kTagSize));
  return flow_id;
}

bool verify_flow_id(const KeyRing& key_ring, const FlowId& flow_id, ClusterTime now) {
  const ByteView bytes = flow_id.bytes;
  return key_ring.verify_tag(
      KeyPurpose::kFlowId, {encode_slot(get_creation_slot(flow_id, now)), bytes.first(kTagOffset)},
      bytes.subspan(kTagOffset));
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
