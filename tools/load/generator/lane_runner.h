#pragma once

#include <list>

#include "load/calls/call_lane.h"
#include "load/faults/floods.h"
#include "load/phones/phone_faults.h"
#include "load/run/progress.h"
#include "load/traffic/traffic_source.h"

namespace sigedge::load {

// Runs one lane's share of a scenario on one event loop. Lanes share no mutable state. The rules in
// net/event_loop.h apply.
class LaneRunner {
 public:
  // Starts to connect the phones.
  LaneRunner(net::EventLoop& loop, const GeneratorContext& context, const Lane& lane,
             HandshakePool& handshake_pool, std::vector<net::UdpSocket> sockets);

  // Starts traffic, churn and rebinding at `origin`, which is run time 0.
  void start_run(MonotonicTime origin);
  // Carries out this lane's share of an event that is not a node action. `event` must outlive the
  // runner.
  void apply_event(const Event& event, RunTime time);
  void handle_proxy_failure(std::size_t event_index, RunTime time,
                            const std::vector<NodeId>& proxies);
  void handle_receipts(const std::vector<Receipt>& receipts);
  void set_timeline(std::shared_ptr<const checker::FaultTimeline> timeline);

  [[nodiscard]] Progress get_progress() const;
  // Judges everything that is still open. The loop must not run afterwards.
  checker::RunRecord finish_run(RunTime listed_at);

 private:
  // Handles a bounded amount of the work that is due at `now`, and returns the next deadline.
  MonotonicTime run_step(MonotonicTime now);
  void post_batch(MonotonicTime start_time);
  void measure_lag(MonotonicTime now);
  void count_overflows(RunTime time);
  // Invokes `handler` for this lane's share of the event's phones, evenly over `interval`.
  void schedule_for_phones(const Event& event, checker::Interval interval,
                           std::function<void(RunTime, std::uint32_t phone_index)> handler);
  void restart_phone(std::uint32_t phone_index, Duration stopped_duration);
  void resume_phone(RunTime time, std::uint32_t phone_index, const client::SavedFlow& saved);
  void churn_phone();

  LaneState state_;
  HandshakeQueue handshakes_;
  PhoneFleet fleet_;
  TrafficSource traffic_;
  ArrivalSchedule schedule_;
  PhoneFaults phone_faults_;
  // The index and the state of each phone that will resume, by that time.
  std::multimap<RunTime, std::pair<std::uint32_t, client::SavedFlow>> stopped_phones_;
  std::optional<CallLane> calls_;
  std::list<StalledConnections> stalled_connections_;
  RunTime next_lag_sample_time_{};
  net::Timer step_timer_;
};

}  // namespace sigedge::load
