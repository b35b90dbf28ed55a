#include "load/listeners/listener_lane.h"

#include <absl/algorithm/container.h>

#include "load/traffic/zipf_sampler.h"

namespace sigedge::load {
namespace {

constexpr Duration kListenerStepInterval = 1ms;
constexpr Duration kListenerLagSampleInterval = 5ms;
constexpr Duration kListenerProgressInterval = 50ms;

}  // namespace

ListenerLane::ListenerLane(const GeneratorContext& context)
    : state_(thread_.get_loop(), context),
      floods_(context),
      size_distribution_(context.scenario.traffic.size_weights.begin(),
                         context.scenario.traffic.size_weights.end()),
      timeline_(std::make_shared<checker::FaultTimeline>(context.scenario.topology,
                                                         std::vector<checker::Fault>())) {
  thread_.run_and_wait([this] {
    core_.emplace(state_, fleet_.emplace(state_));
    step_timer_.emplace(state_.loop, [this] { run_step(); });
    progress_timer_.emplace(state_.loop, [this] {
      const std::size_t count = fleet_->get_registered_count();
      const std::scoped_lock lock(progress_mutex_);
      progress_ = {.ready_phone_count = count,
                   .complete_phone_count = count,
                   .in_flight_count = state_.ledger.count_open_requests(state_.read_time()),
                   .has_pending_arrivals = schedule_.get_next_time() != checker::kNever,
                   .max_lag = state_.record.generator_lag.maximum};
    });
    progress_timer_->start_periodic(kListenerProgressInterval);
  });
}

void ListenerLane::start_run(MonotonicTime origin) {
  state_.loop.post([this, origin] {
    state_.origin = origin;
    const TrafficSettings& traffic = state_.scenario.traffic;
    for (const Direction direction : checker::kDirections) {
      const double rate = state_.settings.rates_per_s[direction];
      if (rate == 0) continue;
      const ZipfSampler sampler(
          {state_.settings.count, traffic.zipf_exponent, rate, traffic.max_per_phone_per_s}, {});
      schedule_.add_poisson_arrivals({0s, state_.scenario.duration}, sampler.get_lane_rate(),
                                     [this, direction, sampler](RunTime time) {
                                       send_request(time, direction,
                                                    sampler.sample_phone_index(state_.random));
                                     });
    }
    step_timer_->start_periodic(kListenerStepInterval);
  });
}

void ListenerLane::apply_event(const Event& event, RunTime time) {
  state_.loop.post([this, &event, time] {
    const checker::Interval interval{
        time, std::max(time, std::min(time + event.duration, state_.scenario.duration))};
    if (event.action == Action::kReconnect) return schedule_reconnections(event, interval);
    if (event.action == Action::kMessageFlood) return schedule_message_flood(event, interval);
    if (event.action == Action::kHandshakeFlood) handshake_overloads_.push_back(interval);
    floods_.start_flood(event);
  });
}

void ListenerLane::handle_core_message(std::string_view text) {
  state_.loop.post([this, text = std::string(text), received_at = net::read_monotonic_time()] {
    core_->handle_message(sip::parse_message(text), received_at);
  });
}

void ListenerLane::set_timeline(std::shared_ptr<const checker::FaultTimeline> timeline) {
  state_.loop.post([this, timeline = std::move(timeline)] { timeline_ = timeline; });
}

Progress ListenerLane::read_progress() const {
  const std::scoped_lock lock(progress_mutex_);
  return progress_;
}

checker::RunRecord ListenerLane::finish_run() {
  thread_.stop();
  state_.ledger.finish_run(state_.read_time(), *timeline_, handshake_overloads_,
                           state_.settings.expectations);
  checker::Counters& counters = state_.record.counters;
  checker::add_counters(counters, floods_.finish_run());
  counters[checker::Counter::kDisconnectedPhones] =
      state_.phone_count - fleet_->get_registered_count();
  return std::move(state_.record);
}

void ListenerLane::run_step() {
  const MonotonicTime now = net::read_monotonic_time();
  const RunTime time = state_.to_run_time(now);
  for (; next_lag_sample_time_ <= time; next_lag_sample_time_ += kListenerLagSampleInterval) {
    state_.record.add_lag_sample(next_lag_sample_time_,
                                 next_lag_sample_time_ - schedule_.get_next_paced_time());
  }
  schedule_.run_due_arrivals(time);
  core_->run_due_work(now);
}

// The core cannot know that a phone is disconnected, so it sends to those too.
void ListenerLane::send_request(RunTime scheduled_at, Direction direction,
                                std::uint32_t phone_index) {
  if (direction == Direction::kUplink && !fleet_->is_registered(phone_index)) return;
  const std::uint32_t size =
      state_.scenario.traffic.sizes[size_distribution_(state_.random.get_engine())];
  const checker::MessageIndex index =
      state_.ledger.record_request({scheduled_at, phone_index, size, direction});
  if (direction == Direction::kUplink) {
    fleet_->send_request(phone_index, index, size);
  } else {
    core_->send_request(index);
  }
}

void ListenerLane::schedule_reconnections(const Event& event, const checker::Interval& interval) {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < state_.settings.count; ++index) {
    const NodeId listener{Role::kListener, fleet_->get_listener_index(index)};
    if (absl::c_linear_search(event.nodes, listener)) indexes.push_back(index);
  }
  absl::c_shuffle(indexes, state_.random.get_engine());
  const std::size_t count = std::min(indexes.size(), event.count);
  schedule_.add_even_arrivals(interval, count,
                              [this, indexes = std::move(indexes)](RunTime) mutable {
                                fleet_->reconnect_phone(indexes.back());
                                indexes.pop_back();
                              });
}

// A phone that the listener reads too slowly sends less.
void ListenerLane::schedule_message_flood(const Event& event, const checker::Interval& interval) {
  schedule_.add_poisson_arrivals(interval, event.rate_per_s, [this, &event](RunTime) {
    const std::uint32_t index = state_.settings.count + state_.random.generate_index(event.count);
    if (!fleet_->is_registered(index) || fleet_->has_backlog(index)) return;
    std::uint64_t& count = state_.record.counters[checker::Counter::kFloodMessagesSent];
    fleet_->send_request(index, MessageTag::kFirstFloodIndex + count++,
                         state_.scenario.traffic.sizes.front());
  });
}

}  // namespace sigedge::load
