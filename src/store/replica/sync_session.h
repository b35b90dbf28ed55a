#pragma once

#include "store/disk/commit_queue.h"

namespace sigedge::store {

struct SyncPlan {
  std::string peer_name;
  PartitionSet partitions;
  ClusterTime expiry_cutoff;  // Ranges whose records all expired before it are skipped.
  // If set, the slots around this time are skipped, because writes in flight make them differ.
  std::optional<ClusterTime> skipped_time;
  std::optional<std::int64_t> max_records_per_s;
  ClusterTime min_creation_time;  // Earlier slots are skipped.
};

// Copies the records that one peer has and this replica lacks. It descends the prefix tree where
// the two digests differ, so its cost follows the difference. When it finishes, every record that
// the peer had at its start is on this replica's disk.
class SyncSession : public std::enable_shared_from_this<SyncSession> {
 public:
  enum class State : std::uint8_t { kRunning, kFinished, kFailed };

  // `next_request_id` is shared by all sessions. The references must outlive the session.
  SyncSession(MonotonicTime now, SyncPlan plan, const Storage& storage, CommitQueue& queue,
              RequestId& next_request_id);

  // Returns the requests that may be sent now. Call it after every reply, commit and tick.
  std::vector<Request::Body> take_requests(MonotonicTime now);
  // Ignores a reply to any other request than its own. Returns the number of new records.
  std::size_t handle_reply(MonotonicTime now, Reply& reply);
  void set_failed() { has_failed_ = true; }

  [[nodiscard]] State get_state() const;
  [[nodiscard]] bool has_timed_out(MonotonicTime now) const;
  [[nodiscard]] const SyncPlan& get_plan() const { return plan_; }
  // Whether the peer may lack one of this replica's records, outside the ranges that it skips.
  [[nodiscard]] bool has_unmatched_range() const { return has_unmatched_range_; }

 private:
  struct Step {
    KeyRange range;
    std::uint64_t missing_count = 0;  // An estimate.
    std::optional<FlowId> page_start;

    // The share of the window that the reply is expected to take, in records.
    [[nodiscard]] std::size_t get_cost() const;
  };

  void handle_digests(MonotonicTime now, const DigestReply& reply);
  std::size_t handle_records(MonotonicTime now, FetchReply& reply);
  std::optional<Step> take_sent_step(MonotonicTime now, RequestId id);
  [[nodiscard]] bool is_skipped(const ChildDigest& child) const;

  SyncPlan plan_;
  const Storage& storage_;
  CommitQueue& queue_;
  RequestId& next_request_id_;
  std::vector<Step> unsent_steps_{Step{}};  // A stack, so that the descent is depth first.
  std::map<RequestId, Step> sent_steps_;
  std::size_t window_usage_ = 0;  // Of the sent steps, and of records that await their commit.
  MonotonicTime progress_at_;
  MonotonicTime next_fetch_at_;
  bool has_failed_ = false;
  bool has_unmatched_range_ = false;
};

}  // namespace sigedge::store
