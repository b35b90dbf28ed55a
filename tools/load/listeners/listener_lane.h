#pragma once

#include <mutex>

#include "load/listeners/listener_core.h"
#include "load/listeners/listener_floods.h"
#include "load/run/progress.h"
#include "load/traffic/arrival_schedule.h"

namespace sigedge::load {

// Runs a scenario's listener phones and their traffic on a thread of its own. The methods do not
// block, and all but finish_run() are thread-safe.
class ListenerLane {
 public:
  // Starts to connect the phones. `context` must outlive the lane.
  explicit ListenerLane(const GeneratorContext& context);
  ~ListenerLane() { thread_.stop(); }

  void start_run(MonotonicTime origin);
  // Takes an event of the scenario that targets listeners, and is not a node action.
  void apply_event(const Event& event, RunTime time);
  void handle_core_message(std::string_view text);
  void set_timeline(std::shared_ptr<const checker::FaultTimeline> timeline);

  [[nodiscard]] std::size_t get_phone_count() const { return state_.phone_count; }
  [[nodiscard]] Progress read_progress() const;
  // Stops the thread.
  checker::RunRecord finish_run();

 private:
  void run_step();
  void send_request(RunTime scheduled_at, Direction direction, std::uint32_t phone_index);
  void schedule_reconnections(const Event& event, const checker::Interval& interval);
  void schedule_message_flood(const Event& event, const checker::Interval& interval);

  net::LoopThread thread_{"load-listener"};
  ListenerLaneState state_;
  ListenerFloods floods_;
  ArrivalSchedule schedule_{state_.random};
  std::discrete_distribution<std::size_t> size_distribution_;
  std::shared_ptr<const checker::FaultTimeline> timeline_;
  std::vector<checker::Interval> handshake_overloads_;
  RunTime next_lag_sample_time_{};
  // These are created on the thread.
  std::optional<ListenerFleet> fleet_;
  std::optional<ListenerCore> core_;
  std::optional<net::Timer> step_timer_;
  std::optional<net::Timer> progress_timer_;
  mutable std::mutex progress_mutex_;
  Progress progress_;
};

}  // namespace sigedge::load
