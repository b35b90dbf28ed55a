#pragma once

#include <map>

#include "store/protocol/messages.h"

namespace sigedge::store {

// The cells' clocks may differ by this much, and no copy is refused or expires early.
inline constexpr Duration kMaxCellClockDifference = 10min;

RangeDigest compute_record_digest(const SealedRecord& record);
// Returns the start of the creation slot of `slot`, whose level is kSlot.
ClusterTime get_slot_time(const ChildDigest& slot);

// The digests of one home's records on a replica's disk. It takes 1.5 kB for each slot that has
// one.
class DigestTree {
 public:
  // Requires that `digest` covers every record that the bucket had before.
  void set_bucket_digest(BucketId bucket, const RangeDigest& digest);
  void erase_segment(SegmentId segment);

  [[nodiscard]] RangeDigest get_bucket_digest(BucketId bucket) const;
  // Returns, in order, the children of `range` that have records in `partitions`.
  [[nodiscard]] std::vector<ChildDigest> get_children(const KeyRange& range,
                                                      const PartitionSet& partitions) const;
  // Returns the start of the newest creation slot that has a record, or 0.
  [[nodiscard]] ClusterTime find_latest_creation_time() const;
  // Returns the digest of all records.
  [[nodiscard]] RangeDigest compute_total() const;
  // Counts the records of `partitions`, except in buckets that wholly expired before `cutoff`.
  [[nodiscard]] std::uint64_t count_records(const PartitionSet& partitions,
                                            ClusterTime cutoff) const;

 private:
  // A digest for each partition, by prefix.
  using Rows = std::map<std::uint32_t, std::array<RangeDigest, kPartitionCount>>;

  Rows segments_;
  Rows slots_;
};

// The digests of all records on a replica's disk. The methods without a home add up all homes.
class DigestIndex {
 public:
  // The tree is valid as long as the index.
  [[nodiscard]] DigestTree& get_tree(CellId home) { return trees_.at(static_cast<int>(home)); }
  [[nodiscard]] const DigestTree& get_tree(CellId home) const {
    return trees_.at(static_cast<int>(home));
  }
  // Returns a segment whose records all expired before `cutoff`, and those of other homes than
  // `local_cell` by kMaxCellClockDifference.
  [[nodiscard]] std::optional<SegmentId> find_expired_segment(ClusterTime cutoff,
                                                              CellId local_cell) const;

  // These are as in DigestTree.
  void erase_segment(SegmentId segment);
  [[nodiscard]] RangeDigest get_bucket_digest(BucketId bucket) const;
  [[nodiscard]] std::vector<ChildDigest> get_children(const KeyRange& range,
                                                      const PartitionSet& partitions) const;
  [[nodiscard]] std::uint64_t count_records(const PartitionSet& partitions,
                                            ClusterTime cutoff) const;

 private:
  std::array<DigestTree, kMaxCellCount> trees_;
};

}  // namespace sigedge::store
