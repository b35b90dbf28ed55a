#include "net/loop_group.h"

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
  std::vector<pollfd> descriptors;
  descriptors.reserve(members.size());
  for (const Member* member : members)
    descriptors.push_back({member->loop->get_descriptor(), POLLIN});
  const auto set_polled = [&](bool is_polled) {
    for (const Member* member : members) member->loop->set_polled(is_polled);
  };
  MonotonicTime window_start_time = read_monotonic_time();
  Duration window_busy_time{};
  MonotonicTime batch_time;
  MonotonicTime backlog_start_time = kNoDeadline;
  bool expects_work = false;
  while (assignment_number_ == assignment_number) {
    const MonotonicTime polled_at = read_monotonic_time();
    if (!expects_work) set_polled(false);
    if (poll(descriptors.data(), descriptors.size(), expects_work ? 0 : -1) < 0) continue;
    if (!expects_work) set_polled(true);
    const MonotonicTime start_time = read_monotonic_time();
    MonotonicTime now = start_time;
    // Timers go last, so that input has passed through all loops before periodic work delays it.
    bool has_backlog = run_batch(members, descriptors, MonotonicTime::min(), now);
    has_backlog |= run_batch(members, {}, polled_at, now);

    const bool is_late = has_backlog || now - start_time > kMaxBatchTime;
    backlog_start_time = is_late ? std::min(backlog_start_time, now) : kNoDeadline;
    window_busy_time += now - start_time;
    if (members.size() > 1 && (now - kMaxBacklogTime > backlog_start_time ||
                               window_busy_time > kMaxUtilization * kUtilizationWindow)) {
      split_members(members, assignment_number);
      break;
    }
    if (now - window_start_time >= kUtilizationWindow) {
      window_start_time = now;
      window_busy_time = {};
    }
    if (now - packed_at_.load() >= kPackInterval) pack_members(now);

    Duration batch_interval{};
    const MonotonicTime previous_batch_time = batch_time;
    for (const Member* member : members) {
      batch_interval = std::max(batch_interval, member->loop->get_batch_interval());
      if (member->loop->get_batch_time() >= start_time) batch_time = start_time;
    }
    expects_work =
        has_backlog || sleep_until_next_batch(previous_batch_time, batch_time, batch_interval);
  }
  set_polled(false);
}

bool LoopGroup::run_batch(const std::vector<Member*>& members, std::span<const pollfd> descriptors,
                          MonotonicTime timer_time, MonotonicTime& now) {
  bool has_backlog = false;
  for (int round = 0; round <= kMaxHandOverCount; ++round) {
    for (std::size_t index = members.size(); index-- > 0;) {
      Member& member = *members[index];
      const bool is_readable =
          round == 0 && !descriptors.empty() && descriptors[index].revents != 0;
      if (!is_readable && !member.loop->has_due_work(timer_time)) continue;
      member.loop->run_polled(timer_time, is_readable);
      const MonotonicTime start_time = std::exchange(now, read_monotonic_time());
      member.busy_time_us.fetch_add((now - start_time) / 1us, std::memory_order_relaxed);
      has_backlog |= member.loop->has_backlog();
    }
  }
  return has_backlog;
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
