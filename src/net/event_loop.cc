#include "net/event_loop.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <map>
#include <mutex>
#include <optional>
#include <system_error>
#include <thread>
#include <vector>

#include "base/check.h"
#include "net/file_descriptor.h"

namespace sigedge::net {
namespace {

// poll() uses the same bits.
std::uint32_t encode_events(IoEvents interest) {
  std::uint32_t events = 0;
  if (interest.readable) events |= EPOLLIN;
  if (interest.writable) events |= EPOLLOUT;
  return events;
}

}  // namespace

struct EventLoop::State {
  using TimerQueue = std::multimap<MonotonicTime, std::shared_ptr<Timer::State>>;

  State();

  // Returns false if the user's epoll watches or the kernel's memory are exhausted.
  bool control_epoll(int operation, int descriptor, std::uint32_t events, void* tag) const;
  void wake() const { eventfd_write(wakeup.get(), 1); }
  [[nodiscard]] bool has_expired_timer(MonotonicTime time) const {
    return !timers.empty() && timers.begin()->first <= time;
  }
  // Without `timeout_ms`, no descriptor is examined. Timers run if one has expired by `time`.
  void run_iteration(std::optional<int> timeout_ms, MonotonicTime time = MonotonicTime::min());
  bool dispatch_descriptors(int timeout_ms);
  void run_posted_tasks();
  void run_expired_timers();
  void run_deferred_tasks();
  void arm_timer_descriptor();

  FileDescriptor epoll{epoll_create1(EPOLL_CLOEXEC)};
  FileDescriptor wakeup{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  FileDescriptor timer_descriptor{timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC)};
  bool is_iterating = false;
  std::atomic<bool> is_stop_requested = false;
  // The loop's thread will see timers and posted tasks before it blocks.
  std::atomic<bool> is_polled = false;

  Duration batch_interval{};
  MonotonicTime batch_time;  // When the latest iteration with a descriptor event began.
  bool has_backlog = false;  // After the latest iteration.

  TimerQueue timers;
  MonotonicTime armed_deadline = kNoDeadline;  // Of `timer_descriptor`.
  MonotonicTime last_expiry_time;

  std::vector<std::shared_ptr<DeferredTask::State>> deferred_tasks;
  std::vector<std::shared_ptr<DeferredTask::State>> running_deferred_tasks;
  // Kept until the iteration ends, because its remaining epoll events may point to them. The list
  // is intrusive, so that a destructor allocates nothing.
  std::shared_ptr<DescriptorWatcher::State> destroyed_watchers;

  std::mutex posted_tasks_mutex;
  std::vector<Task> posted_tasks;
  std::atomic<bool> has_posted_tasks = false;
};

struct Timer::State {
  // Arming and cancelling move one map node in and out of the queue, and allocate nothing.
  static void arm(const std::shared_ptr<State>& timer, MonotonicTime deadline) {
    timer->disarm();
    if (deadline == kNoDeadline) return;
    EventLoop::State& loop = timer->loop;
    // A callback that restarts its timer in the past must not run twice in one iteration.
    deadline = std::max(deadline, loop.last_expiry_time + 1us);
    if (timer->spare_node.empty()) {
      timer->position = loop.timers.emplace(deadline, timer);
    } else {
      timer->spare_node.key() = deadline;
      timer->spare_node.mapped() = timer;
      timer->position = loop.timers.insert(std::move(timer->spare_node));
    }
    if (!loop.is_iterating) loop.arm_timer_descriptor();
  }

  // The caller must hold a reference to this object.
  void disarm() {
    if (!position) return;
    spare_node = loop.timers.extract(*position);
    spare_node.mapped().reset();
    position.reset();
  }

  EventLoop::State& loop;
  Task callback;
  Duration interval{};  // Zero for a one-shot timer.
  std::optional<EventLoop::State::TimerQueue::iterator> position;
  EventLoop::State::TimerQueue::node_type spare_node;
};

struct DeferredTask::State {
  EventLoop::State& loop;
  Task callback;
  bool is_scheduled = false;
};

struct DescriptorWatcher::State {
  State(EventLoop& event_loop, int watched_descriptor, std::function<void(IoEvents)> on_ready)
      : loop(event_loop), descriptor(watched_descriptor), callback(std::move(on_ready)) {}

  void dispatch_events(std::uint32_t events) const {
    const IoEvents ready{
        .readable = interest.readable && (events & (EPOLLIN | EPOLLERR | EPOLLHUP)) != 0,
        .writable = interest.writable && (events & (EPOLLOUT | EPOLLERR | EPOLLHUP)) != 0};
    if (ready != IoEvents{}) callback(ready);
  }

  // A descriptor with no interest leaves the epoll set, which would otherwise report its hangup in
  // every iteration.
  void update_registration() {
    const std::uint32_t events = encode_events(interest);
    if (events == 0) poll_timer.reset();
    if (events == registered_events) return;
    int operation = EPOLL_CTL_MOD;
    if (registered_events == 0) operation = EPOLL_CTL_ADD;
    if (events == 0) operation = EPOLL_CTL_DEL;
    if (loop.state_->control_epoll(operation, descriptor, events, this)) {
      registered_events = events;
      poll_timer.reset();
    } else if (!poll_timer) {
      poll_timer.emplace(loop, [this] { poll_descriptor(); }).start_periodic(20ms);
    }
  }

  void poll_descriptor() {
    update_registration();
    pollfd request{.fd = descriptor, .events = static_cast<short>(encode_events(interest))};
    if (poll(&request, 1, 0) == 1) dispatch_events(request.revents);
  }

  EventLoop& loop;
  int descriptor;
  std::function<void(IoEvents)> callback;
  IoEvents interest;
  std::uint32_t registered_events = 0;
  // Serves the descriptor while epoll has no room for it. Phones' connections may hold every watch
  // of fs.epoll.max_user_watches, and a trunk must still be able to reconnect.
  std::optional<Timer> poll_timer;
  std::shared_ptr<State> next_destroyed;
};

EventLoop::State::State() {
  if (!epoll || !wakeup || !timer_descriptor ||
      !control_epoll(EPOLL_CTL_ADD, wakeup.get(), EPOLLIN, &wakeup) ||
      !control_epoll(EPOLL_CTL_ADD, timer_descriptor.get(), EPOLLIN, &timer_descriptor)) {
    throw std::system_error(errno, std::generic_category(), "cannot create an event loop");
  }
}

bool EventLoop::State::control_epoll(int operation, int descriptor, std::uint32_t events,
                                     void* tag) const {
  epoll_event event{.events = events, .data = {.ptr = tag}};
  if (epoll_ctl(epoll.get(), operation, descriptor, &event) == 0) return true;
  // Destructors delete, also after release_descriptor().
  if (operation == EPOLL_CTL_DEL) return true;
  SIGEDGE_CHECK(errno == ENOSPC || errno == ENOMEM);
  return false;
}

// Timers run only if one had expired before the descriptors were examined, so after a process
// pause, input that arrived meanwhile is handled before the timeouts that wait for it.
void EventLoop::State::run_iteration(std::optional<int> timeout_ms, MonotonicTime time) {
  SIGEDGE_CHECK(!is_iterating);
  is_iterating = true;
  has_backlog = false;
  const bool has_timer_event = timeout_ms && dispatch_descriptors(*timeout_ms);
  if (has_posted_tasks) run_posted_tasks();
  if (has_timer_event || has_expired_timer(time)) run_expired_timers();
  run_deferred_tasks();
  is_iterating = false;
  while (const auto watcher = std::move(destroyed_watchers)) {
    destroyed_watchers = std::move(watcher->next_destroyed);
  }
}

// Returns whether `timer_descriptor` expired.
bool EventLoop::State::dispatch_descriptors(int timeout_ms) {
  std::array<epoll_event, 256> events;
  const int event_count = epoll_wait(epoll.get(), events.data(), events.size(), timeout_ms);
  SIGEDGE_CHECK(event_count >= 0 || errno == EINTR);
  is_polled = true;
  // It differs from `batch_time`, whose change tells run() that there was a descriptor event.
  const MonotonicTime start_time = std::max(read_monotonic_time(), batch_time + 1us);
  has_backlog = event_count == std::ssize(events);
  bool has_timer_expired = false;
  for (int index = 0; index < event_count; ++index) {
    void* const tag = events[index].data.ptr;
    eventfd_t count = 0;
    if (tag == &timer_descriptor) {
      eventfd_read(timer_descriptor.get(), &count);
      armed_deadline = kNoDeadline;
      has_timer_expired = true;
    } else if (tag == &wakeup) {
      eventfd_read(wakeup.get(), &count);
    } else {
      batch_time = start_time;
      static_cast<DescriptorWatcher::State*>(tag)->dispatch_events(events[index].events);
    }
  }
  return has_timer_expired;
}

void EventLoop::State::run_posted_tasks() {
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(posted_tasks_mutex);
    tasks.swap(posted_tasks);
    has_posted_tasks = false;
  }
  for (const Task& task : tasks) task();
}

void EventLoop::State::run_expired_timers() {
  const MonotonicTime now = last_expiry_time = read_monotonic_time();
  while (has_expired_timer(now)) {
    const auto [deadline, timer] = *timers.begin();
    if (timer->interval > Duration::zero()) {
      Timer::State::arm(timer, now + timer->interval - (now - deadline) % timer->interval);
    } else {
      timer->disarm();
    }
    timer->callback();
  }
}

// A flush may schedule the flush of the layer below it, which must run in the same iteration. The
// bound keeps a task that always schedules itself from starving I/O.
void EventLoop::State::run_deferred_tasks() {
  constexpr int kMaxRoundCount = 8;
  for (int round = 0; round < kMaxRoundCount && !deferred_tasks.empty(); ++round) {
    running_deferred_tasks.swap(deferred_tasks);
    for (const auto& task : running_deferred_tasks) {
      if (std::exchange(task->is_scheduled, false)) task->callback();
    }
    running_deferred_tasks.clear();
  }
}

// A cancelled deadline stays armed: one spurious wakeup is cheaper than a system call per change.
void EventLoop::State::arm_timer_descriptor() {
  if (timers.empty() || timers.begin()->first >= armed_deadline) return;
  armed_deadline = timers.begin()->first;
  const Duration time = armed_deadline.time_since_epoch();
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = time % 1s / 1ns}};
  SIGEDGE_CHECK(timerfd_settime(timer_descriptor.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
}

bool sleep_until_next_batch(MonotonicTime previous_batch_time, MonotonicTime batch_time,
                            Duration batch_interval) {
  const Duration gap = batch_time - previous_batch_time;
  if (gap <= 0us || gap >= 2 * batch_interval) return false;
  std::this_thread::sleep_for(batch_time + batch_interval - read_monotonic_time());
  return true;
}

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}

EventLoop::~EventLoop() = default;

void EventLoop::run() {
  bool expects_work = false;
  while (!state_->is_stop_requested) {
    const MonotonicTime previous_batch_time = state_->batch_time;
    if (expects_work) {
      run_polled(read_monotonic_time(), /*is_readable=*/true);
    } else {
      set_polled(false);
      state_->run_iteration(-1);
    }
    expects_work =
        state_->has_backlog ||
        sleep_until_next_batch(previous_batch_time, state_->batch_time, state_->batch_interval) ||
        state_->has_posted_tasks;
  }
  set_polled(false);
  state_->is_stop_requested = false;
}

void EventLoop::run_once(Duration timeout) {
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(
      std::clamp<Duration>(timeout, 0ms, std::chrono::milliseconds(INT_MAX)));
  state_->run_iteration(timeout == Duration::max() ? -1 : static_cast<int>(timeout_ms.count()));
  set_polled(false);
}

// Either this sees a task, or the post() of that task sees that the loop is no longer polled.
void EventLoop::set_polled(bool is_polled) {
  state_->is_polled = is_polled;
  if (is_polled) return;
  state_->arm_timer_descriptor();
  if (has_due_work(MonotonicTime::min())) state_->wake();
}

bool EventLoop::has_due_work(MonotonicTime time) const {
  return state_->has_posted_tasks || !state_->deferred_tasks.empty() ||
         state_->has_expired_timer(time);
}

void EventLoop::run_polled(MonotonicTime time, bool is_readable) {
  state_->run_iteration(is_readable ? std::optional(0) : std::nullopt, time);
}

bool EventLoop::run_until(const std::function<bool()>& condition, Duration timeout) {
  const MonotonicTime start_time = read_monotonic_time();
  while (!condition()) {
    const Duration remaining = timeout - (read_monotonic_time() - start_time);
    if (remaining <= Duration::zero()) return false;
    run_once(remaining);
  }
  return true;
}

void EventLoop::set_batch_interval(Duration interval) { state_->batch_interval = interval; }

Duration EventLoop::get_batch_interval() const { return state_->batch_interval; }

MonotonicTime EventLoop::get_batch_time() const { return state_->batch_time; }

void EventLoop::report_backlog() { state_->has_backlog = true; }

bool EventLoop::has_backlog() const { return state_->has_backlog; }

void EventLoop::stop() {
  state_->is_stop_requested = true;
  state_->wake();
}

void EventLoop::post(Task task) {
  std::unique_lock lock(state_->posted_tasks_mutex);
  state_->posted_tasks.push_back(std::move(task));
  const bool is_first = !state_->has_posted_tasks.exchange(true);
  lock.unlock();
  if (is_first && !state_->is_polled) state_->wake();
}

int EventLoop::get_descriptor() const { return state_->epoll.get(); }

void EventLoop::release_descriptor() { state_->epoll = {}; }

Timer::Timer(EventLoop& loop, Task callback)
    : state_(std::make_shared<State>(State{*loop.state_, std::move(callback)})) {}

Timer::~Timer() { cancel(); }

void Timer::start_at(MonotonicTime deadline) {
  state_->interval = {};
  State::arm(state_, deadline);
}

void Timer::start_after(Duration delay) { start_at(read_monotonic_time() + delay); }

void Timer::start_periodic(Duration interval) { start_periodic(interval, read_monotonic_time()); }

void Timer::start_periodic(Duration interval, MonotonicTime origin) {
  SIGEDGE_CHECK(interval > Duration::zero());
  const MonotonicTime now = read_monotonic_time();
  start_at(now + interval - (now - origin) % interval);
  state_->interval = interval;
}

void Timer::cancel() { state_->disarm(); }

bool Timer::is_armed() const { return state_->position.has_value(); }

DeferredTask::DeferredTask(EventLoop& loop, Task callback)
    : state_(std::make_shared<State>(State{*loop.state_, std::move(callback)})) {}

DeferredTask::~DeferredTask() { cancel(); }

void DeferredTask::schedule() {
  if (std::exchange(state_->is_scheduled, true)) return;
  EventLoop::State& loop = state_->loop;
  if (!loop.is_iterating && loop.deferred_tasks.empty()) loop.wake();
  loop.deferred_tasks.push_back(state_);
}

void DeferredTask::cancel() { state_->is_scheduled = false; }

DescriptorWatcher::DescriptorWatcher(EventLoop& loop, int descriptor, IoEvents interest,
                                     std::function<void(IoEvents)> callback)
    : state_(std::make_shared<State>(loop, descriptor, std::move(callback))) {
  set_interest(interest);
}

DescriptorWatcher::~DescriptorWatcher() {
  set_interest({});
  EventLoop::State& loop = *state_->loop.state_;
  if (loop.is_iterating) state_->next_destroyed = std::exchange(loop.destroyed_watchers, state_);
}

void DescriptorWatcher::report_backlog() { state_->loop.report_backlog(); }

void DescriptorWatcher::set_interest(IoEvents interest) {
  state_->interest = interest;
  state_->update_registration();
}

}  // namespace sigedge::net
