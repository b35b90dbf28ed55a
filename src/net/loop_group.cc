#include "net/loop_group.h"

#include <poll.h>

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

namespace sigedge::net {
namespace {

constexpr Duration kPackInterval = 1s;
// Of a thread that takes another loop. Sharing it saves about a third of that.
constexpr double kMaxPackedUtilization = 0.6;
// A thread has fallen behind if it is busier in one window, or if its batches are long or leave
// work for longer than it takes to recover from a preemption.
constexpr double kMaxUtilization = 0.85;
constexpr Duration kUtilizationWindow = 100ms;
constexpr Duration kMaxBatchTime = 2ms;
constexpr Duration kMaxBacklogTime = 4ms;
// Timers yield to input after the batch interval, but have at least this long.
constexpr Duration kMinPollInterval = 500us;
// For example from a socket's reader to a worker, and back to the writer.
constexpr int kMaxHandOverCount = 3;

std::size_t count_threads(const std::vector<std::size_t>& thread_indexes) {
  return std::set(thread_indexes.begin(), thread_indexes.end()).size();
}

}  // namespace

std::vector<std::size_t> pack_loops(std::span<const double> utilizations) {
  std::vector<std::size_t> thread_indexes;
  double sum = 0;
  for (const double utilization : utilizations) {
    const bool fits = !thread_indexes.empty() && sum + utilization <= kMaxPackedUtilization;
    sum = fits ? sum + utilization : utilization;
    thread_indexes.push_back(fits ? thread_indexes.back() : thread_indexes.size());
  }
  return thread_indexes;
}

// Runs the members of one thread, in batches.
class LoopGroup::Runner {
 public:
  explicit Runner(const std::vector<Member*>& members) : members_(members) {
    for (const Member* member : members) {
      descriptors_.push_back({member->loop->get_descriptor(), POLLIN});
    }
  }
  Runner(const Runner&) = delete;
  Runner& operator=(const Runner&) = delete;
  ~Runner() { set_polled(false); }

  // Waits for work, and runs it. Input passes through all loops before timers can delay it.
  void run_batch() {
    const MonotonicTime polled_at = read_monotonic_time();
    if (!expects_work_) set_polled(false);
    while (poll(descriptors_.data(), descriptors_.size(), expects_work_ ? 0 : -1) < 0) {
    }
    if (!expects_work_) set_polled(true);
    start_time_ = now_ = read_monotonic_time();
    has_backlog_ = false;
    for (std::size_t index = members_.size(); index-- > 0;) {
      if (descriptors_[index].revents != 0) run_member(index, kNoTimers, /*is_readable=*/true);
    }
    run_tasks();
    run_timers(polled_at);
    run_tasks();
  }

  void wait_for_next_batch() {
    const MonotonicTime previous_batch_time = batch_time_;
    batch_interval_ = {};
    for (const Member* member : members_) {
      batch_interval_ = std::max(batch_interval_, member->loop->get_batch_interval());
      if (member->loop->get_batch_time() >= start_time_) batch_time_ = start_time_;
    }
    expects_work_ =
        has_backlog_ || sleep_until_next_batch(previous_batch_time, batch_time_, batch_interval_);
  }

  // These describe the latest batch.
  [[nodiscard]] MonotonicTime get_end_time() const { return now_; }
  [[nodiscard]] Duration get_duration() const { return now_ - start_time_; }
  [[nodiscard]] bool is_late() const {
    return has_backlog_ || get_duration() > std::max(kMaxBatchTime, batch_interval_);
  }

 private:
  static constexpr MonotonicTime kNoTimers = MonotonicTime::min();

  void set_polled(bool is_polled) {
    for (const Member* member : members_) member->loop->set_polled(is_polled);
  }

  void run_tasks() {
    for (int round = 0; round < kMaxHandOverCount; ++round) {
      for (std::size_t index = 0; index < members_.size(); ++index) {
        if (members_[index]->loop->has_due_work(kNoTimers)) run_member(index, kNoTimers);
      }
    }
  }

  // Members take turns, so each batch runs the timers of at least one.
  void run_timers(MonotonicTime polled_at) {
    for (std::size_t count = 0; count < members_.size(); ++count) {
      timer_index_ = (timer_index_ + 1) % members_.size();
      if (!members_[timer_index_]->loop->has_due_work(polled_at)) continue;
      run_member(timer_index_, polled_at);
      if (get_duration() > std::max(kMinPollInterval, batch_interval_)) return;
    }
  }

  void run_member(std::size_t index, MonotonicTime timer_time, bool is_readable = false) {
    Member& member = *members_[index];
    member.loop->run_polled(timer_time, is_readable);
    const MonotonicTime start_time = std::exchange(now_, read_monotonic_time());
    member.busy_time_us.fetch_add((now_ - start_time) / 1us, std::memory_order_relaxed);
    has_backlog_ |= member.loop->has_backlog();
  }

  const std::vector<Member*>& members_;
  std::vector<pollfd> descriptors_;
  std::size_t timer_index_ = 0;
  Duration batch_interval_{};
  MonotonicTime batch_time_;  // The start of the latest batch with a descriptor event.
  MonotonicTime start_time_;
  MonotonicTime now_;
  bool has_backlog_ = false;
  bool expects_work_ = false;
};

LoopGroup::LoopGroup(const std::vector<LoopThread*>& threads)
    : members_(threads.size()), running_count_(threads.size()) {
  const std::scoped_lock lock(mutex_);
  for (std::size_t index = 0; index < threads.size(); ++index) {
    members_[index].loop = &threads[index]->get_loop();
    members_[index].is_taken = true;  // By its own thread, until that has left the loop.
    threads[index]->suspend_loop([this, index] { run_thread(index); });
  }
  spread_members();
}

LoopGroup::~LoopGroup() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  spread_members();
  condition_.wait(lock, [this] { return running_count_ == 0; });
}

void LoopGroup::run_thread(std::size_t thread_index) {
  std::unique_lock lock(mutex_);
  std::vector<Member*> members{&members_[thread_index]};
  while (true) {
    for (Member* member : members) member->is_taken = false;
    condition_.notify_all();
    condition_.wait(lock, [&] {
      members.clear();
      for (std::size_t index = 0; index < members_.size(); ++index) {
        if (thread_indexes_[index] == thread_index) members.push_back(&members_[index]);
      }
      return !members.empty() && std::ranges::none_of(members, &Member::is_taken);
    });
    if (is_stopping_) break;
    for (Member* member : members) member->is_taken = true;
    const std::uint64_t assignment_number = assignment_number_;
    lock.unlock();
    run_members(members, assignment_number);
    lock.lock();
  }
  --running_count_;
  condition_.notify_all();
}

void LoopGroup::run_members(const std::vector<Member*>& members, std::uint64_t assignment_number) {
  Runner runner(members);
  MonotonicTime window_start_time = read_monotonic_time();
  Duration window_busy_time{};
  MonotonicTime backlog_start_time = kNoDeadline;
  while (assignment_number_ == assignment_number) {
    runner.run_batch();
    const MonotonicTime now = runner.get_end_time();
    backlog_start_time = runner.is_late() ? std::min(backlog_start_time, now) : kNoDeadline;
    window_busy_time += runner.get_duration();
    if (members.size() > 1 && (now - kMaxBacklogTime > backlog_start_time ||
                               window_busy_time > kMaxUtilization * kUtilizationWindow)) {
      return split_members(members, assignment_number);
    }
    if (now - window_start_time >= kUtilizationWindow) {
      window_start_time = now;
      window_busy_time = {};
    }
    if (now - packed_at_.load() >= kPackInterval) pack_members(now);
    runner.wait_for_next_batch();
  }
}

void LoopGroup::pack_members(MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  const Duration elapsed = now - packed_at_.load();
  if (elapsed < kPackInterval || is_stopping_) return;
  packed_at_ = now;
  std::vector<double> utilizations;
  utilizations.reserve(members_.size());
  for (Member& member : members_)
    utilizations.push_back(1.0us * member.busy_time_us.exchange(0) / elapsed);
  std::vector<std::size_t> thread_indexes = pack_loops(utilizations);
  if (count_threads(thread_indexes) < count_threads(thread_indexes_)) {
    assign_threads(std::move(thread_indexes));
  }
}

void LoopGroup::split_members(const std::vector<Member*>& members,
                              std::uint64_t assignment_number) {
  const std::scoped_lock lock(mutex_);
  if (assignment_number_ != assignment_number) return;
  const std::span second_half = std::span(members).subspan(members.size() / 2);
  const std::size_t first_index = second_half.front() - members_.data();
  std::vector<std::size_t> thread_indexes = thread_indexes_;
  std::ranges::fill(std::span(thread_indexes).subspan(first_index, second_half.size()),
                    first_index);
  assign_threads(std::move(thread_indexes));
}

void LoopGroup::spread_members() {
  std::vector<std::size_t> thread_indexes(members_.size());
  std::iota(thread_indexes.begin(), thread_indexes.end(), 0);
  assign_threads(std::move(thread_indexes));
}

void LoopGroup::assign_threads(std::vector<std::size_t> thread_indexes) {
  packed_at_ = read_monotonic_time();
  for (Member& member : members_) member.busy_time_us = 0;
  thread_indexes_ = std::move(thread_indexes);
  ++assignment_number_;
  for (const Member& member : members_) member.loop->post([] {});
  condition_.notify_all();
}

}  // namespace sigedge::net
