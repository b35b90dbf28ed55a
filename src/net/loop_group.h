#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <span>
#include <vector>

#include "net/loop_thread.h"

namespace sigedge::net {

// Returns the index of the thread that should run each loop, given the part of the time for which
// each is busy. A thread runs its own loop and the following ones, or none.
std::vector<std::size_t> pack_loops(std::span<const double> utilizations);

// Runs the loops of several threads on as few of them as their load needs, because a wake-up costs
// more than the work that it is for (journal/1202-sharing-threads.md). As soon as one thread falls
// behind, it gives half of its loops to another. A loop's callbacks never overlap, but they must
// not block or depend on the thread that runs them.
class LoopGroup {
 public:
  // List a loop that hands input to others after them. Destroy the group before stopping any of
  // `threads`.
  explicit LoopGroup(const std::vector<LoopThread*>& threads);
  LoopGroup(const LoopGroup&) = delete;
  LoopGroup& operator=(const LoopGroup&) = delete;
  ~LoopGroup();

 private:
  struct Member {
    EventLoop* loop = nullptr;
    std::atomic<Duration::rep> busy_time_us = 0;  // Since `packed_at_`.
    bool is_taken = false;                        // By a thread.
  };

  class Runner;

  void run_thread(std::size_t thread_index);
  // Returns once `assignment_number_` differs from `assignment_number`.
  void run_members(const std::vector<Member*>& members, std::uint64_t assignment_number);
  void pack_members(MonotonicTime now);
  // Gives the second half of `members` to another thread, unless the assignment has changed.
  void split_members(const std::vector<Member*>& members, std::uint64_t assignment_number);
  // These two require `mutex_`.
  void spread_members();
  void assign_threads(std::vector<std::size_t> thread_indexes);

  std::vector<Member> members_;
  std::atomic<std::uint64_t> assignment_number_ = 0;
  std::atomic<MonotonicTime> packed_at_;

  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<std::size_t> thread_indexes_;  // For each member.
  std::size_t running_count_;
  bool is_stopping_ = false;
};

}  // namespace sigedge::net
