#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "net/event_loop.h"
#include "proxy/handshake/admission.h"

namespace sigedge::proxy {

// Runs the public-key steps of handshakes on threads of lower priority than the workers (P6), and
// predicts how long a further step would wait. Thread-safe.
class HandshakeThreadPool {
 public:
  // At most `max_owner_count` queued steps may have a live owner.
  HandshakeThreadPool(std::size_t thread_count, std::size_t max_owner_count);
  HandshakeThreadPool(const HandshakeThreadPool&) = delete;
  HandshakeThreadPool& operator=(const HandshakeThreadPool&) = delete;
  // Waits for the running steps and discards the queued ones.
  ~HandshakeThreadPool();

  // Keeps `owner` alive while `step` runs, and skips `step` if `owner` has expired by then.
  void submit_step(HandshakePriority priority, std::weak_ptr<void> owner, net::Task step);

  // Returns the queue delays and the handshake interval; the other fields have their defaults.
  [[nodiscard]] ProxyLoad estimate_load(MonotonicTime now) const;

 private:
  struct QueuedStep {
    MonotonicTime queued_at;
    std::weak_ptr<void> owner;
    net::Task task;
  };

  // Blocks until another thread wakes it.
  struct IdleThread {
    std::condition_variable wakeup;
    bool is_woken = false;
  };

  void run_steps();
  void wake_thread();

  std::size_t max_queue_length_;
  mutable std::mutex mutex_;
  std::vector<IdleThread*> idle_threads_;         // The last has the warmest caches.
  std::array<std::deque<QueuedStep>, 3> queues_;  // Indexed by HandshakePriority.
  // In wall time, so that it grows when other threads take the CPU.
  Duration mean_step_time_ = 1ms;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace sigedge::proxy
