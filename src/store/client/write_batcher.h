#pragma once

#include <mutex>

#include "net/event_loop.h"
#include "store/replica/replica.h"
#include "store/replica/write_rate.h"

namespace sigedge::store {

// Collects the writes of all workers, so that they share the wake-ups, the sync and the replies of
// one commit. Infrequent writes do not wait.
class WriteBatcher {
 public:
  // So many records end the wait. A commit's fixed cost is then small beside theirs.
  static constexpr std::size_t kFullRecordCount = 64;
  static constexpr Duration kMinInterval = 8ms;  // Between a batch and a full one.
  static constexpr std::size_t kMaxRecordCount = CommitQueue::kMaxQueuedRecordCount;

  using BatchCallback = std::function<void(std::vector<ReceivedRequest>)>;
  // `on_batch` runs on `loop`.
  WriteBatcher(net::EventLoop& loop, BatchCallback on_batch);

  // `write` has a WriteRequest. Returns false if too many records wait. Thread-safe.
  [[nodiscard]] bool add_write(MonotonicTime now, ReceivedRequest write);
  // Call it on `loop` at each get_next_commit_time().
  void flush_writes();

 private:
  net::EventLoop& loop_;
  BatchCallback on_batch_;
  net::Timer timer_{loop_, [this] { flush_writes(); }};
  // Expires with the batcher, which cancels its posted tasks.
  std::shared_ptr<const void> lifetime_ = std::make_shared<char>();

  std::mutex mutex_;
  std::vector<ReceivedRequest> writes_;
  std::size_t record_count_ = 0;
  WriteRate rate_;
  MonotonicTime flushed_at_;
  bool is_flush_requested_ = false;
};

}  // namespace sigedge::store
