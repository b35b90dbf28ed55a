#pragma once

#include <mutex>

#include "net/event_loop.h"
#include "store/replica.h"

namespace sigedge::store {

// Collects the writes of all workers, so that they share the wake-ups and the sync of one commit
// (journal/1343-cheaper-stores.md). A write after an idle interval does not wait.
class WriteBatcher {
 public:
  static constexpr Duration kInterval = 20ms;
  // So many records end the wait. A commit's fixed cost is then small beside theirs.
  static constexpr std::size_t kFullRecordCount = 32;
  static constexpr std::size_t kMaxRecordCount = CommitQueue::kMaxQueuedRecordCount;

  using BatchCallback = std::function<void(std::vector<ReceivedRequest>)>;
  // `on_batch` runs on `loop`.
  WriteBatcher(net::EventLoop& loop, BatchCallback on_batch);

  // `write` has a WriteRequest. Returns false if too many records wait. Thread-safe.
  [[nodiscard]] bool add_write(ReceivedRequest write);

 private:
  void flush_writes();

  net::EventLoop& loop_;
  BatchCallback on_batch_;
  net::Timer timer_{loop_, [this] { flush_writes(); }};
  // Expires with the batcher, which cancels its posted tasks.
  std::shared_ptr<const void> lifetime_ = std::make_shared<char>();

  std::mutex mutex_;
  std::vector<ReceivedRequest> writes_;
  std::size_t record_count_ = 0;
  bool is_idle_ = true;  // No flush is posted or timed.
};

}  // namespace sigedge::store
