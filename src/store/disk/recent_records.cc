#include "store/disk/recent_records.h"

namespace sigedge::store {

void RecentRecords::add_commit(std::shared_ptr<const Commit> commit) {
  std::vector<std::shared_ptr<const Commit>> evicted;  // Freed after the lock.
  const std::lock_guard lock(mutex_);
  const std::size_t max_count = commit->expired_segment ? 0 : kMaxRecordCount;
  for (const SealedRecord& record : commit->records) records_[record.flow_id] = &record;
  if (!commit->records.empty()) commits_.push_back(std::move(commit));
  while (records_.size() > max_count) {
    for (const SealedRecord& record : commits_.front()->records) records_.erase(record.flow_id);
    evicted.push_back(std::move(commits_.front()));
    commits_.pop_front();
  }
}

std::vector<std::optional<SealedRecord>> RecentRecords::find_records(
    std::span<const FlowId> flow_ids) const {
  std::vector<std::optional<SealedRecord>> records(flow_ids.size());
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; index < flow_ids.size(); ++index) {
    if (const auto entry = records_.find(flow_ids[index]); entry != records_.end())
      records[index] = *entry->second;
  }
  return records;
}

}  // namespace sigedge::store
