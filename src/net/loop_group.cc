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
constexpr double kMaxPackedUtilization = 0.5;
// A thread has fallen behind if it is busier in one window, or leaves work in successive batches.
constexpr double kMaxUtilization = 0.8;
constexpr Duration kUtilizationWindow = 20ms;
constexpr int kMaxBacklogCount = 2;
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
  spread_members(read_monotonic_time());
}

LoopGroup::~LoopGroup() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  spread_members(read_monotonic_time());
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
  MonotonicTime window_start_time = read_monotonic_time();
  Duration window_busy_time{};
  MonotonicTime batch_time;
  int backlog_count = 0;
  while (assignment_number_ == assignment_number) {
    if (poll(descriptors.data(), descriptors.size(), -1) <= 0) continue;
    const MonotonicTime start_time = read_monotonic_time();
    MonotonicTime now = start_time;
    bool has_backlog = false;
    for (int round = 0; round <= kMaxHandOverCount; ++round) {
      for (std::size_t index = 0; index < members.size(); ++index) {
        if (round == 0 ? descriptors[index].revents != 0 : members[index]->loop->has_posted_tasks())
          has_backlog |= run_member(*members[index], now);
      }
    }

    backlog_count = has_backlog ? backlog_count + 1 : 0;
    window_busy_time += now - start_time;
    if (members.size() > 1 && (backlog_count >= kMaxBacklogCount ||
                               window_busy_time > kMaxUtilization * kUtilizationWindow)) {
      const std::scoped_lock lock(mutex_);
      return spread_members(now);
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
    if (!has_backlog) sleep_until_next_batch(previous_batch_time, batch_time, batch_interval);
  }
}

bool LoopGroup::run_member(Member& member, MonotonicTime& now) {
  member.loop->run_once();
  const MonotonicTime start_time = std::exchange(now, read_monotonic_time());
  member.busy_time_us.fetch_add((now - start_time) / 1us, std::memory_order_relaxed);
  return member.loop->has_backlog();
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

void LoopGroup::spread_members(MonotonicTime now) {
  packed_at_ = now;
  for (Member& member : members_) member.busy_time_us = 0;
  std::vector<std::size_t> thread_indexes(members_.size());
  std::iota(thread_indexes.begin(), thread_indexes.end(), 0);
  assign_threads(std::move(thread_indexes));
}

void LoopGroup::assign_threads(std::vector<std::size_t> thread_indexes) {
  thread_indexes_ = std::move(thread_indexes);
  ++assignment_number_;
  for (const Member& member : members_) member.loop->post([] {});
  condition_.notify_all();
}

}  // namespace sigedge::net
