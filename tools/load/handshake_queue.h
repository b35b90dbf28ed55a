#pragma once

#include <deque>

#include "load/handshake_pool.h"
#include "load/lane_state.h"

namespace sigedge::load {

// Passes one lane's handshakes to the pool, within the lane's share of the file descriptors, and
// records their outcomes. Not thread-safe.
class HandshakeQueue {
 public:
  // The pool's threads must be stopped before the queue is destroyed.
  HandshakeQueue(LaneState& state, HandshakePool& pool);

  // Sets the source address, TLS context and service name of `job`. Invokes `job.on_result`, if it
  // is set, on the lane's loop.
  void submit_job(HandshakeJob job);

  [[nodiscard]] std::size_t get_running_count() const { return running_count_; }
  [[nodiscard]] bool is_full() const { return running_count_ >= max_running_count_; }

 private:
  void start_job(HandshakeJob job);
  void record_result(MonotonicTime started_at, const client::HandshakeResult& result);
  void finish_job();

  LaneState& state_;
  HandshakePool& pool_;
  std::size_t max_running_count_;
  std::size_t running_count_ = 0;
  std::deque<HandshakeJob> waiting_jobs_;  // At most one for each phone.
};

}  // namespace sigedge::load
