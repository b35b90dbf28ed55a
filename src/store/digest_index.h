#pragma once

#include <map>

#include "store/messages.h"

namespace sigedge::store {

RangeDigest compute_record_digest(const SealedRecord& record);

// The digests of the records on a replica's disk. It takes 1.5 kB for each slot that has a record.
class DigestIndex {
 public:
  // Requires that `digest` covers every record that the bucket had before.
  void set_bucket_digest(BucketId bucket, const RangeDigest& digest);
  void erase_segment(SegmentId segment);

  [[nodiscard]] RangeDigest get_bucket_digest(BucketId bucket) const;
  // Returns, in order, the children of `range` that have records in `partitions`.
  [[nodiscard]] std::vector<ChildDigest> get_children(const KeyRange& range,
                                                      const PartitionSet& partitions) const;
  // Returns a segment whose records all expired before `cutoff`.
  [[nodiscard]] std::optional<SegmentId> find_expired_segment(ClusterTime cutoff) const;
  // Returns the start of the newest creation slot that has a record.
  [[nodiscard]] ClusterTime find_latest_creation_time() const;
  // Returns 0 without records, as the previous method does.
  [[nodiscard]] ClusterTime find_latest_expiry_time() const;
  // Counts the records of `partitions`, except in buckets that wholly expired before `cutoff`.
  [[nodiscard]] std::uint64_t count_records(const PartitionSet& partitions,
                                            ClusterTime cutoff) const;

 private:
  // A digest for each partition, by prefix.
  using Rows = std::map<std::uint32_t, std::array<RangeDigest, kPartitionCount>>;

  Rows segments_;
  Rows slots_;
};

}  // namespace sigedge::store
