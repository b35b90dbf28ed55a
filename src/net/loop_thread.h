#pragma once

#include <atomic>
#include <string>
#include <thread>

#include "net/event_loop.h"

namespace sigedge::net {

// A thread that runs its own EventLoop from construction until stop().
class LoopThread {
 public:
  // The kernel keeps 15 characters of `name`. A positive `nice_increment` lowers the priority.
  explicit LoopThread(const std::string& name, int nice_increment = 0);
  ~LoopThread();

  [[nodiscard]] EventLoop& get_loop() { return loop_; }

  // Runs `task` on the thread and blocks until it has returned. Call it from another thread, before
  // stop(), for example to create or destroy the loop's objects.
  void run_and_wait(const Task& task);
  // Makes the thread leave its loop, call `function`, and then run the loop again. Thread-safe.
  void suspend_loop(Task function);
  // Runs the tasks posted so far and joins the thread. The caller may then destroy the loop's
  // objects. Idempotent.
  void stop();

  // Includes the thread in ping_monitored_threads(), until stop(). Its tasks must never block.
  void enable_monitoring();
  // Returns whether every monitored thread of the process has run the task that the previous call
  // posted to it. Thread-safe.
  static bool ping_monitored_threads();

 private:
  std::atomic<bool> is_ping_pending_ = false;
  EventLoop loop_;
  Task suspension_;
  std::thread thread_;
};

}  // namespace sigedge::net
