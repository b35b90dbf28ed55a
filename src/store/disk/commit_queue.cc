#include "store/disk/commit_queue.h"

namespace sigedge::store {

const SealedRecord* CommitQueue::Batch::find_record(const FlowId& flow_id) const {
  const auto entry = indexes.find(flow_id);
  return entry == indexes.end() ? nullptr : &commit->records[entry->second];
}

CommitQueue::CommitQueue(Storage& storage, const BucketDigests& stored_digests)
    : storage_(storage) {
  for (const auto& [key, digest] : stored_digests)
    index_.get_tree(key.home).set_bucket_digest(key.bucket, digest);
}

std::vector<CommitQueue::Insertion> CommitQueue::insert_records(std::vector<SealedRecord> records) {
  std::vector<Insertion> insertions(records.size(), Insertion::kRefused);
  if (get_queued_record_count() + records.size() > kMaxQueuedRecordCount) return insertions;
  const auto stored = storage_.read_records(list_flow_ids(records));
  if (!stored) return insertions;

  for (std::size_t index = 0; index < records.size(); ++index) {
    SealedRecord& record = records[index];
    const SealedRecord* existing = open_.find_record(record.flow_id);
    if (existing == nullptr && running_) existing = running_->find_record(record.flow_id);
    if (const auto& stored_record = (*stored)[index]) existing = &*stored_record;
    if (existing != nullptr) {
      insertions[index] = *existing == record ? Insertion::kDuplicate : Insertion::kConflict;
      continue;
    }
    // A new map would fail with the records of its batch, and a move from a full disk needs it.
    if (!is_writable_) continue;
    insertions[index] = Insertion::kNew;
    open_.indexes.emplace(record.flow_id, open_.commit->records.size());
    open_.commit->records.push_back(std::move(record));
  }
  return insertions;
}

void CommitQueue::insert_map(std::shared_ptr<const PartitionMap> map) {
  open_.commit->map = std::move(map);
}

void CommitQueue::commit_changes(Callback callback) {
  if (open_.has_changes()) {
    open_.callbacks.push_back(std::move(callback));
    start_next_commit();
  } else if (running_) {
    running_->callbacks.push_back(std::move(callback));
  } else {
    callback(true);
  }
}

void CommitQueue::group_changes(const std::function<void()>& make_changes) {
  is_grouping_ = true;
  make_changes();
  is_grouping_ = false;
  start_next_commit();
}

void CommitQueue::delete_expired_segment(ClusterTime cutoff, CellId local_cell) {
  local_cell_ = local_cell;
  expiry_cutoff_ = cutoff;
  start_next_commit();
}

void CommitQueue::probe_disk() {
  open_.is_probe = true;
  start_next_commit();
}

void CommitQueue::detect_stall(MonotonicTime now) {
  if (!running_) return;
  // A write waits for the running commit, and then for its own.
  if (open_.has_changes() && !open_.waiting_since) open_.waiting_since = now;
  if (!running_->waiting_since) running_->waiting_since = now;
  running_->is_late = now - *running_->waiting_since >= kOperationTimeout;
  is_stalled_ |= running_->is_late;
}

std::shared_ptr<const Commit> CommitQueue::handle_commit(bool is_durable) {
  SIGEDGE_CHECK(running_.has_value());
  Batch finished = *std::exchange(running_, std::nullopt);
  const Commit& commit = *finished.commit;
  if (!commit.is_maintenance()) is_writable_ = is_durable;
  is_stalled_ = finished.is_late;
  if (is_durable) {
    if (commit.expired_segment) index_.erase_segment(*commit.expired_segment);
    for (const auto& [key, digest] : commit.digests)
      index_.get_tree(key.home).set_bucket_digest(key.bucket, digest);
  } else {
    // A callback of the open batch may be waiting for a duplicate of a record that just failed.
    for (Callback& callback : open_.callbacks) finished.callbacks.push_back(std::move(callback));
    open_ = {};
  }
  start_next_commit();
  for (const Callback& callback : finished.callbacks) callback(is_durable);
  return finished.commit;
}

void CommitQueue::start_next_commit() {
  if (running_ || is_grouping_) return;
  const std::optional<ClusterTime> cutoff = std::exchange(expiry_cutoff_, std::nullopt);
  if (const auto segment =
          cutoff ? index_.find_expired_segment(*cutoff, local_cell_) : std::nullopt) {
    running_ = Batch();
    running_->commit->expired_segment = segment;
  } else if (open_.has_changes()) {
    running_ = std::exchange(open_, {});
  } else {
    return;
  }
  Commit& commit = *running_->commit;
  for (const SealedRecord& record : commit.records) {
    const HomeBucket key = get_home_bucket(record);
    const auto [entry, is_first] = commit.digests.try_emplace(key);
    if (is_first) entry->second = index_.get_tree(key.home).get_bucket_digest(key.bucket);
    entry->second.add_digest(compute_record_digest(record));
  }
  storage_.start_commit(running_->commit);
}

}  // namespace sigedge::store
