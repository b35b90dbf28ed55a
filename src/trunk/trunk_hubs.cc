#include "trunk/trunk_hubs.h"

namespace sigedge::trunk {

TrunkHubs::TrunkHubs(std::size_t hub_count, std::size_t worker_count,
                     net::EventLoop& first_worker_loop, service::MetricsRegistry& metrics) {
  SIGEDGE_CHECK(worker_count <= kMaxWorkerCount && hub_count <= worker_count);
  for (std::size_t index = 0; index < hub_count; ++index) {
    if (worker_count > 1)
      threads_.emplace_back(fmt::format("trunks-{}", index)).enable_monitoring();
    hubs_.emplace_back(threads_.empty() ? first_worker_loop : threads_.back().get_loop(),
                       HubOptions{index, hub_count, worker_count, tick_origin_}, totals_, metrics);
  }
}

void TrunkHubs::share_threads(std::vector<net::LoopThread*> worker_threads) {
  if (threads_.empty()) return;
  for (net::LoopThread& thread : threads_) worker_threads.push_back(&thread);
  loop_group_.emplace(worker_threads);
}

void TrunkHubs::stop_threads() {
  loop_group_.reset();
  for (net::LoopThread& thread : threads_) thread.stop();
}

}  // namespace sigedge::trunk
