#pragma once

#include <deque>
#include <optional>

#include "net/loop_group.h"
#include "trunk/trunk_hub.h"

namespace sigedge::trunk {

// The hubs of a process, among which its connections are divided. Each has a thread of its own,
// unless there is only one worker. Call stop_threads() and then stop the workers before destroying
// the objects of either.
class TrunkHubs {
 public:
  TrunkHubs(std::size_t hub_count, std::size_t worker_count, net::EventLoop& first_worker_loop,
            service::MetricsRegistry& metrics);

  // Once the workers have started, lets them and the hubs run in one net::LoopGroup.
  void share_threads(std::vector<net::LoopThread*> worker_threads);
  void stop_threads();

  // These are thread-safe.
  [[nodiscard]] std::size_t get_hub_count() const { return hubs_.size(); }
  [[nodiscard]] TrunkHub& get_hub(std::size_t index) { return hubs_[index]; }
  [[nodiscard]] TrunkHub& get_connection_hub(ConnectionId id) { return hubs_[id % hubs_.size()]; }
  // Workers whose periodic timers have this phase send their heartbeats and pings together.
  [[nodiscard]] MonotonicTime get_tick_origin() const { return tick_origin_; }

 private:
  const MonotonicTime tick_origin_ = net::read_monotonic_time();
  HubTotals totals_;
  std::deque<net::LoopThread> threads_;
  std::deque<TrunkHub> hubs_;
  std::optional<net::LoopGroup> loop_group_;
};

}  // namespace sigedge::trunk
