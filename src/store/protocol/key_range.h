// Flow IDs form a prefix tree, over which replicas compare and expire their records:
//
//   segment    7 bits   512 creation slots, or 17 minutes; the unit of deletion
//   slot      16 bits   one creation slot
//   bucket    22 bits   one partition of one slot; the unit of repair
#pragma once

#include <algorithm>
#include <map>

#include "protocol/records/flow_record.h"
#include "protocol/records/partition_map.h"
#include "protocol/routing/cell_map.h"

namespace sigedge::store {

// The value is the prefix length in bits.
enum class RangeLevel : std::uint8_t { kRoot = 0, kSegment = 7, kSlot = 16, kBucket = 22 };

// The flow IDs that start with `prefix`.
struct KeyRange {
  RangeLevel level = RangeLevel::kRoot;
  std::uint32_t prefix = 0;

  friend auto operator<=>(const KeyRange&, const KeyRange&) = default;
};

using SegmentId = std::uint32_t;  // The prefix of a segment.
using BucketId = std::uint32_t;   // The prefix of a bucket.
inline constexpr std::uint32_t kSegmentCount = 128;
inline constexpr std::uint32_t kSlotsPerSegment = 512;
inline constexpr std::uint32_t kBucketsPerSegment = kSlotsPerSegment * kPartitionCount;
inline constexpr int kBucketShift = 32 - static_cast<int>(RangeLevel::kBucket);

inline BucketId get_bucket(const FlowId& flow_id) {
  return ByteReader(flow_id.bytes).read_u32() >> kBucketShift;
}

inline SegmentId get_segment(const FlowId& flow_id) {
  return get_bucket(flow_id) / kBucketsPerSegment;
}

inline FlowId get_first_flow_id(BucketId bucket) {
  FlowId flow_id;
  ByteWriter(flow_id.bytes).write_u32(bucket << kBucketShift);
  return flow_id;
}

inline CellId get_record_home(const SealedRecord& record) {
  return get_key_cell(get_record_key_id(record));
}

// The records of one home in one bucket.
struct HomeBucket {
  CellId home{};
  BucketId bucket = 0;

  friend auto operator<=>(const HomeBucket&, const HomeBucket&) = default;
};

inline HomeBucket get_home_bucket(const SealedRecord& record) {
  return {get_record_home(record), get_bucket(record.flow_id)};
}

// Summarizes a set of records, whatever the order in which they were added.
struct RangeDigest {
  std::uint64_t record_count = 0;
  std::uint64_t hash_sum = 0;
  ClusterTime max_expires_at;

  void add_digest(const RangeDigest& other) {
    record_count += other.record_count;
    hash_sum += other.hash_sum;
    max_expires_at = std::max(max_expires_at, other.max_expires_at);
  }
  friend bool operator==(const RangeDigest&, const RangeDigest&) = default;
};

using BucketDigests = std::map<HomeBucket, RangeDigest>;

}  // namespace sigedge::store
