#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>

#include "store/disk/storage.h"

namespace sigedge::store {

// The records of the latest commits. Each of a new flow's routes reads its record at once, and this
// is several times as fast as the database's memtable. Thread-safe.
class RecentRecords {
 public:
  static constexpr std::size_t kMaxRecordCount = 65'536;

  // `commit` is on disk.
  void add_commit(std::shared_ptr<const Commit> commit);
  // Returns an element for each of `flow_ids`, which is empty unless the record is here.
  [[nodiscard]] std::vector<std::optional<SealedRecord>> find_records(
      std::span<const FlowId> flow_ids) const;

 private:
  mutable std::mutex mutex_;
  std::deque<std::shared_ptr<const Commit>> commits_;
  absl::flat_hash_map<FlowId, const SealedRecord*> records_;  // Into `commits_`.
};

}  // namespace sigedge::store
