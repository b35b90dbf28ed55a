#include "store/disk/digest_index.h"

#include "crypto/hash.h"

namespace sigedge::store {

RangeDigest compute_record_digest(const SealedRecord& record) {
  return {.record_count = 1,
          .hash_sum = ByteReader(compute_sha256({record.flow_id.bytes})).read_u64(),
          .max_expires_at = record.expires_at};
}

ClusterTime get_slot_time(const ChildDigest& slot) {
  const FlowId flow_id = get_first_flow_id(slot.range.prefix * kPartitionCount);
  return ClusterTime(get_creation_slot(flow_id, slot.digest.max_expires_at) *
                     kCreationSlotDuration);
}

void DigestTree::set_bucket_digest(BucketId bucket, const RangeDigest& digest) {
  const std::size_t partition_index = bucket % kPartitionCount;
  const RangeDigest old = std::exchange(slots_[bucket / kPartitionCount][partition_index], digest);
  segments_[bucket / kBucketsPerSegment][partition_index].add_digest(
      {.record_count = digest.record_count - old.record_count,
       .hash_sum = digest.hash_sum - old.hash_sum,
       .max_expires_at = digest.max_expires_at});
}

void DigestTree::erase_segment(SegmentId segment) {
  segments_.erase(segment);
  slots_.erase(slots_.lower_bound(segment * kSlotsPerSegment),
               slots_.lower_bound((segment + 1) * kSlotsPerSegment));
}

RangeDigest DigestTree::get_bucket_digest(BucketId bucket) const {
  const auto row = slots_.find(bucket / kPartitionCount);
  return row == slots_.end() ? RangeDigest{} : row->second[bucket % kPartitionCount];
}

std::vector<ChildDigest> DigestTree::get_children(const KeyRange& range,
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

ClusterTime DigestTree::find_latest_creation_time() const {
  ClusterTime latest_time;
  for (const ChildDigest& segment : get_children({}, PartitionSet().set())) {
    const auto& [slot, digests] =
        *std::prev(slots_.lower_bound((segment.range.prefix + 1) * kSlotsPerSegment));
    const RangeDigest digest = std::ranges::max(digests, {}, &RangeDigest::max_expires_at);
    latest_time = std::max(latest_time, get_slot_time({{RangeLevel::kSlot, slot}, digest}));
  }
  return latest_time;
}

RangeDigest DigestTree::compute_total() const {
  RangeDigest total;
  for (const ChildDigest& segment : get_children({}, PartitionSet().set()))
    total.add_digest(segment.digest);
  return total;
}

std::uint64_t DigestTree::count_records(const PartitionSet& partitions, ClusterTime cutoff) const {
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

std::optional<SegmentId> DigestIndex::find_expired_segment(ClusterTime cutoff,
                                                           CellId local_cell) const {
  std::map<SegmentId, bool> is_needed;
  for (const DigestTree& tree : trees_) {
    const Duration margin = &tree == &get_tree(local_cell) ? 0s : kMaxCellClockDifference;
    for (const ChildDigest& segment : tree.get_children({}, PartitionSet().set()))
      is_needed[segment.range.prefix] |= segment.digest.max_expires_at + margin >= cutoff;
  }
  const auto entry =
      std::ranges::find_if(is_needed, [](const auto& other) { return !other.second; });
  return entry == is_needed.end() ? std::nullopt : std::optional(entry->first);
}

void DigestIndex::erase_segment(SegmentId segment) {
  for (DigestTree& tree : trees_) tree.erase_segment(segment);
}

RangeDigest DigestIndex::get_bucket_digest(BucketId bucket) const {
  RangeDigest total;
  for (const DigestTree& tree : trees_) total.add_digest(tree.get_bucket_digest(bucket));
  return total;
}

std::vector<ChildDigest> DigestIndex::get_children(const KeyRange& range,
                                                   const PartitionSet& partitions) const {
  std::vector<ChildDigest> children;
  for (const DigestTree& tree : trees_) {
    for (const ChildDigest& child : tree.get_children(range, partitions)) {
      auto position = std::ranges::lower_bound(children, child.range, {}, &ChildDigest::range);
      if (position == children.end() || position->range != child.range)
        position = children.insert(position, {child.range});
      position->digest.add_digest(child.digest);
    }
  }
  return children;
}

std::uint64_t DigestIndex::count_records(const PartitionSet& partitions, ClusterTime cutoff) const {
  std::uint64_t record_count = 0;
  for (const DigestTree& tree : trees_) record_count += tree.count_records(partitions, cutoff);
  return record_count;
}

}  // namespace sigedge::store
