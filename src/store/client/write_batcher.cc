#include "store/client/write_batcher.h"

namespace sigedge::store {

WriteBatcher::WriteBatcher(net::EventLoop& loop, BatchCallback on_batch)
    : loop_(loop), on_batch_(std::move(on_batch)) {}

bool WriteBatcher::add_write(MonotonicTime now, ReceivedRequest write) {
  std::unique_lock lock(mutex_);
  if (record_count_ >= kMaxRecordCount) return false;
  const std::size_t count = std::get<WriteRequest>(write.request.body).ids.size();
  record_count_ += std::max<std::size_t>(count, 1);
  writes_.push_back(std::move(write));
  // A client that sends several records at once has timed them for the next commit.
  const bool is_busy = rate_.add_write(now) || count > 1;
  if ((is_busy && record_count_ < kFullRecordCount) || std::exchange(is_flush_requested_, true))
    return true;
  const MonotonicTime flush_at = is_busy ? flushed_at_ + kMinInterval : now;
  lock.unlock();
  loop_.post([this, flush_at, lifetime = std::weak_ptr(lifetime_)] {
    if (lifetime.expired()) return;
    if (flush_at <= net::read_monotonic_time()) return flush_writes();
    timer_.start_at(flush_at);
  });
  return true;
}

void WriteBatcher::flush_writes() {
  timer_.cancel();
  std::unique_lock lock(mutex_);
  if (writes_.empty()) return;
  std::vector<ReceivedRequest> writes = std::exchange(writes_, {});
  record_count_ = 0;
  is_flush_requested_ = false;
  flushed_at_ = net::read_monotonic_time();
  lock.unlock();
  on_batch_(std::move(writes));
}

}  // namespace sigedge::store
