#pragma once

#include <deque>

#include "load/generator/lane_state.h"
#include "load/handshakes/handshake_pool.h"

namespace sigedge::load {

// Passes one lane's handshakes to the pool, and records their outcomes. Not thread-safe.
class HandshakeQueue {
 public:
  // The pool's threads must be stopped before the queue is destroyed.
  HandshakeQueue(LaneState& state, HandshakePool& pool);

  // Returns false if no file descriptor is free. Otherwise moves from `job`, sets any missing
  // source address, its TLS context and service name, and later invokes `job.on_result`, if it is
  // set, on the lane's loop.
  bool try_start_job(HandshakeJob& job);
  // The same, but `job` waits while the lane's handshakes have their share of half of the
  // descriptors.
  void submit_job(HandshakeJob job);
  // Call it regularly, because other threads free descriptors too.
  void start_waiting_jobs();

  [[nodiscard]] std::size_t get_running_count() const { return running_count_; }
  // Counts the jobs that wait for a descriptor, a thread or a proxy; see EmulatedAccess.
  [[nodiscard]] std::size_t get_active_count() const {
    return waiting_jobs_.size() + active_count_;
  }

 private:
  void record_result(MonotonicTime started_at, const client::HandshakeResult& result);

  LaneState& state_;
  HandshakePool& pool_;
  std::size_t max_running_count_;
  std::size_t running_count_ = 0;
  std::atomic<int> active_count_ = 0;
  std::deque<HandshakeJob> waiting_jobs_;  // At most one for each phone.
};

}  // namespace sigedge::load
