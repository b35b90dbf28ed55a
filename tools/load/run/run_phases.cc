#include "load/run/run_phases.h"

#include "load/run/interruption.h"
#include "load/run/progress_display.h"
#include "load/scenario/scenario_events.h"

namespace sigedge::load {
namespace {

using checker::Counter;
using checker::to_seconds;

constexpr Duration kConnectStallTimeout = 100s;
// After the last delivery, for its acknowledgement and any duplicate of it.
constexpr Duration kSettleTime = 1s;

class TimedPhase {
 public:
  TimedPhase(const Scenario& scenario, MonotonicTime origin, Generator& generator,
             FaultSource& faults)
      : scenario_(scenario), origin_(origin), generator_(generator), faults_(faults) {
    faults_.on_faults_added = [this] { publish_faults(); };
  }
  TimedPhase(const TimedPhase&) = delete;
  TimedPhase& operator=(const TimedPhase&) = delete;
  ~TimedPhase() { faults_.on_faults_added = nullptr; }

  // Returns whether the phase has ended.
  Result<bool> run_step() {
    for (; next_event_index_ < scenario_.events.size(); ++next_event_index_) {
      if (scenario_.events[next_event_index_].time > read_time()) break;
      if (const Result<> applied = apply_event(next_event_index_); !applied) return applied.error();
    }
    if (const Result<> polled = faults_.poll_operations(); !polled) return polled.error();
    publish_faults();

    const RunTime time = read_time();
    const Progress progress = generator_.read_progress();
    display_.show_status(fmt::format(
        "{:7.1f} s  {} flows, {} messages, {} in flight, {} handshakes refused", to_seconds(time),
        progress.ready_phone_count, progress.counters[Counter::kMessagesSent],
        progress.in_flight_count, progress.counters[Counter::kHandshakesRefused]));
    // The run is invalid by now, and its backlog would only grow.
    if (progress.max_lag > checker::kMaxLagToP99Ratio * scenario_.max_generator_lag) return true;
    if (time < scenario_.duration || progress.has_pending_arrivals ||
        progress.in_flight_count > 0) {
      last_busy_time_ = time;
    }
    // This shard's core also receives the requests of the other shards' phones.
    if (generator_.get_shard_count() > 1 &&
        time < scenario_.duration + checker::MessageLedger::kRetention) {
      return false;
    }
    return time > last_busy_time_ + kSettleTime;
  }

 private:
  [[nodiscard]] RunTime read_time() const { return net::read_monotonic_time() - origin_; }

  void publish_faults() {
    if (published_faults_ == faults_.get_faults()) return;
    published_faults_ = faults_.get_faults();
    generator_.set_timeline({scenario_.topology, published_faults_});
  }

  Result<> apply_event(std::size_t event_index) {
    const Event& event = scenario_.events[event_index];
    const RunTime time = read_time();
    display_.print_line(fmt::format("{:7.1f} s  {}", to_seconds(time), describe_event(event)));
    if (!event.is_node_action()) {
      generator_.apply_event(event_index, time);
      return {};
    }

    // The phones are sampled first, because they start to change proxies while the action runs.
    std::vector<NodeId> failing_proxies;
    const bool is_failure = event.action == Action::kKill || event.is_restart() ||
                            event.action == Action::kPause || event.action == Action::kIsolate;
    for (const auto& [node, peers] : list_lost_peers(event, scenario_.topology)) {
      const checker::Fault fault{.node = node, .lost_peers = peers};
      if (is_failure && fault.is_failure_of(Role::kProxy) && !has_failed(node, time)) {
        failing_proxies.push_back(node);
      }
    }
    if (!failing_proxies.empty())
      generator_.handle_proxy_failure(event_index, time, failing_proxies);
    return faults_.apply_event(event);
  }

  [[nodiscard]] bool has_failed(const NodeId& proxy, RunTime time) const {
    return std::ranges::any_of(faults_.get_faults(), [&](const checker::Fault& fault) {
      return fault.node == proxy && fault.is_failure_of(Role::kProxy) &&
             fault.interval.overlaps({time, time});
    });
  }

  const Scenario& scenario_;
  MonotonicTime origin_;
  Generator& generator_;
  FaultSource& faults_;
  ProgressDisplay display_;
  std::vector<checker::Fault> published_faults_;
  std::size_t next_event_index_ = 0;
  RunTime last_busy_time_{};
};

}  // namespace

void ConnectPhase::add_to_record(checker::RunRecord& record, checker::MachineRecord machine,
                                 MonotonicTime origin) const {
  record.connect_duration = end - start;
  record.connect_times = connect_times;
  machine.connect_interval = {start - origin, end - origin};
  if (error) record.add_invalid_reason(fmt::format("{}: {}", machine.name, error->message));
  record.machines.push_back(std::move(machine));
}

ConnectPhase wait_for_phones(const Generator& generator, MonotonicTime deadline) {
  ProgressDisplay display;
  const MonotonicTime started_at = net::read_monotonic_time();
  ConnectPhase phase{.start = started_at};
  MonotonicTime last_progress_time = started_at;
  std::size_t ready_count = 0;
  const Result<> result = wait_until([&]() -> Result<bool> {
    const MonotonicTime now = net::read_monotonic_time();
    const Progress progress = generator.read_progress();
    if (progress.ready_phone_count > ready_count) {
      phase.connect_times.add_values(now - started_at, progress.ready_phone_count - ready_count);
      ready_count = progress.ready_phone_count;
      last_progress_time = now;
    }
    const std::string status =
        fmt::format("{} of {} phones connected after {:.0f} s; {} handshakes refused, {} failed",
                    ready_count, generator.get_phone_count(), to_seconds(now - started_at),
                    progress.counters[Counter::kHandshakesRefused],
                    progress.counters[Counter::kHandshakesFailed]);
    display.show_status(status);
    if (now > deadline) return make_error("the start time has passed: {}", status);
    if (now > last_progress_time + kConnectStallTimeout) {
      return make_error("no phone has connected for {:g} s: {}", to_seconds(kConnectStallTimeout),
                        status);
    }
    return ready_count == generator.get_phone_count();
  });
  if (!result) phase.error = result.error();
  phase.end = net::read_monotonic_time();
  return phase;
}

Result<bool> wait_for_routes(const Scenario& scenario, const Generator& generator) {
  const std::size_t phone_count = generator.get_phone_count();
  const Duration interval = scenario.topology.keepalive_interval;
  const MonotonicTime deadline = net::read_monotonic_time() +
                                 checker::get_second_route_time(interval) +
                                 checker::get_third_route_time(interval);
  ProgressDisplay display;
  bool has_routes = false;
  const Result<> result = wait_until([&] {
    const std::size_t count = generator.read_progress().complete_phone_count;
    display.show_status(fmt::format("{} of {} phones have all routes", count, phone_count));
    has_routes = count >= phone_count - phone_count / 1000;
    return has_routes || net::read_monotonic_time() > deadline;
  });
  if (!result) return result.error();
  return has_routes;
}

Result<checker::RunRecord> run_timed_phase(const Scenario& scenario, MonotonicTime origin,
                                           Generator& generator, FaultSource& faults,
                                           const std::function<void()>& on_poll) {
  generator.start_run(origin);
  TimedPhase phase(scenario, origin, generator, faults);
  const Result<> result = wait_until([&] {
    Result<bool> has_ended = phase.run_step();
    on_poll();
    return has_ended;
  });
  if (!result) return result.error();

  checker::RunRecord record = generator.finish_run(scenario.duration + kMaxListingDelay);
  const checker::FaultTimeline timeline(scenario.topology, faults.get_faults());
  const std::optional<RunTime> outage_start = timeline.find_ongoing_outage();
  if (outage_start && record.counters[Counter::kMessagesExempt] > 0) {
    record.add_violation("P2: messages were lost in an outage that did not end",
                         fmt::format("since {:.3f} s", to_seconds(*outage_start)));
  }
  return record;
}

}  // namespace sigedge::load
