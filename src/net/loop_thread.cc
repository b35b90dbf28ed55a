#include "net/loop_thread.h"

#include <sys/prctl.h>
#include <sys/resource.h>

#include <future>
#include <mutex>
#include <set>
#include <utility>

#include "base/check.h"

namespace sigedge::net {
namespace {

struct MonitoredThreads {
  std::mutex mutex;
  std::set<LoopThread*> threads;
};

// It is never destroyed, because a LoopThread can outlive every static object.
MonitoredThreads& get_monitored_threads() {
  static auto& monitored = *new MonitoredThreads();
  return monitored;
}

}  // namespace

LoopThread::LoopThread(const std::string& name, int nice_increment)
    : thread_([this, name, nice_increment] {
        prctl(PR_SET_NAME, name.c_str());
        // On Linux, the nice value belongs to the calling thread.
        setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + nice_increment);
        for (loop_.run(); suspension_; loop_.run()) std::exchange(suspension_, {})();
      }) {}

LoopThread::~LoopThread() { stop(); }

void LoopThread::run_and_wait(const Task& task) {
  SIGEDGE_CHECK(thread_.joinable() && thread_.get_id() != std::this_thread::get_id());
  const auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> future = completion->get_future();
  loop_.post([&task, completion] {
    task();
    completion->set_value();
  });
  future.wait();
}

void LoopThread::suspend_loop(Task function) {
  loop_.post([this, function = std::move(function)] {
    suspension_ = function;
    loop_.stop();
  });
}

void LoopThread::stop() {
  if (!thread_.joinable()) return;
  loop_.post([this] { loop_.stop(); });
  thread_.join();
  MonitoredThreads& monitored = get_monitored_threads();
  const std::lock_guard lock(monitored.mutex);
  monitored.threads.erase(this);
}

void LoopThread::enable_monitoring() {
  MonitoredThreads& monitored = get_monitored_threads();
  const std::lock_guard lock(monitored.mutex);
  monitored.threads.insert(this);
}

bool LoopThread::ping_monitored_threads() {
  MonitoredThreads& monitored = get_monitored_threads();
  const std::lock_guard lock(monitored.mutex);
  bool have_all_answered = true;
  for (LoopThread* thread : monitored.threads) {
    if (thread->is_ping_pending_.exchange(true)) {
      have_all_answered = false;
    } else {
      thread->loop_.post([thread] { thread->is_ping_pending_ = false; });
    }
  }
  return have_all_answered;
}

}  // namespace sigedge::net
