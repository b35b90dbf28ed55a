#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/records/flow_record.h"
#include "store/disk/stored_time.h"
#include "store/protocol/key_range.h"

namespace sigedge::store {

// What a replica loads from its disk when it starts.
struct StoredState {
  std::shared_ptr<const PartitionMap> map;  // Null on a new disk.
  BucketDigests digests;                    // Of every bucket that has a record.
  StoredTime time;
};

// One atomic, synced change of a replica's disk.
struct Commit {
  std::vector<SealedRecord> records;
  BucketDigests digests;                    // The new values for the buckets of `records`.
  std::shared_ptr<const PartitionMap> map;  // If not null, replaces the stored map.
  // Deletes the segment's records and digests. If it is set, the other members are empty.
  std::optional<SegmentId> expired_segment;

  // A disk that is almost full still accepts such a commit.
  [[nodiscard]] bool is_maintenance() const { return records.empty() && (map || expired_segment); }
};

// A replica's disk. Reads return synced records only, and report damage as an error.
class Storage {
 public:
  virtual ~Storage() = default;

  // Returns one element for each of `flow_ids`.
  [[nodiscard]] virtual Result<std::vector<std::optional<SealedRecord>>> read_records(
      std::span<const FlowId> flow_ids) const = 0;
  // Returns up to `max_count` records of the bucket of `first`, in order, starting at `first`.
  [[nodiscard]] virtual Result<std::vector<SealedRecord>> scan_bucket(
      const FlowId& first, std::size_t max_count) const = 0;
  // Whether some stored record is unreadable at present.
  [[nodiscard]] virtual bool has_read_error() const { return false; }
  // As of the latest commit.
  [[nodiscard]] virtual std::uint64_t get_free_byte_count() const { return UINT64_MAX; }
  // Must lead to one later call of Replica::handle_commit(). One commit runs at a time.
  virtual void start_commit(std::shared_ptr<const Commit> commit) = 0;
};

inline std::vector<FlowId> list_flow_ids(const std::vector<SealedRecord>& records) {
  std::vector<FlowId> flow_ids;
  flow_ids.reserve(records.size());
  for (const SealedRecord& record : records) flow_ids.push_back(record.flow_id);
  return flow_ids;
}

}  // namespace sigedge::store
