#include "store/write_batcher.h"

namespace sigedge::store {

WriteBatcher::WriteBatcher(net::EventLoop& loop, BatchCallback on_batch)
    : loop_(loop), on_batch_(std::move(on_batch)) {}

bool WriteBatcher::add_write(ReceivedRequest write) {
  std::unique_lock lock(mutex_);
  if (record_count_ >= kMaxRecordCount) return false;
  const bool was_full = record_count_ >= kFullRecordCount;
  record_count_ += std::max<std::size_t>(std::get<WriteRequest>(write.request.body).ids.size(), 1);
  writes_.push_back(std::move(write));
  if (!std::exchange(is_idle_, false) && (was_full || record_count_ < kFullRecordCount))
    return true;
  lock.unlock();
  loop_.post([this, lifetime = std::weak_ptr(lifetime_)] {
    if (!lifetime.expired()) flush_writes();
  });
  return true;
}

void WriteBatcher::flush_writes() {
  std::unique_lock lock(mutex_);
  std::vector<ReceivedRequest> writes = std::exchange(writes_, {});
  record_count_ = 0;
  is_idle_ = writes.empty();
  lock.unlock();
  if (writes.empty()) return;
  timer_.start_after(kInterval);
  on_batch_(std::move(writes));
}

}  // namespace sigedge::store
