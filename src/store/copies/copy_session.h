#pragma once

#include "store/disk/digest_index.h"
#include "store/disk/storage.h"

namespace sigedge::store {

struct CopyPlan {
  std::string store_name;  // In the partner.
  CellId home{};
  PartitionSet partitions;
  ClusterTime time;  // At the start.
  bool skips_recent_slots = false;
};

// Whether `record` belongs in the partner of `home`, which refuses a longer lifetime.
bool is_copyable(const SealedRecord& record, CellId home, ClusterTime time);

// Sends one of the partner's stores each bucket in which its digest of the home's records differs.
// When it finishes, the partner has every unexpired record that this replica had at its start.
class CopySession {
 public:
  // The references must outlive the session.
  CopySession(MonotonicTime now, CopyPlan plan, const Storage& storage, const DigestTree& digests,
              RequestId& next_request_id);

  // Returns the requests that may be sent now. Call it after every reply.
  std::vector<Request::Body> take_requests();
  // Ignores a reply to any other request than its own.
  void handle_reply(MonotonicTime now, const Reply& reply);
  void set_failed() { has_failed_ = true; }

  [[nodiscard]] bool is_finished() const { return unsent_steps_.empty() && sent_steps_.empty(); }
  [[nodiscard]] bool has_failed(MonotonicTime now) const;
  [[nodiscard]] const CopyPlan& get_plan() const { return plan_; }
  // Returns the earliest creation time of a record that the store was found to lack.
  [[nodiscard]] std::optional<ClusterTime> get_missing_time() const { return missing_time_; }

 private:
  struct Step {
    KeyRange range;
    std::optional<FlowId> page_start;
    std::size_t cost = 0;  // Its share of the window, in records.
  };

  // Appends the next page of the bucket of `step` to `records`, and returns its cost.
  std::size_t read_page(const Step& step, std::vector<SealedRecord>& records);
  void compare_digests(const KeyRange& range, const std::vector<ChildDigest>& remote_children);

  CopyPlan plan_;
  const Storage& storage_;
  const DigestTree& digests_;
  RequestId& next_request_id_;
  std::vector<Step> unsent_steps_{Step{}};  // A stack, so that the descent is depth first.
  std::map<RequestId, Step> sent_steps_;
  std::size_t window_usage_ = 0;
  MonotonicTime progress_at_;
  std::optional<ClusterTime> missing_time_;
  bool has_failed_ = false;
};

}  // namespace sigedge::store
