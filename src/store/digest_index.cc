#include "store/digest_index.h"

#include "crypto/hash.h"

namespace sigedge::store {

RangeDigest compute_record_digest(const SealedRecord& record) {
  return {.record_count = 1,
          .hash_sum = ByteReader(compute_sha256({record.flow_id.bytes})).read_u64(),
          .max_expires_at = record.expires_at};
}

void DigestIndex::set_bucket_digest(BucketId bucket, const RangeDigest& digest) {
  const std::size_t partition_index = bucket % kPartitionCount;
  const RangeDigest old = std::exchange(slots_[bucket / kPartitionCount][partition_index], digest);
  segments_[bucket / kBucketsPerSegment][partition_index].add_digest(
      {.record_count = digest.record_count - old.record_count,
       .hash_sum = digest.hash_sum - old.hash_sum,
       .max_expires_at = digest.max_expires_at});
}

void DigestIndex::erase_segment(SegmentId segment) {
  segments_.erase(segment);
  slots_.erase(slots_.lower_bound(segment * kSlotsPerSegment),
               slots_.lower_bound((segment + 1) * kSlotsPerSegment));
}

RangeDigest DigestIndex::get_bucket_digest(BucketId bucket) const {
  const auto row = slots_.find(bucket / kPartitionCount);
  return row == slots_.end() ? RangeDigest{} : row->second[bucket % kPartitionCount];
}

std::vector<ChildDigest> DigestIndex::get_children(const KeyRange& range,
                                                   const PartitionSet& partitions) const {
  std::vector<ChildDigest> children;
  const auto add_rows = [&](RangeLevel level, const Rows& rows, std::uint32_t row_count) {
    const auto end = rows.lower_bound((range.prefix + 1) * row_count);
    for (auto row = rows.lower_bound(range.prefix * row_count); row != end; ++row) {
      for (std::uint32_t index = 0; index < kPartitionCount; ++index) {
        if (!partitions[index] || row->second[index].record_count == 0) continue;
        const auto bucket = static_cast<BucketId>(row->first * kPartitionCount + index);
        const KeyRange child{level, level == RangeLevel::kBucket ? bucket : row->first};
        if (children.empty() || children.back().range != child) children.push_back({child});
        children.back().digest.add_digest(row->second[index]);
      }
    }
  };
  if (range.level == RangeLevel::kRoot) add_rows(RangeLevel::kSegment, segments_, kSegmentCount);
  if (range.level == RangeLevel::kSegment) add_rows(RangeLevel::kSlot, slots_, kSlotsPerSegment);
  if (range.level == RangeLevel::kSlot) add_rows(RangeLevel::kBucket, slots_, 1);
  return children;
}

std::optional<SegmentId> DigestIndex::find_expired_segment(ClusterTime cutoff) const {
  for (const ChildDigest& segment : get_children({}, PartitionSet().set())) {
    if (segment.digest.max_expires_at < cutoff) return segment.range.prefix;
  }
  return std::nullopt;
}

ClusterTime DigestIndex::find_latest_creation_time() const {
  CreationSlot latest_slot = 0;
  for (const ChildDigest& segment : get_children({}, PartitionSet().set())) {
    const auto& [slot, digests] =
        *std::prev(slots_.lower_bound((segment.range.prefix + 1) * kSlotsPerSegment));
    const ClusterTime expires_at =
        std::ranges::max(digests, {}, &RangeDigest::max_expires_at).max_expires_at;
    const FlowId flow_id = get_first_flow_id(slot * kPartitionCount);
    latest_slot = std::max(latest_slot, get_creation_slot(flow_id, expires_at));
  }
  return ClusterTime(latest_slot * kCreationSlotDuration);
}

ClusterTime DigestIndex::find_latest_expiry_time() const {
  RangeDigest total;
  for (const ChildDigest& segment : get_children({}, PartitionSet().set()))
    total.add_digest(segment.digest);
  return total.max_expires_at;
}

std::uint64_t DigestIndex::count_records(const PartitionSet& partitions, ClusterTime cutoff) const {
  std::uint64_t record_count = 0;
  for (const auto& [slot, digests] : slots_) {
    for (std::size_t index = 0; index < kPartitionCount; ++index) {
      if (partitions[index] && digests[index].max_expires_at >= cutoff) {
        record_count += digests[index].record_count;
      }
    }
  }
  return record_count;
}

}  // namespace sigedge::store
