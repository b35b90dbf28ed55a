#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "store/disk/digest_index.h"
#include "store/disk/storage.h"

namespace sigedge::store {

// Group commit: changes collect in one batch while the previous batch is being synced. The queue
// keeps records immutable, and keeps its DigestIndex equal to the disk.
class CommitQueue {
 public:
  static constexpr std::size_t kMaxQueuedRecordCount = 131'072;

  enum class Insertion : std::uint8_t {
    kNew,
    kDuplicate,  // An equal record is stored or queued.
    kConflict,   // A different record has the flow ID.
    kRefused,    // The queue is full, or the disk is unreadable or has failed the latest batch.
  };
  using Callback = std::function<void(bool is_durable)>;

  // `storage` must outlive the queue.
  CommitQueue(Storage& storage, const BucketDigests& stored_digests);

  std::vector<Insertion> insert_records(std::vector<SealedRecord> records);
  void insert_map(std::shared_ptr<const PartitionMap> map);
  // Invokes `callback`, possibly during this call, once everything inserted so far is on disk or
  // has failed.
  void commit_changes(Callback callback);
  // No commit starts while `make_changes` runs.
  void group_changes(const std::function<void()>& make_changes);
  // Before the next batch, deletes the segment of DigestIndex::find_expired_segment(), if any.
  void delete_expired_segment(ClusterTime cutoff, CellId local_cell);
  // Commits a batch even if it is empty, to update is_writable().
  void probe_disk();

  // Call it periodically, to update is_stalled().
  void detect_stall(MonotonicTime now);

  // The running commit has ended. Returns it.
  std::shared_ptr<const Commit> handle_commit(bool is_durable);

  [[nodiscard]] const DigestIndex& get_index() const { return index_; }
  [[nodiscard]] std::size_t get_queued_record_count() const { return open_.indexes.size(); }
  // Whether the latest batch reached the disk in time.
  [[nodiscard]] bool is_writable() const { return is_writable_ && !is_stalled_; }
  [[nodiscard]] bool has_failed_batch() const { return !is_writable_; }
  // Whether the running or the latest commit took longer than a client waits.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }

 private:
  struct Batch {
    std::shared_ptr<Commit> commit = std::make_shared<Commit>();
    absl::flat_hash_map<FlowId, std::size_t> indexes;  // Into commit->records.
    std::vector<Callback> callbacks;
    bool is_probe = false;
    std::optional<MonotonicTime> waiting_since;  // As of detect_stall().
    bool is_late = false;

    [[nodiscard]] bool has_changes() const { return !indexes.empty() || commit->map || is_probe; }
    [[nodiscard]] const SealedRecord* find_record(const FlowId& flow_id) const;
  };

  void start_next_commit();

  Storage& storage_;
  DigestIndex index_;
  Batch open_;
  std::optional<Batch> running_;
  std::optional<ClusterTime> expiry_cutoff_;
  CellId local_cell_{};
  bool is_grouping_ = false;
  bool is_writable_ = true;
  bool is_stalled_ = false;
};

}  // namespace sigedge::store
