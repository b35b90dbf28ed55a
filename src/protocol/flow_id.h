// A flow ID is opaque to phones. Within the cluster its layout is:
//
//   offset 0, 2 bytes    creation slot, modulo 2^16
//   offset 2, 1 byte     shard of the endpoint
//   offset 3, 7 bytes    random
//   offset 10, 3 bytes   IdentityTag, XOR an HMAC of the full creation slot and the preceding bytes
//   offset 13, 3 bytes   tag over the full creation slot and the preceding bytes
#pragma once

#include "base/time.h"
#include "crypto/key_ring.h"
#include "protocol/identifiers.h"

namespace sigedge {

// Cluster time in units of kCreationSlotDuration. Tables that are ordered by it grow at one end
// and expire at the other.
using CreationSlot = std::uint32_t;
inline constexpr Duration kCreationSlotDuration = 2s;

inline constexpr std::size_t kFlowIdShardOffset = 2;

// A 24-bit hash of the identity, by which a proxy shares the reads of records. In a flow ID of
// release 0.3.0 or older, it is random.
enum class IdentityTag : std::uint32_t {};

FlowId generate_flow_id(const KeyRing& key_ring, const EndpointId& endpoint, ClusterTime now,
                        RandomSource& random, std::string_view identity = {});

// Returns whether this cluster issued `flow_id` within the last 24 hours. A made-up ID passes with
// probability 2^-24 per key, and then costs one store read.
[[nodiscard]] bool verify_flow_id(const KeyRing& key_ring, const FlowId& flow_id, ClusterTime now);

// These return nothing unless verify_flow_id() holds.
std::optional<KeyId> find_issuing_key(const KeyRing& key_ring, const FlowId& flow_id,
                                      ClusterTime now);
std::optional<IdentityTag> decode_identity_tag(const KeyRing& key_ring, const FlowId& flow_id,
                                               ClusterTime now);

CreationSlot to_creation_slot(ClusterTime time);

// Expands the truncated slot. The result is exact if `reference_time` is from 12 hours before to 24
// hours after the flow's creation, which includes its whole lifetime and its expiry time.
CreationSlot get_creation_slot(const FlowId& flow_id, ClusterTime reference_time);

inline std::uint8_t get_shard(const FlowId& flow_id) { return flow_id.bytes[kFlowIdShardOffset]; }

// Returns 64 uniformly distributed bits of an ID that this cluster issued.
inline std::uint64_t get_random_bits(const FlowId& flow_id) {
  return ByteReader(ByteView(flow_id.bytes).subspan(kFlowIdShardOffset + 1)).read_u64();
}

}  // namespace sigedge
