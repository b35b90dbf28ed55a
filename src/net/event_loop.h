// The event loop, and the objects that receive callbacks from it.
//
// These rules hold for every class that takes an EventLoop. The object is created, used and
// destroyed on the loop's thread (or while the loop is not running), and before the loop is
// destroyed. Destroying it cancels its callbacks, and is allowed inside any callback, including its
// own. A callback is never invoked from inside a call to the object.
#pragma once

#include <functional>
#include <memory>

#include "base/time.h"
#include "net/clock.h"

namespace sigedge::net {

using Task = std::function<void()>;

// Implements EventLoop::set_batch_interval(), after a batch without a backlog. Returns whether
// events are that frequent, so that the next batch is probably waiting.
bool sleep_until_next_batch(MonotonicTime previous_batch_time, MonotonicTime batch_time,
                            Duration batch_interval);

class EventLoop {
 public:
  EventLoop();  // Throws std::system_error if no file descriptor or epoll watch is free.
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  // Runs iterations until stop() is called. May be called again afterwards.
  void run();
  // Runs one iteration: waits up to `timeout` for an event, then invokes the callbacks of ready
  // descriptors and posted tasks, then of expired timers, then of deferred tasks.
  void run_once(Duration timeout = {});
  // Runs iterations until `condition` holds, and returns false if `timeout` expires first.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  // Trades latency for fewer wakeups, as interrupt coalescing does. When descriptor events arrive
  // less than two intervals apart, run() sleeps until `interval` after the start of an iteration,
  // unless a callback has called report_backlog(). An idle or saturated loop never sleeps. The
  // default is 0.
  void set_batch_interval(Duration interval);
  [[nodiscard]] Duration get_batch_interval() const;
  // Returns when the latest iteration with a descriptor event began.
  [[nodiscard]] MonotonicTime get_batch_time() const;
  // A callback has left work, so the next batch starts at once.
  void report_backlog();
  // Returns whether the current iteration has left work, such as unread input.
  [[nodiscard]] bool has_backlog() const;

  // Makes the current or next run() return after its iteration. Thread-safe.
  void stop();
  // Runs `task` on the loop's thread, in posting order. Thread-safe. It cannot be cancelled, and
  // the caller bounds the number of outstanding tasks.
  void post(Task task);

  // For a thread that polls several loops. While `is_polled`, timers and posted tasks cost no
  // system call, and may leave get_descriptor() unreadable. Reset it before blocking.
  void set_polled(bool is_polled);
  // Returns whether a task is waiting, or a timer has expired by `time`.
  [[nodiscard]] bool has_due_work(MonotonicTime time) const;
  // Runs one iteration without waiting. `is_readable` is the state of get_descriptor() after
  // `time`, so that input is handled before the timeouts that wait for it.
  void run_polled(MonotonicTime time, bool is_readable);

  // For embedding in another event loop: readable whenever run_once() has work.
  [[nodiscard]] int get_descriptor() const;
  // For a child process, which shares its parent's epoll set. Afterwards the loop and its objects
  // may only be destroyed.
  void release_descriptor();

 private:
  friend class DeferredTask;
  friend class DescriptorWatcher;
  friend class Timer;
  struct State;
  std::unique_ptr<State> state_;
};

// Invokes `callback` at a deadline on CLOCK_BOOTTIME. Each start replaces the previous deadline.
class Timer {
 public:
  Timer(EventLoop& loop, Task callback);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer();

  // kNoDeadline cancels the timer.
  void start_at(MonotonicTime deadline);
  void start_after(Duration delay);
  // First expires after `interval`. Expirations missed during a stall are skipped.
  void start_periodic(Duration interval);
  // Expires at `origin` plus multiples of `interval`.
  void start_periodic(Duration interval, MonotonicTime origin);
  void cancel();
  [[nodiscard]] bool is_armed() const;

 private:
  friend class EventLoop;
  struct State;
  std::shared_ptr<State> state_;
};

// Invokes `callback` once at the end of the loop iteration, however often it was scheduled. Use it
// to flush a batch.
class DeferredTask {
 public:
  DeferredTask(EventLoop& loop, Task callback);
  DeferredTask(const DeferredTask&) = delete;
  DeferredTask& operator=(const DeferredTask&) = delete;
  ~DeferredTask();

  void schedule();
  void cancel();

 private:
  friend class EventLoop;
  struct State;
  std::shared_ptr<State> state_;
};

struct IoEvents {
  bool readable = false;
  bool writable = false;

  friend bool operator==(const IoEvents&, const IoEvents&) = default;
};

// Invokes `callback` in every iteration in which `descriptor` is ready (level-triggered). An error
// or hangup is reported as the events of interest. Destroy it before closing `descriptor`.
class DescriptorWatcher {
 public:
  DescriptorWatcher(EventLoop& loop, int descriptor, IoEvents interest,
                    std::function<void(IoEvents)> callback);
  DescriptorWatcher(const DescriptorWatcher&) = delete;
  DescriptorWatcher& operator=(const DescriptorWatcher&) = delete;
  ~DescriptorWatcher();

  void set_interest(IoEvents interest);
  // The callback stopped at its limit and may have left input, so the next batch starts at once.
  void report_backlog();

 private:
  friend class EventLoop;
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace sigedge::net
