#pragma once

#include "crypto/hash.h"
#include "protocol/records/flow_record.h"
#include "protocol/records/partition_map.h"
#include "protocol/routing/cell_map.h"

namespace sigedge::store {

inline constexpr ClusterTime kTestStartTime{1'800'000'000s};

// Returns a record whose ID and content are determined by `number` and `created_at`.
inline SealedRecord make_test_record(std::uint64_t number, ClusterTime created_at = kTestStartTime,
                                     Duration lifetime = 6h, CellId home = {}) {
  const Digest digest = compute_sha256({to_byte_view(std::to_string(number))});
  SealedRecord record{
      {copy_prefix<FlowId::kSize>(digest)}, created_at + lifetime, copy_bytes(digest)};
  ByteWriter(record.flow_id.bytes)
      .write_u16(static_cast<std::uint16_t>(to_creation_slot(created_at)));
  ByteWriter content{MutableByteView(record.content)};
  content.write_u8(1);
  content.write_u16(static_cast<KeyId>(static_cast<KeyId>(home) * kKeyIdsPerCell));
  return record;
}

inline StoreNode make_test_node(std::size_t index, std::size_t zone_count = 3) {
  return {.name = fmt::format("store:{}", index),
          .zone = fmt::format("zone-{}", index % zone_count),
          .address = {IpAddress::from_ipv4({192, 0, 2, 1}), static_cast<std::uint16_t>(1 + index)}};
}

inline PartitionMap make_test_map(std::size_t store_count, std::size_t zone_count = 3) {
  std::vector<StoreNode> nodes;
  for (std::size_t index = 0; index < store_count; ++index) {
    nodes.push_back(make_test_node(index, zone_count));
  }
  return *make_initial_partition_map(nodes);
}

}  // namespace sigedge::store
