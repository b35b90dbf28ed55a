#include "proxy/handshake/handshake_thread_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

namespace sigedge::proxy {
namespace {

constexpr int kHandshakeNiceIncrement = 10;
// One answers the ClientHello, and one verifies the phone's certificate.
constexpr std::int64_t kStepsPerHandshake = 2;
// A step with cold caches takes up to twice as long, so a further thread starts only for a backlog.
constexpr std::size_t kQueuedStepsPerThread = 16;
constexpr int kStepTimeSmoothing = 32;
// Keeps a pause of the process from distorting the mean.
constexpr Duration kMaxStepTimeSample = 100ms;

}  // namespace

HandshakeThreadPool::HandshakeThreadPool(std::size_t thread_count, std::size_t max_owner_count)
    : max_queue_length_(2 * max_owner_count) {
  while (threads_.size() < thread_count) threads_.emplace_back([this] { run_steps(); });
}

HandshakeThreadPool::~HandshakeThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    while (!idle_threads_.empty()) wake_thread();
  }
  for (std::thread& thread : threads_) thread.join();
}

void HandshakeThreadPool::submit_step(HandshakePriority priority, std::weak_ptr<void> owner,
                                      net::Task step) {
  const std::lock_guard lock(mutex_);
  auto& queue = queues_[static_cast<std::size_t>(priority)];
  // This frees at least half of the queue, so its amortized cost is constant.
  if (queue.size() >= max_queue_length_) {
    std::erase_if(queue, [](const QueuedStep& queued) { return queued.owner.expired(); });
  }
  queue.push_back({net::read_monotonic_time(), std::move(owner), std::move(step)});
  std::size_t step_count = 0;
  for (const auto& steps : queues_) step_count += steps.size();
  const std::size_t running_count = threads_.size() - idle_threads_.size();
  if (!idle_threads_.empty() && step_count > running_count * kQueuedStepsPerThread) wake_thread();
}

// Requires `mutex_`.
void HandshakeThreadPool::wake_thread() {
  idle_threads_.back()->is_woken = true;
  idle_threads_.back()->wakeup.notify_one();
  idle_threads_.pop_back();
}

// The queued work predicts the delay before it occurs. The oldest step's age alone would admit ten
// times the target during a tenfold overload, but it does detect threads that get no CPU.
ProxyLoad HandshakeThreadPool::estimate_load(MonotonicTime now) const {
  const std::lock_guard lock(mutex_);
  const Duration step_interval = mean_step_time_ / std::ssize(threads_);
  Duration work_ahead{};
  Duration delay{};
  const auto add_queue = [&](HandshakePriority priority, std::int64_t remaining_step_count) {
    const auto& queue = queues_[static_cast<std::size_t>(priority)];
    work_ahead += step_interval * remaining_step_count * std::ssize(queue);
    if (!queue.empty()) delay = std::max({delay, work_ahead, now - queue.front().queued_at});
    return delay;
  };
  ProxyLoad load{.handshake_interval = step_interval * kStepsPerHandshake};
  add_queue(HandshakePriority::kInProgress, 1);
  load.renewal_queue_delay = add_queue(HandshakePriority::kRenewal, kStepsPerHandshake);
  load.new_flow_queue_delay = add_queue(HandshakePriority::kNewFlow, kStepsPerHandshake);
  return load;
}

void HandshakeThreadPool::run_steps() {
  pthread_setname_np(pthread_self(), "handshake-tls");
  std::ignore = nice(kHandshakeNiceIncrement);  // On Linux, this affects only the calling thread.

  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    auto* const queue = std::find_if(queues_.begin(), queues_.end(),
                                     [](const auto& steps) { return !steps.empty(); });
    if (queue == queues_.end()) {
      IdleThread self;
      idle_threads_.push_back(&self);
      self.wakeup.wait(lock, [&] { return self.is_woken; });
      continue;
    }
    const net::Task task = std::move(queue->front().task);
    std::shared_ptr<void> owner = queue->front().owner.lock();
    queue->pop_front();
    if (!owner) continue;
    lock.unlock();
    const MonotonicTime started_at = net::read_monotonic_time();
    task();
    owner.reset();
    const Duration sample = std::min(net::read_monotonic_time() - started_at, kMaxStepTimeSample);
    lock.lock();
    mean_step_time_ += (sample - mean_step_time_) / kStepTimeSmoothing;
  }
}

}  // namespace sigedge::proxy
