#include "load/phones/phone_faults.h"

#include <algorithm>

#include "load/scenario/scenario_events.h"

namespace sigedge::load {

void PhoneFaults::start_fragment_flood(const Event& event, checker::Interval interval) {
  FragmentFlood& flood = fragment_floods_.emplace_back(state_, handshakes_, fleet_.get_network(),
                                                       state_.lane.get_share(event.count));
  schedule_.add_poisson_arrivals(interval, get_lane_rate(event),
                                 [&flood](RunTime) { flood.send_fragment(); });
}

void PhoneFaults::start_message_flood(const Event& event, checker::Interval interval) {
  const std::vector<std::uint32_t> phone_indexes = withdraw_phones(event);
  if (phone_indexes.empty()) return;
  schedule_.add_poisson_arrivals(interval, get_lane_rate(event), [this, phone_indexes](RunTime) {
    traffic_.send_flood_uplink(state_.random.choose_element(phone_indexes));
  });
  restore_phones_at(interval.end + kSendTimeout, phone_indexes);
}

void PhoneFaults::send_to_unreachable(const Event& event, checker::Interval interval) {
  const std::vector<std::uint32_t> phone_indexes = withdraw_phones(event);
  if (phone_indexes.empty()) return;
  const UnreachableState state = event.unreachable_state;
  std::vector<EndpointId> endpoints;
  for (const std::uint32_t phone_index : phone_indexes) {
    endpoints.push_back(fleet_.get_endpoint(phone_index));
    run_when_idle(phone_index, [=, this] {
      if (state == UnreachableState::kUnresponsive) return fleet_.ignore_fragments(phone_index);
      fleet_.replace_phone(phone_index, /*closes_flow=*/state == UnreachableState::kClosed);
    });
  }
  schedule_.add_poisson_arrivals(interval, get_lane_rate(event), [this, endpoints](RunTime) {
    traffic_.send_flood_downlink(state_.random.choose_element(endpoints));
  });
  if (state == UnreachableState::kUnresponsive) {
    restore_phones_at(interval.end + kSendTimeout, phone_indexes);
  }
}

void PhoneFaults::start_access_outage(const Event& event, checker::Interval interval) {
  const std::vector<std::uint32_t> phone_indexes = withdraw_phones(event);
  for (const std::uint32_t phone_index : phone_indexes) {
    run_when_idle(phone_index, [=, this] { fleet_.start_link_outage(phone_index, interval.end); });
  }
  restore_phones_at(interval.end, phone_indexes);
}

void PhoneFaults::start_radio_gaps(const Event& event, checker::Interval interval) {
  schedule_.add_poisson_arrivals(
      interval, event.rate_per_s / state_.lane.count, [this, &event](RunTime time) {
        SeededRandom& random = state_.random;
        const Duration length =
            random.generate_duration(event.gap_duration.minimum, event.gap_duration.maximum);
        fleet_.start_link_outage(random.generate_index(state_.phone_count), time + length);
      });
}

void PhoneFaults::run_when_idle(std::uint32_t phone_index, std::function<void()> task) {
  if (!state_.messages.has_message_in_flight(phone_index)) return task();
  deferred_tasks_.push_back({phone_index, std::move(task)});
}

void PhoneFaults::run_deferred_tasks() {
  for (DeferredTask& task : std::exchange(deferred_tasks_, {})) {
    run_when_idle(task.phone_index, std::move(task.run));
  }
}

std::vector<std::uint32_t> PhoneFaults::withdraw_phones(const Event& event) {
  const std::vector<std::uint32_t> candidates =
      fleet_.find_served_phones(resolve_target("proxy:all", state_.scenario.topology));
  std::vector<std::uint32_t> phone_indexes;
  std::sample(candidates.begin(), candidates.end(), std::back_inserter(phone_indexes),
              state_.lane.get_share(event.count), state_.random.get_engine());
  for (const std::uint32_t phone_index : phone_indexes) fleet_.withdraw_phone(phone_index);
  return phone_indexes;
}

void PhoneFaults::restore_phones_at(RunTime time, std::vector<std::uint32_t> phone_indexes) {
  time = std::min(time, state_.scenario.duration);
  const std::size_t count = phone_indexes.size();
  schedule_.add_even_arrivals({time, time}, count,
                              [this, phone_indexes = std::move(phone_indexes)](RunTime) mutable {
                                fleet_.restore_phone(phone_indexes.back());
                                phone_indexes.pop_back();
                              });
}

double PhoneFaults::get_lane_rate(const Event& event) const {
  return event.rate_per_s * state_.lane.get_share(event.count) / event.count;
}

}  // namespace sigedge::load
