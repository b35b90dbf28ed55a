#include "store/disk/reader_pool.h"

#include <pthread.h>

namespace sigedge::store {

ReaderPool::ReaderPool(std::size_t thread_count) {
  while (threads_.size() < thread_count) threads_.emplace_back([this] { run_tasks(); });
}

bool ReaderPool::submit_task(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    if (tasks_.size() == kMaxQueuedTaskCount) return false;
    tasks_.push_back(std::move(task));
  }
  has_work_.notify_one();
  return true;
}

void ReaderPool::stop_threads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_all();
  threads_.clear();
}

void ReaderPool::run_tasks() {
  pthread_setname_np(pthread_self(), "store-reader");
  while (true) {
    std::unique_lock lock(mutex_);
    has_work_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (is_stopping_) return;
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace sigedge::store
