#include "load/generator/lane_runner.h"

#include <thread>

namespace sigedge::load {
namespace {

constexpr Duration kLagSampleInterval = 5ms;
constexpr Duration kOverflowSampleInterval = 20 * kLagSampleInterval;

}  // namespace

LaneRunner::LaneRunner(net::EventLoop& loop, const GeneratorContext& context, const Lane& lane,
                       HandshakePool& handshake_pool, std::vector<net::UdpSocket> sockets)
    : state_(loop, context, lane),
      handshakes_(state_, handshake_pool),
      fleet_(state_, handshakes_, std::move(sockets)),
      traffic_(state_, fleet_),
      schedule_(state_.random),
      phone_faults_(state_, handshakes_, fleet_, traffic_, schedule_),
      step_timer_(loop, [this] { step_timer_.start_at(run_step(net::read_monotonic_time())); }) {
  if (context.scenario.calls) calls_.emplace(state_, fleet_);
  if (context.scenario.generator.is_batching()) {
    post_batch({});
  } else {
    step_timer_.start_after(0s);
  }
}

void LaneRunner::start_run(MonotonicTime origin) {
  state_.origin = origin;
  state_.flows.set_origin(origin);
  state_.record.counters[checker::Counter::kInitialFlows] = fleet_.get_ready_count();

  const PhoneSettings& phones = state_.scenario.phones;
  const checker::Interval run{0s, state_.scenario.duration};
  traffic_.schedule_traffic(schedule_);
  if (calls_) calls_->schedule_calls(schedule_);
  schedule_.add_poisson_arrivals(run, phones.churn_per_s / state_.lane.count,
                                 [this](RunTime) { churn_phone(); });
  schedule_.add_poisson_arrivals(run, phones.rebind_per_s / state_.lane.count, [this](RunTime) {
    fleet_.rebind_phone(state_.random.generate_index(state_.phone_count));
  });
}

void LaneRunner::apply_event(const Event& event, RunTime time) {
  const checker::Interval interval{
      time, std::max(time, std::min(time + event.duration, state_.scenario.duration))};
  const double lane_rate = event.rate_per_s / state_.lane.count;
  switch (event.action) {
    case Action::kBurst:
      schedule_for_phones(event, interval, [this, &event](RunTime at, std::uint32_t phone_index) {
        traffic_.queue_message(at, event.direction, phone_index);
      });
      break;
    case Action::kRebind:
      schedule_for_phones(event, interval,
                          [this](RunTime, std::uint32_t index) { fleet_.rebind_phone(index); });
      break;
    case Action::kReregister:
      schedule_for_phones(event, interval, [this](RunTime, std::uint32_t index) {
        calls_->reregister_phone(index);
      });
      break;
    case Action::kReconnect:
      schedule_for_phones(event, interval, [this](RunTime, std::uint32_t phone_index) {
        if (!fleet_.is_ready(phone_index)) return;
        fleet_.withdraw_phone(phone_index);
        phone_faults_.run_when_idle(phone_index,
                                    [=, this] { fleet_.reconnect_phone(phone_index); });
      });
      break;
    case Action::kResume:
      schedule_for_phones(event, interval, [this, &event](RunTime, std::uint32_t index) {
        phone_faults_.run_when_idle(
            index, [this, &event, index] { restart_phone(index, event.stopped_duration); });
      });
      break;
    case Action::kHandshakeFlood:
      schedule_.add_poisson_arrivals(interval, lane_rate, [this, &event](RunTime) {
        send_flood_handshake(state_, handshakes_, event.nodes);
      });
      break;
    case Action::kReplayFlood:
      schedule_.add_poisson_arrivals(interval, lane_rate, [this, &event](RunTime) {
        send_replay(state_, fleet_, event.nodes);
      });
      break;
    case Action::kForgeryFlood:
      schedule_.add_poisson_arrivals(interval, lane_rate, [this, &event](RunTime) {
        send_forgery(state_, fleet_, event.nodes);
      });
      break;
    case Action::kStallConnections:
      stalled_connections_.emplace_back(state_, event.nodes, state_.lane.get_share(event.count),
                                        event.duration);
      break;
    case Action::kStreamReplay:
      stalled_connections_.emplace_back(state_, event.nodes, state_.lane.get_share(event.count),
                                        event.duration, fleet_.get_latest_uplink().content);
      break;
    case Action::kFragmentFlood:
      return phone_faults_.start_fragment_flood(event, interval);
    case Action::kMessageFlood:
      return phone_faults_.start_message_flood(event, interval);
    case Action::kSendToUnreachable:
      return phone_faults_.send_to_unreachable(event, interval);
    case Action::kAccessOutage:
      return phone_faults_.start_access_outage(event, interval);
    case Action::kRadioGaps:
      return phone_faults_.start_radio_gaps(event, interval);
    default:  // Surges are part of the traffic schedule, and the core limits its own rate.
      break;
  }
}

void LaneRunner::handle_proxy_failure(std::size_t event_index, RunTime time,
                                      const std::vector<NodeId>& proxies) {
  state_.messages.record_proxy_failure(event_index, time, fleet_.find_served_phones(proxies));
  for (const NodeId& proxy : proxies) state_.routes.set_failure_event(proxy.index, event_index);
}

void LaneRunner::handle_receipts(const std::vector<Receipt>& receipts) {
  for (const Receipt& receipt : receipts) traffic_.handle_receipt(receipt);
}

void LaneRunner::set_timeline(std::shared_ptr<const checker::FaultTimeline> timeline) {
  state_.routes.set_timeline(std::move(timeline));
}

Progress LaneRunner::get_progress() const {
  return {.ready_phone_count = calls_ ? calls_->get_registered_count() : fleet_.get_ready_count(),
          .complete_phone_count = state_.routes.get_once_complete_count(),
          .in_flight_count =
              calls_ ? calls_->get_open_call_count() : state_.messages.get_in_flight_count(),
          .has_pending_arrivals = schedule_.get_next_time() != checker::kNever,
          .max_lag = state_.record.generator_lag.maximum,
          .counters = state_.record.counters};
}

checker::RunRecord LaneRunner::finish_run(RunTime listed_at) {
  using enum checker::Counter;
  // Only an abandoned, invalid run ends with messages in flight, and those are not lost.
  if (state_.messages.get_in_flight_count() == 0) {
    state_.messages.retire_messages(checker::kNever, state_.routes.get_timeline());
  } else {
    state_.messages.abandon_messages(state_.routes.get_timeline());
    state_.record.invalid_reasons.emplace_back("the run was abandoned with messages in flight");
  }
  if (calls_) calls_->finish_run();
  state_.flows.finish_run(listed_at, state_.routes.get_timeline());
  state_.routes.finish_run(next_lag_sample_time_);
  state_.connections.finish_run(next_lag_sample_time_);
  checker::Counters& counters = state_.record.counters;
  counters[kHandshakesInconclusive] += handshakes_.get_running_count();
  counters[kDisconnectedPhones] = state_.phone_count - fleet_.get_ready_count();
  count_overflows(next_lag_sample_time_);
  if (const auto& history = fleet_.get_history()) {
    state_.record.histories = history->format_incidents(state_.record.incidents.list_incidents());
  }
  return std::move(state_.record);
}

MonotonicTime LaneRunner::run_step(MonotonicTime now) {
  const bool has_started = now >= state_.origin;
  if (has_started) {
    measure_lag(now);
    state_.advance_time(now - state_.origin);
  }

  handshakes_.start_waiting_jobs();
  fleet_.run_due_work(now);
  if (calls_) calls_->run_due_work(now);
  if (has_started) {
    const RunTime time = now - state_.origin;
    fleet_.set_fault_active(state_.routes.get_timeline().has_any_fault({time, time}));
    schedule_.run_due_arrivals(time);
    while (!stopped_phones_.empty() && stopped_phones_.begin()->first <= time) {
      const auto entry = stopped_phones_.extract(stopped_phones_.begin());
      resume_phone(entry.key(), entry.mapped().first, entry.mapped().second);
    }
    traffic_.send_queued_messages();
    phone_faults_.run_deferred_tasks();
    state_.messages.retire_messages(time - checker::MessageLedger::kRetention,
                                    state_.routes.get_timeline());
  }
  fleet_.get_network().flush_sockets();

  MonotonicTime deadline = fleet_.get_next_deadline();
  if (calls_) deadline = std::min(deadline, calls_->get_next_deadline());
  if (has_started) deadline = std::min(deadline, state_.origin + schedule_.get_next_time());
  if (!stopped_phones_.empty())
    deadline = std::min(deadline, state_.origin + stopped_phones_.begin()->first);
  return deadline;
}

// The thread sleeps here and not in its loop, so that nothing wakes it between two batches.
void LaneRunner::post_batch(MonotonicTime start_time) {
  state_.loop.post([this, start_time] {
    std::this_thread::sleep_for(start_time - net::read_monotonic_time());
    const MonotonicTime now = net::read_monotonic_time();
    const bool are_sockets_empty = fleet_.get_network().poll_sockets();
    const bool is_idle = run_step(now) > now && are_sockets_empty;
    post_batch(is_idle ? now + state_.scenario.generator.batch_interval : now);
  });
}

// Samples are evenly spaced in time, so a stall contributes in proportion to its length.
void LaneRunner::measure_lag(MonotonicTime now) {
  const RunTime time = now - state_.origin;
  if (time < next_lag_sample_time_) return;
  const RunTime oldest_due_time =
      std::min(fleet_.get_next_deadline() - state_.origin, schedule_.get_next_paced_time());
  for (; next_lag_sample_time_ <= time; next_lag_sample_time_ += kLagSampleInterval) {
    state_.record.add_lag_sample(next_lag_sample_time_, next_lag_sample_time_ - oldest_due_time);
    if (next_lag_sample_time_ % kOverflowSampleInterval == 0s) count_overflows(time);
  }
}

void LaneRunner::count_overflows(RunTime time) {
  const std::uint64_t count = fleet_.get_network().read_overflow_count();
  state_.record.get_nearest_bin(time).overflow_count +=
      count - std::exchange(state_.record.counters[checker::Counter::kDatagramsOverflowed], count);
}

void LaneRunner::schedule_for_phones(const Event& event, checker::Interval interval,
                                     std::function<void(RunTime, std::uint32_t)> handler) {
  std::vector<std::uint32_t> candidates = fleet_.find_served_phones(event.nodes);
  const std::size_t count = std::min(candidates.size(), state_.lane.get_share(event.count));
  schedule_.add_even_arrivals(
      interval, count,
      [this, handler = std::move(handler),
       candidates = std::move(candidates)](RunTime time) mutable {
        std::swap(candidates[state_.random.generate_index(candidates.size())], candidates.back());
        handler(time, candidates.back());
        candidates.pop_back();
      });
}

void LaneRunner::restart_phone(std::uint32_t phone_index, Duration stopped_duration) {
  std::optional<client::SavedFlow> saved = fleet_.save_flow(phone_index);
  if (!saved) return;
  const RunTime start_time = net::read_monotonic_time() - state_.origin + stopped_duration;
  if (stopped_duration == 0s) return resume_phone(start_time, phone_index, *saved);
  fleet_.close_phone(phone_index, start_time);
  stopped_phones_.emplace(start_time, std::pair(phone_index, *std::move(saved)));
}

// The first message leaves with the first keepalives.
void LaneRunner::resume_phone(RunTime time, std::uint32_t phone_index,
                              const client::SavedFlow& saved) {
  fleet_.resume_phone(phone_index, saved);
  if (state_.scenario.traffic.rates_per_s[Direction::kUplink] == 0) return;
  traffic_.send_checked_message(time, Direction::kUplink, phone_index);
}

// A phone leaves only between messages, so every message that was sent must still be delivered.
void LaneRunner::churn_phone() {
  constexpr int kMaxAttemptCount = 16;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const std::uint32_t phone_index = state_.random.generate_index(state_.phone_count);
    if (!fleet_.is_ready(phone_index) || state_.messages.has_message_in_flight(phone_index))
      continue;
    const bool is_silent =
        state_.random.generate_bernoulli(state_.scenario.phones.silent_exit_fraction);
    fleet_.withdraw_phone(phone_index);
    fleet_.replace_phone(phone_index, /*closes_flow=*/!is_silent);
    return;
  }
}

}  // namespace sigedge::load
