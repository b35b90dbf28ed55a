#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace sigedge::store {

// Threads for reads that may block on the disk, so that they delay no write and no status reply.
// Thread-safe.
class ReaderPool {
 public:
  static constexpr std::size_t kMaxQueuedTaskCount = 32'768;

  explicit ReaderPool(std::size_t thread_count);
  ~ReaderPool() { stop_threads(); }

  // Returns false if the queue is full.
  [[nodiscard]] bool submit_task(std::function<void()> task);
  // Waits for the running tasks. No task starts afterwards.
  void stop_threads();

 private:
  void run_tasks();

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<std::function<void()>> tasks_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace sigedge::store
