#include "load/traffic/traffic_source.h"

#include <set>

#include "load/traffic/zipf_sampler.h"
#include "sip/tokens/tokens.h"

namespace sigedge::load {
namespace {

constexpr int kMaxReassignmentCount = 64;

}  // namespace

TrafficSource::TrafficSource(LaneState& state, PhoneFleet& fleet)
    : state_(state),
      fleet_(fleet),
      core_(state, std::bind_front(&TrafficSource::make_message, this)),
      core_address_(to_string(state.context.shard.get_core_address())),
      size_distribution_(state.scenario.traffic.size_weights.begin(),
                         state.scenario.traffic.size_weights.end()) {
  for (const SocketAddress& address : state.context.gateway_addresses) {
    gateway_addresses_.push_back(to_string(address));
  }
}

void TrafficSource::schedule_traffic(ArrivalSchedule& schedule) {
  const Scenario& scenario = state_.scenario;
  const TrafficSettings& traffic = scenario.traffic;
  std::set<RunTime> boundaries = {scenario.duration};
  for (const Event& event : scenario.events) {
    if (event.action != Action::kSurge) continue;
    boundaries.insert({event.time, std::min(event.time + event.duration, scenario.duration)});
  }

  RunTime start = 0s;
  for (const RunTime end : boundaries) {
    double factor = 1;
    for (const Event& event : scenario.events) {
      if (event.time <= start && start < event.time + event.duration) factor *= event.factor;
    }
    for (const Direction direction : checker::kDirections) {
      const double rate = factor * traffic.rates_per_s[direction];
      if (rate == 0) continue;
      const ZipfSampler sampler(
          {scenario.phones.count, traffic.zipf_exponent, rate, traffic.max_per_phone_per_s},
          state_.lane);
      schedule.add_poisson_arrivals(
          {start, end}, sampler.get_lane_rate(), [this, direction, sampler](RunTime time) {
            queue_message(time, direction, sampler.sample_phone_index(state_.random));
          });
    }
    start = end;
  }
}

void TrafficSource::queue_message(RunTime scheduled_at, Direction direction,
                                  std::uint32_t phone_index) {
  queued_messages_.push_back({scheduled_at, direction, phone_index});
  if (queued_messages_.size() == PhoneFleet::kPrefetchedPhoneCount) send_queued_messages();
}

void TrafficSource::send_queued_messages() {
  PhoneFleet::PhoneIndexBatch sender_indexes;
  for (const QueuedMessage& message : queued_messages_) {
    state_.messages.prefetch_phone(message.phone_index);
    fleet_.prefetch_endpoint(message.phone_index);
    if (message.direction == Direction::kUplink) sender_indexes.push_back(message.phone_index);
  }
  fleet_.prefetch_clients(sender_indexes);
  for (const QueuedMessage& message : queued_messages_) {
    send_message(message.scheduled_at, message.direction, message.phone_index);
  }
  queued_messages_.clear();
}

void TrafficSource::send_message(RunTime scheduled_at, Direction direction,
                                 std::uint32_t phone_index) {
  for (int count = 0; !fleet_.is_ready(phone_index); ++count) {
    if (count == kMaxReassignmentCount) {
      ++state_.record.counters[checker::Counter::kMessagesUnassigned];
      return;
    }
    phone_index = state_.random.generate_index(state_.phone_count);
  }
  send_checked_message(scheduled_at, direction, phone_index);
}

void TrafficSource::send_checked_message(RunTime scheduled_at, Direction direction,
                                         std::uint32_t phone_index) {
  const std::uint8_t phone_region = state_.get_phone_region(phone_index);
  const std::uint8_t core_region =
      direction == Direction::kUplink ? phone_region : select_core_region(phone_region);
  const Duration core_delay = state_.scenario.topology.get_region_delay(core_region, phone_region);
  const checker::MessageIndex index = state_.messages.record_send(
      {.scheduled_at = scheduled_at,
       .network_delay = fleet_.get_one_way_delay(phone_index) + core_delay,
       .phone_index = phone_index,
       .size = generate_size(),
       .direction = direction,
       .phone_region = phone_region,
       .core_region = core_region});
  if (direction == Direction::kUplink) {
    fleet_.send_message(phone_index, index, make_message(index, 0));
  } else {
    core_.send_message(index);
  }
}

void TrafficSource::send_flood_uplink(std::uint32_t phone_index) {
  fleet_.send_untracked_message(
      phone_index, make_uplink_message(allocate_flood_tag(), phone_index, generate_size()));
}

void TrafficSource::send_flood_downlink(const EndpointId& endpoint) {
  core_.send_untracked_message([&](std::size_t gateway_index) {
    return make_downlink_message(allocate_flood_tag(), endpoint, CellId{}, gateway_index,
                                 generate_size());
  });
}

void TrafficSource::handle_receipt(const Receipt& receipt) {
  if (receipt.tag && receipt.tag->is_flood()) return;
  const RunTime time = receipt.received_at - state_.origin;
  const checker::SentMessage* const sent =
      receipt.tag ? state_.messages.find_message(receipt.tag->message_index) : nullptr;
  if (!receipt.tag || (sent != nullptr && sent->direction != Direction::kUplink)) {
    state_.record.add_violation("P4: the core received a forged or altered message",
                                fmt::format("at {:.3f} s", checker::to_seconds(time)));
    return;
  }
  state_.messages.record_delivery(receipt.tag->message_index, time);
}

Bytes TrafficSource::make_message(checker::MessageIndex index, std::size_t gateway_index) {
  const checker::SentMessage& sent = *state_.messages.find_message(index);
  const MessageTag tag{static_cast<std::uint32_t>(state_.lane.index), index};
  if (sent.direction == Direction::kUplink) {
    return make_uplink_message(tag, sent.phone_index, sent.size);
  }
  return make_downlink_message(tag, fleet_.get_endpoint(sent.phone_index),
                               fleet_.get_registered_cell(sent.phone_index), gateway_index,
                               sent.size);
}

Bytes TrafficSource::make_uplink_message(const MessageTag& tag, std::uint32_t phone_index,
                                         std::size_t size) const {
  return make_test_message({tag, fleet_.get_identity(phone_index), "phone.invalid"}, size);
}

Bytes TrafficSource::make_downlink_message(const MessageTag& tag, const EndpointId& endpoint,
                                           CellId home, std::size_t gateway_index,
                                           std::size_t size) const {
  // This is the Path that a registrar would have stored for the phone.
  const std::string route_uri = fmt::format(
      "sip:{}@{};transport=tcp;lr;ob",
      sip::make_endpoint_token(*state_.context.key_ring, endpoint, {.home = home, .origin = home}),
      gateway_addresses_[gateway_index]);
  return make_test_message({tag, "sip:core@load.test", core_address_, route_uri}, size);
}

std::uint8_t TrafficSource::select_core_region(std::size_t phone_region) {
  const std::size_t region_count = state_.scenario.topology.region_count;
  if (region_count == 1 ||
      !state_.random.generate_bernoulli(state_.scenario.traffic.remote_probability))
    return phone_region;
  return (phone_region + 1 + state_.random.generate_index(region_count - 1)) % region_count;
}

MessageTag TrafficSource::allocate_flood_tag() {
  return {static_cast<std::uint32_t>(state_.lane.index),
          MessageTag::kFirstFloodIndex +
              state_.record.counters[checker::Counter::kFloodMessagesSent]++};
}

std::uint32_t TrafficSource::generate_size() {
  return state_.scenario.traffic.sizes[size_distribution_(state_.random.get_engine())];
}

}  // namespace sigedge::load
